package dev.keelson.cli.common;

import dev.keelson.loop.Nanos;
import dev.keelson.status.NodeStatus.Disk;
import dev.keelson.status.Words;
import java.util.List;
import java.util.Map;

/** Estimates what a drain has left to do, and how long that takes at its rate so far. */
public final class DrainProgress {
  /** To move even an empty replica takes about as long as to copy this much. */
  private static final long REPLICA_BYTES = 1 << 20;

  /** The first moves end together, so a shorter time shows no rate. */
  private static final long SHORTEST_SAMPLE_NANOS = Nanos.seconds(3);

  /** A drain that has stood still for this long has no rate to go by. */
  private static final long STANDSTILL_NANOS = Nanos.seconds(10);

  private final int node;
  private long mostWork;
  private long mostAtNanos;
  private long lastWork;
  private long changedAtNanos;

  public DrainProgress(int node) {
    this.node = node;
  }

  /** It gives no size if the node is down, since only the node knows that. */
  public String describe(int replicas, Map<Integer, Disk> disks, long nowNanos) {
    long leftBytes = bytesToCopy(disks);
    String left =
        Words.count(replicas, "replica")
            + " left"
            + (leftBytes == 0 ? "" : ", with %s to copy".formatted(Words.size(leftBytes)));
    long work = leftBytes + replicas * REPLICA_BYTES;
    if (work >= mostWork) {
      mostWork = work;
      mostAtNanos = nowNanos;
    }
    long tookNanos = nowNanos - mostAtNanos;
    changedAtNanos = work == lastWork ? changedAtNanos : nowNanos;
    lastWork = work;
    if (tookNanos < SHORTEST_SAMPLE_NANOS || nowNanos - changedAtNanos >= STANDSTILL_NANOS) {
      return left;
    }
    double seconds = (double) tookNanos / 1e9 * (double) work / (double) (mostWork - work);
    return left + ": about " + Words.span(1_000 * (long) Math.ceil(seconds));
  }

  /** Adds why the drain may stand still, if spares vote in place of nodes that are to stay. */
  public static String besideSpares(String left, List<Integer> replaced) {
    return replaced.isEmpty()
        ? left
        : "%s%s Spares vote in place of %s. The drain may have to wait until that ends: mend the cause, or drain %3$s too."
            .formatted(left, left.endsWith(".") ? "" : ".", Words.nodes(replaced));
  }

  private long bytesToCopy(Map<Integer, Disk> disks) {
    Disk drained = disks.get(node);
    if (drained == null) {
      return 0;
    }
    long copiedBytes =
        disks.values().stream().mapToLong(Disk::copiedBytes).sum() - drained.copiedBytes();
    return Math.max(0, drained.storedBytes() - copiedBytes);
  }
}
