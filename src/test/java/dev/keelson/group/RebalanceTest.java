package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RebalanceTest {
  private final GroupCluster depot = new GroupCluster();
  private final ScriptedConsumer north = depot.reader();
  private final ScriptedConsumer south = depot.reader();

  @Test
  void membersThatStartTogetherShareTheFirstGeneration() {
    depot.form(north, south);

    assertThat(north.generation).isEqualTo(south.generation).isEqualTo(1);
    assertThat(north.leads()).isNotEqualTo(south.leads());
    assertThat(north.assignment).isEqualTo(north.expectedAssignment());
    assertThat(south.assignment).isEqualTo(south.expectedAssignment());
  }

  @Test
  void memberCommitsAsItGivesUpItsPartitionsAndNotAfter() {
    depot.form(north);
    var _ = south.join();
    depot.cluster.runFor(seconds(1));

    assertThat(depot.await(north.heartbeat())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(depot.await(north.commit(7))).isEqualTo(Errors.NONE);

    depot.await(north.join());
    assertThat(depot.await(north.commit(8))).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    depot.await(north.sync());
    north.generation--;
    assertThat(depot.await(north.commit(9))).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(depot.await(north.fetch(0))).isEqualTo(7);
  }

  @Test
  void silentMemberIsRemovedAndCannotReturnUnderItsOldId() {
    depot.form(north, south);

    beatFor(north, 11);
    assertThat(depot.await(north.heartbeat())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(depot.await(south.join())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(depot.await(south.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void rebalanceGoesOnWithoutAMemberThatBeatsButNeverJoins() {
    depot.form(north);
    var joined = south.join();

    beatFor(north, 29);
    assertThat(joined).isNotDone();
    beatFor(north, 2);
    assertThat(joined).isCompletedWithValue(Errors.NONE);
    assertThat(depot.await(north.heartbeat())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void leaderThatNeverAssignsIsRemoved() {
    var _ = north.join();
    depot.await(south.join());
    depot.cluster.runFor(seconds(1));
    ScriptedConsumer leader = north.leads() ? north : south;
    var synced = (north.leads() ? south : north).sync();

    beatFor(leader, 31);

    assertThat(synced).isCompletedWithValue(Errors.REBALANCE_IN_PROGRESS);
    assertThat(depot.describe().members()).hasSize(1);
  }

  @Test
  void groupIsEmptyOnceItsLastMemberLeaves() {
    depot.form(north);
    assertThat(depot.await(south.commit(1))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    depot.await(north.leave());

    assertThat(depot.describe().groupState()).isEqualTo("Empty");
    assertThat(depot.await(south.commit(1))).isEqualTo(Errors.NONE);
  }

  @Test
  void memberWithNoProtocolInCommonDisturbsNobody() {
    depot.form(north);
    south.protocol = "roundrobin";

    assertThat(depot.await(south.join())).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(depot.await(north.heartbeat())).isEqualTo(Errors.NONE);
  }

  @Test
  void staticMemberThatRestartsKeepsItsShareAndFencesItsFormerSelf() {
    north.instance = "north";
    depot.form(north, south);
    ScriptedConsumer restarted = depot.reader();
    restarted.instance = "north";

    depot.form(restarted);

    assertThat(restarted.assignment).isEqualTo(north.assignment);
    assertThat(depot.await(south.heartbeat())).isEqualTo(Errors.NONE);
    assertThat(depot.await(north.commit(1))).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  private void beatFor(ScriptedConsumer reader, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      var _ = reader.heartbeat();
      depot.cluster.runFor(seconds(1));
    }
  }
}
