package dev.keelson.peer.transport;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.KeptBuffers;
import dev.keelson.peer.transport.FrameBuilder.Kind;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each thread has a frame for each link, and all that they keep must fit in one room. */
class KeptFramesTest {
  @Test
  void manyBuildersKeepNoMoreThanTheRoom() {
    var kept = new KeptBuffers();
    kept.setLimitBytes(4 << 20);
    KeptBuffers.Keeper keeper = kept.new Keeper();
    List<FrameBuilder> builders = Stream.generate(FrameBuilder::new).limit(32).toList();

    builders.forEach(builder -> send(builder, 600_000, keeper));

    assertThat(kept.usedBytes()).isEqualTo(4 << 20);
    assertThat(builders).filteredOn(each -> send(each, 10, keeper).capacity() > 1_000).hasSize(4);
  }

  @Test
  void aLostLinkGivesItsRoomBack() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.runFor(seconds(1));
    KeptBuffers kept = cluster.node(1).loop().loops().keptBuffers();
    assertThat(kept.usedBytes()).isPositive();

    cluster.node(2).crash();
    cluster.node(3).crash();
    cluster.runFor(seconds(30));

    assertThat(kept.usedBytes()).isZero();
  }

  private static ByteBuffer send(FrameBuilder builder, int bytes, KeptBuffers.Keeper keeper) {
    builder.add(Kind.MESSAGE, Service.KEY_SEARCH, 0, bytes).put(new byte[bytes]);
    ByteBuffer frame = builder.seal(0, 0);
    builder.clear(keeper);
    return frame;
  }
}
