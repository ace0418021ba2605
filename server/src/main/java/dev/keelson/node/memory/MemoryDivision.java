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

  /** {@code otherBytes} is for consumer groups, and for entries that cannot commit. */
  public void update(int replicas, long producers, long otherBytes) {

    keptBytes = replicas * Memory.REPLICA_BYTES + otherBytes;
    heap.setLendableBytes(
        memory.lendableBytes(keptBytes + producers * Memory.PRODUCER_BYTES + heap.floorsBytes()));
  }

  /** {@code ownBytes} is for the links, and for the uncommitted entries that a start found. */
  public void updateDirect(long ownBytes) {
    long leftBytes = memory.clientsDirectBytes(ownBytes) - direct.floorsBytes();
    direct.setLendableBytes(Math.max(Memory.MIN_LENDABLE_BYTES, leftBytes));
  }
}
