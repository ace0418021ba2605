package dev.keelson.kafka;

/**
 * The Kafka listener's load at one moment.
 *
 * @param waitingConnections those that are not being read because the node is short of memory
 * @param requestBytes held for requests that have not fully arrived, or cannot go on yet
 * @param decodedBytes charged for requests that have started and are not answered
 * @param responseBytes held for answers that clients have not read
 * @param failures connections dropped, since the start, because of a fault in Keelson itself
 */
public record KafkaStats(
    int connections,
    int waitingConnections,
    long requestBytes,
    long decodedBytes,
    long responseBytes,
    long failures) {}
