package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.sim.SimNode;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A consumer's node cannot reach the coordinator's, but a third node reaches both. */
class CutLinkTest {
  private final GroupCluster rig = new GroupCluster();
  private final SimNode coordinator = rig.coordinator();
  private final SimNode entrance = rig.otherNodes().getFirst();
  private final ScriptedConsumer consumer = new ScriptedConsumer(rig, entrance);

  @Test
  @KnownBug(id = "F22", failsWith = "but was: NOT_COORDINATOR")
  void requestsGoRoundTheCut() {
    entrance.cutFrom(coordinator);
    rig.cluster.runFor(seconds(2));

    assertThat(rig.await(consumer.commit(1))).isEqualTo(Errors.NONE);
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(1);
    assertThat(rig.coordinator()).isEqualTo(coordinator);
  }
}
