package dev.keelson.cli;

import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The batches that set-aside files have given so far. One leader wrote each offset once, and a
 * leader is known by its epoch and its term. Compacted data has the term 0, which fits any.
 */
final class SeenEntries {
  private record Epoch(long log, int number) {}

  /** By epoch and term: where each range of offsets ends, by where it begins. */
  private final Map<Epoch, Map<Long, NavigableMap<Long, Long>>> ranges = new HashMap<>();

  /** Returns whether the entry's batch is new. */
  boolean add(long log, Entry entry) {
    ByteBuffer batch = Payload.batch(entry.payload());
    long endOffset = Payload.endOffsetOfBatch(batch);
    var byTerm =
        ranges.computeIfAbsent(
            new Epoch(log, Payload.leaderEpochOfBatch(batch)), _ -> new HashMap<>());
    for (var ofTerm : byTerm.entrySet()) {
      long term = ofTerm.getKey();
      var range = ofTerm.getValue().lowerEntry(endOffset);
      if ((term == entry.term() || term == 0 || entry.term() == 0)
          && range != null
          && range.getValue() >= endOffset) {
        return false;
      }
    }
    var own = byTerm.computeIfAbsent(entry.term(), _ -> new TreeMap<>());
    long fromOffset = endOffset - entry.records();
    var before = own.floorEntry(fromOffset);
    own.put(
        before != null && before.getValue() >= fromOffset ? before.getKey() : fromOffset,
        endOffset);
    return true;
  }
}
