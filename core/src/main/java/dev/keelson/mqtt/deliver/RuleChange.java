package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.mqtt.topic.RuleHistory.Stay;
import dev.keelson.record.Home;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * Takes a session across a change of topic rules. A list that no node has any more still counts for
 * the session until it has read all that was stored by then. Meanwhile a message waits for the
 * older ones in the partitions where its topic went before.
 */
final class RuleChange {
  /** Lists that were given up before this version of the metadata are behind the session, or 0. */
  long passedVersion;

  private final Sources sources;
  private final Reading reading;
  private final Predicate<Reading.Cursor> isHeldBack;

  /** By partition, as they were found after {@link #history} was the latest. */
  private final Map<Long, PartitionEnd> ends = new HashMap<>();

  private RuleHistory history;
  private long sinceVersion;

  /** While it is asked whether a cursor that is held back may go on. */
  private boolean isAskingAnother;

  RuleChange(Sources sources, Reading reading, Predicate<Reading.Cursor> isHeldBack) {
    this.sources = sources;
    this.reading = reading;
    this.isHeldBack = isHeldBack;
    history = sources.rules().history();
  }

  /** Chooses the lists that count, before a review. Returns whether some are now behind it. */
  boolean follow(
      RuleHistory latest, Unacknowledged unacknowledged, OffsetSearch<PartitionEnd> search) {
    boolean isOver = isOver(unacknowledged);
    if (isOver) {
      passedVersion = history.versionAfterEnded();
    }
    if (isOver || !latest.equals(history)) {
      search.reset();
      ends.clear();
      history = latest;
    }
    sinceVersion = passedVersion == 0 ? reading.oldestVersion() : passedVersion;
    reading.lists = history.since(sinceVersion);
    return isOver;
  }

  /** Whether all that the lists that have been given up can have stored is acknowledged. */
  boolean isOver(Unacknowledged unacknowledged) {
    if (!reading.lists.areSeveral() || reading.lists.equals(history.inForce())) {
      return false;
    }
    reading.catchUp();
    return awake().allMatch(each -> unacknowledged.doneBelow(each) >= endOf(each));
  }

  private Stream<Reading.Cursor> awake() {
    return reading.cursors.values().stream().filter(each -> !each.isDormant());
  }

  private long endOf(Reading.Cursor cursor) {
    PartitionEnd end = ends.get(cursor.partitionId);
    return end == null ? Long.MAX_VALUE : end.offset();
  }

  Stream<Long> unknownEnds() {
    return reading.lists.areSeveral()
        ? awake()
            .filter(Reading.Cursor::isLive)
            .map(each -> each.partitionId)
            .filter(id -> !ends.containsKey(id))
        : Stream.empty();
  }

  void onEnd(long partitionId, PartitionEnd end) {
    ends.put(partitionId, end);
  }

  /** Whether a cursor's next message may be sent now. */
  boolean allows(Reading.Cursor cursor, long offset, Destination place, String topic) {
    List<Stay> stays =
        reading.lists.areSeveral() ? history.staysOf(topic, sinceVersion) : List.of();
    int own = -1;
    for (int i = 0; i < stays.size(); i++) {
      if (stays.get(i).place().equals(place)) {
        if (own >= 0 && cursor.isLive() && !ends.containsKey(cursor.partitionId)) {
          return false;
        }
        own = own < 0 || offset >= endOf(cursor, stays, own) ? i : own;
      }
    }
    for (int i = 0; i < own; i++) {
      for (Reading.Cursor other : cursorsFor(stays.get(i).place()).toList()) {
        if (!other.equals(cursor) && !hasRead(other, endOf(other, stays, i)) && !isStuck(other)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Where a stay's messages end. If the topic came back to its place, an opening parts the two. */
  private long endOf(Reading.Cursor cursor, List<Stay> stays, int index) {
    Stay stay = stays.get(index);
    PartitionEnd end = ends.get(cursor.partitionId);
    if (end == null
        || stays.stream().skip(index + 1L).noneMatch(each -> each.place().equals(stay.place()))) {
      return endOf(cursor);
    }
    boolean isNewer =
        LastOpening.versionIn(sources.cluster().metadata()) > stay.untilVersion()
            && !sources.settled().isOpenedAfter(cursor.partitionId, stay.untilVersion());
    return end.milestones().openingAfter(stay.untilVersion()).orElse(isNewer ? 0 : end.offset());
  }

  private static boolean hasRead(Reading.Cursor cursor, long endOffset) {
    cursor.catchUp();
    return cursor.isDormant() || cursor.readOffset >= endOffset;
  }

  /**
   * Topics can move both ways between two partitions, so none waits for one whose own next message
   * waits. That one is judged without this excuse, or each would take the other for free.
   */
  private boolean isStuck(Reading.Cursor cursor) {
    if (isAskingAnother) {
      return false;
    }
    isAskingAnother = true;
    boolean isStuck = isHeldBack.test(cursor);
    isAskingAnother = false;
    return isStuck;
  }

  private Stream<Reading.Cursor> cursorsFor(Destination place) {
    Metadata metadata = sources.cluster().metadata();
    Topic stream = metadata.topic(place.stream());
    byte[] key = Utils.toNullableArray(place.keyBytes());
    return stream == null
        ? Stream.empty()
        : Spreads.of(metadata, stream).stream()
            .map(spread -> stream.partitionId(Home.of(key, spread).partition()))
            .flatMap(id -> Stream.ofNullable(reading.cursors.get(id)));
  }
}
