package dev.keelson.cluster.balance;

import dev.keelson.loop.Nanos;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the disks that hold far more bytes than the mean, and says what a move would gain. Every
 * move lowers the sum of the squares of the nodes' bytes, so moves cannot form a cycle.
 */
final class DiskBalancer {
  private static final double RELIEVED_ABOVE = 1.2;

  /** A smaller excess is not worth a copy. */
  private static final long LEAST_EXCESS_BYTES = 256 << 20;

  private static final long PATIENCE_NANOS = Nanos.seconds(120);

  /** After a move, it takes this long until its nodes' reports show it. */
  private static final long STALE_NANOS = 2 * LoadSurvey.DISK_USE_LASTS_NANOS;

  /** A move must bring its nodes this share of the mean nearer each other, for each copy. */
  private static final double LEAST_GAIN = 0.02;

  private final Map<Integer, DiskUse> disks = new TreeMap<>();
  private final Map<Integer, Long> fullSinceNanos = new TreeMap<>();
  private final Map<Integer, Long> staleUntilNanos = new HashMap<>();
  private double meanBytes;

  void update(Map<Integer, DiskUse> reported, Set<Integer> copying, long nowNanos) {
    meanBytes = reported.values().stream().mapToLong(DiskUse::storedBytes).average().orElse(0);
    copying.forEach(node -> staleUntilNanos.put(node, nowNanos + STALE_NANOS));
    staleUntilNanos.values().removeIf(untilNanos -> untilNanos <= nowNanos);
    reported.keySet().forEach(node -> fullSinceNanos.putIfAbsent(node, nowNanos));
    disks.clear();
    disks.putAll(reported);
    fullSinceNanos.keySet().removeIf(node -> !isTooFull(node));
    disks.keySet().removeAll(staleUntilNanos.keySet());
  }

  /** A quick copy can begin and end between two surveys. */
  void onMove(List<Integer> nodes, long nowNanos) {
    nodes.forEach(node -> staleUntilNanos.put(node, nowNanos + STALE_NANOS));
  }

  private boolean isTooFull(int node) {
    long largestBytes =
        worthMovingFrom(node).stream().mapToLong(DiskUse.Held::bytes).max().orElse(0);
    double fairBytes = Math.max(meanBytes, (double) largestBytes);
    return storedBytes(node)
        > Math.max(RELIEVED_ABOVE * fairBytes, fairBytes + (double) LEAST_EXCESS_BYTES);
  }

  /** The nodes to relieve, the fullest first. */
  List<Integer> due(long nowNanos) {
    return disks.keySet().stream()
        .filter(node -> nowNanos - fullSinceNanos.getOrDefault(node, nowNanos) >= PATIENCE_NANOS)
        .sorted(Comparator.comparingDouble(node -> -storedBytes(node)))
        .toList();
  }

  /** A long tail of small replicas would take many moves, for little. */
  List<DiskUse.Held> worthMovingFrom(int node) {
    DiskUse disk = disks.get(node);
    return disk == null
        ? List.of()
        : disk.largest().stream().filter(held -> (double) held.bytes() >= meanBytes / 500).toList();
  }

  /**
   * How much nearer each other the move brings its nodes, for each copy; 0 if it is not worth it.
   */
  double gainOf(long bytes, List<Integer> from, List<Integer> to) {
    double gain =
        from.stream().filter(node -> !to.contains(node)).mapToDouble(this::storedBytes).sum();
    int copies = 0;
    for (int node : to) {
      if (!from.contains(node)) {
        DiskUse disk = disks.get(node);
        // A fifth of the disk stays free, for a dead node's share.
        if (disk == null || disk.freeBytes() - bytes < (disk.storedBytes() + bytes) / 4) {
          return 0;
        }
        gain -= (double) (disk.storedBytes() + bytes);
        copies++;
      }
    }
    return copies > 0 && gain / copies >= LEAST_GAIN * meanBytes ? gain / copies : 0;
  }

  private double storedBytes(int node) {
    DiskUse disk = disks.get(node);
    return disk == null ? 0 : (double) disk.storedBytes();
  }
}
