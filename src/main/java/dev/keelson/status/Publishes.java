package dev.keelson.status;

import dev.keelson.partition.Outcome;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Counts what both doors publish: since the start, and in the last whole second. */
public final class Publishes {
  /** In lower case, these label a metric. */
  private enum Kind {
    SAVED,
    DUPLICATE,
    OUT_OF_SEQUENCE,
    REFUSED,
    UNKNOWN
  }

  private final long[] outcomes = new long[Kind.values().length];
  private final Latencies earlier = new Latencies();
  private long messages;
  private long bytes;

  private Latencies thisSecond = new Latencies();
  private long messagesBefore;
  private long bytesBefore;
  private long failuresThisSecond;

  private Latencies lastSecond = new Latencies();
  private Traffic traffic = Traffic.of(0, 0, 0, lastSecond);

  /**
   * A publish that failed counts in the latencies too, since its client waited as long. One that
   * skipped a sequence number does not: the leader held it on purpose, in case the gap was filled.
   */
  void record(Outcome outcome, int batchMessages, int batchBytes, long latencyNanos) {
    if (!(outcome instanceof Outcome.OutOfSequence)) {
      thisSecond.record(latencyNanos);
    }
    switch (outcome) {
      case Outcome.Saved _ -> {
        outcomes[Kind.SAVED.ordinal()]++;
        messages += batchMessages;
        bytes += batchBytes;
      }
      case Outcome.Duplicate _ -> outcomes[Kind.DUPLICATE.ordinal()]++;
      case Outcome.OutOfSequence _ -> outcomes[Kind.OUT_OF_SEQUENCE.ordinal()]++;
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
    thisSecond = new Latencies();
    messagesBefore = messages;
    bytesBefore = bytes;
    failuresThisSecond = 0;
  }

  Traffic traffic() {
    return traffic;
  }

  /** It is no longer written to. */
  Latencies lastSecond() {
    return lastSecond;
  }

  public Latencies sinceStart() {
    Latencies all = earlier.copy();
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
