package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import java.util.BitSet;
import java.util.List;

/**
 * The share of the latest ticks in which the disk was far behind its peers'. A disk is slow from a
 * fifth, and a starved host keeps it a little under that for minutes. So a node that has been slow
 * or sick returns only once the share is near nothing. See journal/return-on-trial.md.
 */
final class LateShare {
  /** Just under the time that a disk which is wholly well again takes to be fit. */
  private static final long WINDOW_NANOS = Nanos.seconds(14);

  private static final int CALM_PER_MILLE = 10;

  private final BitSet wasLate = new BitSet();
  private final int ticks;
  private int next;

  LateShare(long tickNanos) {
    ticks = (int) (WINDOW_NANOS / tickNanos);
  }

  void onTick(boolean isLate) {
    wasLate.set(next, isLate);
    next = (next + 1) % ticks;
  }

  int perMille() {
    return 1000 * wasLate.cardinality() / ticks;
  }

  /** Noise that nearly all peers have too is no reason to leave the partitions with them. */
  boolean isCalmBeside(List<DiskReport> peers) {
    int[] theirs = peers.stream().mapToInt(DiskReport::latePerMille).sorted().limit(2).toArray();
    return perMille() <= CALM_PER_MILLE + (theirs.length == 0 ? 0 : 2 * theirs[theirs.length - 1]);
  }
}
