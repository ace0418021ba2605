package dev.keelson.keys;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.record.Home;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers questions about keys, for this node's clients and for other nodes. */
public final class KeyReads {
  /** After this long, a call begins no more reads. */
  public static final long BUDGET_NANOS = Nanos.seconds(1);

  /** A cursor for more would not fit in a request. */
  public static final int MAX_PARTITIONS = 256;

  private static final long REPLY_WITHIN_NANOS =
      BUDGET_NANOS + PartitionSearch.OVERTIME_NANOS + Nanos.seconds(1);

  /** The heap for one partition's search. One for a long key takes several places. */
  private static final int PLACE_BYTES = 1 << 10;

  private static final int MIN_PLACES = 1_024;
  private static final int MAX_PLACES = 16_384;

  private final Loop loop;
  private final PeerRpc rpc;
  private final Cluster cluster;
  private final PartitionSearch.Means means;
  private final MemoryAccount.Share gathered;
  private final long indexBytes;
  private final Places places;
  private final MemoryAccount.Share searching;

  /**
   * @param scanners threads that nothing else needs
   * @param indexBytes the most heap for filters. Messages that have been found get half as much,
   *     and so do the searches themselves.
   */
  public KeyReads(
      Loop loop,
      PeerRpc rpc,
      Partitions partitions,
      Cluster cluster,
      Executor scanners,
      MemoryAccount heap,
      long indexBytes) {
    this.loop = loop;
    this.rpc = rpc;
    this.cluster = cluster;
    this.indexBytes = indexBytes;
    var index = new KeyIndex(heap, indexBytes);
    means =
        new PartitionSearch.Means(
            loop, partitions, index, new Turns(loop), scanners, heap.share(indexBytes / 4));
    gathered = heap.share(indexBytes / 4);
    int capacity = Math.clamp(indexBytes / 2 / PLACE_BYTES, MIN_PLACES, MAX_PLACES);
    places = new Places(capacity);
    searching = heap.share((long) capacity * PLACE_BYTES);
    loop.every(Nanos.seconds(1), index::shrink);
    rpc.respond(
        Service.KEY_SEARCH,
        PartitionQuestion::decode,
        (_, asked, reply) -> searchHere(asked, answer -> reply.accept(answer.encode())));
  }

  /** The partitions that Keelson and Kafka's Java client have chosen for the key, ever. */
  public static List<Integer> homesOf(Topic topic, byte[] key) {
    return topic.spreads().stream()
        .map(spread -> Home.of(key, spread).partition())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Makes one call of a search. Any loop may call, and is answered there.
   *
   * @param partitions their numbers: one at least, and at most {@link #MAX_PARTITIONS}
   * @param cursor that of the last call, if there was one
   * @param done called once, within half a minute
   */
  public void search(
      Topic topic,
      List<Integer> partitions,
      KeyQuestion question,
      @Nullable KeyCursor cursor,
      Consumer<KeyAnswer> done) {
    Consumer<KeyAnswer> reply = loop.loops().replyHere(done);
    loop.execute(
        () -> {
          var spreads = Spreads.of(cluster.metadata(), topic);
          new StreamSearch(loop, this::askLeader, gathered, topic, spreads, question, cursor, reply)
              .begin(partitions);
        });
  }

  public long indexBytes() {
    return means.index().usedBytes();
  }

  public long maxIndexBytes() {
    return indexBytes;
  }

  /** Any node can search, by reading from the leader. The leader saves the network that. */
  private void askLeader(PartitionQuestion asked, Consumer<PartitionAnswer> done) {
    LeaderAndEpoch leader = cluster.leaderOf(asked.partitionId());
    if (leader == null
        || leader.node() < 0
        || leader.node() == cluster.self()
        || !cluster.isUp(leader.node())) {
      searchHere(asked, done);
      return;
    }
    rpc.call(
        leader.node(),
        Service.KEY_SEARCH,
        asked.encode(),
        REPLY_WITHIN_NANOS,
        PartitionAnswer::decode,
        answer ->
            done.accept(answer == null ? PartitionAnswer.unavailable(asked.progress()) : answer));
  }

  private void searchHere(PartitionQuestion asked, Consumer<PartitionAnswer> done) {
    Topic topic = cluster.metadata().topicOf(asked.partitionId());
    String user = asked.question().user();
    int count = 1 + asked.question().key().remaining() / (PLACE_BYTES / 2);
    if (topic == null || searching.isFull() || !places.tryTake(user, count)) {
      done.accept(PartitionAnswer.unavailable(asked.progress()));
      return;
    }
    searching.charge((long) count * PLACE_BYTES);
    Consumer<PartitionAnswer> leave =
        answer -> {
          places.leave(user, count);
          searching.charge((long) -count * PLACE_BYTES);
          done.accept(answer);
        };
    new PartitionSearch(means, topic, asked, answer -> addSpreads(asked, answer, leave)).begin();
  }

  private void addSpreads(
      PartitionQuestion asked, PartitionAnswer answer, Consumer<PartitionAnswer> done) {
    if (!asked.wantsSpreads() || answer.messages().isEmpty()) {
      done.accept(answer);
      return;
    }
    means
        .partitions()
        .findMilestones(
            asked.partitionId(),
            known ->
                done.accept(
                    known == null
                        ? PartitionAnswer.unavailable(asked.progress())
                        : answer.with(
                            answer.messages().stream()
                                .map(
                                    each ->
                                        each.in(
                                            each.partition(), known.partitionsAt(each.offset())))
                                .toList())));
  }
}
