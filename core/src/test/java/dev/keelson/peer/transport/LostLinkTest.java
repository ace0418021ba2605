package dev.keelson.peer.transport;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.node.Links;
import dev.keelson.sim.Simulation;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class LostLinkTest {
  private final Simulation cluster = Simulation.ofNodes(3);

  /** Each partition remembers the path by which it last forwarded a publish. */
  @Test
  void rememberedPathKeepsNoLostLinkInMemoryAndDiffersFromTheNextLink() {
    cluster.runFor(seconds(1));
    var links = (Links) cluster.node(2).core().peers();
    PeerRpc.Path remembered = links.rpc().pathTo(3);
    var partOfLink =
        new WeakReference<>(requireNonNull(links.of(cluster.node(2).loop()).roundsWith(3)));

    cluster.node(3).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    System.gc();

    assertThat(partOfLink.get()).isNull();
    assertThat(links.rpc().pathTo(3)).isNotNull().isNotEqualTo(remembered);
  }
}
