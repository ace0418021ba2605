package dev.keelson.cluster.metadata;

import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.DOUBLE;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import dev.keelson.partition.Partitions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's settings for a topic, with their types, defaults and ranges. {@link
 * TopicSettings#objection} has the values that Kafka takes and Keelson does not. A setting is
 * stored by its name.
 */
@SuppressWarnings("ImmutableEnumChecker") // Validators and defaults never change.
public enum TopicSetting {
  // What is kept.
  // Compaction keeps each key's last value for good, in room that depends on the keys and not on
  // their history. It is off since it removes the earlier values. Turn it on for a stream that
  // holds state, as those of Kafka Streams and Connect do. What it saves depends on the keys, and
  // was not measured. See journal/store-compaction.md.
  CLEANUP_POLICY(LIST, List.of("delete"), ConfigDef.ValidList.in("compact", "delete")),
  RETENTION_MS(LONG, Duration.ofDays(7).toMillis(), atLeast(-1)),
  // A limit keeps one stream from filling the disks. It is off since it deletes messages before
  // their time. Set it where old messages matter less than new ones. With a limit of 20M, a stream
  // kept 24 to 26 MB. See journal/stream-full-disk.md.
  RETENTION_BYTES(LONG, -1L, atLeast(-1)),
  DELETE_RETENTION_MS(LONG, Duration.ofDays(1).toMillis(), atLeast(0)),
  // A minimum lag lets readers see every value that is younger. It is off since it keeps more on
  // disk. Set it if readers need each change. The gain was not measured, and no journal entry is
  // about it.
  MIN_COMPACTION_LAG_MS(LONG, 0L, atLeast(0)),
  // A maximum lag bounds how long a replaced value stays. It is off since it has quiet logs written
  // again. Set it where old values must go in time. The gain was not measured, and no journal entry
  // is about it.
  MAX_COMPACTION_LAG_MS(LONG, Long.MAX_VALUE, atLeast(1)),
  MIN_CLEANABLE_DIRTY_RATIO(DOUBLE, 0.5, between(0, 1)),
  SEGMENT_MS(LONG, Duration.ofDays(7).toMillis(), atLeast(1)),
  SEGMENT_BYTES(INT, 1 << 30, atLeast(1 << 20)),

  // What may be published, and how it is stored. The default size is a mebibyte plus the 12 bytes
  // in front of a batch.
  MAX_MESSAGE_BYTES(INT, (1 << 20) + 12, between(1, Partitions.MAX_BATCH_BYTES)),
  MAX_DECOMPRESSED_MESSAGE_BYTES(INT, Integer.MAX_VALUE - 8, between(1, Integer.MAX_VALUE - 8)),
  MESSAGE_TIMESTAMP_TYPE(
      STRING, "CreateTime", ConfigDef.ValidString.in("CreateTime", "LogAppendTime")),
  // A limit refuses messages from a clock that is far behind. It is off since it refuses a backlog
  // or a mirror's copies too. Set it where all publishers are live. The gain was not measured, and
  // no journal entry is about it.
  MESSAGE_TIMESTAMP_BEFORE_MAX_MS(LONG, Long.MAX_VALUE, atLeast(0)),
  /**
   * Kafka's default is an hour. A limit keeps a wrong clock from misleading searches by time. It is
   * off so that a device with a wrong clock can still publish. Set it where readers depend on the
   * times. The gain was not measured. See journal/kafka-topic-settings.md.
   */
  MESSAGE_TIMESTAMP_AFTER_MAX_MS(LONG, Long.MAX_VALUE, atLeast(0)),
  COMPRESSION_TYPE(
      STRING,
      "producer",
      ConfigDef.ValidString.in("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
  COMPRESSION_GZIP_LEVEL(
      INT, CompressionType.GZIP.defaultLevel(), CompressionType.GZIP.levelValidator()),
  COMPRESSION_LZ4_LEVEL(
      INT, CompressionType.LZ4.defaultLevel(), CompressionType.LZ4.levelValidator()),
  /** Kafka's highest is 22. Levels above 19 take hundreds of megabytes to compress one batch. */
  COMPRESSION_ZSTD_LEVEL(
      INT,
      CompressionType.ZSTD.defaultLevel(),
      between(CompressionType.ZSTD.minLevel(), TopicSetting.MAX_ZSTD_LEVEL)),

  // An fsync on a majority before each acknowledgment meets any value of these that is accepted.
  // Only while a stream is being given more replicas does min.insync.replicas gain anything: no
  // message is then saved on fewer disks. It is off since publishes wait for the copy meanwhile.
  // Set it where that is better than the old majority. The gain was not measured. See
  // journal/bugs/n12-two-disks-of-five.md.
  MIN_INSYNC_REPLICAS(INT, 1, atLeast(1)),
  FLUSH_MESSAGES(LONG, Long.MAX_VALUE, atLeast(1)),
  FLUSH_MS(LONG, Long.MAX_VALUE, atLeast(0)),
  // In Kafka this lets a partition go on without its majority. Here it is never turned on, since
  // such a leader could lose saved messages: use `keelson recover`. The gain was not measured. No
  // journal entry is about this switch; the nearest is journal/kafka-topic-settings.md and
  // journal/recover.md.
  UNCLEAN_LEADER_ELECTION_ENABLE(BOOLEAN, false),

  // These tune Kafka's own files, and no client can tell their values.
  FILE_DELETE_DELAY_MS(LONG, 60_000L, atLeast(0)),
  INDEX_INTERVAL_BYTES(INT, 4_096, atLeast(0)),
  // Turning this on gains nothing here, so it stays off as in Kafka, and there is never a reason to
  // set it. Nothing was measured. No journal entry is about this switch; the nearest is
  // journal/kafka-topic-settings.md.
  PREALLOCATE(BOOLEAN, false),
  SEGMENT_INDEX_BYTES(INT, 10 << 20, atLeast(4)),
  SEGMENT_JITTER_MS(LONG, 0L, atLeast(0)),

  // A node's --archive turns tiering on for every stream, so this one changes nothing.
  REMOTE_STORAGE_ENABLE(BOOLEAN, false),
  // This keeps a stream out of the archive, and so saves its requests. It is off since new replicas
  // must then copy everything. Set it for streams that keep only minutes. See
  // journal/archive-tiering.md.
  REMOTE_LOG_COPY_DISABLE(BOOLEAN, false),
  // These free the disks of what is archived. They are off, as in Kafka, since older messages can
  // then be read only while the bucket works. Set one beyond the usual lag of the consumers. See
  // journal/archive-tiering.md.
  LOCAL_RETENTION_BYTES(LONG, -2L, atLeast(-2)),
  LOCAL_RETENTION_MS(LONG, -2L, atLeast(-2)),

  // These matter only with Kafka's own tiering or a throttled rate, neither of which can be turned
  // on.
  // So those that are off gain nothing, and there is never a reason to set them. Nothing
  // was measured. No journal entry is about this switch; the nearest is
  // journal/kafka-topic-settings.md.
  REMOTE_LOG_DELETE_ON_DISABLE(BOOLEAN, false),
  REMOTE_COPY_LAG_BYTES(LONG, -1L, atLeast(-1)),
  REMOTE_COPY_LAG_MS(LONG, 0L, atLeast(-1)),
  LEADER_REPLICATION_THROTTLED_REPLICAS(LIST, ""),
  FOLLOWER_REPLICATION_THROTTLED_REPLICAS(LIST, ""),

  // This lets share groups write dead letters to the stream. It is off since they need no right to
  // write. Turn it on for a stream that is made for them. There is no gain in speed. See
  // journal/queues-doors.md.
  ERRORS_DEADLETTERQUEUE_GROUP_ENABLE(BOOLEAN, false);

  static final int MAX_ZSTD_LEVEL = 19;
  private static final int MAX_VALUE_CHARS = 4_096;

  private static final Map<String, TopicSetting> BY_KEY =
      Arrays.stream(values())
          .collect(Collectors.toUnmodifiableMap(TopicSetting::key, setting -> setting));

  private final String key = name().toLowerCase(Locale.ROOT).replace('_', '.');
  private final ConfigDef.Type type;
  private final Object defaultValue;
  private final ConfigDef.Validator range;

  TopicSetting(ConfigDef.Type type, Object defaultValue) {
    this(type, defaultValue, (_, _) -> {});
  }

  TopicSetting(ConfigDef.Type type, Object defaultValue, ConfigDef.Validator range) {
    this.type = type;
    this.defaultValue = defaultValue;
    this.range = range;
  }

  /**
   * The setting with this name.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static TopicSetting named(String key) {
    TopicSetting setting = find(key);
    if (setting == null) {
      throw new IllegalArgumentException("There is no topic setting named %.100s.".formatted(key));
    }
    return setting;
  }

  public static @Nullable TopicSetting find(String key) {
    return BY_KEY.get(key);
  }

  /** Whether a change of this setting can make a stream keep less. */
  public boolean governsCleanup() {
    return switch (this) {
      case CLEANUP_POLICY,
          RETENTION_MS,
          RETENTION_BYTES,
          DELETE_RETENTION_MS,
          MIN_COMPACTION_LAG_MS ->
          true;
      default -> false;
    };
  }

  /** Whether a value keeps all that another does, whatever the stream's other settings may be. */
  boolean keepsAsMuch(Object value, Object other) {
    return switch (this) {
      case CLEANUP_POLICY -> itemsOf(other).containsAll(itemsOf(value));
      // No limit is -1, which is the highest of all without a sign.
      case RETENTION_MS, RETENTION_BYTES, DELETE_RETENTION_MS, MIN_COMPACTION_LAG_MS ->
          Long.compareUnsigned((long) value, (long) other) >= 0;
      case MIN_CLEANABLE_DIRTY_RATIO -> (double) value >= (double) other;
      case REMOTE_LOG_COPY_DISABLE -> !(boolean) value || (boolean) other;
      default -> true;
    };
  }

  /** Kafka's name, such as {@code retention.ms}. */
  public String key() {
    return key;
  }

  public ConfigDef.Type type() {
    return type;
  }

  public String defaultText() {
    return format(defaultValue);
  }

  Object defaultValue() {
    return defaultValue;
  }

  String format(Object value) {
    return value instanceof String text ? text : ConfigDef.convertToString(value, type);
  }

  /** The items of a list, given as a value or as text. Kafka's parser is quadratic in spaces. */
  static List<?> itemsOf(Object list) {
    if (!(list instanceof String text)) {
      return (List<?>) list;
    }
    return text.isBlank() ? List.of() : Stream.of(text.split(",", -1)).map(String::trim).toList();
  }

  /**
   * The value of a list. One that may be long is kept as text, since the metadata's room counts
   * text, and short items take fifteen times that as objects.
   */
  Object listOf(Stream<?> items) {
    return defaultValue instanceof String ? format(items.toList()) : items.toList();
  }

  /**
   * Reads a value of this setting's type, which may yet be out of range.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  Object parse(String text) {
    if (text.length() > MAX_VALUE_CHARS) {
      throw new IllegalArgumentException(tooLong());
    }
    try {
      return type == LIST
          ? listOf(itemsOf(text).stream().distinct())
          : ConfigDef.parseType(key, text, type);
    } catch (ConfigException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Why the value is out of range, or null. */
  @Nullable String objectionTo(Object value) {
    if (format(value).length() > MAX_VALUE_CHARS) {
      return tooLong();
    }
    try {
      range.ensureValid(key, value);
      return value instanceof Double number && number.isNaN() ? key + " must be a number." : null;
    } catch (ConfigException e) {
      return this == MAX_MESSAGE_BYTES
          ? key + ", the longest message, is 1 byte to 8 MiB."
          : e.getMessage();
    }
  }

  private String tooLong() {
    return key + " may be " + MAX_VALUE_CHARS + " characters long at most.";
  }

  @Override
  public String toString() {
    return key;
  }
}
