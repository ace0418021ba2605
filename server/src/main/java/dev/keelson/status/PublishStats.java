package dev.keelson.status;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Counts the publishes over Kafka and HTTP together: since the start, and in the last whole second.
 */
public final class PublishStats {
  /** In lower case, these are the values of the {@code outcome} label of a metric. */
  private enum Kind {
    SAVED,
    DUPLICATE,
    OUT_OF_SEQUENCE,
    REFUSED,
    UNKNOWN
  }

  /** The promise is 20 ms for nearly all publishes. This leaves room for a busy moment. */
  static final long SLOW_MILLIS = 50;

  private static final int RECENT_SECONDS = 5;

  /** The longest wait of a publish that ended in this second, and in each of the recent ones. */
  private final long[] longestWaitNanos = new long[1 + RECENT_SECONDS];

  /**
   * A bit for each recent second, set if most of its publishes were slow. The lowest is the last.
   */
  private int slowSeconds;

  /** How many more of this second's publishes were slow than quick. */
  private long slowLessQuick;

  private final long[] outcomes = new long[Kind.values().length];
  private final DurationHistogram earlier = new DurationHistogram();
  private long messages;
  private long bytes;

  private DurationHistogram thisSecond = new DurationHistogram();
  private long messagesBefore;
  private long bytesBefore;
  private long failuresThisSecond;

  private DurationHistogram lastSecond = new DurationHistogram();
  private Traffic traffic = Traffic.of(0, 0, 0, lastSecond);

  /**
   * A failed publish counts in the latencies too, since its client waited just as long. A publish
   * that was out of sequence does not: the leader held it on purpose, in case the gap was filled.
   */
  void record(Outcome outcome, int batchMessages, int batchBytes, long latencyNanos) {
    if (!(outcome instanceof Outcome.OutOfSequence)) {
      thisSecond.record(latencyNanos);
      longestWaitNanos[0] = Math.max(longestWaitNanos[0], latencyNanos);
      slowLessQuick += latencyNanos > Nanos.millis(SLOW_MILLIS) ? 1 : -1;
    }
    switch (outcome) {
      case Outcome.Saved _ -> {
        outcomes[Kind.SAVED.ordinal()]++;
        messages += batchMessages;
        bytes += batchBytes;
      }
      case Outcome.Duplicate _ -> outcomes[Kind.DUPLICATE.ordinal()]++;
      case Outcome.OutOfSequence _, Outcome.Reused _, Outcome.Used _ ->
          outcomes[Kind.OUT_OF_SEQUENCE.ordinal()]++;
      case Outcome.Refused _ -> {
        outcomes[Kind.REFUSED.ordinal()]++;
        failuresThisSecond++;
      }
      case Outcome.Unknown _ -> {
        outcomes[Kind.UNKNOWN.ordinal()]++;
        failuresThisSecond++;
      }
    }
  }

  void endSecond(long elapsedNanos) {
    double perSecond = 1e9 / elapsedNanos;
    traffic =
        Traffic.of(
            Math.round((messages - messagesBefore) * perSecond),
            Math.round((bytes - bytesBefore) * perSecond),
            Math.round(failuresThisSecond * perSecond),
            thisSecond);
    earlier.add(thisSecond);
    lastSecond = thisSecond;
    thisSecond = new DurationHistogram();
    messagesBefore = messages;
    bytesBefore = bytes;
    failuresThisSecond = 0;
    System.arraycopy(longestWaitNanos, 0, longestWaitNanos, 1, RECENT_SECONDS);
    longestWaitNanos[0] = 0;
    slowSeconds = (slowSeconds << 1 | (slowLessQuick > 0 ? 1 : 0)) & ((1 << RECENT_SECONDS) - 1);
    slowLessQuick = 0;
  }

  /** Whether most publishes took over {@link #SLOW_MILLIS}, in most of the recent seconds. */
  boolean areMostSlow() {
    return 2 * Integer.bitCount(slowSeconds) > RECENT_SECONDS;
  }

  /**
   * The longest wait of a recent second, on average. The second under way is added, so that a wait
   * shows at once. A quantile would hide one slow partition among many, and the maximum would make
   * much of a failover that takes a fraction of a second.
   */
  long usualLongestWaitMillis() {
    return LongStream.of(longestWaitNanos).sum() / RECENT_SECONDS / 1_000_000;
  }

  Traffic traffic() {
    return traffic;
  }

  /**
   * The histogram of the last whole second. It no longer changes, so another thread may read it.
   */
  DurationHistogram lastSecond() {
    return lastSecond;
  }

  public DurationHistogram sinceStart() {
    DurationHistogram all = earlier.copy();
    all.add(thisSecond);
    return all;
  }

  public long messages() {
    return messages;
  }

  public long bytes() {
    return bytes;
  }

  public Map<String, Long> byOutcome() {
    var counts = new LinkedHashMap<String, Long>();
    for (Kind kind : Kind.values()) {
      counts.put(kind.name().toLowerCase(Locale.ROOT), outcomes[kind.ordinal()]);
    }
    return counts;
  }
}
