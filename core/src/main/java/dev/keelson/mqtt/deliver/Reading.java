package dev.keelson.mqtt.deliver;

import dev.keelson.mqtt.feed.Inbox;
import dev.keelson.mqtt.feed.Tap;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.ReadHistory;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some subscriptions, and how far they have got in each partition that they cover. A session has
 * one for its own subscriptions, and one for each that is shared.
 */
final class Reading {
  private static final int CURSOR_BYTES = 600;

  /** For each level of each filter, in each partition's tree of filters. */
  private static final int LEVEL_BYTES = 300;

  /** The reading of one partition. */
  final class Cursor {
    final long partitionId;
    private final String stream;

    /** Every message before this has been sent, or passed over. */
    long sentBelow;

    /** Behind that only while unacknowledged messages are read again. */
    long readOffset;

    /** Whether it is this connection's to read. In a shared subscription, not all are. */
    boolean isAssigned = !isShared;

    /** The partition's history against which the offsets have been held, or 0. */
    long historyId;

    /** Where subscriptions begin that were made while the cursor was behind. */
    private final Map<String, Long> starts = new TreeMap<>();

    private List<TopicFilter> filters = List.of();
    private @Nullable Tap tap;

    private Cursor(long partitionId, String stream, long offset) {
      this.stream = stream;
      this.partitionId = partitionId;
      moveTo(offset);
    }

    Reading reading() {
      return Reading.this;
    }

    void moveTo(long offset) {
      readOffset = offset;
      sentBelow = Math.max(sentBelow, offset);
    }

    /** Goes back to where the recovered partition may begin to differ, and returns that offset. */
    long enter(ReadHistory history) {
      long shared = history.sharedWithReaderAt(sentBelow);
      historyId = history.id();
      sentBelow = Math.min(sentBelow, shared);
      readOffset = Math.min(readOffset, shared);
      return shared;
    }

    boolean reads(Tap candidate) {
      return candidate.equals(tap);
    }

    List<Interest> interestsIn(StoredMessage stored) {
      List<String> topic = TopicFilter.levelsOf(stored.message().topic());
      return interests.values().stream()
          .filter(
              each ->
                  each.filter().matches(topic)
                      && starts.getOrDefault(each.text(), 0L) <= stored.offset())
          .toList();
    }

    /** Returns whether it has begun to read. */
    boolean open() {
      if (tap != null || !isAssigned || filters.isEmpty()) {
        return false;
      }
      tap = sources.feeds().open(this, stream, partitionId, readOffset, historyId, filters, inbox);
      return true;
    }

    void close() {
      if (tap != null) {
        catchUp();
        sources.feeds().close(tap);
        tap = null;
      }
    }

    /** Passes over what did not match. The tap's offset is read first, since its feed goes on. */
    private void catchUp() {
      long offset = tap == null ? readOffset : tap.offset();
      if (offset > readOffset && inbox.peek() == null) {
        moveTo(offset);
      }
      starts.values().removeIf(start -> start <= readOffset);
    }
  }

  final Map<String, Interest> interests = new TreeMap<>();
  final Map<Long, Cursor> cursors = new TreeMap<>();
  private final Sources sources;
  private final Inbox inbox;
  private final boolean isShared;

  Reading(Sources sources, Inbox inbox, boolean isShared) {
    this.sources = sources;
    this.inbox = inbox;
    this.isShared = isShared;
  }

  static long weightBytes(TopicFilter filter, int partitions) {
    return (1L + partitions) * (CURSOR_BYTES + (long) LEVEL_BYTES * filter.levels().size());
  }

  long weightBytes() {
    long bytes =
        interests.values().stream()
            .mapToLong(each -> weightBytes(each.filter(), 0) + 2L * each.text().length())
            .sum();
    for (Cursor cursor : cursors.values()) {
      bytes +=
          CURSOR_BYTES
              + LEVEL_BYTES * cursor.filters.stream().mapToLong(each -> each.levels().size()).sum();
    }
    return bytes;
  }

  /** The partition's cursor. A new one begins at {@code offset}. */
  Cursor cursorAt(long partitionId, String stream, long offset) {
    return cursors.computeIfAbsent(partitionId, _ -> new Cursor(partitionId, stream, offset));
  }

  /** Whether a subscription has yet to get this message from its stream. */
  boolean willBring(Interest interest, StoredMessage stored) {
    Cursor cursor = cursors.get(stored.partitionId());
    return cursor != null
        && stored.offset()
            >= Math.max(cursor.sentBelow, cursor.starts.getOrDefault(interest.text(), 0L));
  }

  /** Has a new subscription begin at this offset of a partition. */
  void begin(Interest interest, long partitionId, String stream, long offset) {
    cursorAt(partitionId, stream, offset).starts.put(interest.text(), offset);
  }

  /** Has each cursor read what the subscriptions now ask of it, and drops those of no more use. */
  void retune() {

    for (Cursor cursor : List.copyOf(cursors.values())) {

      List<TopicFilter> filters =
          interests.values().stream()
              .map(Interest::filter)
              .filter(
                  each ->
                      sources.topics().mayMatch(each, cursor.stream)
                          && !sources.settled().isDeleted(cursor.partitionId))
              .toList();
      if (!filters.equals(cursor.filters)) {
        cursor.close();
        cursor.filters = filters;
        cursor.open();
      }
      if (filters.isEmpty()) {
        cursors.remove(cursor.partitionId);
      }
    }
  }

  void catchUp() {
    cursors.values().forEach(Cursor::catchUp);
  }

  void close() {
    for (Cursor cursor : cursors.values()) {
      cursor.isAssigned = false;
      cursor.close();
    }
  }

  void writeCursors(Encoder out) {
    catchUp();
    out.list(
        cursors.values(),
        cursor ->
            out.number(cursor.partitionId)
                .text(cursor.stream)
                .number(cursor.sentBelow)
                .number(cursor.historyId)
                .list(
                    cursor.starts.entrySet(),
                    start -> out.text(start.getKey()).number(start.getValue().longValue())));
  }

  void readCursors(Decoder in) {
    List<Cursor> _ =
        in.list(
            () -> {
              Cursor cursor = cursorAt(in.number(), in.text(), in.number());
              cursor.historyId = in.number();
              in.list(() -> Map.entry(in.text(), in.number()))
                  .forEach(start -> cursor.starts.put(start.getKey(), start.getValue()));
              return cursor;
            });
  }
}
