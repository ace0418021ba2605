package dev.keelson.partition.replication;

import dev.keelson.partition.replica.Replica;
import dev.keelson.raft.Progress;

/** One follower of one partition, as its node's {@link Replicator} sees it. */
public final class FollowerCursor {
  /** The queue that it is in. */
  enum Lane {
    NONE,
    LIVE,
    CATCH_UP
  }

  final Replica replica;
  public final Progress follower;
  Lane lane = Lane.NONE;
  boolean fromDisk;

  /** Set while a read is under way, and for a while after one that found damage. */
  long busyUntilNanos;

  public FollowerCursor(Replica replica, Progress follower) {
    this.replica = replica;
    this.follower = follower;
  }

  boolean hasEntriesToSend() {
    return follower.isStreaming() && follower.nextIndex() <= replica.log.lastIndex();
  }

  /** Whether the partition has committed without it. */
  boolean isBehind() {
    return follower.nextIndex() <= replica.log.commitIndex();
  }

  /** Whether a commit is waiting for it. */
  boolean isUrgent() {
    return follower.isVoter() && replica.raft.isStalled();
  }
}
