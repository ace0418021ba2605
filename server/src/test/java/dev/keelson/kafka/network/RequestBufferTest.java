package dev.keelson.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RequestBufferTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final RequestBudget budget =
      new RequestBudget(
          new SimLoop(new Scheduler(1)), new MemoryAccount(LIMIT_BYTES).share(LIMIT_BYTES));
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final RequestBuffer requests = new RequestBuffer(budget, allocator);
  private final ByteBuf wire = Unpooled.buffer();
  private final Queue<ByteBuffer> sent = new ArrayDeque<>();

  @Test
  void requestsOfAnySizeArriveWholeAndAllThatIsHeldIsCharged() {
    for (int i = 0; i < 300; i++) {
      send(8 + random.nextInt(1 << random.nextInt(20)));
    }
    while (wire.isReadable()) {
      read(1 + random.nextInt(1 << random.nextInt(19)));
      assertThat(allocator.metric().usedDirectMemory()).isEqualTo(budget.heldBytes());
    }

    assertThat(sent).isEmpty();
  }

  @Test
  void aBusyConnectionKeepsItsBufferAndAnIdleOneDoesNot() {
    publishInPieces(300_000);
    assertThat(budget.heldBytes()).isEqualTo(300_004);

    requests.settle(false);
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void whileMemoryIsWantedRoomFollowsWhatHasCome() {
    publishInPieces(300_000);
    budget.chargeBuffered(LIMIT_BYTES / 2);

    send(300_000);
    read(100);

    assertThat(allocator.metric().usedDirectMemory()).isLessThan(1_000);
  }

  @Test
  void aRequestThatTheControlLoopHasIsNotWrittenOver() {
    send(300_000);
    requests.add(take(100_000), true);
    requests.add(take(Integer.MAX_VALUE), true);
    ByteBuf lent = requests.lend();
    requests.skip(requests.length());
    requests.settle(true);
    ByteBuffer first = sent.remove();

    publishInPieces(200_000);

    assertThat(lent.nioBuffer()).isEqualTo(first);
  }

  private void publishInPieces(int length) {
    send(length);
    while (wire.isReadable()) {
      read(70_000);
    }
  }

  private void send(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    wire.writeInt(length).writeBytes(bytes);
    sent.add(ByteBuffer.wrap(bytes));
  }

  private ByteBuf take(int mostBytes) {
    return wire.readBytes(Math.min(mostBytes, wire.readableBytes()));
  }

  private void read(int mostBytes) {
    requests.add(take(mostBytes), true);
    while (requests.hasWholeRequest()) {
      assertThat(requests.peek()).isEqualTo(sent.remove());
      requests.skip(requests.length());
    }
    requests.settle(true);
  }
}
