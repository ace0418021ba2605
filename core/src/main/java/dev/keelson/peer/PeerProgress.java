package dev.keelson.peer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes what the node at the other end of one link reports of itself. */
public interface PeerProgress {
  /** Called for each heartbeat, at each tick, and as the link closes. */
  void onDurablePosition(long position);

  /** Called for each heartbeat. */
  void onHighestTerm(long term);

  /**
   * Called for each heartbeat.
   *
   * @param heard the nodes that it has heard, while it may itself have missed a recovery. Else
   *     null.
   * @param sentAfterNanos by this node's clock, a time before which the heartbeat was not sent
   */
  void onRecoveryVersion(long version, @Nullable List<Integer> heard, long sentAfterNanos);
}
