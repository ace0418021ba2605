package dev.keelson.group;

import dev.keelson.loop.HeapAccount;

/**
 * The bytes of requests in progress for one partition of groups, which also count against the
 * node's. One partition may take half of the node's, so one that is stuck leaves room for the rest.
 */
final class GroupRequestBudget {
  private final HeapAccount.Share node;
  private long heldBytes;

  GroupRequestBudget(HeapAccount.Share node) {
    this.node = node;
  }

  /** The share of all partitions on a node, each of which may hold {@code partitionBytes}. */
  static HeapAccount.Share ofNode(HeapAccount account, long partitionBytes) {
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
