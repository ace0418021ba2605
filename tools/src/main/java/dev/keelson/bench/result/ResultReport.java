package dev.keelson.bench.result;

import static dev.keelson.bench.result.Numbers.count;
import static dev.keelson.bench.result.Numbers.duration;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A result as text for people, ending in one line of figures for scripts, or as JSON. */
public final class ResultReport {
  private static final int CATCH_UP_SECONDS = 15;
  private static final int MINUTE_SECONDS = 60;

  /** A run in which less than this share of the load was answered in time gets a remark. */
  private static final double KEEPING_UP = 0.95;

  /** A thread that is this busy on average has moments in which it cannot keep up. */
  private static final int FULL_THREAD_PERCENT = 75;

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

  /** Whether every message, of the warm-up too, was answered and checked, with no violation. */
  public boolean passed() {
    return foundNoFault() && !result.findings().hasUnread();
  }

  private boolean foundNoFault() {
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

  /** The key figures, without those that the run did not measure. */
  public Map<String, Object> figures() {
    var figures = new LinkedHashMap<String, Object>();
    long acked = measured.acksReceived();
    figures.put("check", passed() ? "PASS" : foundNoFault() ? "INCOMPLETE" : "FAIL");
    figures.put("streams", result.streams().size());
    figures.put("offered_per_s", perSecond(all.offered()));
    figures.put("acked_per_s", perSecond(acked));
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
    new BurstFigures(result).addTo(figures);
    if (result.workload().seconds() >= 2 * MINUTE_SECONDS) {
      figures.put("p99_ms_by_minute", p99ByMinute());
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
    figures.put("expired_unread", result.findings().expiredUnread());
    figures.put("stalled_unread", result.findings().stalledUnread());
    figures.put("lateness_p99_ms", measured.lateness().quantileMillis(0.99));
    if (result.cost().loadCpuSeconds() > 0) {
      figures.put("load_cpu_s", result.cost().loadCpuSeconds());
      figures.put("load_busiest_percent", Math.round(result.cost().loadBusiestPercent()));
    }
    if (result.cost().stolenPercent() != null) {
      figures.put("stolen_percent", result.cost().stolenPercent());
    }
    if (result.cost().nodeCpuSeconds() > 0) {
      figures.put("node_cpu_s", result.cost().nodeCpuSeconds());
      figures.put("acked_per_cpu_s", Math.round(acked / result.cost().nodeCpuSeconds()));
    }
    if (result.cost().nodePeakRssBytes() > 0) {
      figures.put("peak_rss_mb", result.cost().nodePeakRssBytes() >> 20);
    }
    if (measured.sum(_ -> true).deliveries().count() == 0) {
      // Only a live consumer sees changes of leader.
      figures.keySet().removeIf(name -> name.endsWith("leader_changes"));
    }
    figures.values().removeIf(value -> value instanceof Double number && number.isNaN());
    return figures;
  }

  private String p99ByMinute() {
    return result.measured().stream()
        .gather(Gatherers.windowFixed(MINUTE_SECONDS))
        .map(minute -> Numbers.plain(Result.total(minute).sum(_ -> true).ackMillis(0.99)))
        .collect(joining(","));
  }

  private long perSecond(long messages) {
    return messages / result.workload().seconds();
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
    Optional<String> refusals = Refusals.remark(Result.total(result.timeline()).errors());
    refusals.ifPresent(remarks::add);
    if (measured.lateness().quantileMillis(0.99) > Math.max(1, all.p99Ms() / 4)) {
      remarks.add(
          "The generator ran late, and that is in these waits. "
              + (refusals.isPresent()
                  ? "Each refused client connects again and again, so end the refusals first."
                  : result.cost().loadBusiestPercent() > FULL_THREAD_PERCENT
                      ? "Give it more --threads."
                      : "Give it more cores."));
    }
    if (measured.acksReceived() < KEEPING_UP * all.offered()) {
      remarks.add(
          "The answers fell behind: %s messages a second were due, and %s a second were acknowledged meanwhile."
              .formatted(
                  count(perSecond(all.offered())), count(perSecond(measured.acksReceived()))));
    }
    if (findings.expiredUnread() > 0) {
      remarks.add(
          "A consumer fell behind the retention, so %s messages were not checked."
              .formatted(count(findings.expiredUnread())));
    }
    if (findings.stalledUnread() > 0) {
      remarks.add(
          "A consumer stalled, so %s messages were not checked. Nothing shows that they are lost."
              .formatted(count(findings.stalledUnread())));
    }
    if (unanswered > 0) {
      remarks.add(count(unanswered) + " messages were never answered.");
    }
    if (findings.violationCount() > 0) {
      remarks.add("Promises were broken: " + findings.violations());
      findings.examples().forEach(example -> remarks.add("  " + example));
    } else if (findings.verifiedReads() > 0 && !findings.hasUnread()) {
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
