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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Asks a stream's leaders, over the gossip links, to bring back its expired messages. */
final class ExpiredMessages {
  private static final long PAUSE_NANOS = Nanos.millis(250);
  private static final long PATIENCE_NANOS = Nanos.seconds(30);

  /** A node answers once its metadata has {@code version}, and so the mended retention. */
  private record Question(long order, long version, UUID topic) {
    ByteBuffer encode() {
      return new Encoder().bits(order).number(version).uuid(topic).end().written();
    }
  }

  private final Cluster cluster;
  private final Partitions partitions;
  private final @Nullable Archive archive;
  private final ClusterQuery query;

  ExpiredMessages(
      Loop loop, Peers peers, Cluster cluster, Partitions partitions, @Nullable Archive archive) {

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
              Question question = in.end(new Question(in.bits(), in.number(), in.uuid()));
              return reply -> reply.accept(answer(question));
            });
  }

  private ByteBuffer answer(Question question) {
    Topic topic = cluster.metadata().topic(question.topic);
    var starts = new TreeMap<Integer, Long>();
    if (archive != null && topic != null && cluster.metadata().version() >= question.version) {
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
        .end()
        .written();
  }

  private static Map<Integer, Long> entriesIn(ByteBuffer answers) {
    var entries = new TreeMap<Integer, Long>();
    for (ByteBuffer answer : ClusterQuery.split(answers)) {
      var in = new Decoder(answer);
      in.end(in.list(() -> Map.entry(in.integer(), in.number())))
          .forEach(each -> entries.put(each.getKey(), each.getValue()));
    }
    return entries;
  }

  void restore(RestoreOrder run, Topic topic) {
    var question =
        new Question(run.loop().random().nextLong(), cluster.metadata().version(), topic.id());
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
