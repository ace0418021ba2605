package dev.keelson.mqtt.deliver;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How far a session had got in the partitions that were deleted last, which may be restored. */
final class Bookmarks {
  private static final int MAX_KEPT = 256;
  private static final int HEAP_BYTES = 160;
  private static final int SAVED_BYTES = 26;

  private static final int TEXT_HEAP_FACTOR = 4;

  /**
   * The place in one partition.
   *
   * @param serial counts the bookmarks that the session has made
   * @param starts where its subscriptions begin that the cursor had not reached
   */
  private record Bookmark(long serial, long offset, Map<String, Long> starts) {}

  private final SequencedMap<Long, Bookmark> byPartition = new LinkedHashMap<>();

  /** The subscriptions that are newer than some bookmark, each with the last such serial. */
  private final Map<String, Long> newer = new TreeMap<>();

  private long lastSerial;

  void put(Reading.Cursor cursor, long offset) {
    byPartition.putLast(
        cursor.partitionId, new Bookmark(++lastSerial, offset, new TreeMap<>(cursor.starts)));
    if (byPartition.size() > MAX_KEPT) {
      byPartition.pollFirstEntry();
    }
  }

  /**
   * Gives the reading its cursor back, if it had one. The partition has gone on at {@code
   * resumeOffset}.
   */
  void resume(Reading reading, long partitionId, String stream, long resumeOffset) {
    Bookmark mark = byPartition.remove(partitionId);
    if (mark == null) {
      return;
    }
    Map<String, Long> starts = reading.cursorAt(partitionId, stream, mark.offset).starts;
    starts.putAll(mark.starts);
    newer.forEach(
        (text, serial) -> {
          if (serial >= mark.serial) {
            starts.put(text, resumeOffset);
          }
        });
  }

  void onSubscribed(String text) {
    if (!isEmpty()) {
      newer.put(text, lastSerial);
    }
  }

  void onUnsubscribed(String text) {
    newer.remove(text);
    byPartition.values().forEach(each -> each.starts.remove(text));
  }

  void clear() {
    byPartition.clear();
  }

  boolean isEmpty() {
    return byPartition.isEmpty();
  }

  Weight weight() {
    long textBytes =
        Stream.concat(Stream.of(newer), byPartition.values().stream().map(Bookmark::starts))
            .flatMap(each -> each.keySet().stream())
            .mapToLong(Reading::savedBytes)
            .sum();
    long count = byPartition.size();
    return new Weight(
        0, HEAP_BYTES * count + TEXT_HEAP_FACTOR * textBytes, SAVED_BYTES * count + textBytes);
  }

  void write(Encoder out) {
    write(out.number(lastSerial), newer);
    out.list(
        byPartition.entrySet(),
        each -> {
          Bookmark mark = each.getValue();
          write(
              out.number(each.getKey().longValue()).number(mark.serial).number(mark.offset),
              mark.starts);
        });
  }

  private static void write(Encoder out, Map<String, Long> byText) {
    out.list(
        byText.entrySet(), each -> out.text(each.getKey()).number(each.getValue().longValue()));
  }

  Bookmarks read(Decoder in) {
    lastSerial = in.number();
    newer.putAll(readByText(in));
    for (int left = in.integer(); left > 0; left--) {
      byPartition.put(in.number(), new Bookmark(in.number(), in.number(), readByText(in)));
    }
    return this;
  }

  private static Map<String, Long> readByText(Decoder in) {
    var byText = new TreeMap<String, Long>();
    for (int left = in.integer(); left > 0; left--) {
      byText.put(in.text(), in.number());
    }
    return byText;
  }
}
