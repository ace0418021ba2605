package dev.keelson.node.memory;

import dev.keelson.loop.HeapAccount;
import dev.keelson.partition.ProducerLimits;

/**
 * Divides the heap between a node's state and its clients. State comes first, since it arrives
 * through the logs and this node cannot refuse it. Clients may borrow what it leaves.
 */
public final class HeapDivision implements ProducerLimits {
  private final Memory memory;
  private final HeapAccount account;
  private long keptBytes;

  public HeapDivision(Memory memory) {
    this.memory = memory;
    this.account = new HeapAccount(memory.lendableBytes(0));
  }

  public HeapAccount account() {
    return account;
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
    account.setLendableBytes(memory.lendableBytes(keptBytes + producers * Memory.PRODUCER_BYTES));
  }
}
