package dev.keelson.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Runs each round by hand, so that a test can choose their order. */
class LanesTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<String> events = new ArrayList<>();
  private int pausesAsked;
  private final Lanes lanes =
      new Lanes(
          new SimLoop(scheduler),
          3,
          new Lanes.Runner() {
            @Override
            public void wake(Lane lane, boolean atOnce) {}

            @Override
            public void pauseSoon() {
              pausesAsked++;
            }
          });
  private final Lane first = lanes.get(0);
  private final Lane second = lanes.get(1);
  private final Lane third = lanes.get(2);

  private Runnable note(String event) {
    return () -> events.add(event);
  }

  private static void round(Lane lane) {
    lane.runRound(() -> false);
  }

  @Test
  void taskForItsOwnLaneRunsInTheSameRoundUnlessItAsksForTheNext() {
    first.post(
        () -> {
          first.postForNextRound(note("next"));
          first.post(note("same"));
          first.atRoundEnd(note("end"));
        });

    round(first);
    assertThat(events).containsExactly("same", "end");
    round(first);
    assertThat(events).containsExactly("same", "end", "next");
  }

  @Test
  void roundThatIsCutShortStillPassesOnWhatItPostedBeforeSerialCodeCanPostMore() {
    first.post(() -> second.post(note("from the lane")));
    first.post(note("left over"));

    first.runRound(() -> true);
    second.post(note("from serial code"));
    round(second);

    assertThat(events).containsExactly("from the lane", "from serial code");
    assertThat(first.hasTasks()).isTrue();
  }

  @Test
  void serialTasksRunInTheOrderOfTheirCausesAndOnlySomeAskForAPause() {
    first.post(
        () -> {
          second.post(() -> Lane.serially(note("effect")));
          Lane.atNextPause(note("cause"));
        });

    round(first);
    assertThat(pausesAsked).isZero();
    round(second);
    assertThat(pausesAsked).isOne();
    assertThat(events).isEmpty();

    lanes.runSerialTasks();
    assertThat(events).containsExactly("cause", "effect");
  }

  @Test
  void lentMemoryComesBackOnlyWhenEveryBorrowerHasRun() {
    first.post(
        () -> {
          first.afterPostedTasks(note("returned"));
          second.post(note("second"));
          third.post(note("third"));
          first.post(note("first"));
        });

    first.runRound(() -> true);
    round(third);
    round(second);
    round(first);

    assertThat(events).containsExactly("third", "second", "first", "returned");
  }

  @Test
  void timerRunsInItsLaneWhenDueUnlessCancelled() {
    first.schedule(Nanos.millis(2), () -> events.add("in lane " + (Lane.current() == first)));
    first.schedule(Nanos.millis(1), note("cancelled")).cancel();

    round(first);
    assertThat(events).isEmpty();
    scheduler.runFor(Nanos.millis(2));
    round(first);
    assertThat(events).containsExactly("in lane true");
  }

  @Test
  void cancelledTimersDoNotPileUp() {
    first.schedule(Nanos.seconds(10), note("cancelled")).cancel();
    for (int i = 0; i < 1_000; i++) {
      first.schedule(Nanos.seconds(30), note("cancelled")).cancel();
    }
    first.schedule(Nanos.seconds(20), note("wanted"));

    assertThat(first.nextTimerNanos()).isEqualTo(Nanos.seconds(20));
  }

  @Test
  void drainRunsAllThatFollowsFromWhatWasPosted() {
    third.post(() -> Lane.serially(() -> second.post(() -> first.post(note("last")))));

    lanes.drain();

    assertThat(events).containsExactly("last");
  }

  @Test
  void laneMayTouchNeitherNodeWideStateNorAnotherLanes() {
    first.post(Lane::requireSerial);
    assertThatThrownBy(() -> round(first)).hasMessageContaining("only serial code");

    first.post(second::requireOwner);
    assertThatThrownBy(() -> round(first)).hasMessageContaining("its own state");
  }

  @Test
  void eachLaneAndSerialCodeHaveTheirOwnLocalObject() {
    Supplier<Object> local = lanes.local(Object::new);
    Set<Object> seen = new HashSet<>(Set.of(local.get()));
    lanes.shards().forEach(lane -> lane.post(() -> seen.add(local.get())));

    lanes.drain();

    assertThat(seen).hasSize(4);
  }

  @Test
  void nothingRunsAfterAStop() {
    first.post(lanes::stop);
    first.post(note("same lane"));
    second.post(note("other lane"));

    lanes.drain();

    assertThat(events).isEmpty();
  }
}
