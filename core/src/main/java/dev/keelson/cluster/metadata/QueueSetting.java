package dev.keelson.cluster.metadata;

import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Locale;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;

/** Kafka's settings for a share group. A setting is stored by its name. */
@SuppressWarnings("ImmutableEnumChecker") // Validators never change.
public enum QueueSetting {
  SHARE_RECORD_LOCK_DURATION_MS(INT, "30000", between(1_000, 3_600_000)),
  SHARE_DELIVERY_COUNT_LIMIT(INT, "5", between(2, 25)),
  SHARE_PARTITION_MAX_RECORD_LOCKS(INT, "2000", between(100, 4_000)),
  SHARE_RENEW_ACKNOWLEDGE_ENABLE(BOOLEAN, "true", (_, _) -> {}),
  SHARE_AUTO_OFFSET_RESET(STRING, "latest", (_, value) -> startOf((String) value)),
  // Kafka's default differs. A worker cannot tell an aborted message, and would carry it out.
  SHARE_ISOLATION_LEVEL(
      STRING, "read_committed", ConfigDef.ValidString.in("read_uncommitted", "read_committed")),
  SHARE_SESSION_TIMEOUT_MS(INT, "45000", between(3_000, 1_800_000)),
  SHARE_HEARTBEAT_INTERVAL_MS(INT, "5000", between(500, 15_000)),
  // A dead-letter stream keeps a note of each job that is given up. There is none at first, as in
  // Kafka, since someone has to make that stream and look at it. Name one where a failed job
  // matters. There is no gain in speed. See journal/queues-doors.md.
  ERRORS_DEADLETTERQUEUE_TOPIC_NAME(STRING, "", QueueSetting::checkDeadLetterName),
  // A copy lets a job be published again from its dead letter. It is off, as in Kafka, since those
  // who read the dead letters could then read the jobs. Turn it on if the jobs' stream keeps them
  // for less time than it takes to look. See journal/queues-doors.md.
  ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE(BOOLEAN, "false", (_, _) -> {});

  private static final String BY_DURATION = "by_duration:";
  private static final int MAX_VALUE_CHARS = 255;

  private final String key = name().toLowerCase(Locale.ROOT).replace('_', '.');
  private final ConfigDef.Type type;
  private final String defaultText;
  private final ConfigDef.Validator range;

  QueueSetting(ConfigDef.Type type, String defaultText, ConfigDef.Validator range) {
    this.type = type;
    this.defaultText = defaultText;
    this.range = range;
  }

  /**
   * The setting with this name.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static QueueSetting named(String key) {
    for (QueueSetting setting : values()) {
      if (setting.key.equals(key)) {
        return setting;
      }
    }
    throw new IllegalArgumentException(
        "There is no group setting named %.100s. The settings are %s."
            .formatted(key, Arrays.toString(values())));
  }

  /** Kafka's name, such as {@code share.isolation.level}. */
  public String key() {
    return key;
  }

  public ConfigDef.Type type() {
    return type;
  }

  public String defaultText() {
    return defaultText;
  }

  /**
   * A user's value, in the form in which it is stored.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public String checked(String text) {
    if (text.length() > MAX_VALUE_CHARS) {
      throw new IllegalArgumentException(key + " may be 255 characters long at most.");
    }
    try {
      Object value = ConfigDef.parseType(key, text, type);
      range.ensureValid(key, value);
      return value.toString();
    } catch (ConfigException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** See {@link QueueSettings#startMillis}. */
  static long startOf(String text) {
    try {
      if (text.equals("latest") || text.equals("earliest")) {
        return text.equals("latest") ? QueueSettings.LATEST : QueueSettings.EARLIEST;
      } else if (text.startsWith(BY_DURATION)) {
        Duration age = Duration.parse(text.substring(BY_DURATION.length()));
        if (!age.isNegative()) {
          return age.toMillis();
        }
      }
    } catch (DateTimeParseException | ArithmeticException _) {
      // Refused below.
    }
    throw new IllegalArgumentException(
        "share.auto.offset.reset is latest, earliest, or an age such as by_duration:PT1H.");
  }

  private static void checkDeadLetterName(String key, Object value) {
    String name = (String) value;
    if (!name.isEmpty() && !(name.startsWith("dlq.") && Topic.isValidName(name))) {
      throw new IllegalArgumentException(key + " must be a stream's name that begins with 'dlq.'.");
    }
  }

  @Override
  public String toString() {
    return key;
  }
}
