package dev.keelson.bench.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.bench.Fault;
import dev.keelson.bench.result.Findings.Violation;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final int WARMUP = 2;
  private static final Workload WORKLOAD =
      new Workload(2, 2, 1000, 0, WARMUP, 10, Sizes.USUAL, Bursts.NONE);
  private static final List<Watch> WATCHES =
      Fault.watches(Fault.parse("3 freeze 2; 6 heal 2", 3), true);

  // One stream has a hundredth of the load and a replica on node 2. Every wait is 3 ms.
  private final Result exposed = shard(0, 1, 10);
  private final Result rest = shard(1, 0, 990);

  @Test
  void stallThatTheOverallP99HidesShowsOnTheAffectedStreams() {
    publish(exposed, 4, 1, 10, 2000);

    var report = new ResultReport(exposed.plus(rest));

    assertThat(report.all().p99Ms()).isBetween(3.0, 3.07);
    assertThat(report.affected().offered()).isEqualTo(40);
    assertThat(report.affected().p99Ms()).isEqualTo(2000);
    assertThat(report.affected().worstSecond()).isEqualTo(4);
    assertThat(report.passed()).isTrue();
  }

  @Test
  void refusedConnectionsAreNamedAsWhatMadeTheGeneratorLate() {
    exposed.measured().get(4).errors().put("produce " + Refusals.cause(3), 1200L);
    rest.measured().get(5).errors().put("fetch " + Refusals.cause(3), 34L);
    rest.measured().get(5).lateness().record(30_000_000_000L);

    String text = new ResultReport(exposed.plus(rest)).text();

    assertThat(text)
        .contains("New connections were refused: 1,234 by node 3.", "end the refusals first")
        .doesNotContain("more cores");
  }

  @Test
  void unansweredMessageWaitsForEverAndFailsTheRun() {
    exposed.measured().get(4).slice(1).countOffer();

    var report = new ResultReport(exposed.plus(rest));

    assertThat(report.text()).contains("check=FAIL", "affected_p99_ms=inf", "unanswered=1");
  }

  @Test
  void messagesThatWereNotReadAreNeitherLostNorChecked() {
    rest.measured().get(4).slice(0).deliveries().record(1_000_000);
    rest.findings().countVerifiedRead();
    rest.findings().countStalled(7);
    exposed.findings().countExpired(9);

    var report = new ResultReport(exposed.plus(rest));

    assertThat(report.passed()).isFalse();
    assertThat(report.text())
        .contains("check=INCOMPLETE", "stalled_unread=7", "expired_unread=9", "violations=0")
        .doesNotContain("Promises were broken", "was read back", "delivery_p99_ms");
  }

  @Test
  void figuresThatWereNotMeasuredAreLeftOut() {
    assertThat(new ResultReport(rest).figures())
        .containsKey("p99_ms")
        .doesNotContainKeys(
            "delivery_p99_ms",
            "affected_p99_ms",
            "leader_changes",
            "stolen_percent",
            "peak_rss_mb");
  }

  @Test
  void warmupIsCheckedButNotTimed() {
    publish(rest, -1, 0, 1000, 500);
    assertThat(new ResultReport(rest).all().maxMs()).isEqualTo(3);

    rest.timeline().getFirst().slice(0).countOffer();
    assertThat(new ResultReport(rest).passed()).isFalse();
  }

  @Test
  void everythingSurvivesTheFile(@TempDir Path folder) throws IOException {
    publish(exposed, 7, 1, 3, 45);
    exposed.measured().get(1).errors().put("produce timeout", 2L);
    exposed.findings().report(Violation.LOST, 1, "one is missing");

    exposed.write(folder.resolve("result"));
    var report = new ResultReport(Result.read(folder.resolve("result")).plus(rest));

    assertThat(report.json()).isEqualTo(new ResultReport(exposed.plus(rest)).json());
    assertThat(report.text()).contains("check=FAIL", "one is missing", "produce_errors=2");
  }

  @Test
  void eachFaultHasItsOwnNodesAndWindow() {
    String schedule = "1 lossy 2 5; 2 stutter 2 80; 3 join 2; 4 cut 1-9/3; 5 join 1+4; 6 join 7";

    assertThat(Fault.watches(Fault.parse(schedule, 9), true))
        .extracting(Watch::title, watch -> watch.nodes().ids(), Watch::fromSecond, Watch::toSecond)
        .containsExactly(
            tuple("lossy 5 on node 2", List.of(2), 1, 3),
            tuple("stutter 80 on node 2", List.of(2), 2, Integer.MAX_VALUE),
            tuple("cut on nodes 1-9/3", List.of(1, 4, 7), 4, 6));
  }

  @Test
  void worstDeliveryAndLeaderChangesCountForTheFaultInWhichTheyFall() {
    exposed.measured().get(4).slice(1).deliveries().record(150_000_000);
    exposed.measured().get(4).slice(1).countLeaderChanges(2);
    exposed.measured().get(8).slice(1).deliveries().record(900_000_000);
    exposed.measured().get(8).slice(1).countLeaderChanges(1);

    assertThat(new ResultReport(exposed.plus(rest)).figures())
        .containsEntry("fault1_delivery_max_ms", 150.0)
        .containsEntry("fault1_leader_changes", 2L)
        .containsEntry("delivery_max_ms", 900.0);
  }

  @Test
  void shardIsNotCountedTwice() {
    assertThatThrownBy(() -> rest.plus(rest)).hasMessageContaining("same stream");
  }

  @Test
  void overloadIsJudgedByTheAnswersInItAndByTheSecondsAfterItsBacklog() {
    var workload = new Workload(1, 1, 1000, 0, WARMUP, 17, Sizes.USUAL, new Bursts(10, 2, 2));
    Result result = shard(workload, 0, 0, 1000);
    int[] answered = {1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1400, 1300, 1500, 1500, 1300};
    for (int second = 0; second < workload.seconds(); second++) {
      for (int i = 0; i < (second < answered.length ? answered[second] : 1000); i++) {
        result.measured().get(second).countAckReceived();
      }
    }
    publish(result, 8, 0, 1000, 900);
    publish(result, 9, 0, 1000, 900);
    publish(result, 13, 0, 20, 50);

    assertThat(new ResultReport(result).text())
        .contains("burst_acked_per_s=1350 burst_worst_second_acked=1300 best_second_acked=1500")
        .contains("burst_percent_of_best=90 backlog_cleared_s=3 recovered_s=1 ");
    publish(result, 16, 0, 20, 50);
    assertThat(new ResultReport(result).text()).contains("recovered_s=inf");
  }

  @Test
  void threeQuickSecondsBeforeARelapseAreNoRecovery() {
    var workload = new Workload(1, 1, 1000, 0, WARMUP, 17, Sizes.USUAL, new Bursts(10, 2, 2));
    Result result = shard(workload, 0, 0, 1000);
    for (int i = 0; i < 17_000; i++) {
      result.measured().get(i / 1000).countAckReceived();
    }
    publish(result, 13, 0, 90, 900);

    assertThat(new ResultReport(result).text()).contains("backlog_cleared_s=0 recovered_s=4 ");
  }

  @Test
  void longRunGivesThePercentileOfEachMinute() {
    var workload = new Workload(1, 1, 10, 0, WARMUP, 180, Sizes.USUAL, Bursts.NONE);
    Result result = shard(workload, 0, 0, 10);
    publish(result, 60, 0, 10, 40);

    assertThat(new ResultReport(result).figures()).containsEntry("p99_ms_by_minute", "3,40,3");
  }

  private static Result shard(int stream, int exposure, int rate) {
    return shard(WORKLOAD, stream, exposure, rate);
  }

  private static Result shard(Workload workload, int stream, int exposure, int rate) {
    var result =
        new Result(
            workload,
            WATCHES,
            0,
            List.of(new Result.StreamSeen(stream, exposure, 0)),
            Stream.generate(Second::new).limit(workload.totalSeconds()).toList(),
            new Findings(),
            new Result.Cost(0, 0, 0, null, 0));
    for (int second = 0; second < workload.seconds(); second++) {
      publish(result, second, exposure, rate, 3);
    }
    return result;
  }

  private static void publish(Result result, int second, int exposure, int count, long millis) {
    Slice slice = result.timeline().get(WARMUP + second).slice(exposure);
    for (int i = 0; i < count; i++) {
      slice.countOffer();
      slice.acks().record(millis * 1_000_000);
    }
  }
}
