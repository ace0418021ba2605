package dev.keelson.kafka.network;

import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * One of Kafka's APIs. {@link ApiRegistry#register} serves and advertises it.
 *
 * @param <R> the request's class in kafka-clients
 */
public interface Api<R extends ApiMessage> {
  /**
   * Which requests an API takes.
   *
   * @param blank makes an empty request, to be read into
   */
  record Signature<R>(ApiKeys key, int oldestVersion, int newestVersion, Supplier<R> blank) {}

  Signature<R> signature();

  /**
   * Starts a request, and sees to it that {@code call} is answered, now or later. Any {@code
   * ByteBuffer} or records in the request are valid only until this returns. An exception closes
   * the connection.
   */
  void handle(Call call, R request);
}
