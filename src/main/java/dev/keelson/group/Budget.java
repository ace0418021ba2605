package dev.keelson.group;

import org.jspecify.annotations.Nullable;

/**
 * The bytes of requests in progress for one stream of groups, which also count against the node's.
 * One stream may take half of the node's, so one that is stuck leaves room for the rest.
 */
final class Budget {
  private final long limitBytes;
  private final @Nullable Budget node;
  private long heldBytes;

  private Budget(long limitBytes, @Nullable Budget node) {
    this.limitBytes = limitBytes;
    this.node = node;
  }

  /** For all streams on a node, each of which may hold {@code streamBytes}. */
  static Budget ofNode(long streamBytes) {
    return new Budget(2 * streamBytes, null);
  }

  Budget forOneStream() {
    return new Budget(limitBytes / 2, this);
  }

  boolean hasRoomFor(long bytes) {
    return heldBytes + bytes <= limitBytes && (node == null || node.hasRoomFor(bytes));
  }

  boolean couldEverHold(long bytes) {
    return bytes <= limitBytes;
  }

  void charge(long bytes) {
    heldBytes += bytes;
    if (node != null) {
      node.charge(bytes);
    }
  }
}
