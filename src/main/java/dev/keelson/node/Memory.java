package dev.keelson.node;

/**
 * The shares of a node's one memory budget. bin/keelson gives half of it to the heap and half to
 * direct buffers; what the shares leave of each is for connections, metadata and the collector.
 */
public record Memory(long totalBytes) {
  public static final long MIN_BYTES = 256L << 20;

  private static final long PRODUCER_BYTES = 400;
  private static final long PLAIN_CONNECTION_BYTES = 3 << 10;
  private static final long TLS_CONNECTION_BYTES = 7 << 10;

  /** Direct: the newest entries of all logs. */
  long storeBytes() {
    return totalBytes / 4;
  }

  /** Publishes that have been taken and not yet answered. */
  long unansweredBytes() {
    return totalBytes / 20;
  }

  /** Heap: as many remembered producers as fit in a tenth, with their copies in snapshots. */
  long maxProducers() {
    return totalBytes / 10 / PRODUCER_BYTES;
  }

  /** Heap: consumer groups' members and offsets. Their requests may take half as much again. */
  long groupBytes() {
    return totalBytes / 10;
  }

  /**
   * Direct: once for requests and once for answers. Heap: once for requests in progress and once
   * for fetch sessions.
   */
  long kafkaDoorBytes() {
    return totalBytes / 20;
  }

  /** Heap: once for requests and once for answers. */
  long httpDoorBytes() {
    return totalBytes / 20;
  }

  /** As many clients as fit in half the heap. */
  long maxClients(boolean tls) {
    return totalBytes / 4 / (tls ? TLS_CONNECTION_BYTES : PLAIN_CONNECTION_BYTES);
  }
}
