package dev.keelson.peer.health;

import dev.keelson.loop.Loops;
import dev.keelson.loop.ShardLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a shard that has stopped. Heartbeats do not wait for the shards, so without this the node
 * would go on leading partitions that nothing serves. It belongs to the control loop.
 */
public final class StuckShards {
  private static final Logger LOG = LoggerFactory.getLogger(StuckShards.class);

  /** A second. Ticks are counted, and not time, so a pause of the whole process does not count. */
  private static final int TICKS_UNTIL_STUCK = 40;

  private final List<ShardLoop> shards;
  private final long[] cyclesRun;
  private final int[] ticksWithoutCycle;
  private volatile boolean anyStuck;

  public StuckShards(Loops loops) {
    shards = loops.shards();
    cyclesRun = new long[shards.size()];
    ticksWithoutCycle = new int[shards.size()];
  }

  /** Any loop may ask. */
  public boolean any() {
    return anyStuck;
  }

  /** Every shard is sent a message at each tick, so even an idle one runs cycles. */
  public void tick() {
    ShardLoop stuck = null;
    for (ShardLoop shard : shards) {
      int i = shard.index();
      long cycles = shard.cyclesRun();
      ticksWithoutCycle[i] = cycles == cyclesRun[i] ? ticksWithoutCycle[i] + 1 : 0;
      cyclesRun[i] = cycles;
      stuck = ticksWithoutCycle[i] >= TICKS_UNTIL_STUCK ? shard : stuck;
    }
    if (stuck != null && !anyStuck) {
      LOG.warn(
          "The thread of {} has stood still for a second. This node leaves its partitions to its peers until it runs again.",
          stuck);
    } else if (stuck == null && anyStuck) {
      LOG.info("Every shard runs again");
    }
    anyStuck = stuck != null;
  }
}
