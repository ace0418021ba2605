package dev.keelson.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The order in which tasks run. Here a round runs its lanes one by one, from first to last. */
class LanesTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Lanes lanes =
      new Lanes(new SimLoop(scheduler), 2, (round, _) -> round.forEach(Runnable::run));
  private final Lane first = lanes.get(0);
  private final Lane second = lanes.get(1);
  private final List<String> ran = new ArrayList<>();

  @Test
  void postedTaskRunsInItsLaneByTheEndOfTheCycleAndNotAtOnce() {
    second.post(() -> ran.add(Lane.current() == second ? "in its lane" : "elsewhere"));
    assertThat(ran).isEmpty();

    endCycle();

    assertThat(ran).containsExactly("in its lane");
    assertThat(Lane.current()).isNull();
  }

  @Test
  void taskForAnotherLaneWaitsForTheNextRound() {
    first.post(
        () -> {
          second.post(note("next round"));
          first.afterRound(note("between"));
          first.post(note("same round"));
        });

    endCycle();

    assertThat(ran).containsExactly("same round", "between", "next round");
  }

  @Test
  void tasksKeepTheirOrderWhenALaneAndSerialCodePostByTurns() {
    first.post(
        () -> {
          second.post(note("1"));
          first.afterRound(
              () -> {
                second.post(note("2"));
                first.post(() -> second.post(note("3")));
              });
        });

    endCycle();

    assertThat(ran).containsExactly("1", "2", "3");
  }

  @Test
  void everyLaneHandsOverBeforeAnySerialTaskRuns() {
    first.post(() -> Lane.serially(note("serial")));
    second.post(() -> second.handOver(note("handed over")));

    endCycle();

    assertThat(ran).containsExactly("handed over", "serial");
  }

  @Test
  void taskThatWaitsForEmptyLanesRunsAfterAllThatFollowsFromTheirWork() {
    lanes.whenEmpty(note("empty"));
    first.post(() -> first.afterRound(() -> second.post(note("last"))));

    endCycle();

    assertThat(ran).containsExactly("last", "empty");
  }

  /** Otherwise a frame could be released while the serial task is still reading it. */
  @Test
  void lanesDoNotCountAsEmptyWhileASerialTaskIsDrainingThem() {
    lanes.whenEmpty(note("empty"));
    first.post(
        () ->
            first.afterRound(
                () -> {
                  second.post(note("drained"));
                  lanes.drain();
                  ran.add("serial task ends");
                }));

    endCycle();

    assertThat(ran).containsExactly("drained", "serial task ends", "empty");
  }

  @Test
  void laneMayNotActAsSerialCodeOrAsAnotherLane() {
    first.post(
        () -> {
          first.requireOwner();
          assertThatThrownBy(second::requireOwner).isInstanceOf(AssertionError.class);
          assertThatThrownBy(lanes::drain).isInstanceOf(AssertionError.class);
          ran.add("checked");
        });

    endCycle();

    assertThat(ran).containsExactly("checked");
  }

  @Test
  void eachLaneAndSerialCodeHaveALocalObjectOfTheirOwn() {
    Supplier<Object> local = lanes.local(Object::new);
    var objects = new ArrayList<>(List.of(local.get()));
    first.post(() -> objects.add(local.get()));
    second.post(() -> objects.add(local.get()));

    endCycle();

    assertThat(objects).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void nothingRunsOnceTheLanesAreStopped() {
    lanes.whenEmpty(note("empty"));
    first.post(
        () -> {
          first.afterRound(note("serial"));
          lanes.stop();
        });
    second.post(note("other lane"));

    endCycle();

    assertThat(ran).isEmpty();
  }

  private Runnable note(String name) {
    return () -> ran.add(name);
  }

  private void endCycle() {
    scheduler.runFor(Nanos.millis(1));
  }
}
