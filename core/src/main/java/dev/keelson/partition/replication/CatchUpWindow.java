package dev.keelson.partition.replication;

/**
 * How much of a catch-up may be in the link at once. Live messages queue behind it, so it is kept
 * small: if the link narrows or stalls, the catch-up stops at once. Where a round trip is so long
 * that the follower would never gain on its partitions, it widens until the catch-up is over.
 */
final class CatchUpWindow {
  private static final int NARROWEST_BYTES = 128 << 10;
  private static final int WIDEST_BYTES = 8 << 20;
  private static final int TICKS_PER_REVIEW = 40;
  private static final double LEAST_SENT_PER_GROWN = 1.25;

  private final int narrowestBytes;
  private int limitBytes;
  private long inLinkBytes;
  private boolean refused;
  private long grownAtLastTickBytes;

  // Since the last review.
  private int ticks;
  private int ticksWithRefusals;
  private long grownBytes;
  private long sentBytes;

  /** Each of so many {@code shards} has a window in the same link. */
  CatchUpWindow(int shards) {
    narrowestBytes = NARROWEST_BYTES / shards;
    limitBytes = narrowestBytes;
  }

  /** Two chunks fit in the window, so that one is read while the other travels. */
  int chunkBytes() {
    return limitBytes / 2;
  }

  /** Whether another chunk may follow those that are in the link or still being read. */
  boolean admits(int chunksBeingRead) {
    boolean hasRoom = inLinkBytes + (long) chunksBeingRead * chunkBytes() < limitBytes;
    refused |= !hasRoom;
    return hasRoom;
  }

  void sent(int bytes) {
    inLinkBytes += bytes;
    sentBytes += bytes;
  }

  void arrived(long bytes) {
    inLinkBytes -= bytes;
  }

  /** Called each tick. A link that would carry this much anyway has room for half of it at once. */
  void fellBehindBy(long bytes) {
    grownBytes += bytes;
    limitBytes = Math.clamp(Math.min(bytes, grownAtLastTickBytes) / 2, limitBytes, WIDEST_BYTES);
    grownAtLastTickBytes = bytes;
  }

  void tick(boolean catchingUp) {
    ticksWithRefusals += refused ? 1 : 0;
    refused = false;
    if (++ticks < TICKS_PER_REVIEW) {
      return;
    }
    if (!catchingUp) {
      limitBytes = narrowestBytes;
    } else if (2 * ticksWithRefusals > ticks && sentBytes < LEAST_SENT_PER_GROWN * grownBytes) {
      limitBytes = Math.min(2 * limitBytes, WIDEST_BYTES);
    }
    ticks = 0;
    ticksWithRefusals = 0;
    grownBytes = 0;
    sentBytes = 0;
  }
}
