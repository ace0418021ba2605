package dev.keelson.partition.host;

import dev.keelson.partition.replica.Replica;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Tells the replicas that a link has gone up or down. Telling tens of thousands at once would stall
 * the loop, and the peer's, for long enough to bring down another link. So each change gets a
 * number, and most replicas catch up on their next turn, or before their next message.
 */
public final class LinkChanges {
  private final List<Replica> all;
  private final Long2LongHashMap latestByNode = new Long2LongHashMap(0);
  private long latest;

  LinkChanges(List<Replica> all) {
    this.all = all;
  }

  /** The number of the latest change to any link. */
  public long latest() {
    return latest;
  }

  public boolean hasChangedSince(long number, int node) {
    return latestByNode.get(node) > number;
  }

  /**
   * A leader with uncommitted entries cannot be told later: it must stop counting on what the peer
   * had acknowledged, before its own disk completes a majority.
   */
  void changed(int node) {
    latestByNode.put(node, ++latest);
    int told = 0;
    for (Replica replica : all) {
      boolean committing =
          replica.awake
              && replica.raft.isLeader()
              && replica.log.commitIndex() < replica.log.lastIndex();
      replica.wake();
      if (committing || replica.isController() || told++ < ActiveReplicas.MAX_PER_TICK) {
        replica.catchUpOnLinks();
      }
    }
  }
}
