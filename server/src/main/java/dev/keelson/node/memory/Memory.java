package dev.keelson.node.memory;

import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Partitions;
import dev.keelson.store.StoreSettings;

/**
 * The shares of a node's one memory budget. bin/keelson gives half of it to the heap. The shares
 * are ceilings that add up to more than either half, so they borrow from its {@link MemoryAccount}.
 * docs/limits.md lists every share, and MemorySharesTest checks the sums.
 */
public record Memory(long totalBytes) {
  public static final long MIN_BYTES = 256L << 20;

  private static final int REPLICAS_PER_MIB = 80;
  static final long MIN_PRODUCERS = 20_000;

  /** What the limit on replicas allows for each. */
  public static final long REPLICA_BYTES = 3_250;

  /** What one takes that has had a producer and a checkpoint, apart from its segments. */
  static final long USED_REPLICA_BYTES = 3_800;

  /** An idle producer: its row, the spare rows of its table, and its copy in a snapshot. */
  public static final long PRODUCER_BYTES = 100;

  /**
   * The heap that no budget counts: 21 MiB for an idle node, and 27 MiB for large messages in
   * transit, which are the one that exceeds the account, those being read from disk, unpacked or
   * copied, and the buffers that threads keep for that.
   */
  public static final long UNCOUNTED_HEAP_BYTES = 48L << 20;

  public static final long MIN_KEPT_BUFFER_BYTES = 4L << 20;

  /** However much state there is, enough for a request or session that names many partitions. */
  static final long MIN_LENDABLE_BYTES = 8L << 20;

  // What an idle connection holds on the heap. For HTTP that includes one ordinary request.
  public static final long KAFKA_CONNECTION_BYTES = 3 << 10;
  public static final long HTTP_CONNECTION_BYTES = 5 << 10;
  public static final long MQTT_CONNECTION_BYTES = 4 << 10;
  public static final long PEER_CONNECTION_BYTES = 2 << 10;
  public static final long TLS_BYTES = 4 << 10;

  public long heapBytes() {
    return totalBytes / 2;
  }

  /** The heap that replicas, producers and all rooms for state may take together. */
  long stateBytes() {
    long forBudgetsFloorsBytes = totalBytes / 27;
    return heapBytes() - heapBytes() / 16 - UNCOUNTED_HEAP_BYTES - forBudgetsFloorsBytes;
  }

  /**
   * What clients' budgets may borrow beside this much state and floors. Their memory turns over
   * quickly, so they leave the collector a quarter of the heap, where state leaves it a sixteenth.
   */
  public long lendableBytes(long stateBytes) {
    long leftBytes = heapBytes() - heapBytes() / 4 - UNCOUNTED_HEAP_BYTES;
    // The smallest heaps, when full of state, do not have all of the minimum.
    long freeBytes = heapBytes() - UNCOUNTED_HEAP_BYTES - stateBytes;
    long leastBytes = Math.clamp(freeBytes, MIN_LENDABLE_BYTES / 2, MIN_LENDABLE_BYTES);
    return Math.max(leastBytes, leftBytes - stateBytes);
  }

  /** The direct memory that is left for clients' budgets, floors included, beside the links'. */
  long clientsDirectBytes(long linkBytes) {
    long keptBytes = storeBytes() + StoreSettings.of(0, storeBytes()).cleanerMapBytes();
    // When budgets are full, some requests are still read to their end (see RequestBudget), and one
    // Kafka answer and one HTTP page still go.
    long largestBytes = RequestBudget.maxSendBytes(kafkaListenerBytes());
    long finishersBytes =
        kafkaListenerBytes() / 2 + Math.max(kafkaListenerBytes() / 4, largestBytes);
    long overdraftBytes = finishersBytes + 2L * Partitions.MAX_BATCH_BYTES;
    return totalBytes
        - heapBytes()
        - keptBytes
        - connectionBufferBytes()
        - overdraftBytes
        - linkBytes;
  }

  /**
   * As many replicas as fit beside full consumer groups, and in half the heap. Nothing else sets a
   * lower limit: a replica keeps no file open, and an idle one takes no time.
   */
  public int maxReplicas() {
    long roomBytes = stateBytes() - groupBytes() - MIN_PRODUCERS * PRODUCER_BYTES;
    long fitting = Math.min((totalBytes >> 20) * REPLICAS_PER_MIB, roomBytes / REPLICA_BYTES);
    return (int) Math.min(Integer.MAX_VALUE, fitting);
  }

  /** As {@link #maxReplicas}, on a node with an archive. */
  public int maxArchivedReplicas() {
    return (int) ((maxReplicas() - archiveStateBytes(0) / REPLICA_BYTES) / 2);
  }

  /** AWS's SDK, the floor of {@link #archiveBytes}, and an index as large as each replica. */
  public long archiveStateBytes(int replicas) {
    return (3L << 20) + archiveBytes() / MemoryAccount.CEILING_PER_FLOOR + replicas * REPLICA_BYTES;
  }

  /** Direct: the newest entries of all logs. */
  public long storeBytes() {
    return totalBytes / 4;
  }

  /** Publishes that have been taken and not yet answered. */
  public long unansweredBytes() {
    return totalBytes / 20;
  }

  /** Heap: as many remembered producers as fit in a tenth, and beside the other state. */
  public long maxProducers(long otherStateBytes) {
    return producersIn(totalBytes / 10, otherStateBytes);
  }

  /** Heap: the same in a fifth, for the replicas that partitions lack. */
  public long maxProducersForRepairs(long otherStateBytes) {
    return producersIn(totalBytes / 5, otherStateBytes);
  }

  private long producersIn(long shareBytes, long otherStateBytes) {
    long roomBytes = Math.min(shareBytes, stateBytes() - otherStateBytes);
    return Math.max(MIN_PRODUCERS, roomBytes / PRODUCER_BYTES);
  }

  /**
   * Heap: once for the windows and locks of queues, once for the takes that are under way, and half
   * as much for jobs that are read ahead.
   */
  public long queueBytes() {
    return totalBytes / 32;
  }

  /** Heap: consumer groups' members and offsets. Their requests may take half as much again. */
  public long groupBytes() {
    return totalBytes / 10;
  }

  /**
   * Direct: once for requests and once for answers. Heap: once for requests in progress and once
   * for fetch sessions.
   */
  public long kafkaListenerBytes() {
    return totalBytes / 20;
  }

  /** Heap: objects on their way to the bucket, and what has been read from there. */
  public long archiveBytes() {
    return totalBytes / 10;
  }

  /** Heap, for bodies. Answers have half as much again, and are direct once they are written. */
  public long httpListenerBytes() {
    return totalBytes / 20;
  }

  /**
   * Heap: once for messages on their way in, once for those on their way out, and twice for
   * subscriptions. Direct: once for large packets in each direction.
   */
  public long mqttListenerBytes() {
    return totalBytes / 40;
  }

  /**
   * Heap: the sessions and retained messages of the MQTT partitions that this node may come to
   * lead.
   */
  public long mqttStateBytes() {
    return totalBytes / 16;
  }

  /** Heap, borrowed as it is used: the transactional IDs that this node may come to coordinate. */
  public long transactionBytes() {
    return totalBytes / 32;
  }

  /** Heap, counted as it is used: the tokens that have been checked. */
  public long tokenBytes() {
    return totalBytes / 32;
  }

  /** Heap, and given back when clients need it: the filters that make reads by key quick. */
  public long keyFilterBytes() {
    return totalBytes / 16;
  }

  /**
   * Heap: what threads and links keep between two uses. {@link #UNCOUNTED_HEAP_BYTES} has a small
   * node's, and a larger one counts the rest as state.
   */
  public long keptBufferBytes() {
    return MIN_KEPT_BUFFER_BYTES + (totalBytes - MIN_BYTES) / 24;
  }

  /** Heap: the fixed cost of the clients that are being served. */
  public long connectionBytes() {
    return totalBytes / 7;
  }

  /** Mostly direct: what those clients hold beyond that, and outside the listeners' own budgets. */
  public long connectionBufferBytes() {
    return totalBytes / 40;
  }

  /** Mostly heap: all that clients hold before they have signed in. */
  public long unauthenticatedClientBytes() {
    return totalBytes / 25;
  }

  /** Mostly heap: all that connections to the peer port hold before their handshake is complete. */
  public long unauthenticatedPeerBytes() {
    return totalBytes / 64;
  }
}
