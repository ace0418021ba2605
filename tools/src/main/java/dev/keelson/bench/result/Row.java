package dev.keelson.bench.result;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * The figures of one class of streams over one span of measured seconds. Waits are in milliseconds:
 * infinite where messages went unanswered, and not a number where there were none.
 */
public record Row(
    String name,
    int streams,
    long offered,
    long unanswered,
    double p50Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    int worstSecond,
    double worstSecondP99Ms,
    double deliveryP99Ms,
    double deliveryMaxMs,
    long leaderChanges) {

  /** Chooses the streams, by exposure, that count in each measured second. */
  interface Selection {
    boolean includes(int exposure, int second);
  }

  static Row of(String name, Result result, IntPredicate exposures) {
    return of(name, result, (exposure, _) -> exposures.test(exposure));
  }

  static Row of(String name, Result result, Selection selection) {
    List<Second> seconds = result.measured();
    var total = new Slice();
    int worstSecond = 0;
    double worstP99 = Double.NaN;
    for (int i = 0; i < seconds.size(); i++) {
      int second = i;
      Slice slice = seconds.get(i).sum(exposure -> selection.includes(exposure, second));
      total.add(slice);
      if (slice.offered() > 0 && (Double.isNaN(worstP99) || slice.ackMillis(0.99) > worstP99)) {
        worstSecond = i;
        worstP99 = slice.ackMillis(0.99);
      }
    }
    long streams =
        result.streams().stream()
            .filter(stream -> everIncludes(selection, stream.exposure(), seconds.size()))
            .count();
    // The waits of the messages that a consumer did get say nothing about those that it did not.
    boolean undelivered =
        result.findings().hasUnread() && total.deliveries().count() < total.acks().count();
    LatencyHistogram deliveries = undelivered ? new LatencyHistogram() : total.deliveries();
    return new Row(
        name,
        (int) streams,
        total.offered(),
        total.unanswered(),
        total.ackMillis(0.5),
        total.ackMillis(0.99),
        total.ackMillis(0.999),
        total.ackMillis(1),
        worstSecond,
        worstP99,
        deliveries.quantileMillis(0.99),
        deliveries.quantileMillis(1),
        total.leaderChanges());
  }

  private static boolean everIncludes(Selection selection, int exposure, int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (selection.includes(exposure, second)) {
        return true;
      }
    }
    return false;
  }
}
