package dev.keelson.kafka.configs;

/**
 * How a node creates topics for Kafka clients.
 *
 * @param autoCreateTopics whether a client may have a topic created by asking for its metadata
 * @param defaultPartitions the size of such a topic, and of one that is created with no size given
 */
public record BrokerSettings(boolean autoCreateTopics, int defaultPartitions) {
  public static final BrokerSettings DEFAULT = new BrokerSettings(true, 1);
}
