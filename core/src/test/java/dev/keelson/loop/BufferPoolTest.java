package dev.keelson.loop;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  private final KeptBuffers kept = new KeptBuffers();
  private final BufferPool pool = new BufferPool(kept);

  @Test
  void aBufferOfAnyLengthComesBackAndIsNeverTakenForAWholeArray() {
    for (int bytes = 12 << 10; bytes <= 1 << 20; bytes += 4 << 10) {
      ByteBuffer lent = requireNonNull(pool.tryTake(bytes));
      assertThat(lent.remaining()).isEqualTo(bytes).isLessThan(lent.capacity());
      pool.giveBack(lent);

      assertThat(pool.tryTake(bytes)).isSameAs(lent);
      pool.giveBack(lent);
    }
  }

  @Test
  void aStuckLoopLeavesHalfOfTheRoomToOthers() {
    kept.setLimitBytes(4 << 20);

    assertThat(takeAll(130_000)).hasSize(15);
    assertThat(kept.usedBytes()).isLessThanOrEqualTo(2 << 20);
  }

  @Test
  void idleBuffersMakeRoomForThoseOfAnotherSize() {
    kept.setLimitBytes(4 << 20);
    takeAll(20_000).forEach(pool::giveBack);

    assertThat(takeAll(130_000)).hasSize(15);
  }

  private List<ByteBuffer> takeAll(int bytes) {
    var taken = new ArrayList<ByteBuffer>();
    for (ByteBuffer next; (next = pool.tryTake(bytes)) != null; ) {
      taken.add(next);
    }
    return taken;
  }
}
