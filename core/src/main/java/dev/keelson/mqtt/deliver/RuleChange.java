package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.record.Home;
import java.util.HashMap;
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
  private final Map<Long, Long> ends = new HashMap<>();

  private RuleHistory history;

  RuleChange(Sources sources, Reading reading, Predicate<Reading.Cursor> isHeldBack) {
    this.sources = sources;
    this.reading = reading;
    this.isHeldBack = isHeldBack;
    history = sources.rules().history();
  }

  /** Chooses the lists that count, before a review. Returns whether some are now behind it. */
  boolean follow(RuleHistory latest, Unacknowledged unacknowledged, OffsetSearch<Long> search) {
    boolean isOver = isOver(unacknowledged);
    if (isOver) {
      passedVersion = history.versionAfterEnded();
    }
    if (isOver || !latest.equals(history)) {
      search.reset();
      ends.clear();
      history = latest;
    }
    reading.lists = history.since(passedVersion == 0 ? reading.oldestVersion() : passedVersion);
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
    return ends.getOrDefault(cursor.partitionId, Long.MAX_VALUE);
  }

  Stream<Long> unknownEnds() {
    return reading.lists.areSeveral()
        ? awake()
            .filter(Reading.Cursor::isLive)
            .map(each -> each.partitionId)
            .filter(id -> !ends.containsKey(id))
        : Stream.empty();
  }

  void onEnd(long partitionId, long end) {
    ends.put(partitionId, end);
  }

  /**
   * Whether a cursor's next message may be sent now. Topics can move both ways between two
   * partitions, so none waits for one whose own next message waits.
   */
  boolean allows(Reading.Cursor cursor, Destination place, String topic) {
    return !reading.lists.areSeveral()
        || reading.lists.placesBefore(place, topic).stream()
            .flatMap(this::cursorsFor)
            .allMatch(each -> each.equals(cursor) || isHeldBack.test(each) || hasReadAll(each));
  }

  private boolean hasReadAll(Reading.Cursor cursor) {
    cursor.catchUp();
    return cursor.isDormant() || cursor.readOffset >= endOf(cursor);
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
