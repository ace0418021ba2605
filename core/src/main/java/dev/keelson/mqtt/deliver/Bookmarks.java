package dev.keelson.mqtt.deliver;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How far a session had got in the partitions that were deleted last, which may be restored. */
final class Bookmarks {
  private static final int MAX_KEPT = 256;
  private static final int MAX_UNSEEN = 16;
  private static final int MAX_LOOKED_AT = 10_000;
  private static final int HEAP_BYTES = 160;
  private static final int SAVED_BYTES = 26;

  private static final int TEXT_HEAP_FACTOR = 4;

  /**
   * The place in one partition.
   *
   * @param serial counts the bookmarks that the session has made
   * @param goneMillis when the session found the partition deleted
   * @param starts where its subscriptions begin that the cursor had not reached
   */
  private record Bookmark(long serial, long goneMillis, long offset, Map<String, Long> starts) {}

  /** Partitions that were created and deleted while the session was away. */
  private record Unseen(long serial, long fromId, long toId) {
    boolean has(long partitionId) {
      return fromId <= partitionId && partitionId < toId;
    }
  }

  private final List<Unseen> unseen = new ArrayList<>();
  private final SequencedMap<Long, Bookmark> byPartition = new LinkedHashMap<>();

  /** The subscriptions that are newer than some bookmark, each with the last such serial. */
  private final Map<String, Long> newer = new TreeMap<>();

  private long lastSerial;

  /** Returns since when the partition has been known to be deleted. */
  long put(Reading.Cursor cursor, long nowMillis) {
    Bookmark old = byPartition.get(cursor.partitionId);
    long serial = old == null ? ++lastSerial : old.serial;
    long goneMillis = old == null ? nowMillis : old.goneMillis;
    byPartition.put(
        cursor.partitionId,
        new Bookmark(serial, goneMillis, cursor.sentBelow, new TreeMap<>(cursor.starts)));
    if (byPartition.size() > MAX_KEPT) {
      byPartition.pollFirstEntry();
    }
    return goneMillis;
  }

  boolean has(long partitionId) {
    return byPartition.containsKey(partitionId);
  }

  /** Whether the partition was deleted or lost when the session last looked. */
  boolean awaits(long partitionId) {
    return has(partitionId) || unseen.stream().anyMatch(each -> each.has(partitionId));
  }

  /**
   * Looks among the ids that have been given out since the session last looked. A recovery skips
   * billions, so all but the last few count as unseen without a look.
   */
  void noteUnseen(long fromId, long toId, LongPredicate isGone) {
    addUnseen(new Unseen(++lastSerial, fromId, toId), isGone);
  }

  /** A partition that is back has been given a cursor by now, or is not the session's to read. */
  void forgetThoseSeen(LongPredicate isAbsent) {
    for (Unseen each : List.copyOf(unseen)) {
      if (each.toId - each.fromId <= MAX_KEPT
          && !LongStream.range(each.fromId, each.toId).allMatch(isAbsent)) {
        unseen.remove(each);
        addUnseen(each, isAbsent);
      }
    }
  }

  private void addUnseen(Unseen range, LongPredicate isGone) {
    long fromId = range.fromId;
    long toId = range.toId;
    long firstId = fromId;
    for (long id = Math.max(fromId, toId - MAX_LOOKED_AT); id <= toId; id++) {
      if (id == toId || !isGone.test(id)) {
        if (id > firstId) {
          unseen.add(new Unseen(range.serial, firstId, id));
        }
        firstId = id + 1;
      }
    }
    unseen.subList(0, Math.max(0, unseen.size() - MAX_UNSEEN)).clear();
  }

  /**
   * Gives the reading a cursor, if the partition has a bookmark. It has gone on at {@code
   * resumeOffset}.
   */
  void resume(Reading reading, long partitionId, String stream, long resumeOffset) {
    Bookmark mark = byPartition.remove(partitionId);
    for (Unseen each : unseen) {
      if (mark == null && each.has(partitionId)) {
        mark = new Bookmark(each.serial, 0, 0, Map.of());
      }
    }
    if (mark == null) {
      return;
    }
    Map<String, Long> starts = reading.cursorAt(partitionId, stream, mark.offset).starts;
    starts.putAll(mark.starts);
    for (String text : reading.interests.keySet()) {
      if (newer.getOrDefault(text, 0L) >= mark.serial) {
        starts.put(text, resumeOffset);
      }
    }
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
    unseen.clear();
  }

  boolean isEmpty() {
    return byPartition.isEmpty() && unseen.isEmpty();
  }

  Weight weight() {
    long textBytes =
        Stream.concat(Stream.of(newer), byPartition.values().stream().map(Bookmark::starts))
            .flatMap(each -> each.keySet().stream())
            .mapToLong(Reading::savedBytes)
            .sum();
    long count = (long) byPartition.size() + unseen.size();
    return new Weight(
        0, HEAP_BYTES * count + TEXT_HEAP_FACTOR * textBytes, SAVED_BYTES * count + textBytes);
  }

  void write(Encoder out) {
    write(out.number(lastSerial), newer);
    out.list(unseen, each -> out.number(each.serial).number(each.fromId).number(each.toId));
    out.list(
        byPartition.entrySet(),
        each -> {
          Bookmark mark = each.getValue();
          write(
              out.number(each.getKey().longValue())
                  .number(mark.serial)
                  .number(mark.goneMillis)
                  .number(mark.offset),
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
    unseen.addAll(in.list(() -> new Unseen(in.number(), in.number(), in.number())));
    for (int left = in.integer(); left > 0; left--) {
      byPartition.put(
          in.number(), new Bookmark(in.number(), in.number(), in.number(), readByText(in)));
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
