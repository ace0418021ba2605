package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import java.util.List;

/**
 * Finds reads that hang on a disk whose syncs are quick. Only a leader reads for clients, so an
 * idle peer is no standard: where old data is slow on every replica, each leader in turn would hand
 * off, and so end the read. A read is therefore held to the slow reads that the peers have lately
 * ended.
 */
final class SlowReads {
  private static final long LONGEST_USUAL_NANOS = Nanos.seconds(2);
  private static final long LONGEST_EXCUSED_NANOS = Nanos.seconds(20);
  private static final long REMEMBERED_NANOS = Nanos.seconds(300);

  private long stalledNanos;
  private long endedNanos;
  private long forgetAtNanos;

  /** Called each tick. Returns for how long a read has hung, or 0 if none has. */
  long hungNanos(long nowNanos, long nowStalledNanos, List<DiskReport> peers) {
    if (nowStalledNanos < stalledNanos && stalledNanos >= LONGEST_USUAL_NANOS) {
      // A read that took longer had hung, and says nothing of what reads should take.
      endedNanos = stalledNanos < LONGEST_EXCUSED_NANOS ? Math.max(endedNanos, stalledNanos) : 0;
      forgetAtNanos = nowNanos + REMEMBERED_NANOS;
    } else if (nowNanos >= forgetAtNanos) {
      endedNanos = 0;
    }
    stalledNanos = nowStalledNanos;
    if (stalledNanos < LONGEST_USUAL_NANOS) {
      return 0;
    }
    long theirsNanos = peers.stream().mapToLong(DiskReport::slowReadNanos).max().orElse(0);
    return stalledNanos < Math.min(2 * theirsNanos, LONGEST_EXCUSED_NANOS) ? 0 : stalledNanos;
  }

  /** The longest slow read that has lately ended here, or 0. */
  long endedNanos() {
    return endedNanos;
  }
}
