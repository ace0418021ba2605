package dev.keelson.node.memory;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.ProducerLimits;

/**
 * Divides a node's memory between its own needs and its clients. State on the heap and links'
 * direct buffers come first, since the node cannot refuse them. Clients may borrow what those
 * leave.
 */
public final class MemoryDivision implements ProducerLimits {
  private final Memory memory;
  private final MemoryAccount heap;
  private final MemoryAccount direct = new MemoryAccount(Memory.MIN_LENDABLE_BYTES);
  private long keptBytes;

  public MemoryDivision(Memory memory) {
    this.memory = memory;
    this.heap = new MemoryAccount(memory.lendableBytes(0));
  }

  public MemoryAccount heap() {
    return heap;
  }

  public MemoryAccount direct() {
    return direct;
  }

  @Override
  public long maxProducers() {
    return memory.maxProducers(keptBytes);
  }

  @Override
  public long maxProducersForRepairs() {
    return memory.maxProducersForRepairs(keptBytes);
  }

  /**
   * Takes the latest counts.
   *
   * @param otherBytes for consumer groups and the like, and for entries that cannot commit
   * @param promisedBytes what rooms may come to take beyond that. Clients can borrow it meanwhile,
   *     but producers cannot have it.
   */
  public void update(int replicas, long producers, long otherBytes, long promisedBytes) {
    long usedBytes = replicas * Memory.USED_REPLICA_BYTES + otherBytes;
    keptBytes = usedBytes + promisedBytes;
    heap.setLendableBytes(
        memory.lendableBytes(usedBytes + producers * Memory.PRODUCER_BYTES + heap.floorsBytes()));
  }

  /** What is left for the rooms of groups, transactions, queues, MQTT's state and tokens. */
  public long roomsBytes(int replicas, long producers, long otherBytes) {
    return memory.stateBytes()
        - replicas * Memory.USED_REPLICA_BYTES
        - Math.max(Memory.MIN_PRODUCERS, producers) * Memory.PRODUCER_BYTES
        - otherBytes;
  }

  /** How many replicas fit beside the producers and the other state. */
  public int roomForReplicas(long producers, long otherBytes, boolean hasArchive) {
    long leftBytes = memory.stateBytes() - otherBytes - producers * Memory.PRODUCER_BYTES;
    long fitting =
        hasArchive
            ? (leftBytes - memory.archiveStateBytes(0))
                / (Memory.USED_REPLICA_BYTES + Memory.REPLICA_BYTES)
            : leftBytes / Memory.USED_REPLICA_BYTES;
    return Math.clamp(fitting, 0, Integer.MAX_VALUE);
  }

  /** A node with little to lend keeps no more buffers than the smallest does. */
  public long keptBufferBytes() {
    long moreBytes = Math.max(0, heap.lendableBytes() - Memory.MIN_LENDABLE_BYTES) / 4;
    return Math.min(memory.keptBufferBytes(), Memory.MIN_KEPT_BUFFER_BYTES + moreBytes);
  }

  /** {@code ownBytes} is for the links, and for the uncommitted entries that a start found. */
  public void updateDirect(long ownBytes) {
    long leftBytes = memory.clientsDirectBytes(ownBytes) - direct.floorsBytes();
    direct.setLendableBytes(Math.max(Memory.MIN_LENDABLE_BYTES, leftBytes));
  }
}
