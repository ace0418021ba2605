package dev.keelson.group;

import dev.keelson.loop.MemoryAccount;

/**
 * Bounds the bytes of the requests in progress for one partition of groups. They also count against
 * a budget for the whole node. One partition may take only half of that, so a partition that is
 * stuck leaves room for the rest.
 */
final class GroupRequestBudget {
  private final MemoryAccount.Share node;
  private long heldBytes;

  GroupRequestBudget(MemoryAccount.Share node) {
    this.node = node;
  }

  /** The share of all partitions on a node, each of which may hold {@code partitionBytes}. */
  static MemoryAccount.Share ofNode(MemoryAccount account, long partitionBytes) {
    return account.share(2 * partitionBytes);
  }

  boolean hasRoomFor(long bytes) {
    return couldEverHold(heldBytes + bytes) && node.usedBytes() + bytes <= node.limitBytes();
  }

  boolean couldEverHold(long bytes) {
    return bytes <= node.ceilingBytes() / 2;
  }

  void charge(long bytes) {
    heldBytes += bytes;
    node.charge(bytes);
  }
}
