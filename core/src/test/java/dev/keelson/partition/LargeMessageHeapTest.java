package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.loop.OffHeap;
import dev.keelson.loop.Scratch;
import dev.keelson.peer.transport.Service;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.SimDisk;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A heap that is full of state has no room for the passing copies of the largest messages. */
class LargeMessageHeapTest {
  private static final int BYTES = 2 * OffHeap.MIN_BYTES;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  void neitherItsFrameNorItsWayToAnotherThreadTakesHeap() {
    byte[] message = new byte[BYTES];
    new SplittableRandom(1).nextBytes(message);
    var found = new ArrayList<Boolean>();
    cluster
        .node(2)
        .core()
        .peers()
        .rpc()
        .receive(
            Service.RETIRED,
            bytes -> {
              found.add(bytes.isDirect());
              return bytes.equals(ByteBuffer.wrap(message));
            },
            (_, isWhole) -> found.add(isWhole));

    cluster
        .node(1)
        .loop()
        .execute(
            () -> {
              var frame = cluster.node(1).core().peers().rpc().compose(2, Service.RETIRED, BYTES);
              found.add(frame.put(message).isDirect());
            });
    cluster.runFor(seconds(2));

    assertThat(found).containsExactly(true, true, true);
  }

  /** The store's memory is in chunks, so such an entry is put together for each follower. */
  @Test
  void itsCopiesForTheFollowersTakeNoHeap() {
    var roomy =
        Simulation.setup(3)
            .store(node -> SimDisk.settings(node, 64 << 20))
            .unansweredBytes(32 << 20)
            .start()
            .withStream("films");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<SimNode> followers = roomy.followersOf("films");
    followers.forEach(SimNode::pause);
    Publish publish = roomy.publish(roomy.leaderOf("films"), "films", "x".repeat(BYTES));
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    roomy.runFor(millis(20));

    // With the simulator's own disk and network there are four copies, and these would be two more.
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(5L * BYTES);
    followers.forEach(SimNode::resume);
    roomy.await("the publish", publish::isSaved);
  }

  @Test
  void aPublishBorrowsNoHeap() {
    var scratch = new Scratch(cluster.node(1).loop().loops());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    ByteBuffer lent = scratch.borrow(BYTES).putLong(0, 7);
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(BYTES);
    ByteBuffer kept = Scratch.keep(lent);
    scratch.giveBack();

    assertThat(kept.getLong(0)).isEqualTo(7);
  }
}
