package dev.keelson.group;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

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
  void requestsGoRoundTheCut() {
    entrance.cutFrom(coordinator);
    rig.cluster.runFor(seconds(2));

    assertThat(rig.await(consumer.commit(1))).isEqualTo(Errors.NONE);
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(1);
    assertThat(rig.coordinator()).isEqualTo(coordinator);
  }

  @Test
  void commitsOfOneConnectionKeepTheirOrderWhenTheLinkReturns() {
    entrance.cutFrom(coordinator);
    rig.cluster.runFor(seconds(2));
    long offset = 1;
    rig.await(consumer.commit(offset));
    rig.cluster.network().heal();
    rig.otherNodes().getLast().host().setLagNanos(millis(20));
    while (!entrance.core().peers().isUp(coordinator.id())) {
      var _ = consumer.commit(++offset);
      rig.cluster.runFor(millis(5));
    }

    assertThat(rig.await(consumer.commit(++offset))).isEqualTo(Errors.NONE);
    rig.cluster.runFor(seconds(1));

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(offset);
  }

  @Test
  void commitThatIsSlowOnItsWayToTheRelayDoesNotUndoOneThatTheRelayTook() {
    entrance.cutFrom(coordinator);
    rig.cluster.runFor(seconds(2));
    rig.await(consumer.commit(1));
    entrance.host().setLagNanos(millis(100));
    var givenUp = consumer.commit(5);
    rig.cluster.runFor(millis(1));

    consumer.via = rig.otherNodes().getLast();
    assertThat(rig.await(consumer.commit(2))).isEqualTo(Errors.NONE);
    assertThat(givenUp).isNotDone();
    rig.cluster.runFor(millis(150));

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(2);
  }
}
