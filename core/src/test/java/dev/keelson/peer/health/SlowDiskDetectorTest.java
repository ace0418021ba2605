package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.peer.health.DiskTrace.Model.steady;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.DiskTrace.Model;
import dev.keelson.peer.health.DiskTrace.Result;
import dev.keelson.peer.node.Links;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SlowDiskDetectorTest {
  private static final Model WELL = steady(2);
  private static final Model TWO_SECONDS = (_, _) -> seconds(2);
  private static final Model HICCUPS =
      (now, random) -> now % seconds(60) < millis(10) ? millis(700) : WELL.syncNanos(now, random);

  static final List<DiskTrace> SLOW_FOR_GOOD =
      List.of(
          turning("2 s", TWO_SECONDS),
          turning("frozen", (_, _) -> seconds(10_000)),
          turning("somewhat slow, 40 ms", steady(40)),
          turning("one sync in 50 takes 1 s", WELL.withSpikes(0.02, 1_000)),
          new DiskTrace("2 s among 30 ms disks", steady(30).fromOnset(TWO_SECONDS), steady(30)));

  static final List<DiskTrace> RELAPSING =
      List.of(
          turning("slow 3 s, well 3 s", WELL.alternating(TWO_SECONDS, 3, 3)),
          turning("slow 4 s, well 9 s", WELL.alternating(TWO_SECONDS, 4, 9)),
          turning("slow 10 s, well 30 s", WELL.alternating(TWO_SECONDS, 10, 30)));

  static final List<DiskTrace> NO_WORSE_THAN_ITS_PEERS =
      List.of(
          everywhere("all well", WELL),
          everywhere("all at 30 ms", steady(30)),
          everywhere("all at 600 ms", steady(600)),
          everywhere("all turn to 2 s", WELL.fromOnset(TWO_SECONDS)),
          everywhere("all spike to 200 ms, 1 in 1000", WELL.withSpikes(0.001, 200)),
          turning("a 700 ms hiccup each minute", HICCUPS),
          turning("8 ms among 2 ms disks", steady(8)));

  @ParameterizedTest
  @FieldSource("SLOW_FOR_GOOD")
  void slowDiskGivesUpLeadershipOnceAndSoon(DiskTrace trace) {
    Result result = play(trace);

    assertThat(result.handOffMillis()).as(trace.name()).isBetween(0L, 2_500L);
    assertThat(result.moves()).as(trace.name()).isEqualTo(1);
  }

  @ParameterizedTest
  @FieldSource("RELAPSING")
  void relapsingDiskSoonStopsGettingLeadershipBack(DiskTrace trace) {
    assertThat(play(trace).moves()).as(trace.name()).isBetween(1, 6);
  }

  @ParameterizedTest
  @FieldSource("NO_WORSE_THAN_ITS_PEERS")
  void nothingMovesWhenMovingWouldNotHelp(DiskTrace trace) {
    assertThat(play(trace).moves()).as(trace.name()).isZero();
  }

  static Result play(DiskTrace trace) {
    var detector = new SlowDiskDetector(true);
    return trace.play(
        1,
        (last, pending, peers) ->
            detector.observe(Links.TICK_NANOS, Math.max(last, pending), peers),
        () -> detector.fitness() == Fitness.SLOW,
        () -> detector.fitness() == Fitness.FIT);
  }

  private static DiskTrace turning(String name, Model later) {
    return new DiskTrace(name, WELL.fromOnset(later), WELL);
  }

  private static DiskTrace everywhere(String name, Model model) {
    return new DiskTrace(name, model, model);
  }
}
