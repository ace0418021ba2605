package dev.keelson.partition.host;

import dev.keelson.partition.LeaderHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Who leads the partitions that have a replica here. The shards write it, and any loop may ask. */
final class Leaderships {
  /** What one replica knows. */
  static final class Known {
    volatile int leaderNode = -1;
    private volatile @Nullable LeaderHandle handle;
  }

  private final Map<Long, Known> byPartition = new ConcurrentHashMap<>();
  private final AtomicInteger led = new AtomicInteger();
  private final Runnable onLastEnded;

  /** {@code onLastEnded} runs, on a shard, each time this node is left leading nothing. */
  Leaderships(Runnable onLastEnded) {
    this.onLastEnded = onLastEnded;
  }

  Known add(long partitionId) {
    var known = new Known();
    byPartition.put(partitionId, known);
    return known;
  }

  void remove(long partitionId) {
    byPartition.remove(partitionId);
  }

  /** Records that a leadership has begun or, with null, ended. */
  void set(Known known, @Nullable LeaderHandle handle) {
    known.handle = handle;
    if (led.addAndGet(handle == null ? -1 : 1) == 0) {
      onLastEnded.run();
    }
  }

  @Nullable LeaderHandle handleOf(long partitionId) {
    Known known = byPartition.get(partitionId);
    return known == null ? null : known.handle;
  }

  int leaderOf(long partitionId) {
    Known known = byPartition.get(partitionId);
    return known == null ? -1 : known.leaderNode;
  }

  boolean leadsAny() {
    return led.get() > 0;
  }

  int replicas() {
    return byPartition.size();
  }
}
