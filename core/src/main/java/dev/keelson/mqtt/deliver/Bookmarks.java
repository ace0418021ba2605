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
  private static final int HEAP_BYTES = 104;
  private static final int SAVED_BYTES = 35;

  /**
   * A place in a partition.
   *
   * @param version subscriptions that were made at a later version of the metadata had no place
   *     there
   */
  record Bookmark(long offset, long version) {}

  private final SequencedMap<Long, Bookmark> byPartition = new LinkedHashMap<>();

  void put(long partitionId, Bookmark bookmark) {
    byPartition.put(partitionId, bookmark);
    if (byPartition.size() > MAX_KEPT) {
      byPartition.pollFirstEntry();
    }
  }

  boolean has(long partitionId) {
    return byPartition.containsKey(partitionId);
  }

  Bookmark take(long partitionId) {
    return Objects.requireNonNull(byPartition.remove(partitionId));
  }

  void clear() {
    byPartition.clear();
  }

  boolean isEmpty() {
    return byPartition.isEmpty();
  }

  Weight weight() {
    long count = byPartition.size();
    return new Weight(0, HEAP_BYTES * count, SAVED_BYTES * count);
  }

  /** The zeros are fields and lists that only release 0.5.0 used. */
  void write(Encoder out) {
    out.number(0).number(0).number(0);
    out.list(
        byPartition.entrySet(),
        each ->
            out.number(each.getKey().longValue())
                .number(0)
                .number(0)
                .number(each.getValue().offset())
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
      byPartition.put(partitionId, new Bookmark(in.number(), Long.MAX_VALUE));
      skipNumbersByFilter(in);
    }
    return this;
  }

  void writeVersions(Encoder out) {
    out.list(byPartition.values(), each -> out.number(each.version()));
  }

  /** Follows {@link #read}, unless an earlier release has saved the session. */
  Bookmarks readVersions(Decoder in) {
    var versions = in.list(in::number).iterator();
    byPartition.replaceAll((_, each) -> new Bookmark(each.offset(), versions.next()));
    return this;
  }

  private static void skipNumbersByFilter(Decoder in) {
    List<?> _ = in.list(() -> List.of(in.text(), in.number()));
  }
}
