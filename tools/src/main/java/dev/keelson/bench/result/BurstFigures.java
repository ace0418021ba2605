package dev.keelson.bench.result;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** How a cluster answered in a run's bursts, and how soon it recovered from the worst of them. */
final class BurstFigures {
  /** A backlog counts as cleared once it is less than this much time's worth of the usual rate. */
  private static final double CLEARED_SECONDS = 0.1;

  private static final double QUICK_P99_MILLIS = 20;
  private static final int QUICK_SECONDS_IN_A_ROW = 3;

  private final Workload workload;
  private final List<Second> seconds;
  private final List<Slice> slices;

  /** The messages that were due and unanswered when each measured second began. */
  private final long[] backlogs;

  BurstFigures(Result result) {
    workload = result.workload();
    seconds = result.measured();
    slices = result.slices(_ -> true);
    backlogs = new long[seconds.size()];
    Second warmup = Result.total(result.timeline().subList(0, workload.warmupSeconds()));
    backlogs[0] = warmup.sum(_ -> true).offered() - warmup.acksReceived();
    for (int i = 1; i < backlogs.length; i++) {
      backlogs[i] = backlogs[i - 1] + slices.get(i - 1).offered() - acks(i - 1);
    }
  }

  void addTo(Map<String, Object> figures) {
    var inBursts = from(0).filter(this::isBurst).mapToLong(this::acks).summaryStatistics();
    if (inBursts.getCount() == 0) {
      return;
    }
    long best = from(0).mapToLong(this::acks).max().orElseThrow();
    figures.put("burst_acked_per_s", Math.round(inBursts.getAverage()));
    figures.put("burst_worst_second_acked", inBursts.getMin());
    figures.put("best_second_acked", best);
    figures.put("burst_percent_of_best", 100 * inBursts.getAverage() / best);
    for (int end : from(1).filter(i -> isBurst(i - 1) && !isBurst(i)).toArray()) {
      var cleared = untilNextBurst(end).filter(this::isCleared).findFirst();
      var quick =
          cleared.stream().flatMap(this::untilNextBurst).filter(this::staysQuick).findFirst();
      double never = Double.POSITIVE_INFINITY;
      worst(figures, "backlog_cleared_s", cleared.isEmpty() ? never : cleared.getAsInt() - end);
      worst(
          figures, "recovered_s", quick.isEmpty() ? never : quick.getAsInt() - cleared.getAsInt());
    }
  }

  private static void worst(Map<String, Object> figures, String name, double value) {
    figures.merge(name, value, (earlier, _) -> Math.max((Double) earlier, value));
  }

  private IntStream from(int second) {
    return IntStream.range(second, seconds.size());
  }

  private IntStream untilNextBurst(int second) {
    return from(second).takeWhile(i -> !isBurst(i));
  }

  private long acks(int second) {
    return seconds.get(second).acksReceived();
  }

  private boolean isBurst(int second) {
    return workload.intensityAt(workload.warmupSeconds() + second + 0.5) > 1;
  }

  private boolean isCleared(int second) {
    return backlogs[second] < CLEARED_SECONDS * workload.rate();
  }

  /** Each of the first few seconds is quick, and so is the whole time until the next burst. */
  private boolean staysQuick(int second) {
    List<Slice> calm = untilNextBurst(second).mapToObj(slices::get).toList();
    var whole = new Slice();
    calm.forEach(whole::add);
    return calm.stream().takeWhile(BurstFigures::isQuick).count() >= QUICK_SECONDS_IN_A_ROW
        && isQuick(whole);
  }

  private static boolean isQuick(Slice slice) {
    return slice.ackMillis(0.99) < QUICK_P99_MILLIS;
  }
}
