package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.COMPRESSION_GZIP_LEVEL;
import static dev.keelson.cluster.metadata.TopicSetting.COMPRESSION_LZ4_LEVEL;
import static dev.keelson.cluster.metadata.TopicSetting.COMPRESSION_TYPE;
import static dev.keelson.cluster.metadata.TopicSetting.COMPRESSION_ZSTD_LEVEL;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MAX_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MAX_DECOMPRESSED_MESSAGE_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.MAX_MESSAGE_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MESSAGE_TIMESTAMP_TYPE;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_INSYNC_REPLICAS;
import static dev.keelson.cluster.metadata.TopicSetting.REMOTE_STORAGE_ENABLE;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.cluster.metadata.TopicSetting.UNCLEAN_LEADER_ELECTION_ENABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.partition.CleanupPolicy;
import dev.keelson.record.RecordRules;
import dev.keelson.store.LocalRetention;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** A topic's settings: those that have been set, over the defaults. An instance never changes. */
public final class TopicSettings {
  /** The stream whose messages a returned stream holds. It may have been deleted since. */
  public record Origin(UUID id, String name) {}

  public static final TopicSettings DEFAULT = new TopicSettings(Map.of(), false, null);

  private final SortedMap<TopicSetting, Object> overrides;
  private final boolean internal;
  private final @Nullable Origin returnedFrom;

  // Worked out once, because each publish or each partition needs them.
  private final int maxMessageBytes;
  private final RecordRules recordRules;
  private final CleanupPolicy cleanupPolicy;

  private TopicSettings(
      Map<TopicSetting, Object> overrides, boolean internal, @Nullable Origin returnedFrom) {
    this.returnedFrom = returnedFrom;
    this.overrides = new TreeMap<>(overrides);
    this.internal = internal;
    maxMessageBytes = (int) number(MAX_MESSAGE_BYTES);
    recordRules = deriveRecordRules();
    cleanupPolicy = deriveCleanupPolicy();
  }

  /**
   * The defaults, but for those of these limits that differ from them.
   *
   * @param internal whether Keelson keeps the topic for its own use
   */
  public TopicSettings(
      long retentionMillis, long retentionBytes, int maxMessageBytes, boolean internal) {
    this(
        withoutDefaults(
            Map.of(
                RETENTION_MS,
                retentionMillis,
                RETENTION_BYTES,
                retentionBytes,
                MAX_MESSAGE_BYTES,
                maxMessageBytes)),
        internal,
        null);
  }

  private static Map<TopicSetting, Object> withoutDefaults(Map<TopicSetting, Object> values) {
    var kept = new TreeMap<>(values);
    kept.entrySet().removeIf(entry -> entry.getKey().defaultValue().equals(entry.getValue()));
    return kept;
  }

  static TopicSettings of(
      List<SettingEdit> edits, boolean internal, @Nullable Origin returnedFrom) {
    boolean isOrdinary = !internal && returnedFrom == null;
    return (isOrdinary ? DEFAULT : new TopicSettings(Map.of(), internal, returnedFrom)).with(edits);
  }

  /** The settings of a returned stream, in which nothing expires. */
  public static TopicSettings forReturned(Origin origin) {
    return new TopicSettings(Map.of(RETENTION_MS, -1L), false, origin);
  }

  public TopicSettings withLocalRetentionOf(TopicSettings other) {
    return withSettingOf(other, TopicSetting.LOCAL_RETENTION_MS)
        .withSettingOf(other, TopicSetting.LOCAL_RETENTION_BYTES);
  }

  /** These settings after some changes, in order. The result may meet an {@link #objection}. */
  public TopicSettings with(List<SettingEdit> edits) {
    var changed = new TreeMap<>(overrides);
    for (SettingEdit edit : edits) {
      changed.compute(
          edit.setting(),
          (setting, value) -> edit.applyTo(requireNonNullElse(value, setting.defaultValue())));
    }
    return changed.equals(overrides) ? this : new TopicSettings(changed, internal, returnedFrom);
  }

  /** These settings, but with one as {@code other} has it. */
  public TopicSettings withSettingOf(TopicSettings other, TopicSetting setting) {
    return with(
        List.of(
            other.overridden().contains(setting)
                ? SettingEdit.set(setting, other.text(setting))
                : SettingEdit.reset(setting)));
  }

  /** With each setting of {@code other} that leaves every message that these would keep. */
  public TopicSettings withWhatKeepsMore(TopicSettings other) {
    TopicSettings settings = this;
    for (TopicSetting setting : TopicSetting.values()) {
      TopicSettings edited = settings.withSettingOf(other, setting);
      settings = edited.keepsAsMuchAs(settings) ? edited : settings;
    }
    return settings;
  }

  /** These settings, with their limits raised just enough to keep all that {@code other} would. */
  public TopicSettings keepingAsMuchAs(TopicSettings other) {
    CleanupPolicy policy = other.cleanupPolicy();
    return keepingAtLeast(
        policy.retentionMillis(),
        policy.retentionBytes(),
        policy.compacts() ? policy.deleteRetentionMillis() : Long.MAX_VALUE,
        policy.compacts() ? policy.minCompactionLagMillis() : Long.MAX_VALUE);
  }

  /** Raises the limits that are in use to these. A retention of -1 is the highest of all. */
  public TopicSettings keepingAtLeast(
      long retentionMillis, long retentionBytes, long tombstoneMillis, long lagMillis) {
    var floors = new TreeMap<TopicSetting, Long>();
    if (deletes()) {
      floors.put(RETENTION_MS, retentionMillis);
      floors.put(RETENTION_BYTES, retentionBytes);
    }
    if (compacts()) {
      floors.put(DELETE_RETENTION_MS, tombstoneMillis);
      floors.put(MIN_COMPACTION_LAG_MS, lagMillis);
      floors.put(MAX_COMPACTION_LAG_MS, lagMillis);
    }
    return with(
        floors.entrySet().stream()
            .filter(floor -> Long.compareUnsigned(number(floor.getKey()), floor.getValue()) < 0)
            .map(floor -> SettingEdit.set(floor.getKey(), floor.getValue()))
            .toList());
  }

  public boolean keepsAsMuchAs(TopicSettings other) {
    return cleanupPolicy().keepsAsMuchAs(other.cleanupPolicy());
  }

  /** Stricter than {@link #keepsAsMuchAs}: it counts settings that the policy leaves unused too. */
  public boolean keepsAsMuchInEachSettingAs(TopicSettings other) {
    return Arrays.stream(TopicSetting.values())
        .allMatch(setting -> setting.keepsAsMuch(value(setting), other.value(setting)));
  }

  /** Whether the edit is a reset that would keep less, and so leaves its setting as it is. */
  public boolean withstands(SettingEdit edit) {
    TopicSetting setting = edit.setting();
    return edit.isReset() && !setting.keepsAsMuch(setting.defaultValue(), value(setting));
  }

  /** A node asks for only these, since a controller of 0.6.0 would carry out the others too. */
  public List<SettingEdit> withoutWithstood(List<SettingEdit> edits) {
    return edits.stream().filter(edit -> !withstands(edit)).toList();
  }

  /**
   * Why a topic cannot have these settings, naming the setting at fault; or null if it can.
   *
   * @param replicas the fewest that any of the topic's partitions has
   */
  public @Nullable String objection(int replicas, ValueFamily.Values metadata) {
    for (var set : overrides.entrySet()) {
      String objection = set.getKey().objectionTo(set.getValue());
      if (objection != null) {
        return objection;
      }
    }
    if (returnedFrom != null && !equals(forReturned(returnedFrom).withLocalRetentionOf(this))) {
      return "A returned stream's settings cannot change: it keeps all until it is deleted.";
    } else if (number(MIN_COMPACTION_LAG_MS) > number(MAX_COMPACTION_LAG_MS)) {
      return "min.compaction.lag.ms cannot be more than max.compaction.lag.ms.";
    } else if (value(UNCLEAN_LEADER_ELECTION_ENABLE).equals(true)) {
      return "unclean.leader.election.enable cannot be true: such a leader could lose saved messages.";
    } else if (value(REMOTE_STORAGE_ENABLE).equals(true)
        && !ValueFamily.ARCHIVE.has(metadata, ValueFamily.ONLY)) {
      return "remote.storage.enable cannot be true: this cluster has no archive. Start its nodes with --archive.";
    } else if (number(MIN_INSYNC_REPLICAS) > majorityOf(replicas)) {
      return "min.insync.replicas cannot be more than %d: a message is acknowledged once that many of the %d replicas have fsynced it."
          .formatted(majorityOf(replicas), replicas);
    }
    return null;
  }

  public int minInSyncReplicas() {
    return (int) number(MIN_INSYNC_REPLICAS);
  }

  public static int majorityOf(int replicas) {
    return replicas / 2 + 1;
  }

  /** Whether Keelson keeps the topic for its own use. */
  public boolean internal() {
    return internal;
  }

  /** Null unless the topic holds the messages that another stream has lost. */
  public @Nullable Origin returnedFrom() {
    return returnedFrom;
  }

  /** Whether only Keelson itself may write to the topic. */
  public boolean isReadOnly() {
    return internal || returnedFrom != null;
  }

  /** The settings that have been set, even if to their defaults. */
  public Set<TopicSetting> overridden() {
    return Collections.unmodifiableSet(overrides.keySet());
  }

  /** The same, with their values, under Kafka's names. */
  public SortedMap<String, String> byName() {
    var texts = new TreeMap<String, String>();
    overrides.keySet().forEach(setting -> texts.put(setting.key(), text(setting)));
    return texts;
  }

  /** The value as Kafka writes it. */
  public String text(TopicSetting setting) {
    return setting.format(value(setting));
  }

  /** Only for a setting whose value is a whole number. */
  public long number(TopicSetting setting) {
    return ((Number) value(setting)).longValue();
  }

  /** How long messages are kept if the topic {@link #deletes}, or -1 for no limit. */
  public long retentionMillis() {
    return number(RETENTION_MS);
  }

  /** How much each partition keeps if the topic {@link #deletes}, or -1 for no limit. */
  public long retentionBytes() {
    return number(RETENTION_BYTES);
  }

  /** The longest record batch that may be published. */
  public int maxMessageBytes() {
    return maxMessageBytes;
  }

  public boolean deletes() {
    return ((List<?>) value(CLEANUP_POLICY)).contains("delete");
  }

  public boolean compacts() {
    return ((List<?>) value(CLEANUP_POLICY)).contains("compact");
  }

  public RecordRules recordRules() {
    return recordRules;
  }

  public CleanupPolicy cleanupPolicy() {
    return cleanupPolicy;
  }

  /** About what they take up in a snapshot. */
  public long sizeBytes() {
    return overrides.keySet().stream()
        .mapToLong(setting -> 6 + setting.key().length() + text(setting).getBytes(UTF_8).length)
        .sum();
  }

  private Object value(TopicSetting setting) {
    return overrides.getOrDefault(setting, setting.defaultValue());
  }

  private CleanupPolicy deriveCleanupPolicy() {
    return new CleanupPolicy(
        compacts(),
        deletes() ? retentionMillis() : -1,
        deletes() ? retentionBytes() : -1,
        number(DELETE_RETENTION_MS),
        number(MIN_COMPACTION_LAG_MS),
        number(MAX_COMPACTION_LAG_MS),
        (double) value(MIN_CLEANABLE_DIRTY_RATIO),
        number(SEGMENT_MS),
        number(SEGMENT_BYTES),
        internal && retentionMillis() < 0,
        deriveLocalRetention(),
        value(TopicSetting.REMOTE_LOG_COPY_DISABLE).equals(false));
  }

  /** Kafka's default of -2 means as much as the retention keeps, and so sets no further limit. */
  private @Nullable LocalRetention deriveLocalRetention() {
    return internal || compacts() || value(TopicSetting.REMOTE_LOG_COPY_DISABLE).equals(true)
        ? null
        : new LocalRetention(
            Math.max(-1, number(TopicSetting.LOCAL_RETENTION_MS)),
            Math.max(-1, number(TopicSetting.LOCAL_RETENTION_BYTES)));
  }

  private RecordRules deriveRecordRules() {
    RecordRules.Codec codec =
        switch (text(COMPRESSION_TYPE)) {
          case "uncompressed" -> RecordRules.Codec.NONE;
          case "snappy" -> new RecordRules.Codec(CompressionType.SNAPPY, 0);
          case "gzip" ->
              new RecordRules.Codec(CompressionType.GZIP, (int) number(COMPRESSION_GZIP_LEVEL));
          case "lz4" ->
              new RecordRules.Codec(CompressionType.LZ4, (int) number(COMPRESSION_LZ4_LEVEL));
          case "zstd" ->
              new RecordRules.Codec(CompressionType.ZSTD, (int) number(COMPRESSION_ZSTD_LEVEL));
          default -> null;
        };
    return new RecordRules(
        compacts(),
        value(MESSAGE_TIMESTAMP_TYPE).equals(TimestampType.LOG_APPEND_TIME.name),
        number(MESSAGE_TIMESTAMP_BEFORE_MAX_MS),
        number(MESSAGE_TIMESTAMP_AFTER_MAX_MS),
        (int) number(MAX_DECOMPRESSED_MESSAGE_BYTES),
        codec);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TopicSettings that
        && internal == that.internal
        && Objects.equals(returnedFrom, that.returnedFrom)
        && overrides.equals(that.overrides);
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return (internal ? "internal " : "") + overrides;
  }
}
