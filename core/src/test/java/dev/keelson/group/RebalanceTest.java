package dev.keelson.group;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Requester;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class RebalanceTest {
  private final GroupCluster rig = new GroupCluster();
  private final ScriptedConsumer north = rig.consumer();
  private final ScriptedConsumer south = rig.consumer();

  @Test
  void membersThatStartTogetherShareTheFirstGeneration() {
    rig.form(north, south);

    assertThat(north.generation).isEqualTo(south.generation).isEqualTo(1);
    assertThat(north.leads()).isNotEqualTo(south.leads());
    assertThat(north.assignment).isEqualTo(north.expectedAssignment());
    assertThat(south.assignment).isEqualTo(south.expectedAssignment());
  }

  @Test
  void memberCommitsAsItGivesUpItsPartitionsAndNotAfter() {
    rig.form(north);
    var _ = south.join();
    rig.cluster.runFor(seconds(1));

    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rig.await(north.commit(7))).isEqualTo(Errors.NONE);

    rig.await(north.join());
    assertThat(rig.await(north.commit(8))).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    rig.await(north.sync());
    north.generation--;
    assertThat(rig.await(north.commit(9))).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(rig.await(north.fetch(0))).isEqualTo(7);
  }

  @Test
  void silentMemberIsRemovedAndCannotReturnUnderItsOldId() {
    rig.form(north, south);

    beatFor(north, 11);
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rig.await(south.join())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(rig.await(south.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void silentMemberExpiresWhenItsSessionEnds() {
    rig.form(north);
    rig.cluster.runFor(millis(1234));
    rig.await(north.heartbeat());

    rig.cluster.runFor(seconds(10) - millis(20));
    assertThat(rig.describe().members()).hasSize(1);
    rig.cluster.runFor(millis(20));
    assertThat(rig.describe().members()).isEmpty();
  }

  @Test
  void jumpOfTheMonotonicClockEndsNoSession() {
    rig.form(north);
    rig.cluster.runFor(seconds(5));
    rig.await(north.heartbeat());

    rig.jumpMonotonicClocks(Duration.ofDays(9));

    rig.cluster.runFor(seconds(9));
    assertThat(rig.describe().members()).hasSize(1);
    rig.cluster.runFor(seconds(1));
    assertThat(rig.describe().members()).isEmpty();
  }

  @Test
  void rebalanceGoesOnWithoutAMemberThatBeatsButNeverJoins() {
    rig.form(north);
    var joined = south.join();

    beatFor(north, 29);
    assertThat(joined).isNotDone();
    beatFor(north, 2);
    assertThat(joined).isCompletedWithValue(Errors.NONE);
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void leaderThatNeverAssignsIsRemoved() {
    var _ = north.join();
    rig.await(south.join());
    rig.cluster.runFor(seconds(1));
    ScriptedConsumer leader = north.leads() ? north : south;
    var synced = (north.leads() ? south : north).sync();

    beatFor(leader, 31);

    assertThat(synced).isCompletedWithValue(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rig.describe().members()).hasSize(1);
  }

  @Test
  void groupIsEmptyOnceItsLastMemberLeaves() {
    rig.form(north);
    assertThat(rig.await(south.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    rig.await(north.leave());

    assertThat(rig.describe().groupState()).isEqualTo("Empty");
    assertThat(rig.await(south.commit(1))).isEqualTo(Errors.NONE);
  }

  @Test
  void memberWithNoProtocolInCommonDisturbsNobody() {
    rig.form(north);
    south.protocol = "roundrobin";

    assertThat(rig.await(south.join())).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.NONE);
  }

  @Test
  void staticMemberThatRestartsKeepsItsShareAndFencesItsFormerSelf() {
    north.instance = "north";
    rig.form(north, south);
    ScriptedConsumer restarted = rig.consumer();
    restarted.instance = "north";

    rig.form(restarted);

    assertThat(restarted.assignment).isEqualTo(north.assignment);
    assertThat(rig.await(south.heartbeat())).isEqualTo(Errors.NONE);
    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  /** librdkafka does this when its session ends, and does not survive being fenced. */
  @Test
  void staticMemberThatHasDroppedItsIdIsNotFenced() {
    north.instance = "north";
    rig.form(north);
    north.via = rig.otherNodes().getFirst();
    rig.coordinator().cutPower();
    rig.cluster.runFor(seconds(2));
    north.memberId = "";

    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void staticMemberThatResendsAnOldCommitAndDropsItsIdIsNotFenced() {
    north.instance = "north";
    rig.form(north);
    north.via = rig.otherNodes().getFirst();
    rig.coordinator().cutPower();
    rig.cluster.runFor(seconds(2));
    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.NONE);
    north.memberId = "";

    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void staticMemberThatDropsItsIdAfterAHeldHeartbeatIsNotFenced() {
    north.instance = "north";
    rig.form(north);
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.NONE);
    rig.cluster.runFor(seconds(8));
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.NONE);
    north.memberId = "";

    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void staticMemberThatHasDroppedItsIdIsFencedOnceItHasBeenReplaced() {
    north.instance = "north";
    south.instance = "north";
    rig.form(north);
    rig.form(south);
    north.memberId = "";

    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void replacedStaticMemberCannotJoinOnTheConnectionOnWhichItWasFenced() {
    north.instance = "north";
    south.instance = "north";
    rig.form(north);
    rig.form(south);
    north.memberId = "";
    north.requester = new Requester(1, 0, north.via.loop().nanos(), () -> true, () -> true);
    assertThat(rig.await(north.heartbeat())).isEqualTo(Errors.FENCED_INSTANCE_ID);

    assertThat(rig.await(north.join())).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(rig.await(south.heartbeat())).isEqualTo(Errors.NONE);

    north.requester = new Requester(2, 0, north.via.loop().nanos(), () -> true, () -> true);
    assertThat(rig.await(north.join())).as("after a restart").isEqualTo(Errors.NONE);
  }

  @Test
  @KnownBug(id = "N65", failsWith = "the answer to the member that was replaced")
  void newCoordinatorFencesAReplacedStaticMemberThatHasDroppedItsId() {
    north.instance = "north";
    south.instance = "north";
    rig.form(north);
    rig.form(south);
    north.via = rig.otherNodes().getFirst();
    rig.coordinator().cutPower();
    rig.cluster.runFor(seconds(2));
    north.memberId = "";

    assertThat(rig.await(north.heartbeat()))
        .as("the answer to the member that was replaced")
        .isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  private void beatFor(ScriptedConsumer consumer, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      var _ = consumer.heartbeat();
      rig.cluster.runFor(seconds(1));
    }
  }
}
