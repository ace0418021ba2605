package dev.keelson.bench.load;

import dev.keelson.bench.result.Findings;
import dev.keelson.bench.result.Second;
import dev.keelson.bench.result.Slice;
import dev.keelson.bench.result.Workload;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One loop's clock and measurements. Times count from the start of the warm-up. */
final class Measurements {
  static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<Second> timeline;
  private final long warmupNanos;
  private final Findings findings = new Findings();
  private long originNanoTime = System.nanoTime() + TimeUnit.DAYS.toNanos(1);
  private long waiting;

  Measurements(Workload workload) {
    timeline = Stream.generate(Second::new).limit(workload.totalSeconds()).toList();
    warmupNanos = workload.warmupSeconds() * SECOND_NANOS;
  }

  /** Until this is called the time is negative, and errors count in the first second. */
  void startAt(long nanoTime) {
    originNanoTime = nanoTime;
  }

  long nowNanos() {
    return System.nanoTime() - originNanoTime;
  }

  /** Negative during the warm-up. */
  int measuredSecond() {
    return (int) Math.floorDiv(nowNanos() - warmupNanos, SECOND_NANOS);
  }

  boolean isMeasured(long dueNanos) {
    return dueNanos >= warmupNanos;
  }

  void offered(int exposure, long dueNanos) {
    Second second = secondAt(dueNanos);
    second.slice(exposure).countOffer();
    second.lateness().record(nowNanos() - dueNanos);
    waiting++;
  }

  void acknowledged(int exposure, long dueNanos) {
    long nowNanos = nowNanos();
    slice(exposure, dueNanos).acks().record(nowNanos - dueNanos);
    if (nowNanos < timeline.size() * SECOND_NANOS) {
      secondAt(nowNanos).countAckReceived();
    }
    waiting--;
  }

  Slice slice(int exposure, long dueNanos) {
    return secondAt(dueNanos).slice(exposure);
  }

  void error(String call, String cause) {
    secondAt(nowNanos()).errors().merge(call + " " + cause, 1L, Long::sum);
  }

  void retry() {
    secondAt(nowNanos()).countRetry();
  }

  /** How many messages are due and not yet acknowledged. */
  long waiting() {
    return waiting;
  }

  List<Second> timeline() {
    return timeline;
  }

  Findings findings() {
    return findings;
  }

  private Second secondAt(long nanos) {
    return timeline.get(Math.clamp(nanos / SECOND_NANOS, 0, timeline.size() - 1));
  }
}
