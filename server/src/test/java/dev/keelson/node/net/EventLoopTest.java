package dev.keelson.node.net;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final List<Object> story = new ArrayList<>();
  private final EventLoop loop = new EventLoop(story::add);

  @Test
  void timersRunInOrderAndNeverEarly() {
    long startNanos = loop.nanos();
    loop.schedule(millis(3), () -> story.add("third"));
    loop.schedule(millis(1), () -> story.add("first"));
    loop.schedule(millis(1), () -> story.add("second"));
    loop.schedule(millis(2), () -> story.add("cancelled")).cancel();

    runUntilHeard("third");

    assertThat(story).containsExactly("first", "second", "third");
    assertThat(loop.nanos() - startNanos).isGreaterThanOrEqualTo(millis(3));
  }

  @Test
  void aCycleHasOneTimeAndEndsWithItsCycleEndTasks() {
    loop.schedule(
        0,
        () -> {
          long nowNanos = loop.nanos();
          loop.schedule(0, () -> story.add("next cycle"));
          loop.atCycleEnd(() -> loop.atCycleEnd(() -> story.add(loop.nanos() - nowNanos)));
        });

    runUntilHeard("next cycle");

    assertThat(story).containsExactly(0L, "next cycle");
  }

  @Test
  void anotherThreadIsHeardWhileATimerKeepsRenewingItself() {
    loop.every(0, () -> {});
    Thread.ofPlatform().start(() -> loop.execute(() -> story.add("heard")));

    runUntilHeard("heard");

    assertThat(story).containsExactly("heard");
  }

  @Test
  void noExceptionIsSwallowed() {
    var inTask = new IllegalStateException("task");
    var inTimer = new AssertionError("timer");
    loop.execute(
        () -> {
          throw inTask;
        });
    loop.schedule(
        millis(1),
        () -> {
          throw inTimer;
        });

    loop.run();

    assertThat(story).containsExactly(inTask, inTimer);
  }

  private void runUntilHeard(String event) {
    while (!story.contains(event)) {
      loop.cycle();
    }
  }
}
