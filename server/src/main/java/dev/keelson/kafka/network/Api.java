package dev.keelson.kafka.network;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Readable;

/**
 * One of Kafka's APIs. {@link ApiRegistry#register} serves and advertises it.
 *
 * @param <R> the decoded request, which is usually a class in kafka-clients
 */
public interface Api<R> {
  /**
   * Reads a request's body. It must keep no state, as it may run on any thread. The constructors of
   * the request classes in kafka-clients are decoders.
   */
  interface Decoder<R> {
    R decode(Readable in, short version);
  }

  /** Which requests an API takes. */
  record Signature<R>(ApiKeys key, int oldestVersion, int newestVersion, Decoder<R> decoder) {}

  Signature<R> signature();

  /** What to add to the weight of a request that is more work than its fields suggest. */
  default long extraWeightBytes(R request) {
    return 0;
  }

  /**
   * Starts a request, and sees to it that {@code call} is answered, now or later. Any {@code
   * ByteBuffer} or records in the request are valid only until this returns. An exception closes
   * the connection.
   */
  void handle(Call call, R request);

  /**
   * Answers a request of a version that is not served. False if the protocol has no such answer.
   */
  default boolean refuseVersion(Call call) {
    return false;
  }
}
