package dev.keelson.mqtt.deliver;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * How far a session had got in the last partitions whose replicas were deleted, since they may yet
 * be restored from the bucket. In a hidden partition it keeps its cursor instead.
 */
final class Bookmarks {
  private static final int MAX_KEPT = 256;
  private static final int HEAP_BYTES = 96;
  private static final int SAVED_BYTES = 26;

  private final SequencedMap<Long, Long> offsetByPartition = new LinkedHashMap<>();

  void put(long partitionId, long offset) {
    offsetByPartition.put(partitionId, offset);
    if (offsetByPartition.size() > MAX_KEPT) {
      offsetByPartition.pollFirstEntry();
    }
  }

  boolean has(long partitionId) {
    return offsetByPartition.containsKey(partitionId);
  }

  long take(long partitionId) {
    return Objects.requireNonNull(offsetByPartition.remove(partitionId));
  }

  void clear() {
    offsetByPartition.clear();
  }

  boolean isEmpty() {
    return offsetByPartition.isEmpty();
  }

  Weight weight() {
    long count = offsetByPartition.size();
    return new Weight(0, HEAP_BYTES * count, SAVED_BYTES * count);
  }

  /** The zeros are fields and lists that only release 0.5.0 used. */
  void write(Encoder out) {
    out.number(0).number(0).number(0);
    out.list(
        offsetByPartition.entrySet(),
        each ->
            out.number(each.getKey().longValue())
                .number(0)
                .number(0)
                .number(each.getValue().longValue())
                .number(0));
  }

  Bookmarks read(Decoder in) {
    in.number();
    skipNumbersByFilter(in);
    List<?> _ = in.list(() -> List.of(in.number(), in.number(), in.number()));
    for (int left = in.integer(); left > 0; left--) {
      long partitionId = in.number();
      in.number();
      in.number();
      offsetByPartition.put(partitionId, in.number());
      skipNumbersByFilter(in);
    }
    return this;
  }

  private static void skipNumbersByFilter(Decoder in) {
    List<?> _ = in.list(() -> List.of(in.text(), in.number()));
  }
}
