package dev.keelson.kafka.configs;

/**
 * The operator's choices for Kafka's clients.
 *
 * @param autoCreateTopics whether a client may have a topic created by asking for its metadata
 * @param defaultPartitions the size of such a topic, and of one that is created with no size given
 * @param repeatsCommits whether a client whose commit can overtake its messages must send it twice
 */
public record BrokerSettings(
    boolean autoCreateTopics, int defaultPartitions, boolean repeatsCommits) {
  public static final BrokerSettings DEFAULT = new BrokerSettings(true, 1, true);
}
