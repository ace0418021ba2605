package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Nanos;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LaneThreadsTest {
  private static final int SHARDS = 4;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final EventLoop loop = new EventLoop(failures::add, SHARDS, SHARDS, SHARDS);
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  /** Each lane's two counters are equal between its tasks. Nothing but the pause guards them. */
  private final long[][] counters = new long[SHARDS][2];

  private int pauses;

  @Test
  void lanesRunOnSeveralThreadsAndNeverDuringAPause() {
    loop.lanes().shards().forEach(lane -> lane.post(() -> passOn(lane, 20_000)));

    while (Arrays.stream(counters).mapToLong(pair -> pair[1]).sum() < SHARDS * 20_000L
        && failures.isEmpty()) {
      loop.cycle();
      assertThat(List.of(counters)).allSatisfy(pair -> assertThat(pair[0]).isEqualTo(pair[1]));
    }

    assertThat(failures).isEmpty();
    assertThat(threads).hasSize(SHARDS);
    assertThat(pauses).isEqualTo(SHARDS * 200);
  }

  private void passOn(Lane lane, int left) {
    counters[lane.index()][0]++;
    threads.add(Thread.currentThread());
    counters[lane.index()][1]++;
    if (left % 100 == 1) {
      Lane.serially(() -> pauses++);
    }
    Lane next = loop.lanes().get((lane.index() + 1) % SHARDS);
    if (left > 1) {
      next.post(() -> passOn(next, left - 1));
    }
  }

  @Test
  void timerWakesAnIdleLane() {
    loop.lanes().get(1).schedule(Nanos.millis(3), () -> Lane.serially(() -> pauses++));

    while (pauses == 0) {
      loop.cycle();
    }

    assertThat(loop.nanos()).isGreaterThanOrEqualTo(Nanos.millis(3));
  }

  @Test
  void failureInALaneIsReported() {
    var bug = new IllegalStateException();
    loop.lanes()
        .get(2)
        .post(
            () -> {
              throw bug;
            });

    while (failures.isEmpty()) {
      loop.cycle();
    }

    assertThat(failures).containsExactly(bug);
  }
}
