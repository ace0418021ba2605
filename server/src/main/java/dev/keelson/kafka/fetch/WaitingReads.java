package dev.keelson.kafka.fetch;

import java.util.HashMap;
import java.util.Map;

/**
 * One session's reads that wait for a disk, or for another node. They are counted by the node that
 * makes them, so that a slow one takes no turns from a gateway's other leaders.
 */
final class WaitingReads {
  /** The most that the reads at all nodes may ask for, before only small ones are begun. */
  private static final int MAX_BYTES = 8 * LongPoll.ANSWER_BYTES;

  /** {@code beganIn} is from {@link DiskWait#onReadBegan}. */
  record Read(int node, int bytes, long beganIn) {}

  private final Map<Integer, Integer> countByNode = new HashMap<>();
  private long bytes;

  void add(Read read) {
    countByNode.merge(read.node(), 1, Integer::sum);
    bytes += read.bytes();
  }

  void remove(Read read) {
    countByNode.computeIfPresent(read.node(), (_, count) -> count == 1 ? null : count - 1);
    bytes -= read.bytes();
  }

  boolean isEmpty() {
    return countByNode.isEmpty();
  }

  int countAt(int node) {
    return countByNode.getOrDefault(node, 0);
  }

  boolean hasRoomForLarge() {
    return bytes < MAX_BYTES;
  }
}
