package dev.keelson.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loops;
import dev.keelson.loop.ShardLoop;
import dev.keelson.node.net.EventLoop;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardSeatsTest {
  private final Loops loops = new EventLoop(_ -> {}, new EventLoop.Threads(4, 4, 4, false)).loops();
  private final ShardLoop hot = loops.shards().getFirst();
  private final ShardSeats seats = new ShardSeats(loops);

  @BeforeEach
  void connectFourHundred() {
    for (int i = 0; i < 400; i++) {
      seats.take(seats.emptiest());
    }
  }

  private void review(int times, double hotLoad, double otherLoad) {
    for (int i = 0; i < times; i++) {
      loops.shards().forEach(shard -> shard.setLoad(shard.equals(hot) ? hotLoad : otherLoad));
      seats.review();
      while (seats.isCrowded(hot)) {
        seats.leave(hot);
        seats.take(seats.emptiest());
      }
    }
  }

  @Test
  void threadThatIsTheBusierLosesItsConnectionsAndGetsItsSeatsBackLater() {
    review(1, 0.9, 0.4);
    assertThat(seats.free(hot)).isZero();
    review(50, 0.9, 0.4);
    assertThat(loops.shards().subList(1, 4)).allMatch(shard -> seats.free(shard) <= 21);

    review(100, 0.2, 0.4);

    assertThat(seats.free(hot)).isEqualTo(154);
  }

  @Test
  void nothingMovesWhileAllAreBusyOrNoneIs() {
    review(50, 1, 0.95);
    review(50, 0.45, 0.1);

    assertThat(loops.shards()).allMatch(shard -> seats.free(shard) == 54);
  }
}
