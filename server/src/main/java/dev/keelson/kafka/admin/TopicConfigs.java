package dev.keelson.kafka.admin;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** A topic's settings under Kafka's names. An instance gathers the changes in one request. */
final class TopicConfigs {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final String MAX_MESSAGE_BYTES = "max.message.bytes";
  private static final String MIN_INSYNC_REPLICAS = "min.insync.replicas";

  /** One setting, as clients are shown it. */
  record Config(String name, String value, ConfigType type, boolean readOnly, boolean isDefault) {
    byte source() {
      return (isDefault ? ConfigSource.DEFAULT_CONFIG : ConfigSource.TOPIC_CONFIG).id();
    }
  }

  /** What Keelson always does. Asking for anything else would change a promise, and is refused. */
  private static final List<Config> FIXED =
      List.of(
          new Config("cleanup.policy", "delete", ConfigType.LIST, true, true),
          new Config("compression.type", "producer", ConfigType.STRING, true, true),
          new Config("message.timestamp.type", "CreateTime", ConfigType.STRING, true, true),
          new Config("unclean.leader.election.enable", "false", ConfigType.BOOLEAN, true, true));

  /**
   * Settings that are accepted and ignored. Scripts written for Kafka set them to get durability
   * that an fsync on a majority already gives.
   */
  private static final Set<String> IGNORED =
      Set.of(MIN_INSYNC_REPLICAS, "flush.messages", "flush.ms", "segment.bytes", "segment.ms");

  private @Nullable Long retentionMillis;
  private @Nullable Long retentionBytes;
  private @Nullable Integer maxMessageBytes;
  private @Nullable Refusal refusal;

  static List<Config> describe(TopicSettings settings, int replicas) {
    TopicSettings usual = TopicSettings.DEFAULT;
    var configs = new ArrayList<>(FIXED);
    configs.add(
        number(RETENTION_MS, ConfigType.LONG, settings.retentionMillis(), usual.retentionMillis()));
    configs.add(
        number(
            RETENTION_BYTES, ConfigType.LONG, settings.retentionBytes(), usual.retentionBytes()));
    configs.add(
        number(
            MAX_MESSAGE_BYTES,
            ConfigType.INT,
            settings.maxMessageBytes(),
            usual.maxMessageBytes()));
    String majority = Integer.toString(replicas / 2 + 1);
    configs.add(new Config(MIN_INSYNC_REPLICAS, majority, ConfigType.INT, true, true));
    return configs;
  }

  private static Config number(String name, ConfigType type, long value, long usual) {
    return new Config(name, Long.toString(value), type, false, value == usual);
  }

  /** A null value restores the default. */
  void set(String name, @Nullable String value) {
    TopicSettings usual = TopicSettings.DEFAULT;
    try {
      switch (name) {
        case RETENTION_MS ->
            retentionMillis = value == null ? usual.retentionMillis() : Long.parseLong(value);
        case RETENTION_BYTES ->
            retentionBytes = value == null ? usual.retentionBytes() : Long.parseLong(value);
        case MAX_MESSAGE_BYTES ->
            maxMessageBytes = value == null ? usual.maxMessageBytes() : Integer.parseInt(value);
        default -> {
          if (!IGNORED.contains(name) && !isFixedAt(name, value)) {
            refuse(
                "Keelson cannot set %.100s to that. It has %s, %s and %s."
                    .formatted(name, RETENTION_MS, RETENTION_BYTES, MAX_MESSAGE_BYTES));
          }
        }
      }
    } catch (NumberFormatException e) {
      refuse(name + " must be a whole number.");
    }
  }

  void refuse(String reason) {
    refusal = new Refusal(Errors.INVALID_CONFIG, reason);
  }

  private static boolean isFixedAt(String name, @Nullable String value) {
    return FIXED.stream()
        .anyMatch(
            fixed -> fixed.name().equals(name) && (value == null || fixed.value().equals(value)));
  }

  /** Null if the changes are all valid. */
  @Nullable Refusal refusal() {
    return refusal != null || overDefaults().isValid()
        ? refusal
        : TopicRefusals.of(Verdict.INVALID_SETTINGS);
  }

  TopicSettings overDefaults() {
    TopicSettings usual = TopicSettings.DEFAULT;
    return new TopicSettings(
        retentionMillis == null ? usual.retentionMillis() : retentionMillis,
        retentionBytes == null ? usual.retentionBytes() : retentionBytes,
        maxMessageBytes == null ? usual.maxMessageBytes() : maxMessageBytes,
        false);
  }

  Command applyTo(Topic topic) {
    return new Command.AlterSettings(topic.id(), retentionMillis, retentionBytes, maxMessageBytes);
  }
}
