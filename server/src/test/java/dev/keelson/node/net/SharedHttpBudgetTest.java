package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.ShardLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Shards on threads of their own compete for a budget that one reservation fills. */
class SharedHttpBudgetTest {
  private static final int SHARDS = 8;
  private static final int BYTES = 1_000;

  private final RealLoops real = RealLoops.fixed(SHARDS);
  private final HttpBudget budget =
      new HttpBudget(
          real.control, List.of(MemoryAccount.unlimited()), BYTES, HttpBudget.Use.UPLOADS);
  private final AtomicInteger holders = new AtomicInteger();
  private int finished;

  @Test
  void onlyOneHoldsItAtATimeAndNobodyIsForgotten() {
    real.control.loops().shards().forEach(shard -> shard.execute(() -> use(shard, 500)));
    real.runUntil(() -> finished == SHARDS);

    assertThat(budget.usedBytes()).isZero();
  }

  private void use(ShardLoop shard, int times) {
    if (times == 0) {
      real.control.execute(() -> finished++);
      return;
    }
    Consumer<Reservation> hold =
        room -> {
          shard.requireCurrent();
          assertThat(holders.incrementAndGet()).isOne();
          shard.execute(
              () -> {
                holders.decrementAndGet();
                room.release();
                use(shard, times - 1);
              });
        };
    Reservation room = budget.tryReserve(BYTES);
    if (room == null) {
      budget.await("", BYTES, hold);
    } else {
      hold.accept(room);
    }
  }
}
