package dev.keelson.peer.health;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The time of day by most of the nodes that this one is linked to, itself included. So a few wrong
 * clocks change nothing. It belongs to the control loop, but any loop may read it.
 */
public final class MajorityClock {
  /** Clocks that are this near agree. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private final Loop loop;
  private final Map<Integer, Long> aheadMillis = new HashMap<>();
  private volatile long correctionMillis;

  public MajorityClock(Loop loop) {
    this.loop = loop;
  }

  public long millis() {
    return loop.wallMillis() + correctionMillis;
  }

  /** A reading that may have waited on its way says nothing. */
  public void onReading(int node, long wallMillis, long roundTripNanos) {
    if (Nanos.toMillis(roundTripNanos) > TOLERANCE_MILLIS / 2) {
      return;
    }
    long ahead = wallMillis - loop.wallMillis();
    boolean agrees = Math.abs(ahead) < TOLERANCE_MILLIS;
    aheadMillis.put(node, agrees ? 0 : ahead);
    if (!agrees || correctionMillis != 0) {
      long[] all =
          LongStream.concat(LongStream.of(0), aheadMillis.values().stream().mapToLong(each -> each))
              .sorted()
              .toArray();
      // A tie leaves it as it was.
      correctionMillis =
          Math.clamp(correctionMillis, all[(all.length - 1) / 2], all[all.length / 2]);
    }
  }

  public void onLinkDown(int node) {
    aheadMillis.remove(node);
  }
}
