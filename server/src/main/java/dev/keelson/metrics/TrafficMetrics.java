package dev.keelson.metrics;

import dev.keelson.activity.TrafficMeter;
import dev.keelson.door.Rates;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The rates of a node's busiest streams and users. All the others share one series. */
public final class TrafficMetrics {
  private static final int MAX_NAMED = 50;

  /** No stream or user can have this name. */
  private static final String OTHERS = "(others)";

  private TrafficMetrics() {}

  public static void register(Metrics metrics, TrafficMeter meter) {
    register(
        metrics,
        "stream",
        "into the partitions led here, and out through this node",
        meter::streams);
    register(metrics, "user", "through this node", meter::users);
  }

  private static void register(
      Metrics metrics, String label, String where, Supplier<Map<String, Rates>> rates) {
    for (String unit : List.of("messages", "bytes")) {
      boolean isBytes = unit.equals("bytes");
      ToDoubleFunction<Rates> in = isBytes ? Rates::bytesIn : Rates::messagesIn;
      ToDoubleFunction<Rates> out = isBytes ? Rates::bytesOut : Rates::messagesOut;
      metrics.gaugesOf(
          label + "_" + unit + "_per_second",
          "The %s a second %s, for the %d busiest %ss and for %s."
              .formatted(unit, where, MAX_NAMED, label, OTHERS),
          rates,
          all -> {
            var series = new ArrayList<Metrics.Series>();
            for (Map.Entry<String, Rates> each : busiest(all)) {
              Labels name = Labels.of(label, each.getKey());
              series.add(
                  new Metrics.Series(
                      name.add("direction", "in"), in.applyAsDouble(each.getValue())));
              series.add(
                  new Metrics.Series(
                      name.add("direction", "out"), out.applyAsDouble(each.getValue())));
            }
            return series;
          });
    }
  }

  private static List<Map.Entry<String, Rates>> busiest(Map<String, Rates> all) {
    List<Map.Entry<String, Rates>> sorted =
        all.entrySet().stream()
            .sorted(Comparator.comparingDouble(each -> -each.getValue().bytes()))
            .toList();
    var named = new ArrayList<>(sorted.subList(0, Math.min(MAX_NAMED, sorted.size())));
    Rates rest =
        sorted.stream().skip(MAX_NAMED).map(Map.Entry::getValue).reduce(Rates.NONE, Rates::plus);
    named.add(Map.entry(OTHERS, rest));
    return named;
  }
}
