package dev.keelson.http.status;

import dev.keelson.stream.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts what both doors publish: since the start, and in the last whole second. */
final class Publishes {
  private static final List<String> OUTCOMES =
      List.of("saved", "duplicate", "out_of_sequence", "refused", "unknown");

  private final long[] outcomes = new long[OUTCOMES.size()];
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
        outcomes[0]++;
        messages += batchMessages;
        bytes += batchBytes;
      }
      case Outcome.Duplicate _ -> outcomes[1]++;
      case Outcome.OutOfSequence _ -> outcomes[2]++;
      case Outcome.Refused _ -> {
        outcomes[3]++;
        failuresThisSecond++;
      }
      case Outcome.Unknown _ -> {
        outcomes[4]++;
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

  Latencies sinceStart() {
    Latencies all = earlier.copy();
    all.add(thisSecond);
    return all;
  }

  long messages() {
    return messages;
  }

  long bytes() {
    return bytes;
  }

  Map<String, Long> byOutcome() {
    var counts = new LinkedHashMap<String, Long>();
    for (int i = 0; i < outcomes.length; i++) {
      counts.put(OUTCOMES.get(i), outcomes[i]);
    }
    return counts;
  }
}
