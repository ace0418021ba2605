package dev.keelson.status;

/**
 * The last whole second of publishing, over Kafka and HTTP together.
 *
 * @param p99Millis from a request's arrival to its acknowledgment; 0 if there was no request
 * @param failuresPerSecond publishes that were refused, or whose outcome is unknown
 */
public record Traffic(
    long messagesPerSecond,
    long bytesPerSecond,
    long failuresPerSecond,
    double p50Millis,
    double p99Millis) {

  static Traffic of(long messages, long bytes, long failures, DurationHistogram latencies) {
    return new Traffic(
        messages, bytes, failures, latencies.quantileMillis(0.5), latencies.quantileMillis(0.99));
  }
}
