package dev.keelson.kafka;

/**
 * The Kafka door at one moment.
 *
 * @param waitingConnections those that are not being read because the node is short of memory
 * @param requestBytes what is in use of {@link DoorSettings#requestBytes}
 * @param responseBytes what is in use of {@link DoorSettings#responseBytes}
 * @param failures connections dropped, since the start, because of a fault in Keelson itself
 */
public record DoorStats(
    int connections,
    int waitingConnections,
    long requestBytes,
    long responseBytes,
    long failures) {}
