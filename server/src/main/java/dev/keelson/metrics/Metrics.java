package dev.keelson.metrics;

import dev.keelson.status.DurationHistogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The registry of the node's metrics. Nothing is recorded here: a scrape reads each metric from its
 * owner, on the loop, so the figures are all of one moment and no hot path pays for an atomic.
 * Names get the prefix {@code keelson_}.
 */
public final class Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  /**
   * Reads a metric on the loop. The supplier that it returns builds the snapshot, on any thread.
   */
  private interface Meter {
    Supplier<MetricSnapshot> read();
  }

  record Series(Labels labels, double value) {}

  private final List<Meter> meters = new ArrayList<>();
  private final List<Supplier<Consumer<ByteArrayOutputStream>>> largeMeters = new ArrayList<>();
  private final Map<String, LongSupplier> bufferUse = new LinkedHashMap<>();
  private final Map<String, Long> bufferCapacity = new LinkedHashMap<>();
  private Consumer<Runnable> preparation = Runnable::run;

  public Metrics() {
    gauge("buffer_used_bytes", "What each bounded buffer holds.", "buffer", this::bufferUse);
    gauge(
        "buffer_capacity_bytes",
        "What each bounded buffer may hold.",
        "buffer",
        () -> Map.copyOf(bufferCapacity));
  }

  public void buffer(String name, LongSupplier usedBytes, long capacityBytes) {
    bufferUse.put(name, usedBytes);
    bufferCapacity.put(name, capacityBytes);
  }

  public void gauge(String name, String help, DoubleSupplier value) {
    gauge(name, help, "", () -> Map.of("", value.getAsDouble()));
  }

  /** A series for each key. The map must not change after it is supplied. */
  void gauge(String name, String help, String label, Supplier<Map<?, ? extends Number>> values) {
    gauges(
        name,
        help,
        () -> values.get().entrySet(),
        entry -> new Series(labels(label, entry.getKey()), entry.getValue().doubleValue()));
  }

  /** {@code rows} is called on the loop, and {@code series} off it. */
  <T> void gauges(
      String name,
      String help,
      Supplier<Collection<? extends T>> rows,
      Function<T, Series> series) {
    gaugesOf(name, help, rows, now -> now.stream().map(series).toList());
  }

  /** {@code reading} is called on the loop, and {@code series} off it. */
  <T> void gaugesOf(
      String name, String help, Supplier<T> reading, Function<T, List<Series>> series) {
    meters.add(
        () -> {
          T now = reading.get();
          return () -> {
            var gauge = GaugeSnapshot.builder().name("keelson_" + name).help(help);
            for (Series one : series.apply(now)) {
              gauge.dataPoint(new GaugeDataPointSnapshot(one.value(), one.labels(), null));
            }
            return gauge.build();
          };
        });
  }

  /** As {@link #gauges}, for a metric that can have tens of thousands of series. */
  <T> void manyGauges(
      String name, String help, Supplier<List<T>> rows, BiConsumer<SeriesWriter, T> series) {
    largeMeters.add(
        () -> {
          List<T> now = rows.get();
          return out -> {
            var writer = new SeriesWriter(out, "keelson_" + name, help);
            now.forEach(row -> series.accept(writer, row));
          };
        });
  }

  /** The name gets the suffix {@code _total}. */
  public void counter(String name, String help, LongSupplier value) {
    counter(name, help, "", () -> Map.of("", value.getAsLong()));
  }

  void counter(String name, String help, String label, Supplier<Map<String, Long>> values) {
    meters.add(
        () -> {
          Map<String, Long> now = values.get();
          return () -> {
            var counter = CounterSnapshot.builder().name("keelson_" + name).help(help);
            now.forEach(
                (key, value) ->
                    counter.dataPoint(
                        new CounterDataPointSnapshot(
                            value.doubleValue(), labels(label, key), null, 0)));
            return counter.build();
          };
        });
  }

  void histogram(String name, String help, Supplier<DurationHistogram> copy) {
    histogram(name, help, "", () -> Map.of("", copy.get()));
  }

  void histogram(
      String name, String help, String label, Supplier<Map<String, DurationHistogram>> copies) {
    meters.add(
        () -> {
          Map<String, DurationHistogram> now = copies.get();
          return () -> {
            var histogram = HistogramSnapshot.builder().name("keelson_" + name).help(help);
            now.forEach(
                (key, each) ->
                    histogram.dataPoint(
                        HistogramDataPointSnapshot.builder()
                            .labels(labels(label, key))
                            .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(each.boundsSeconds(), each.counts()))
                            .sum(each.sumSeconds())
                            .build()));
            return histogram.build();
          };
        });
  }

  /** Sets a step that gathers figures over several cycles, and then runs the task it is given. */
  void prepareWith(Consumer<Runnable> step) {
    preparation = step;
  }

  /** Runs {@code reader}, at once or later, when a {@link #sample} will have all its figures. */
  public void whenPrepared(Runnable reader) {
    preparation.accept(reader);
  }

  /** Reads every metric now. The result writes them in Prometheus's text format. */
  public Supplier<byte[]> sample() {
    List<Supplier<MetricSnapshot>> readings = meters.stream().map(Meter::read).toList();
    var largeReadings = largeMeters.stream().map(Supplier::get).toList();
    return () -> {
      var out = new ByteArrayOutputStream(16 << 10);
      try {
        var snapshots = new MetricSnapshots(readings.stream().map(Supplier::get).toList());
        PrometheusTextFormatWriter.create().write(out, snapshots);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      largeReadings.forEach(reading -> reading.accept(out));
      return out.toByteArray();
    };
  }

  private Map<String, Long> bufferUse() {
    var used = new LinkedHashMap<String, Long>();
    bufferUse.forEach((name, bytes) -> used.put(name, bytes.getAsLong()));
    return used;
  }

  private static Labels labels(String label, Object value) {
    return label.isEmpty() ? Labels.EMPTY : Labels.of(label, value.toString());
  }
}
