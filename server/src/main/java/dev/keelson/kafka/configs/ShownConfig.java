package dev.keelson.kafka.configs;

import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** One setting of a topic or a node, as clients are shown it. */
public record ShownConfig(
    String name,
    String value,
    String defaultValue,
    ConfigType type,
    ConfigSource source,
    boolean readOnly) {

  /** Each of a node's settings in Kafka that gives the default for a topic's setting. */
  private static final Map<String, TopicSetting> TOPIC_DEFAULTS =
      new TreeMap<>(
          Map.of(
              "compression.type", TopicSetting.COMPRESSION_TYPE,
              "log.cleanup.policy", TopicSetting.CLEANUP_POLICY,
              "log.message.timestamp.type", TopicSetting.MESSAGE_TIMESTAMP_TYPE,
              "log.retention.bytes", TopicSetting.RETENTION_BYTES,
              "log.retention.ms", TopicSetting.RETENTION_MS,
              "message.max.bytes", TopicSetting.MAX_MESSAGE_BYTES,
              "unclean.leader.election.enable", TopicSetting.UNCLEAN_LEADER_ELECTION_ENABLE));

  public static List<ShownConfig> ofTopic(TopicSettings settings, int replicas) {
    var shown = new ArrayList<ShownConfig>();
    for (TopicSetting setting : TopicSetting.values()) {
      // Tools compare this with the number of live replicas to say if a partition can take writes.
      String usual =
          setting == TopicSetting.MIN_INSYNC_REPLICAS
              ? Integer.toString(TopicSettings.majorityOf(replicas))
              : setting.defaultText();
      boolean isSet = settings.overridden().contains(setting);
      shown.add(
          new ShownConfig(
              setting.key(),
              isSet ? settings.text(setting) : usual,
              usual,
              typeOf(setting),
              isSet ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG,
              false));
    }
    return shown;
  }

  static List<ShownConfig> ofGroup(Map<String, String> given) {
    return Arrays.stream(QueueSetting.values())
        .map(
            setting ->
                new ShownConfig(
                    setting.key(),
                    given.getOrDefault(setting.key(), setting.defaultText()),
                    setting.defaultText(),
                    ConfigType.valueOf(setting.type().name()),
                    given.containsKey(setting.key())
                        ? ConfigSource.GROUP_CONFIG
                        : ConfigSource.DEFAULT_CONFIG,
                    false))
        .toList();
  }

  /** Those of a Kafka broker's settings that mean something here. */
  static List<ShownConfig> ofNode(
      int id, BrokerSettings settings, int defaultReplicas, TopicSettings defaults) {
    BrokerSettings usual = BrokerSettings.DEFAULT;
    var shown = new ArrayList<ShownConfig>();
    shown.add(fixed("node.id", ConfigType.INT, id, -1));
    shown.add(
        fixed(
            "auto.create.topics.enable",
            ConfigType.BOOLEAN,
            settings.autoCreateTopics(),
            usual.autoCreateTopics()));
    shown.add(
        fixed(
            "num.partitions",
            ConfigType.INT,
            settings.defaultPartitions(),
            usual.defaultPartitions()));
    shown.add(
        fixed("default.replication.factor", ConfigType.INT, defaultReplicas, defaultReplicas));
    int majority = TopicSettings.majorityOf(defaultReplicas);
    shown.add(fixed("min.insync.replicas", ConfigType.INT, majority, majority));
    shown.add(fixed("auto.leader.rebalance.enable", ConfigType.BOOLEAN, true, true));
    shown.add(fixed("delete.topic.enable", ConfigType.BOOLEAN, true, true));
    TOPIC_DEFAULTS.forEach(
        (name, setting) ->
            shown.add(fixed(name, typeOf(setting), defaults.text(setting), setting.defaultText())));
    return shown;
  }

  private static ShownConfig fixed(String name, ConfigType type, Object value, Object usual) {
    ConfigSource source =
        value.equals(usual) ? ConfigSource.DEFAULT_CONFIG : ConfigSource.STATIC_BROKER_CONFIG;
    return new ShownConfig(name, value.toString(), usual.toString(), type, source, true);
  }

  private static ConfigType typeOf(TopicSetting setting) {
    return ConfigType.valueOf(setting.type().name());
  }
}
