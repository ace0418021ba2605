package dev.keelson.stream;

import dev.keelson.peer.Links;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Salvage} on a live view of the node's replicas. */
record LocalSalvage(Links links, Map<Long, Replica> byStream) implements Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(LocalSalvage.class);
  private static final int READ_BYTES = 1 << 20;

  @Override
  public List<LogSummary> logs() {
    return byStream.values().stream().map(LogSummary::of).toList();
  }

  @Override
  public long highestTerm() {
    return links.ceiling().highestTerm();
  }

  @Override
  public void read(long stream, long offset, Consumer<List<ByteBuffer>> done) {
    Replica replica = byStream.get(stream);
    long from = replica == null ? 0 : Math.max(offset, replica.startOffset());
    if (replica == null || from >= replica.log.endOffset()) {
      done.accept(List.of());
      return;
    }
    long index = replica.log.cachedIndexOf(from);
    if (index >= 0) {
      done.accept(batchesIn(replica.cached(index, replica.log.lastIndex(), READ_BYTES)));
      return;
    }
    replica.log.readFromOffset(
        from,
        READ_BYTES,
        Priority.URGENT,
        read -> {
          if (read instanceof Read.Entries found) {
            done.accept(batchesIn(found.entries()));
          } else {
            LOG.warn("stream {} cannot be read on this disk from offset {} on", stream, from);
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
  public void fence(long stream, long recoveryVersion) {
    Replica replica = byStream.get(stream);
    if (replica != null && replica.log.generation() < recoveryVersion) {
      replica.fence();
    }
  }

  @Override
  public void renewIncarnation() {
    links.renewIncarnation();
  }
}
