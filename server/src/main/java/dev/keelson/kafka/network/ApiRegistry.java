package dev.keelson.kafka.network;

/**
 * Where the optional parts of the protocol, consumer groups and security, add themselves at
 * start-up.
 */
public interface ApiRegistry {
  /** Serves an API, and advertises it in ApiVersions. */
  void register(Api<?> api);

  /** Replaces {@link KafkaAuthorizer#OPEN}. */
  void authorizeWith(KafkaAuthorizer authorizer);
}
