package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.feed.FeedSource;
import dev.keelson.mqtt.feed.Inbox;
import dev.keelson.mqtt.feed.Tap;
import dev.keelson.mqtt.position.Since;
import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.ReadHistory;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Some subscriptions, and how far they have got in each partition that they cover. A session has
 * one for its own subscriptions, and one for each that is shared.
 */
final class Reading {
  private static final int CURSOR_BYTES = 600;

  /** For each level of each filter, in each partition's tree of filters. */
  private static final int LEVEL_BYTES = 300;

  private static final int START_BYTES = 64;

  /** For the numbers that are saved with a cursor, a start or a filter. */
  private static final int SAVED_NUMBERS_BYTES = 32;

  /** In place of a start that has yet to be searched for. */
  private static final long UNPLACED = -1;

  /** The reading of one partition. */
  final class Cursor {
    final long partitionId;

    /** The name for which the filters were chosen. The metadata has the present one. */
    String stream;

    /**
     * False while the partition is hidden or read under a former name, or the metadata lacks it. It
     * may yet return.
     */
    private boolean isLive;

    /**
     * Whether it keeps its stream's former name, to repeat messages on the topics that they had.
     */
    private boolean hasFormerName;

    /** Every message before this has been sent, or passed over. */
    long sentBelow;

    /** Behind that only while unacknowledged messages are read again. */
    long readOffset;

    /** Whether it is this connection's to read. In a shared subscription, not all are. */
    boolean isAssigned = !isShared;

    /** Whether it has ever been, so that its offset is a shared subscription's progress. */
    boolean wasAssigned;

    /**
     * Whether it has deliveries at QoS 2 under way, which are finished even from a hidden or
     * renamed stream.
     */
    boolean owesRepeats;

    /** The partition's history against which the offsets have been held, or 0. */
    long historyId;

    /** Where subscriptions begin that were made while the cursor was behind, or absent. */
    final Map<String, Long> starts = new TreeMap<>();

    private List<TopicFilter> filters = List.of();
    private RuleLists tappedLists = lists;
    private @Nullable Tap tap;

    private Cursor(long partitionId, String stream, long offset) {
      this.stream = stream;
      this.partitionId = partitionId;
      readOffset = offset;
      sentBelow = offset;
    }

    private boolean isOver() {
      return sources.settled().isGone(partitionId);
    }

    boolean isDropped() {
      return !equals(cursors.get(partitionId));
    }

    /**
     * Whether no filter matches its stream, under that name and the present rules. Those may change
     * back, so the place is kept.
     */
    boolean isDormant() {
      return filters.isEmpty();
    }

    Reading reading() {
      return Reading.this;
    }

    /** A former name passes over nothing new, since that may match under the present one. */
    void moveTo(long offset) {
      readOffset = hasFormerName ? Math.min(offset, sentBelow) : offset;
      sentBelow = Math.max(sentBelow, readOffset);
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
      return Reading.this
          .interestsIn(stored.message().topic())
          .filter(each -> starts.getOrDefault(each.text(), 0L) <= stored.offset())
          .toList();
    }

    boolean isLive() {
      return isLive;
    }

    /** Whether every subscription knows where it begins. Until then nothing new is read. */
    boolean isPlaced() {
      return !starts.containsValue(UNPLACED);
    }

    /** Whether it has only begun its searches, so that a later review would make it the same. */
    boolean isBlank() {
      return !isPlaced()
          && sentBelow == 0
          && matching(stream).allMatch(text -> starts.getOrDefault(text, 0L) == UNPLACED);
    }

    /** The subscriptions that need a search, with the moments that they must search for. */
    Map<String, Since> unplaced() {
      var found = new TreeMap<String, Since>();
      starts.forEach(
          (text, start) -> {
            if (start == UNPLACED) {
              found.put(text, requireNonNull(since.get(text)));
            }
          });
      return found;
    }

    /** Takes what the searches have found, and passes over what no subscription is owed. */
    void place(Map<Since, Long> found) {
      if (isPlaced()) {
        return;
      }
      unplaced().forEach((text, moment) -> starts.put(text, found.getOrDefault(moment, UNPLACED)));
      if (isPlaced() && readOffset == sentBelow) {
        matching(stream)
            .mapToLong(text -> starts.getOrDefault(text, 0L))
            .min()
            .ifPresent(first -> moveTo(Math.max(first, readOffset)));
      }
      catchUp();
      open();
    }

    private boolean repeatsThoughNotLive() {
      return owesRepeats
          && readOffset < sentBelow
          && (hasFormerName || sources.cluster().metadata().isHidden(partitionId));
    }

    /** Returns whether it has begun to read. */
    boolean open() {
      boolean mayRead = isLive ? isPlaced() : repeatsThoughNotLive();
      if (tap != null || !isAssigned || !mayRead || filters.isEmpty()) {
        return false;
      }
      var source = new FeedSource(stream, partitionId, hasFormerName);
      tap = sources.feeds().open(this, source, readOffset, historyId, filters, lists, inbox);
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
    void catchUp() {
      long offset = tap == null ? readOffset : tap.offset();
      if (tap != null && offset > readOffset && !tap.hasItemsInInbox()) {
        moveTo(offset);
      }
      starts.values().removeIf(start -> start != UNPLACED && start <= readOffset);
    }
  }

  final Map<String, Interest> interests = new TreeMap<>();

  /** For each of the subscriptions. */
  final Map<String, Since> since = new HashMap<>();

  final Map<Long, Cursor> cursors = new TreeMap<>();

  /** The cursors that keep a former name until their deliveries at QoS 2 are finished. */
  final List<Cursor> underFormerNames = new ArrayList<>();

  /** Those of ended subscriptions, whose unacknowledged messages may have to be read again. */
  final Set<String> endedFilters = new TreeSet<>();

  /** The topic rules by which the messages that are ahead may have been stored. */
  RuleLists lists;

  private final Sources sources;
  private final Inbox inbox;
  final boolean isShared;

  Reading(Sources sources, Inbox inbox, boolean isShared) {
    this.sources = sources;
    this.inbox = inbox;
    this.isShared = isShared;
    lists = sources.rules().history().inForce();
  }

  /** The weight once it has been retuned. */
  Weight weight() {
    return weightWith(null, Map.of(), Map.of());
  }

  /**
   * The weight that it would have with cursors in more partitions, and maybe with a new
   * subscription that begins at {@code offsets}.
   */
  Weight weightWith(
      @Nullable Interest more, Map<Long, String> partitions, Map<Long, Long> offsets) {
    var filters = new ArrayList<>(allFilters());
    var texts = new ArrayList<>(interests.keySet());
    texts.addAll(endedFilters);
    if (more != null) {
      filters.add(more.filter());
      texts.add(more.text());
    }
    long heapBytes = (long) CURSOR_BYTES * filters.size() + treeBytes(filters);
    long savedBytes = 0;
    for (String text : texts) {
      heapBytes += 4L * text.length();
      savedBytes += 2 * savedBytes(text); // It is named again while it is owed retained messages.
    }
    var streams = new HashMap<>(partitions);
    var starts = new ArrayList<String>();
    for (Cursor cursor : cursors.values()) {
      if (!cursor.isOver()) {
        streams.put(cursor.partitionId, nameToReadBy(cursor));
      }
      starts.addAll(cursor.starts.keySet());
      if (more != null
          && (!cursor.isLive || offsets.getOrDefault(cursor.partitionId, 0L) > cursor.readOffset)) {
        starts.add(more.text());
      }
    }
    if (more == null) {
      partitions.forEach((id, stream) -> newerThan(id, stream).forEach(starts::add));
    }
    heapBytes += (long) START_BYTES * starts.size();
    savedBytes += starts.stream().mapToLong(Reading::savedBytes).sum();
    Function<String, List<TopicFilter>> filtersOf = byStream(filters);
    for (String stream : streams.values()) {
      heapBytes += CURSOR_BYTES + treeBytes(filtersOf.apply(stream));
      savedBytes += SAVED_NUMBERS_BYTES + stream.length();
    }
    return new Weight(streams.size(), heapBytes, savedBytes);
  }

  private static long treeBytes(List<TopicFilter> filters) {
    return LEVEL_BYTES * filters.stream().mapToLong(each -> each.levels().size()).sum();
  }

  static long savedBytes(String text) {
    return SAVED_NUMBERS_BYTES + (long) Utils.utf8Length(text);
  }

  private List<TopicFilter> allFilters() {
    return Stream.concat(
            interests.values().stream().map(Interest::filter),
            endedFilters.stream().map(TopicFilter::of))
        .toList();
  }

  /** Gives those of the filters that a stream's messages may match. */
  private Function<String, List<TopicFilter>> byStream(List<TopicFilter> filters) {
    var known = new HashMap<String, List<TopicFilter>>();
    List<Predicate<String>> mayMatch = filters.stream().map(lists::mayMatch).toList();
    return stream ->
        known.computeIfAbsent(
            stream,
            _ ->
                IntStream.range(0, filters.size())
                    .filter(i -> mayMatch.get(i).test(stream))
                    .mapToObj(filters::get)
                    .toList());
  }

  private String nameToReadBy(Cursor cursor) {
    Topic stream = sources.cluster().metadata().topicOf(cursor.partitionId);
    return stream == null || keepsItsName(cursor) ? cursor.stream : stream.name();
  }

  /** Release 0.6.0 may have saved a cursor under a new name, by which nothing can be repeated. */
  private boolean keepsItsName(Cursor cursor) {
    return cursor.owesRepeats
        && allFilters().stream().anyMatch(each -> lists.mayMatch(each).test(cursor.stream));
  }

  /** The subscriptions that a stream's messages may match. */
  private Stream<String> matching(String stream) {
    return interests.values().stream()
        .filter(each -> lists.mayMatch(each.filter()).test(stream))
        .map(Interest::text);
  }

  private Stream<String> newerThan(long partitionId, String stream) {
    return interests.values().stream()
        .filter(each -> !requireNonNull(since.get(each.text())).precedes(partitionId))
        .filter(each -> lists.mayMatch(each.filter()).test(stream))
        .map(Interest::text);
  }

  Stream<Interest> interestsIn(String topic) {
    List<String> levels = TopicFilter.levelsOf(topic);
    return interests.values().stream().filter(each -> each.filter().matches(levels));
  }

  /** Gives a stream's message the topic by which it is read. */
  StoredMessage withTopic(StoredMessage stored, RuleLists by) {
    return by.areSeveral() ? by.withTopic(stored, topic -> filterFor(topic) != null) : stored;
  }

  /** The version of the metadata at which the oldest subscription was made. */
  long oldestVersion() {
    return since.values().stream().mapToLong(Since::version).min().orElse(Long.MAX_VALUE);
  }

  /** One of the filters, ended or not, by which this topic is read. */
  @Nullable String filterFor(String topic) {
    List<String> levels = TopicFilter.levelsOf(topic);
    return Stream.concat(
            interestsIn(topic).map(Interest::text),
            endedFilters.stream().filter(each -> TopicFilter.of(each).matches(levels)))
        .findFirst()
        .orElse(null);
  }

  /** The partition's cursor. A new one begins at {@code offset}. */
  Cursor cursorAt(long partitionId, String stream, long offset) {
    return cursors.computeIfAbsent(partitionId, _ -> new Cursor(partitionId, stream, offset));
  }

  /** The cursor that will bring a subscription this message, if the stream still has it by then. */
  @Nullable Cursor cursorBefore(Interest interest, StoredMessage stored) {
    Cursor cursor = cursors.get(stored.partitionId());
    return cursor != null
            && !cursor.isDormant()
            && stored.offset()
                >= Math.max(cursor.sentBelow, cursor.starts.getOrDefault(interest.text(), 0L))
        ? cursor
        : null;
  }

  /** Has a new subscription begin at this offset of a partition. */
  void begin(Interest interest, long partitionId, String stream, long offset) {
    Cursor cursor = cursorAt(partitionId, stream, offset);
    if (offset > cursor.readOffset) {
      cursor.starts.put(interest.text(), offset);
    } else {
      cursor.starts.remove(interest.text(), UNPLACED);
    }
  }

  /** Has each subscription begin with what a partition has stored since it was made. */
  void beginSince(long partitionId, String stream) {
    Cursor cursor = cursorAt(partitionId, stream, 0);
    newerThan(partitionId, stream).forEach(text -> cursor.starts.put(text, UNPLACED));
  }

  /** When the latest subscription was made that has a place in the cursor's partition. */
  long lastVersionPlacedIn(Cursor cursor) {
    Map<String, Since> unplaced = cursor.unplaced();
    return since.entrySet().stream()
        .filter(each -> !unplaced.containsKey(each.getKey()))
        .mapToLong(each -> each.getValue().version())
        .max()
        .orElse(0);
  }

  /** Later subscriptions begin as in any partition that comes to them. */
  void resumeAt(long partitionId, String stream, Bookmarks.Bookmark bookmark) {
    Cursor cursor = cursorAt(partitionId, stream, bookmark.offset());
    newerThan(partitionId, stream)
        .filter(text -> requireNonNull(since.get(text)).version() > bookmark.version())
        .forEach(text -> cursor.starts.put(text, UNPLACED));
  }

  /** Adds a subscription, or replaces the one with its filter. Returns whether it is new. */
  boolean put(Interest interest, Since now) {
    if (interests.put(interest.text(), interest) != null) {
      return false;
    }
    since.put(interest.text(), now);
    // The start in a partition that is hidden, lost or renamed is found only once it is back.
    for (Cursor cursor : cursors.values()) {
      if (cursor.isDormant()
          || cursor.hasFormerName
          || (!cursor.isLive && lists.mayMatch(interest.filter()).test(cursor.stream))) {
        cursor.starts.put(interest.text(), UNPLACED);
      }
    }
    return true;
  }

  /** Returns whether there was such a subscription. */
  boolean remove(String text) {
    since.remove(text);
    for (Cursor cursor : cursors.values()) {
      if (cursor.starts.remove(text, UNPLACED) && cursor.isPlaced()) {
        cursor.open();
      }
    }
    return interests.remove(text) != null;
  }

  /**
   * Makes room, and returns whether it could. A restore then brings again what those partitions
   * have brought before.
   */
  boolean forgetHidden() {
    int before = cursors.size();
    for (Cursor cursor : List.copyOf(cursors.values())) {
      if (sources.cluster().metadata().isHidden(cursor.partitionId)) {
        cursor.close();
        cursors.remove(cursor.partitionId);
      }
    }
    return cursors.size() < before;
  }

  /** Drops the cursors that only ended subscriptions were using, and retunes the others. */
  void dropUnused() {
    List<Cursor> used = cursors.values().stream().filter(each -> !each.isDormant()).toList();
    retune();
    used.stream().filter(Cursor::isDormant).forEach(each -> cursors.remove(each.partitionId));
    if (interests.isEmpty() && endedFilters.isEmpty()) {
      cursors.clear();
    }
  }

  /** Has each cursor read what the subscriptions now ask of it. */
  void retune() {
    Function<String, List<TopicFilter>> filtersOf = byStream(allFilters());
    underFormerNames.clear();
    for (Cursor cursor : List.copyOf(cursors.values())) {
      Topic present = sources.cluster().metadata().topicOf(cursor.partitionId);
      String stream = nameToReadBy(cursor);
      boolean hasFormerName = present != null && !present.name().equals(stream);
      boolean isLive = present != null && !hasFormerName;
      List<TopicFilter> filters = cursor.isOver() ? List.of() : filtersOf.apply(stream);
      if (!filters.equals(cursor.filters)
          || !stream.equals(cursor.stream)
          || !lists.equals(cursor.tappedLists)
          || hasFormerName != cursor.hasFormerName
          || isLive != cursor.isLive) {
        cursor.close();
        cursor.filters = filters;
        cursor.tappedLists = lists;
        cursor.stream = stream;
        cursor.isLive = isLive;
        cursor.hasFormerName = hasFormerName;
        cursor.starts.keySet().retainAll(interests.keySet());
        cursor.open();
      }
      if (cursor.isOver()) {
        cursors.remove(cursor.partitionId);
      } else if (hasFormerName) {
        underFormerNames.add(cursor);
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

  /** The earliest moment for which a blank cursor has to search, or null. */
  @Nullable Since earliestUnsaved() {
    return cursors.values().stream()
        .filter(Cursor::isBlank)
        .flatMap(each -> each.unplaced().values().stream())
        .min(Comparator.comparingLong(Since::version).thenComparingLong(Since::millis))
        .orElse(null);
  }

  /** Leaves out blank cursors. */
  void writeCursors(Encoder out, ToLongFunction<Cursor> offsetOf) {
    catchUp();
    out.list(
        cursors.values().stream().filter(each -> isShared || !each.isBlank()).toList(),
        cursor ->
            out.number(cursor.partitionId)
                .text(cursor.stream)
                .number(offsetOf.applyAsLong(cursor))
                .number(cursor.historyId)
                .list(
                    cursor.starts.entrySet(),
                    start -> out.text(start.getKey()).number(start.getValue().longValue())));
  }

  /** Reads only the offsets of what {@link #writeCursors} has written. */
  static Map<Long, Long> offsetsIn(Decoder in) {
    var offsets = new TreeMap<Long, Long>();
    for (int left = in.integer(); left > 0; left--) {
      long partitionId = in.number();
      in.text();
      long offset = in.number();
      in.number();
      List<?> _ = in.list(() -> Map.entry(in.text(), in.number()));
      offsets.put(partitionId, offset);
    }
    return offsets;
  }

  void readCursors(Decoder in) {
    for (int left = in.integer(); left > 0; left--) {
      Cursor cursor = cursorAt(in.number(), in.text(), in.number());
      cursor.historyId = in.number();
      in.list(() -> Map.entry(in.text(), in.number()))
          .forEach(start -> cursor.starts.put(start.getKey(), start.getValue()));
    }
  }
}
