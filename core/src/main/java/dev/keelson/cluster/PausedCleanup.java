package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static dev.keelson.cluster.metadata.ValueFamily.PAUSE;
import static dev.keelson.cluster.metadata.ValueFamily.PAUSED_SETTINGS;
import static dev.keelson.cluster.metadata.ValueFamily.PAUSE_HISTORY;

import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily.Values;
import dev.keelson.partition.CleanupPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A recovery of the controller may bring back settings that had been replaced, and a deletion
 * cannot be undone. So nothing is deleted by a setting from before such a recovery, until an
 * operator has set it again or has {@linkplain #RESUME resumed} them all.
 *
 * <p>One value in the metadata holds the first partition id that was given out after the recovery.
 * It covers every older stream, even one that a merge has yet to bring back. A stream's own value
 * overrides that with a bit for each of its settings that is paused. A new stream gets such a
 * value.
 *
 * <p>A third value names the history for which the others hold. A folder from below level 4 may
 * have been recovered without them, so its migration {@linkplain #record records} the pause.
 */
public final class PausedCleanup {
  /** The operator's word that the settings of all streams are right. */
  public static final Command RESUME = new Command.DeleteValue(PAUSE.key(ONLY));

  /** The settings that say what may be deleted. Their order is stored. */
  public static final List<TopicSetting> SETTINGS =
      List.of(
          CLEANUP_POLICY,
          RETENTION_MS,
          RETENTION_BYTES,
          DELETE_RETENTION_MS,
          MIN_COMPACTION_LAG_MS);

  private static final int ALL = bitsOf(_ -> true);

  private PausedCleanup() {}

  public static boolean isOn(Metadata metadata) {
    return PAUSE.has(metadata, ONLY);
  }

  /** Whether a recovery lacks any older topic of this name, and a merge may still bring one. */
  public static boolean mayYetReturn(String name, Metadata metadata) {
    Long firstNewId = PAUSE.get(metadata, ONLY);
    return firstNewId != null
        && Stream.concat(
                Stream.ofNullable(metadata.topic(name)), metadata.displacedFrom(name).stream())
            .allMatch(topic -> topic.partitionId(0) >= firstNewId);
  }

  /**
   * Whether this is a topic of MQTT's state that was made during the pause. Such a topic has lost
   * no tombstone, so it can tell which of the sessions that a merge brings have ended since.
   */
  public static boolean keepsTombstones(Topic topic, Values values) {
    Long firstNewId = PAUSE.get(values, ONLY);
    return firstNewId != null
        && topic.name().equals(Topic.MQTT)
        && topic.partitionId(0) >= firstNewId;
  }

  /** Whether an earlier release has recovered the controller, and no value says so yet. */
  public static boolean isUnrecorded(Metadata metadata) {
    long history = History.idOf(metadata);
    return history != 0 && !Objects.equals(PAUSE_HISTORY.get(metadata, ONLY), history);
  }

  /** The change that makes the other values hold in this history. */
  public static Change recordedFor(long history) {
    return PAUSE_HISTORY.put(ONLY, history);
  }

  /**
   * Stores the pause that an earlier release has left unsaid. Older streams have ids below the
   * history's, but so may the next.
   */
  public static void record(MetadataDelta delta) {
    if (isUnrecorded(delta.committed())) {
      long history = History.idOf(delta.committed());
      below(Math.min(history, delta.committed().nextPartitionId()), delta.committed())
          .forEach(delta::add);
      delta.add(recordedFor(history));
    }
  }

  /** The changes that pause every stream whose first partition has a lower id than this. */
  public static List<Change> below(long partitionId, Metadata metadata) {
    var changes = new ArrayList<Change>();
    PAUSED_SETTINGS.names(metadata).forEach(name -> changes.add(PAUSED_SETTINGS.delete(name)));
    changes.add(PAUSE.put(ONLY, partitionId));
    return changes;
  }

  /** Pauses each setting that a new stream's creator has left to the defaults, which may be old. */
  public static void onCreation(MetadataDelta delta, Topic topic, TopicSettings given) {
    int paused = bitsOf(setting -> !given.overridden().contains(setting));
    if (PAUSE.has(delta, ONLY) && !given.isReadOnly() && paused != 0) {
      delta.add(PAUSED_SETTINGS.put(topic.partitionId(0), (byte) paused));
    }
  }

  /** Resumes the settings that the edits give a value, even the one that they have. */
  public static void onEdits(MetadataDelta delta, Topic topic, List<SettingEdit> edits) {
    int paused = pausedIn(topic, delta);
    if ((paused & givenBy(edits)) != 0) {
      delta.add(PAUSED_SETTINGS.put(topic.partitionId(0), (byte) (paused & ~givenBy(edits))));
    }
  }

  private static int givenBy(List<SettingEdit> edits) {
    return bitsOf(
        setting -> edits.stream().anyMatch(edit -> edit.setting() == setting && !edit.isReset()));
  }

  /** Whether no message could go after the edits that must stay now. To end a pause keeps less. */
  public static boolean keepsAsMuchAfter(List<SettingEdit> edits, Topic topic, Values values) {
    int paused = pausedIn(topic, values);
    TopicSettings edited = StreamDefaults.edited(topic.settings(), edits, values);
    return edited.keepsAsMuchAs(topic.settings())
        && inForce(edited, paused & ~givenBy(edits), -1)
            .keepsAsMuchAs(inForce(topic.settings(), paused, -1));
  }

  /** Gives each old partition a value of its own, which tells it from those that may yet return. */
  public static void onDeletion(MetadataDelta delta, Topic topic) {
    long firstNewId = Objects.requireNonNullElse(PAUSE.get(delta, ONLY), 0L);
    byte paused = (byte) pausedIn(topic, delta);
    topic.partitionIds().stream()
        .filter(id -> id < firstNewId)
        .forEach(id -> delta.add(PAUSED_SETTINGS.put(id, paused)));
    if (!PAUSE.has(delta, ONLY) && PAUSED_SETTINGS.has(delta, topic.partitionId(0))) {
      delta.add(PAUSED_SETTINGS.delete(topic.partitionId(0)));
    }
  }

  /** The policy that the stream's replicas go by. Nothing expires in a hidden stream. */
  public static CleanupPolicy policyOf(Topic topic, Metadata metadata) {
    return settingsInForce(topic, metadata, -1).cleanupPolicy();
  }

  /**
   * The settings that are safe to copy. A paused retention is a number that nobody would set: -1
   * could be the very value that the recovery has lost, and would pass the operator's check.
   */
  public static TopicSettings settingsToShow(Topic topic, Metadata metadata) {
    return settingsInForce(topic, metadata, 999_999_999_999_999_999L);
  }

  private static TopicSettings settingsInForce(Topic topic, Metadata metadata, long noLimit) {
    return inForce(topic.settings(), topic.isHidden() ? ALL : pausedIn(topic, metadata), noLimit);
  }

  private static TopicSettings inForce(TopicSettings settings, int paused, long noLimit) {
    if (paused == 0) {
      return settings;
    }
    Predicate<TopicSetting> isPaused = setting -> (paused & bitOf(setting)) != 0;
    // The stream still counts as compacted, since its log may have been.
    boolean mayNotCompact = isPaused.test(CLEANUP_POLICY);
    return settings.keepingAtLeast(
        isPaused.test(RETENTION_MS) ? noLimit : 0,
        isPaused.test(RETENTION_BYTES) ? noLimit : 0,
        mayNotCompact || isPaused.test(DELETE_RETENTION_MS) ? Long.MAX_VALUE : 0,
        mayNotCompact || isPaused.test(MIN_COMPACTION_LAG_MS) ? Long.MAX_VALUE : 0);
  }

  /** The names of the streams that keep more than their settings say. */
  public static List<String> streamsIn(Metadata metadata) {
    if (!isOn(metadata)) {
      return List.of();
    }
    record Case(CleanupPolicy policy, int paused) {}
    var keepsMore = new HashMap<Case, Boolean>();
    return metadata.topics().stream()
        .filter(topic -> !topic.settings().internal())
        .filter(
            topic ->
                keepsMore.computeIfAbsent(
                    new Case(topic.settings().cleanupPolicy(), pausedIn(topic, metadata)),
                    each -> !policyOf(topic, metadata).equals(each.policy)))
        .map(Topic::name)
        .toList();
  }

  /** Nobody can change the settings of Keelson's own topics, so those are never out of date. */
  private static int pausedIn(Topic topic, Values values) {
    Long firstNewId = PAUSE.get(values, ONLY);
    if (firstNewId == null || topic.settings().internal()) {
      return keepsTombstones(topic, values) ? bitOf(DELETE_RETENTION_MS) : 0;
    }
    Byte own = PAUSED_SETTINGS.get(values, topic.partitionId(0));
    if (own != null) {
      return own;
    }
    return topic.partitionId(0) < firstNewId ? ALL : 0;
  }

  private static int bitsOf(Predicate<TopicSetting> settings) {
    return SETTINGS.stream().filter(settings).mapToInt(PausedCleanup::bitOf).sum();
  }

  private static int bitOf(TopicSetting setting) {
    return 1 << SETTINGS.indexOf(setting);
  }
}
