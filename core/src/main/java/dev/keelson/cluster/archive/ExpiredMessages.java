package dev.keelson.cluster.archive;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks a stream's replicas, over the gossip links, for their part in a restore: the leaders to
 * bring back its expired messages, or those of a deleted stream whether they have saved their last
 * ones.
 */
final class ExpiredMessages {
  private static final long PAUSE_NANOS = Nanos.millis(250);
  private static final long PATIENCE_NANOS = Nanos.seconds(30);

  /** A node of release 0.4.0 does not put its id in its answer. */
  private static final int UNNAMED = -1;

  /**
   * A node answers once its metadata has {@code version}, and so the mended retention.
   *
   * @param deleted if there are any, a node only names those partitions of which it still has a log
   */
  private record Question(long order, long version, UUID topic, List<Long> deleted) {
    ByteBuffer encode() {
      var out = new Encoder().bits(order).number(version).uuid(topic);
      return out.ignorable(1, deleted, List.<Long>of(), ids -> out.list(ids, out::number))
          .end()
          .written();
    }
  }

  /** Of a deleted stream, a node's entries are the replicas that it still has. */
  private record Answer(List<Map.Entry<Integer, Long>> entries, int node, boolean lacksBucket) {
    static Answer decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      return in.end(
          new Answer(
              in.list(() -> Map.entry(in.integer(), in.number())),
              in.tagged(1, in::integer, UNNAMED),
              in.tagged(2, in::flag, false)));
    }

    boolean isDone() {
      return entries.isEmpty();
    }
  }

  private final Loop loop;
  private final long startedNanos;
  private final Cluster cluster;
  private final Partitions partitions;
  private final @Nullable Archive archive;
  private final ClusterQuery query;

  ExpiredMessages(
      Loop loop, Peers peers, Cluster cluster, Partitions partitions, @Nullable Archive archive) {
    this.loop = loop;
    startedNanos = loop.nanos();
    this.cluster = cluster;
    this.partitions = partitions;
    this.archive = archive;
    query =
        new ClusterQuery(
            loop,
            peers,
            Service.UNTRIM,
            cluster::neighbours,
            bytes -> {
              var in = new Decoder(bytes);
              Question question =
                  in.end(
                      new Question(
                          in.bits(),
                          in.number(),
                          in.uuid(),
                          in.tagged(1, () -> in.list(in::number), List.of())));
              return reply -> reply.accept(answer(question));
            });
  }

  private ByteBuffer answer(Question question) {
    Topic topic = cluster.metadata().topic(question.topic);
    var starts = new TreeMap<Integer, Long>();
    if (!question.deleted.isEmpty()) {
      question.deleted.stream()
          .filter(partitions::hasReplica)
          .forEach(id -> starts.put(starts.size(), id));
    } else if (archive != null
        && topic != null
        && cluster.metadata().version() >= question.version) {
      for (int i = 0; i < topic.partitions(); i++) {
        int partition = i;
        if (partitions.leadership(topic.partitionId(i)) != null) {
          archive
              .untrim(topic.partitionId(i), question.order)
              .ifPresent(start -> starts.put(partition, start));
        }
      }
    }
    var out = new Encoder();
    return out.list(starts.entrySet(), each -> out.number(each.getKey()).number(each.getValue()))
        .ignorable(1, cluster.self(), UNNAMED, node -> out.number(node))
        .ignorable(2, hasLongLackedBucket(), false, out::flag)
        .end()
        .written();
  }

  private boolean hasLongLackedBucket() {
    if (archive == null) {
      return false;
    }
    long longNanos = 2 * archive.client().settings().intervalNanos();
    return loop.nanos() - startedNanos > longNanos && archive.client().isDistrustedFor(longNanos);
  }

  /**
   * Runs {@code then} once no node within reach is still saving the deleted stream, and tells it
   * which nodes have said so.
   *
   * @param suffice whether those are enough to do without nodes that have long lacked the bucket
   */
  void awaitFinalPoints(
      RestoreOrder run, Topic topic, Predicate<IntPredicate> suffice, Consumer<IntPredicate> then) {
    run.report("Waiting for the nodes to upload its last messages");
    query.ask(
        new Question(0, Long.MAX_VALUE, topic.id(), topic.partitionIds()).encode(),
        () -> false,
        bytes -> {
          List<Answer> answers = answersIn(bytes);
          Set<Integer> done =
              answers.stream().filter(Answer::isDone).map(Answer::node).collect(Collectors.toSet());
          IntPredicate isDone =
              node ->
                  done.contains(node)
                      || (done.contains(UNNAMED)
                          && cluster.isUp(node)
                          && answers.stream().noneMatch(each -> each.node == node));
          if (answers.stream()
                  .allMatch(each -> each.isDone() || (each.lacksBucket && suffice.test(isDone)))
              || cluster.metadata().topic(topic.id()) != null) {
            then.accept(isDone);
          } else {
            run.later(PAUSE_NANOS, () -> awaitFinalPoints(run, topic, suffice, then));
          }
        });
  }

  private static List<Answer> answersIn(ByteBuffer answers) {
    return ClusterQuery.split(answers).stream().map(Answer::decode).toList();
  }

  private static Map<Integer, Long> entriesIn(ByteBuffer answers) {
    var entries = new TreeMap<Integer, Long>();
    for (Answer answer : answersIn(answers)) {
      answer.entries.forEach(each -> entries.put(each.getKey(), each.getValue()));
    }
    return entries;
  }

  void restore(RestoreOrder run, Topic topic) {
    var question =
        new Question(
            run.loop().random().nextLong(), cluster.metadata().version(), topic.id(), List.of());
    ask(run, topic, question, new TreeMap<>(), run.loop().nanos());
  }

  private void ask(
      RestoreOrder run,
      Topic topic,
      Question question,
      SortedMap<Integer, Long> starts,
      long progressNanos) {
    int answered = starts.size();
    run.report("Asking the leaders: %d of %d partitions".formatted(answered, topic.partitions()));
    query.ask(
        question.encode(),
        () -> false,
        answers -> {
          starts.putAll(entriesIn(answers));
          long nowNanos = run.loop().nanos();
          long sinceNanos = starts.size() > answered ? nowNanos : progressNanos;
          if (starts.headMap(topic.partitions()).size() == topic.partitions()) {
            run.end(
                new RestoreResult.Untrimmed(
                    List.copyOf(starts.headMap(topic.partitions()).values())));
          } else if (nowNanos - sinceNanos > PATIENCE_NANOS) {
            run.refuse(
                "Only %d of %d partitions were restored: the others' leaders or the archive do not answer. See `keelson status`, and ask again."
                    .formatted(starts.size(), topic.partitions()));
          } else {
            run.loop().schedule(PAUSE_NANOS, () -> ask(run, topic, question, starts, sinceNanos));
          }
        });
  }
}
