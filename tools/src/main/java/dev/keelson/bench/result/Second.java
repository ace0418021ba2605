package dev.keelson.bench.result;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The messages that were due in one second, and the trouble that clients met during it. */
public final class Second {
  private final Map<Integer, Slice> byExposure = new TreeMap<>();
  private final LatencyHistogram lateness = new LatencyHistogram();
  private final Map<String, Long> errors = new TreeMap<>();
  private long retries;
  private long acksReceived;

  /** The slice of the streams with exactly this {@linkplain Watch exposure}. */
  public Slice slice(int exposure) {
    return byExposure.computeIfAbsent(exposure, _ -> new Slice());
  }

  public Slice sum(IntPredicate exposures) {
    var sum = new Slice();
    byExposure.forEach(
        (exposure, slice) -> {
          if (exposures.test(exposure)) {
            sum.add(slice);
          }
        });
    return sum;
  }

  /** The generator's own lag: how long after they were due it offered its messages. */
  public LatencyHistogram lateness() {
    return lateness;
  }

  /** Counts by call and cause, such as "produce NOT_LEADER_OR_FOLLOWER". */
  public Map<String, Long> errors() {
    return errors;
  }

  public long errorCount(String call) {
    return errors.entrySet().stream()
        .filter(error -> error.getKey().startsWith(call))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  public long retries() {
    return retries;
  }

  public void countRetry() {
    retries++;
  }

  /** The acknowledgments that came during this second, whenever their messages were due. */
  public long acksReceived() {
    return acksReceived;
  }

  public void countAckReceived() {
    acksReceived++;
  }

  public void add(Second other) {
    other.byExposure.forEach((exposure, slice) -> slice(exposure).add(slice));
    other.errors.forEach((name, count) -> errors.merge(name, count, Long::sum));
    lateness.add(other.lateness);
    retries += other.retries;
    acksReceived += other.acksReceived;
  }
}
