package dev.keelson.node.memory;

import dev.keelson.loop.HeapAccount;

/**
 * Divides the heap between a node's state and its clients. State comes first, since it arrives
 * through the logs and this node cannot refuse it. Clients may borrow what it leaves.
 */
public final class HeapDivision {
  private final Memory memory;
  private final HeapAccount account;
  private long maxProducers;

  public HeapDivision(Memory memory) {
    this.memory = memory;
    this.account = new HeapAccount(memory.lendableBytes(0));
    this.maxProducers = memory.maxProducers(0);
  }

  public HeapAccount account() {
    return account;
  }

  public long maxProducers() {
    return maxProducers;
  }

  /** {@code otherBytes} is for consumer groups, and for entries that cannot commit. */
  public void update(int replicas, long producers, long otherBytes) {
    long keptBytes = replicas * Memory.REPLICA_BYTES + otherBytes;
    maxProducers = memory.maxProducers(keptBytes);
    account.setLendableBytes(memory.lendableBytes(keptBytes + producers * Memory.PRODUCER_BYTES));
  }
}
