package dev.keelson.demo;

import dev.keelson.bench.plot.Axis;
import dev.keelson.bench.plot.Chart;
import dev.keelson.bench.plot.Chart.Band;
import dev.keelson.bench.plot.Chart.Line;
import dev.keelson.bench.plot.Chart.Panel;
import dev.keelson.bench.plot.Chart.Point;
import dev.keelson.bench.plot.Plots;
import dev.keelson.bench.result.Numbers;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.ResultReport;
import dev.keelson.status.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The demo as one picture: the cause, what clients saw of it, and what the cluster did. */
record DemoChart(DemoScript script, int victim, List<List<NodeStatus>> statuses, Result result) {
  String svg() {
    List<Line> fsyncs = lines(node -> node.disk().latencyMillis());
    List<Line> leads = lines(NodeStatus::leads);
    var p99 = new Line("", Chart.BLUE, Plots.p99BySecond(result, _ -> true));
    String title =
        "One disk takes 2 s for an fsync. Publish p99 is %s."
            .formatted(Numbers.duration(new ResultReport(result).affected().p99Ms()));
    return new Chart(
            title,
            DemoScript.NODES + " nodes, " + Plots.describeWithRate(result.workload()),
            "seconds",
            Axis.linear(result.workload().seconds(), 12),
            List.of(
                new Band(script.slowAt(), script.healAt(), "node " + victim + "'s disk is slow")),
            List.of(
                new Panel(
                    "Time for an fsync",
                    120,
                    Axis.logarithmic(Plots.highest(fsyncs)),
                    Plots::millis,
                    Double.NaN,
                    fsyncs),
                Plots.latencyPanel(
                    "Time for a publish to be saved: p99 of each second", 150, List.of(p99)),
                new Panel(
                    "Partitions led",
                    90,
                    Axis.linear(Plots.highest(leads), 4),
                    Numbers::plain,
                    Double.NaN,
                    leads)),
            false)
        .svg();
  }

  private List<Line> lines(ToDoubleFunction<NodeStatus> figure) {
    var lines = new ArrayList<Line>();
    lines.add(new Line("node " + victim, Chart.ORANGE, points(figure, victim)));
    for (int node = 1; node <= DemoScript.NODES; node++) {
      if (node != victim) {
        lines.add(
            new Line(lines.size() == 1 ? "the others" : "", Chart.GREY, points(figure, node)));
      }
    }
    return lines;
  }

  private List<Point> points(ToDoubleFunction<NodeStatus> figure, int node) {
    return IntStream.range(0, statuses.size())
        .mapToObj(
            second ->
                new Point(second + 0.5, figure.applyAsDouble(statuses.get(second).get(node - 1))))
        .toList();
  }
}
