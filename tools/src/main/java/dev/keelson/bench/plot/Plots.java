package dev.keelson.bench.plot;

import static dev.keelson.bench.result.Numbers.count;

import dev.keelson.bench.plot.Chart.Band;
import dev.keelson.bench.plot.Chart.Line;
import dev.keelson.bench.plot.Chart.Panel;
import dev.keelson.bench.plot.Chart.Point;
import dev.keelson.bench.result.Numbers;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.ResultReport;
import dev.keelson.bench.result.Slice;
import dev.keelson.bench.result.Watch;
import dev.keelson.bench.result.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The charts that results are drawn as. */
public final class Plots {
  private static final double GOAL_MILLIS = 20;
  private static final double LARGEST_LINEAR_MILLIS = 100;
  private static final int HEIGHT_PIXELS = 300;

  /** A result and the name of its line. */
  public record Series(String name, Result result) {}

  private Plots() {}

  /**
   * The p99 of each second. One result gets a line for each class of streams; of several, each gets
   * one, for its watched streams if it has any.
   */
  public static Chart bySecond(String title, List<Series> series) {
    Result first = series.getFirst().result();
    List<Watch> watches = first.watches();
    var lines = new ArrayList<Line>();
    String heading = "Publish p99, each second";
    if (series.size() > 1 || watches.isEmpty()) {
      for (Series one : series) {
        boolean watched = !one.result().watches().isEmpty();
        addLine(lines, one.name(), p99BySecond(one.result(), e -> !watched || e != 0));
      }
      heading += watches.isEmpty() ? "" : ", on affected streams";
    } else {
      for (int i = 0; i < watches.size(); i++) {
        String name = watches.get(i).title();
        addLine(lines, name, p99BySecond(first, ResultReport.exposedTo(i)));
      }
      if (first.streams().stream().anyMatch(stream -> stream.exposure() == 0)) {
        lines.add(new Line("the rest", Chart.GREY, p99BySecond(first, exposure -> exposure == 0)));
      }
    }
    Workload workload = first.workload();
    var bands =
        watches.stream()
            .filter(Watch::hasWindow)
            .map(
                w ->
                    new Band(
                        w.fromSecond(),
                        Math.min(w.toSecond(), workload.seconds()),
                        "fault on " + w.nodes()))
            .toList();
    int seconds = series.stream().mapToInt(s -> s.result().workload().seconds()).max().orElse(1);
    return new Chart(
        title,
        describeWithRate(workload),
        "seconds",
        Axis.linear(seconds, 12),
        bands,
        List.of(latencyPanel(heading, HEIGHT_PIXELS, lines)),
        false);
  }

  /**
   * A point for each result, on one line with the other results of its name. The point is the worse
   * figure of all streams and of the streams that a fault affected.
   */
  public static Chart byRate(String title, List<Series> series) {
    var pointsByName = new LinkedHashMap<String, List<Point>>();
    for (Series one : series) {
      var report = new ResultReport(one.result());
      double p99 = report.all().p99Ms();
      if (report.affected().p99Ms() > p99) {
        p99 = report.affected().p99Ms();
      }
      pointsByName
          .computeIfAbsent(one.name(), _ -> new ArrayList<>())
          .add(new Point(one.result().workload().rate(), p99));
    }
    var lines = new ArrayList<Line>();
    pointsByName.forEach(
        (name, points) ->
            addLine(
                lines,
                name,
                points.stream().sorted(Comparator.comparingDouble(Point::x)).toList()));
    double rate = series.stream().mapToDouble(s -> s.result().workload().rate()).max().orElse(1);
    return new Chart(
        title,
        describe(series.getFirst().result().workload()),
        "messages offered a second",
        Axis.linear(rate, 8),
        List.of(),
        List.of(latencyPanel("Publish p99", HEIGHT_PIXELS, lines)),
        true);
  }

  public static List<Point> p99BySecond(Result result, IntPredicate exposures) {
    List<Slice> slices = result.slices(exposures);
    return IntStream.range(0, slices.size())
        .mapToObj(second -> new Point(second + 0.5, slices.get(second).ackMillis(0.99)))
        .toList();
  }

  public static Panel latencyPanel(String title, int heightPixels, List<Line> lines) {
    double max = Math.max(GOAL_MILLIS, highest(lines)) * 1.2;
    Axis axis = max > LARGEST_LINEAR_MILLIS ? Axis.logarithmic(max) : Axis.linear(max, 5);
    return new Panel(title, heightPixels, axis, Plots::millis, GOAL_MILLIS, lines);
  }

  public static double highest(List<Line> lines) {
    return lines.stream()
        .flatMap(line -> line.points().stream())
        .mapToDouble(Point::y)
        .filter(Double::isFinite)
        .max()
        .orElse(1);
  }

  public static String millis(double millis) {
    return millis >= 1000 ? Numbers.plain(millis / 1000) + " s" : Numbers.plain(millis) + " ms";
  }

  public static String describeWithRate(Workload workload) {
    return count(Math.round(workload.rate())) + " messages a second, " + describe(workload);
  }

  private static String describe(Workload workload) {
    return "%s producers, %s streams, %s bytes a message, one message a request"
        .formatted(
            count(workload.producers()),
            count(workload.streams()),
            count(workload.sizes().meanBytes()));
  }

  private static void addLine(List<Line> lines, String name, List<Point> points) {
    lines.add(new Line(name, Chart.PALETTE.get(lines.size() % Chart.PALETTE.size()), points));
  }
}
