package dev.keelson.node;

/**
 * The shares of a node's one memory budget. bin/keelson gives half of it to the heap and half to
 * direct buffers; what the shares leave of each is for metadata and the collector. The table in
 * docs/operations.md lists every share.
 */
public record Memory(long totalBytes) {
  public static final long MIN_BYTES = 256L << 20;

  private static final int REPLICAS_PER_MIB = 80;
  private static final long PRODUCER_BYTES = 400;

  // What an idle connection holds on the heap. For HTTP that includes one ordinary request.
  static final long KAFKA_CONNECTION_BYTES = 3 << 10;
  static final long HTTP_CONNECTION_BYTES = 5 << 10;
  static final long PEER_CONNECTION_BYTES = 2 << 10;
  static final long TLS_BYTES = 4 << 10;

  /**
   * As many replicas as fit in half the heap, at a little over 3 KB each. Nothing else sets a lower
   * limit: a replica keeps no file open, and an idle one takes no time.
   */
  public int maxReplicas() {
    return (int) Math.min(Integer.MAX_VALUE, (totalBytes >> 20) * REPLICAS_PER_MIB);
  }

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

  /** Heap, for bodies. Answers have half as much again, and are direct once they are written. */
  long httpDoorBytes() {
    return totalBytes / 20;
  }

  /** Heap: the fixed cost of the clients that are being served. */
  long connectionBytes() {
    return totalBytes / 7;
  }

  /** Mostly direct: what those clients hold beyond that, and outside the doors' own budgets. */
  long connectionBufferBytes() {
    return totalBytes / 40;
  }

  /** Mostly heap: all that clients hold before they have signed in. */
  long unauthenticatedClientBytes() {
    return totalBytes / 25;
  }

  /** Mostly heap: all that callers on the peer port hold before they have a link. */
  long unauthenticatedPeerBytes() {
    return totalBytes / 64;
  }
}
