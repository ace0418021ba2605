package dev.keelson.mqtt.deliver;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** How far a session had got in the partitions that were deleted last, which may be restored. */
final class Bookmarks {
  private static final int MAX_KEPT = 256;
  private static final int HEAP_BYTES = 96;
  private static final int SAVED_BYTES = 20;

  private final SequencedMap<Long, Long> offsets = new LinkedHashMap<>();

  void put(long partitionId, long offset) {
    offsets.putLast(partitionId, offset);
    if (offsets.size() > MAX_KEPT) {
      offsets.pollFirstEntry();
    }
  }

  @Nullable Long take(long partitionId) {
    return offsets.remove(partitionId);
  }

  void clear() {
    offsets.clear();
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  Weight weight() {
    return new Weight(0, (long) HEAP_BYTES * offsets.size(), (long) SAVED_BYTES * offsets.size());
  }

  void write(Encoder out) {
    out.list(
        offsets.entrySet(),
        each -> out.number(each.getKey().longValue()).number(each.getValue().longValue()));
  }

  Bookmarks read(Decoder in) {
    for (int left = in.integer(); left > 0; left--) {
      put(in.number(), in.number());
    }
    return this;
  }
}
