package dev.keelson.status;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;

/**
 * Whether a check has claimed this node's stop. Other checks count the node as gone meanwhile. Each
 * check makes its claim before it reads the others, so of two at once at least one sees the other.
 *
 * <p>The claim is kept only in the memory of the node that it names. A node that has stopped counts
 * as gone anyway, and its next start has no claim.
 */
final class StopClaim {
  private final Loop loop;
  private long latestCheck;
  private long endNanos;
  private long earlierEndNanos;

  StopClaim(Loop loop) {
    this.loop = loop;
    endNanos = loop.nanos();
    earlierEndNanos = endNanos;
  }

  void make(long check) {
    latestCheck = check;
    earlierEndNanos = endNanos;
    endNanos = loop.nanos() + Nanos.seconds(StopCheck.CLAIM_SECONDS);
  }

  /** For a check that was refused after all. The claims of other checks stand. */
  void withdraw(long check) {
    if (check == latestCheck) {
      endNanos = earlierEndNanos;
    }
  }

  boolean stands() {
    return endNanos - loop.nanos() > 0;
  }
}
