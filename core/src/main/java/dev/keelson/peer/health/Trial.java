package dev.keelson.peer.health;

import org.jspecify.annotations.Nullable;

/**
 * What a node that has been sick asks of the peers that lead its partitions. See {@link Probation}.
 *
 * @param step changes whenever the node is ready for more
 * @param handBacks how many partitions each peer may hand back in this step; 0 while the node waits
 *     for a trial to begin
 */
public record Trial(int step, int handBacks) {
  static final long NONE = -1;

  /** Asks for nothing: see {@link StandBy}. */
  static final Trial STANDING_BY = new Trial(-1, 0);

  static long pack(@Nullable Trial trial) {
    return trial == null ? NONE : (long) trial.step << Integer.SIZE | trial.handBacks;
  }

  static @Nullable Trial unpack(long bits) {
    return bits == NONE ? null : new Trial((int) (bits >>> Integer.SIZE), (int) bits);
  }
}
