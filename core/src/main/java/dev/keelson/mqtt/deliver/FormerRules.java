package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.mqtt.state.StartSearch;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.mqtt.topic.StoredMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Ends the lists of topic rules that no node has any more, for a session's shared subscriptions. No
 * member knows when a whole share is past them, so they count in each partition up to the opening
 * that followed their end. Beyond it, a former stream's writers cannot pose as the topic.
 */
final class FormerRules {
  private final Sources sources;
  private final Map<Long, Long> endByPartition = new HashMap<>();
  private RuleLists inForce;

  /** When the last list ended, or 0 if none has, or no opening has followed yet. */
  private long endedVersion;

  FormerRules(Sources sources) {
    this.sources = sources;
    inForce = sources.rules().history().inForce();
  }

  /** To be called before a review. */
  void follow(RuleHistory rules, OffsetSearch<Long> search) {
    long ended = rules.lastEndVersion();
    long version = LastOpening.versionIn(sources.cluster().metadata()) > ended ? ended : 0;
    inForce = rules.inForce();
    if (version != endedVersion) {
      search.reset();
      endByPartition.clear();
      endedVersion = version;
    }
  }

  private boolean countFor(Reading reading) {
    return endedVersion > 0 && reading.isShared && !reading.lists.equals(inForce);
  }

  Stream<Long> unknownEnds(Stream<Reading> readings) {
    return readings
        .filter(this::countFor)
        .flatMap(each -> each.cursors.values().stream())
        .filter(each -> each.isLive() && !each.isDormant() && lackEndOf(each))
        .map(each -> each.partitionId)
        .distinct();
  }

  PartitionSurvey.Question<Long> question() {
    var search = new StartSearch(sources.partitions(), sources.settled());
    long version = endedVersion;
    return (id, answer) -> search.findOpening(id, version, answer);
  }

  void onEnd(long partitionId, long end) {
    endByPartition.put(partitionId, end);
  }

  boolean lackEndOf(Reading.Cursor cursor) {
    return countFor(cursor.reading()) && !endByPartition.containsKey(cursor.partitionId);
  }

  /** Gives a message its topic by the lists in force, unless it is known to be older. */
  StoredMessage withTopic(Reading.Cursor cursor, StoredMessage stored) {
    Reading reading = cursor.reading();
    boolean isLater =
        countFor(reading) && stored.offset() >= endByPartition.getOrDefault(cursor.partitionId, 0L);
    return reading.withTopic(stored, isLater ? inForce : reading.lists);
  }

  /** Whether they would have made another topic of a message than {@link #withTopic} has. */
  boolean haveLost(Reading.Cursor cursor, StoredMessage read, StoredMessage withTopic) {
    Reading reading = cursor.reading();
    return countFor(reading)
        && !reading
            .withTopic(read, reading.lists)
            .message()
            .topic()
            .equals(withTopic.message().topic());
  }
}
