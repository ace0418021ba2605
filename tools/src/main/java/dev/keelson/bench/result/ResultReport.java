package dev.keelson.bench.result;

import static dev.keelson.bench.result.Numbers.count;
import static dev.keelson.bench.result.Numbers.duration;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A result as text for people, ending in one line of figures for scripts, or as JSON. */
public final class ResultReport {
  private static final int CATCH_UP_SECONDS = 15;
  private static final String COLUMNS = "%-28s %7s %11s %9s %9s %9s %9s %17s %9s %9s %7s%n";

  private final Result result;
  private final Second measured;
  private final Row all;
  private final long unanswered;

  public ResultReport(Result result) {
    this.result = result;
    this.measured = Result.total(result.measured());
    this.all = Row.of("all", result, _ -> true);
    this.unanswered = Result.total(result.timeline()).sum(_ -> true).unanswered();
  }

  /** Whether every message, of the warm-up too, was answered and the audit found no violation. */
  public boolean passed() {
    return unanswered == 0 && result.findings().violationCount() == 0;
  }

  public List<Row> rows() {
    var rows = new ArrayList<>(List.of(all));
    List<Watch> watches = result.watches();
    for (int i = 0; i < watches.size(); i++) {
      Watch watch = watches.get(i);
      IntPredicate exposed = exposedTo(i);
      rows.add(Row.of(watch.title(), result, exposed));
      if (watch.hasWindow()) {
        int end = Math.min(watch.toSecond(), result.workload().seconds());
        addSpan(rows, "before", exposed, 0, firstFaultSecond());
        addSpan(rows, "fault", exposed, watch.fromSecond(), end);
        addSpan(rows, "catch-up", exposed, end, end + CATCH_UP_SECONDS);
      }
    }
    if (!watches.isEmpty()) {
      rows.add(rest());
    }
    return rows;
  }

  private int firstFaultSecond() {
    return result.watches().stream()
        .filter(Watch::hasWindow)
        .mapToInt(Watch::fromSecond)
        .min()
        .orElse(0);
  }

  public static IntPredicate exposedTo(int watchIndex) {
    return exposure -> (exposure >>> watchIndex & 1) != 0;
  }

  private void addSpan(List<Row> rows, String name, IntPredicate exposed, int from, int until) {
    int to = Math.min(until, result.workload().seconds());
    if (from < to) {
      rows.add(
          Row.of(
              "  %s, %d-%d s".formatted(name, from, to),
              result,
              (exposure, second) -> exposed.test(exposure) && second >= from && second < to));
    }
  }

  /** The streams of every watched node, each within that node's window. */
  public Row affected() {
    List<Watch> watches = result.watches();
    return Row.of(
        "affected",
        result,
        (exposure, second) ->
            IntStream.range(0, watches.size())
                .anyMatch(i -> exposedTo(i).test(exposure) && watches.get(i).covers(second)));
  }

  private Row rest() {
    return Row.of("the rest", result, exposure -> exposure == 0);
  }

  public Row all() {
    return all;
  }

  public Map<String, Object> figures() {
    var figures = new LinkedHashMap<String, Object>();
    long acked = all.offered() - all.unanswered();
    figures.put("check", passed() ? "PASS" : "FAIL");
    figures.put("streams", result.streams().size());
    figures.put("acked_per_s", acked / result.workload().seconds());
    figures.put("p50_ms", all.p50Ms());
    figures.put("p99_ms", all.p99Ms());
    figures.put("p999_ms", all.p999Ms());
    figures.put("max_ms", all.maxMs());
    figures.put("worst_second_p99_ms", all.worstSecondP99Ms());
    figures.put("delivery_p99_ms", all.deliveryP99Ms());
    figures.put("delivery_max_ms", all.deliveryMaxMs());
    if (!result.watches().isEmpty()) {
      Row affected = affected();
      Row rest = rest();
      figures.put("affected_p99_ms", affected.p99Ms());
      figures.put("affected_worst_second_p99_ms", affected.worstSecondP99Ms());
      figures.put("affected_max_ms", affected.maxMs());
      figures.put("rest_p99_ms", rest.p99Ms());
      figures.put("rest_leader_changes", rest.leaderChanges());
      addFiguresOfEachFault(figures);
    }
    figures.put("leader_changes", all.leaderChanges());
    figures.put(
        "most_leader_changes",
        result.streams().stream().mapToInt(Result.StreamSeen::leaderChanges).max().orElse(0));
    figures.put("produce_errors", measured.errorCount("produce"));
    figures.put("fetch_errors", measured.errorCount("fetch"));
    figures.put("retries", measured.retries());
    figures.put("unanswered", unanswered);
    figures.put("violations", result.findings().violationCount());
    figures.put("verified_reads", result.findings().verifiedReads());
    figures.put("lateness_p99_ms", measured.lateness().quantileMillis(0.99));
    figures.put("load_cpu_s", result.cost().loadCpuSeconds());
    if (result.cost().nodeCpuSeconds() > 0) {
      figures.put("node_cpu_s", result.cost().nodeCpuSeconds());
      figures.put("acked_per_cpu_s", Math.round(acked / result.cost().nodeCpuSeconds()));
      figures.put("peak_rss_mb", result.cost().nodePeakRssBytes() >> 20);
    }
    return figures;
  }

  private void addFiguresOfEachFault(Map<String, Object> figures) {
    for (int i = 0; i < result.watches().size(); i++) {
      Watch watch = result.watches().get(i);
      IntPredicate exposed = exposedTo(i);
      Row row =
          Row.of("", result, (exposure, second) -> exposed.test(exposure) && watch.covers(second));
      Row others =
          Row.of("", result, (exposure, second) -> !exposed.test(exposure) && watch.covers(second));
      String prefix = "fault" + (i + 1);
      figures.put(prefix + "_p99_ms", row.p99Ms());
      figures.put(prefix + "_max_ms", row.maxMs());
      figures.put(prefix + "_delivery_max_ms", row.deliveryMaxMs());
      figures.put(prefix + "_leader_changes", row.leaderChanges());
      figures.put(prefix + "_other_leader_changes", others.leaderChanges());
    }
  }

  public String text() {
    var text = new StringBuilder();
    text.append(
        COLUMNS.formatted(
            "",
            "streams",
            "messages",
            "p50",
            "p99",
            "p99.9",
            "max",
            "worst second p99",
            "read p99",
            "read max",
            "moves"));
    for (Row row : rows()) {
      text.append(
          COLUMNS.formatted(
              row.name(),
              count(row.streams()),
              count(row.offered()),
              duration(row.p50Ms()),
              duration(row.p99Ms()),
              duration(row.p999Ms()),
              duration(row.maxMs()),
              duration(row.worstSecondP99Ms()) + " at " + row.worstSecond(),
              duration(row.deliveryP99Ms()),
              duration(row.deliveryMaxMs()),
              count(row.leaderChanges())));
    }
    text.append('\n');
    remarks().forEach(remark -> text.append(remark).append('\n'));
    return text
        + figures().entrySet().stream()
            .map(e -> e.getKey() + "=" + figure(e.getValue()))
            .collect(joining(" "));
  }

  private static String figure(Object value) {
    return value instanceof Double number ? Numbers.plain(number) : value.toString();
  }

  /** The errors that clients met and the verdict of the check, in sentences. */
  public List<String> remarks() {
    var remarks = new ArrayList<String>();
    Findings findings = result.findings();
    if (result.streams().size() < result.workload().streams()) {
      remarks.add(
          "This is %d of %d streams. `keelson bench merge` adds the other shards."
              .formatted(result.streams().size(), result.workload().streams()));
    }
    if (!measured.errors().isEmpty()) {
      remarks.add("Errors: " + measured.errors());
    }
    if (!warmupErrors().isEmpty()) {
      remarks.add("Errors in the warm-up: " + warmupErrors());
    }
    if (measured.lateness().quantileMillis(0.99) > Math.max(1, all.p99Ms() / 4)) {
      remarks.add("The generator ran late, and that is in these waits. Give it more cores.");
    }
    if (unanswered > 0) {
      remarks.add(count(unanswered) + " messages were never answered.");
    }
    if (findings.violationCount() > 0) {
      remarks.add("Promises were broken: " + findings.violations());
      findings.examples().forEach(example -> remarks.add("  " + example));
    } else if (findings.verifiedReads() > 0) {
      remarks.add(
          "Every acknowledged message was read back intact, once, in order and at its offset.");
    }
    return remarks;
  }

  private Map<String, Long> warmupErrors() {
    return Result.total(result.timeline().subList(0, result.workload().warmupSeconds())).errors();
  }

  public String json() throws IOException {
    var bySecond = new LinkedHashMap<String, Object>();
    bySecond.put("all", p99BySecond(_ -> true));
    for (int i = 0; i < result.watches().size(); i++) {
      bySecond.put(result.watches().get(i).nodes().toString(), p99BySecond(exposedTo(i)));
    }
    var json = new LinkedHashMap<String, Object>();
    json.put("figures", figures());
    json.put("workload", result.workload());
    json.put("rows", rows());
    json.put("errors", measured.errors());
    json.put("warmupErrors", warmupErrors());
    json.put("findings", result.findings());
    json.put("p99MsBySecond", bySecond);
    return ResultJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json);
  }

  private List<Double> p99BySecond(IntPredicate exposures) {
    return result.slices(exposures).stream().map(slice -> slice.ackMillis(0.99)).toList();
  }
}
