package dev.keelson.partition.host;

import dev.keelson.loop.Loops;
import dev.keelson.loop.ShardLoop;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.LogSummary;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link ReplicaRecovery} for the control loop, by messages to the shards. */
record ShardedRecovery(Loops loops, Links links, List<Shard> shards) implements ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardedRecovery.class);
  private static final int READ_BYTES = 1 << 20;

  @Override
  public void logs(Consumer<List<LogSummary>> done) {
    loops.<List<LogSummary>>askShards(
        (loop, reply) ->
            reply.accept(
                shards.get(loop.index()).replicas().stream().map(ReplicaReports::summary).toList()),
        logs -> done.accept(logs.stream().flatMap(List::stream).toList()));
  }

  @Override
  public void join(LogJoin join, Consumer<Boolean> done) {
    Consumer<Boolean> reply = loops.replyHere(done);
    ShardLoop owner = loops.shardOf(join.partitionId());
    owner.execute(() -> shards.get(owner.index()).join(join, reply));
  }

  @Override
  public long highestTerm() {
    return links.ceiling().highestTerm();
  }

  @Override
  public void read(long partitionId, long offset, Consumer<List<ByteBuffer>> done) {
    Consumer<List<ByteBuffer>> reply = loops.replyHere(done);
    onShard(partitionId, replica -> read(replica, offset, reply));
  }

  private static void read(
      @Nullable Replica replica, long offset, Consumer<List<ByteBuffer>> done) {
    long from = replica == null ? 0 : Math.max(offset, replica.startOffset());
    if (replica == null || from >= replica.log().endOffset()) {
      done.accept(List.of());
      return;
    }
    long index = replica.log().cachedIndexOf(from);
    if (index >= 0) {
      done.accept(copyBatches(replica.cached(index, replica.log().lastIndex(), READ_BYTES)));
      return;
    }
    replica
        .log()
        .readFromOffset(
            from,
            READ_BYTES,
            Priority.URGENT,
            read -> {
              if (read instanceof Read.Entries found) {
                done.accept(copyBatches(found.entries()));
              } else {
                LOG.warn(
                    "partition {} cannot be read on this disk from offset {} on",
                    replica.partitionId(),
                    from);
                done.accept(List.of());
              }
            });
  }

  private static List<ByteBuffer> copyBatches(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> entry.kind() == Entry.Kind.DATA)
        .map(entry -> Payload.batch(entry.payload()))
        .map(batch -> ByteBuffer.allocate(batch.remaining()).put(batch).flip())
        .toList();
  }

  @Override
  public void fence(long partitionId, long recoveryVersion, long slotGeneration) {
    if (recoveryVersion > 0) {
      onShard(
          partitionId,
          replica -> {
            if (replica != null
                && replica.log().generation() < recoveryVersion
                && replica.log().generation() != slotGeneration) {
              replica.fence();
            }
          });
    }
  }

  private void onShard(long partitionId, Consumer<@Nullable Replica> task) {
    ShardLoop owner = loops.shardOf(partitionId);
    owner.execute(() -> task.accept(shards.get(owner.index()).replica(partitionId)));
  }
}
