package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class ShardThreadsTest {
  private static final int SHARDS = 4;

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  /** Nothing but its shard's ownership guards each count. */
  private final long[] tasksRun = new long[SHARDS];

  private int finished;

  @Test
  void shardsRunOnSeveralThreadsAndLoseNoTask() {
    RealLoops real = RealLoops.fixed(SHARDS);

    passTokensRound(real, 20_000);

    assertThat(tasksRun).containsOnly(20_000);
    assertThat(threads).hasSize(SHARDS);
  }

  @Test
  void shardsThatChangeThreadsLoseNoTask() {
    RealLoops real = RealLoops.shuffled(SHARDS);
    int rounds = 0;

    for (int changes = 0; changes < 10; rounds++) {
      int before = real.control.shardThreads();
      passTokensRound(real, 200);
      changes += real.control.shardThreads() == before ? 0 : 1;
    }

    assertThat(tasksRun).containsOnly(200L * rounds);
  }

  private void passTokensRound(RealLoops real, int steps) {
    finished = 0;
    real.control.loops().shards().forEach(each -> each.execute(() -> passOn(each, steps)));
    real.runUntil(() -> finished == SHARDS);
  }

  private void passOn(ShardLoop shard, int left) {
    shard.requireCurrent();
    tasksRun[shard.index()]++;
    threads.add(Thread.currentThread());
    ShardLoop next = shard.loops().shards().get((shard.index() + 1) % SHARDS);
    if (left > 1) {
      next.execute(() -> passOn(next, left - 1));
    } else {
      shard.loops().control().execute(() -> finished++);
    }
  }

  @Test
  void stuckShardHoldsUpNoOtherLoop() {
    RealLoops real = RealLoops.fixed(SHARDS);
    var gate = new Semaphore(0);
    real.shard(0).execute(gate::acquireUninterruptibly);

    for (ShardLoop other : List.of(real.shard(1), real.shard(2), real.shard(3))) {
      other.execute(() -> real.control.execute(() -> finished++));
    }

    real.runUntil(() -> finished == 3 && gate.hasQueuedThreads());
    gate.release();
  }

  /** A task that is left over could run on another thread, with the first thread's frame. */
  @Test
  void turnLeavesNoTaskOfAShardThatAnotherRanAtItsVeryEnd() {
    RealLoops real = RealLoops.onOneThread(2);
    int[] pending = {0};
    var leftOver = new CopyOnWriteArrayList<Integer>();
    Runnable inNextTurn =
        () -> {
          leftOver.add(pending[0]);
          real.control.execute(() -> {});
        };
    BiConsumer<ShardLoop, ShardLoop> callAfterTurn =
        (caller, other) ->
            caller.afterTurn(
                () ->
                    other.tryRunNow(
                        () -> {
                          pending[0]++;
                          other.atTurnEnd(() -> pending[0]--);
                        }));

    real.shard(1).execute(() -> real.control.execute(() -> finished++));
    real.runUntil(() -> finished == 1);
    real.shard(0)
        .execute(
            () -> {
              callAfterTurn.accept(real.shard(0), real.shard(1));
              real.shard(1)
                  .execute(
                      () -> {
                        callAfterTurn.accept(real.shard(1), real.shard(0));
                        real.shard(1).afterTurn(() -> real.shard(1).schedule(0, inNextTurn));
                      });
            });
    real.runUntil(() -> !leftOver.isEmpty());

    assertThat(leftOver).containsExactly(0);
  }

  @Test
  void timerWakesAnIdleShard() {
    RealLoops real = RealLoops.fixed(SHARDS);
    real.shard(1).schedule(Nanos.millis(3), () -> real.control.execute(() -> finished++));

    real.runUntil(() -> finished == 1);

    assertThat(real.control.clock()).isGreaterThanOrEqualTo(Nanos.millis(3));
  }

  @Test
  void failureInAShardIsReported() {
    RealLoops real = RealLoops.fixed(SHARDS);
    var bug = new IllegalStateException();
    real.shard(2)
        .execute(
            () -> {
              throw bug;
            });

    while (real.failures.isEmpty()) {
      real.control.cycle();
    }

    assertThat(real.failures).containsExactly(bug);
  }
}
