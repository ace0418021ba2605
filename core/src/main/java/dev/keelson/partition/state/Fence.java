package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;

/**
 * A fencing token, packed in a {@code long}: a lane, and a generation within it. A partition stores
 * no batch whose token is lower than one that it has seen in the same lane. Writers share the
 * lanes, so a partition remembers few tokens. A writer that is refused for its neighbour's sake
 * asks for a new one.
 */
public final class Fence {
  public static final long NONE = BatchSender.NO_FENCE;

  /** Tokens are stored, so this must never change. */
  private static final int LANES = 256;

  private Fence() {}

  /** Takes a token, or the hash of a writer's name. */
  public static int laneOf(long bits) {
    return Math.floorMod(bits, LANES);
  }

  /** The lowest token of a lane. */
  public static long first(int lane) {
    return later(lane, 1);
  }

  public static long later(long fence, long generations) {
    return fence + generations * LANES;
  }
}
