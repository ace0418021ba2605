package dev.keelson.partition.host;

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
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link ReplicaRecovery} on a live view of the node's replicas. */
record LocalReplicaRecovery(
    Links links, List<Replica> all, LongFunction<@Nullable Replica> replicas)
    implements ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicaRecovery.class);
  private static final int READ_BYTES = 1 << 20;

  @Override
  public List<LogSummary> logs() {
    return all.stream().map(ReplicaReports::summary).toList();
  }

  @Override
  public long highestTerm() {
    return links.ceiling().highestTerm();
  }

  @Override
  public void read(long partitionId, long offset, Consumer<List<ByteBuffer>> done) {
    Replica replica = replicas.apply(partitionId);
    long from = replica == null ? 0 : Math.max(offset, replica.startOffset());
    if (replica == null || from >= replica.log().endOffset()) {
      done.accept(List.of());
      return;
    }
    long index = replica.log().cachedIndexOf(from);
    if (index >= 0) {
      done.accept(batchesIn(replica.cached(index, replica.log().lastIndex(), READ_BYTES)));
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
                done.accept(batchesIn(found.entries()));
              } else {
                LOG.warn(
                    "partition {} cannot be read on this disk from offset {} on",
                    partitionId,
                    from);
                done.accept(List.of());
              }
            });
  }

  private static List<ByteBuffer> batchesIn(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> entry.kind() == Entry.Kind.DATA)
        .map(entry -> Payload.batch(entry.payload()))
        .toList();
  }

  @Override
  public void fence(long partitionId, long recoveryVersion) {
    Replica replica = replicas.apply(partitionId);
    if (replica != null && replica.log().generation() < recoveryVersion) {
      replica.fence();
    }
  }

  @Override
  public void renewIncarnation() {
    links.renewIncarnation();
  }
}
