package dev.keelson.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs each cycle by hand, so that a test can choose their order. */
class LoopsTest implements Loops.Runner {
  private final List<String> events = new ArrayList<>();
  private final List<ShardLoop> woken = new ArrayList<>();
  private final Loops loops =
      new Loops(new SimLoop(new Scheduler(1)), 3, new SplittableRandom(1), this);
  private final ShardLoop first = loops.shards().get(0);
  private final ShardLoop second = loops.shards().get(1);
  private final ShardLoop third = loops.shards().get(2);
  private @Nullable Loop current;
  private long nowNanos;

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public int thread() {
    return 0;
  }

  @Override
  public boolean tryRunAs(ShardLoop shard, Runnable task) {
    task.run();
    return true;
  }

  @Override
  public @Nullable Loop current() {
    return current;
  }

  @Override
  public boolean isAtRest() {
    return false;
  }

  @Override
  public void wake(ShardLoop shard) {
    woken.add(shard);
  }

  @Override
  public long[] takeCpuNanos() {
    return new long[loops.count()];
  }

  private Runnable note(String event) {
    return () -> events.add(event);
  }

  private void cycle(ShardLoop... shards) {
    for (ShardLoop shard : shards) {
      cycle(shard, Integer.MAX_VALUE);
    }
  }

  private void cycle(ShardLoop shard, int maxTasks) {
    current = shard;
    shard.runCycle(maxTasks);
    current = null;
  }

  private void runOn(ShardLoop shard, Runnable task) {
    shard.execute(task);
    cycle(shard);
  }

  @Test
  void cycleRunsMessagesThenTimersThenItsEnd() {
    runOn(first, () -> first.schedule(1, note("timer")));
    first.execute(
        () -> {
          first.atCycleEnd(() -> first.atCycleEnd(note("end")));
          first.execute(note("message"));
        });
    nowNanos = 1;

    cycle(first);

    assertThat(events).containsExactly("message", "timer", "end");
  }

  @Test
  void cycleThatIsCutShortStillEndsAndKeepsTheRestInOrder() {
    first.execute(() -> first.atCycleEnd(note("end")));
    first.execute(note("left over"));

    cycle(first, 1);
    assertThat(first.dueNanos()).isZero();
    runOn(first, note("later"));

    assertThat(events).containsExactly("end", "left over", "later");
  }

  @Test
  void turnEndsWithWhatPeersWaitForAndThenWithAnswers() {
    runOn(
        first,
        () -> {
          first.afterTurn(() -> first.atCycleEnd(() -> first.atTurnEnd(note("left by an answer"))));
          first.afterTurn(note("answer"));
          first.atTurnEnd(note("frame"));
          first.atCycleEnd(note("cycle"));
        });
    assertThat(events).containsExactly("cycle");

    current = first;
    first.endTurn();
    first.finishTurn();

    assertThat(events).containsExactly("cycle", "frame", "answer", "left by an answer");
  }

  @Test
  void taskThatWouldOvertakeAMessageIsNotRunAtOnce() {
    second.execute(note("earlier"));
    assertThat(second.tryRunNow(note("too soon"))).isFalse();

    cycle(second);

    assertThat(second.tryRunNow(note("later"))).isTrue();
    assertThat(events).containsExactly("earlier", "later");
  }

  @Test
  void messageIsNotOvertakenByOneThatItsSenderCausedLater() {
    runOn(
        first,
        () -> {
          third.execute(note("cause"));
          second.execute(() -> third.execute(note("effect")));
        });

    cycle(second, third);

    assertThat(events).containsExactly("cause", "effect");
    assertThat(woken).containsExactly(first, third, second, third);
  }

  @Test
  void timerThatATimerSetsWaitsForTheNextCycle() {
    runOn(first, () -> first.schedule(0, () -> first.schedule(0, note("second timer"))));
    assertThat(events).isEmpty();

    cycle(first);
    assertThat(events).containsExactly("second timer");
  }

  @Test
  void timerRunsOnItsShardWhenDueUnlessCancelled() {
    runOn(
        first,
        () -> {
          first.schedule(Nanos.millis(2), () -> events.add("on " + loops.current()));
          first.schedule(Nanos.millis(1), note("cancelled")).cancel();
        });

    nowNanos = Nanos.millis(2) - 1;
    cycle(first);
    assertThat(events).isEmpty();
    nowNanos++;
    cycle(first);
    assertThat(events).containsExactly("on shard 0");
  }

  @Test
  void cancelledTimersDoNotPileUp() {
    var timers = new Timers(first);
    runOn(
        first,
        () -> {
          timers.add(Nanos.seconds(10), note("cancelled")).cancel();
          timers.add(Nanos.seconds(20), note("wanted"));
          for (int i = 0; i < 1_000; i++) {
            timers.add(Nanos.seconds(30), note("cancelled")).cancel();
          }
        });

    assertThat(timers.size()).isLessThan(100);
    assertThat(timers.dueNanos()).isEqualTo(Nanos.seconds(20));
  }

  @Test
  void answersComeToTheCallerInTheOrderOfTheShardsOnceAllHaveAnswered() {
    runOn(
        first,
        () ->
            loops.<Integer>askShards(
                (shard, reply) -> reply.accept(shard.index()),
                answers -> events.add(answers + " on " + loops.current())));

    cycle(third, first);
    assertThat(events).isEmpty();
    cycle(second, first);
    assertThat(events).containsExactly("[0, 1, 2] on shard 0");
  }

  /** The store reuses memory after this, which a shard may have been reading. */
  @Test
  void afterPresentTasksWaitsForEveryShard() {
    runOn(first, () -> loops.afterPresentTasks(note("done")));

    cycle(first, third, first);
    assertThat(events).isEmpty();
    cycle(second, first);

    assertThat(events).containsExactly("done");
  }

  @Test
  void turnBeginsOnlyWhenTheLastHasEnded() {
    var ends = new ArrayList<Runnable>();
    runOn(second, () -> loops.inTurns((_, end) -> ends.add(end), note("done")));

    for (int turn = 1; turn <= 3; turn++) {
      cycle(third, second, first);
      assertThat(ends).hasSize(turn);
      assertThat(events).isEmpty();
      ends.getLast().run();
    }
    cycle(second);

    assertThat(events).containsExactly("done");
  }

  @Test
  void longestWaitIsThatOfTheOldestMessageInAnyShard() {
    second.execute(() -> {});
    nowNanos = 5;
    third.execute(() -> {});
    nowNanos = 7;

    assertThat(loops.longestWaitNanos()).isEqualTo(7);
    cycle(second);
    assertThat(loops.longestWaitNanos()).isEqualTo(2);
  }

  @Test
  void neitherAnotherLoopNorAForeignThreadMayTouchALoopsState() {
    assertThatThrownBy(first::requireCurrent).hasMessageContaining("only a loop's own tasks");
    assertThatThrownBy(loops::current).hasMessageContaining("only a loop's own tasks");
    assertThatThrownBy(() -> runOn(first, second::requireCurrent))
        .hasMessageContaining("shard 1 was called from shard 0");
    assertThatThrownBy(() -> runOn(first, () -> loops.require(loops.control())))
        .hasMessageContaining("called from shard 0");
  }

  @Test
  void eachLoopHasItsOwnObject() {
    PerLoop<Object> objects = loops.each(_ -> new Object());
    var seen = new HashSet<>(List.of(objects.of(loops.control())));

    loops.shards().forEach(shard -> runOn(shard, () -> seen.add(objects.get())));

    assertThat(seen).hasSize(4);
  }

  @Test
  void nothingRunsAfterAStop() {
    first.execute(() -> first.atCycleEnd(note("end")));
    first.execute(first::stop);

    runOn(first, note("message"));

    assertThat(events).isEmpty();
  }
}
