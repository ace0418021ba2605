package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command.DeleteTopics;
import dev.keelson.cluster.Command.PutValue;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class CommittedOffsetsTest {
  private final GroupCluster rig = new GroupCluster();
  private final ScriptedConsumer consumer = rig.consumer();

  @Test
  void unsavedCommitIsNeitherAcknowledgedNorTold() {
    rig.form(consumer);
    rig.otherNodes().forEach(node -> node.disk().freeze());

    var committed = consumer.commit(7);
    var fetched = consumer.fetch(0);
    var beat = consumer.heartbeat();
    rig.cluster.runFor(seconds(3));

    assertThat(committed).isNotDone();
    assertThat(fetched).isNotDone();
    assertThat(beat).isCompletedWithValue(Errors.NONE);

    rig.cluster.nodes().forEach(node -> node.disk().thaw());
    assertThat(rig.await(committed)).isEqualTo(Errors.NONE);
    assertThat(rig.await(fetched)).isEqualTo(7);
  }

  @Test
  void groupAndOffsetsOutliveAPowerCutOfEveryNode() {
    rig.form(consumer);
    rig.await(consumer.commit(7));

    rig.cluster.nodes().forEach(SimNode::cutPower);
    rig.cluster.nodes().forEach(SimNode::start);
    rig.findCoordinator();

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(7);
    assertThat(rig.await(consumer.heartbeat())).isEqualTo(Errors.NONE);
  }

  @Test
  void offsetsOfADeletedTopicNeverApplyToItsNamesake() {
    checkThatOffsetsGoWithTheirTopic();
  }

  private void checkThatOffsetsGoWithTheirTopic() {
    rig.await(consumer.commit(7));

    var topic = requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
    rig.cluster.submit(consumer.via, new DeleteTopics(List.of(topic.id())));
    assertThat(rig.await(consumer.commit(8))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    rig.createTopic();

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(-1);
    passTime(Duration.ofHours(1));
    assertThat(rig.describe().groupState()).isEqualTo("Dead");
  }

  /** The value pauses no id, as if the topic had been created after the recovery. */
  @Test
  void pauseOfAnEarlierRecoveryKeepsNoOffsetOfADeletedTopic() {
    rig.cluster.submit(new PutValue("paused-cleanup", ByteBuffer.allocate(Long.BYTES), false));

    checkThatOffsetsGoWithTheirTopic();
  }

  /** The offsets are the partition's start, one in the middle, and its end. */
  @ParameterizedTest
  @ValueSource(longs = {10, 11, 12})
  void idleOffsetIsKeptWhileAConsumerCouldResumeAtIt(long offset) {
    deleteFirstTenMessages(0);
    rig.await(consumer.commit(offset));

    passTime(Duration.ofDays(400));

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(offset);
  }

  @Test
  void offsetsBeforeTheStartExpireAWeekAfterTheLastMemberLeaves() {
    deleteFirstTenMessages(0);
    rig.form(consumer);
    rig.await(consumer.commit(7));
    rig.skip(Duration.ofDays(30));
    rig.await(consumer.leave());

    passTime(Duration.ofDays(6));
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(7);

    passTime(Duration.ofDays(2));
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(-1);
    assertThat(rig.describe().groupState()).isEqualTo("Dead");
  }

  @Test
  void nextCoordinatorKeepsAnOffsetForAsLongAsItsCommitAsked() {
    deleteFirstTenMessages(0);
    consumer.commitVersion = 4;
    consumer.retentionMillis = Duration.ofDays(30).toMillis();
    assertThat(rig.await(consumer.commit(7))).isEqualTo(Errors.NONE);
    rig.coordinator().crash();
    rig.cluster.runFor(seconds(5));

    passTime(Duration.ofDays(29));
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);

    passTime(Duration.ofDays(2));
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(-1);
  }

  @Test
  void clocksThatJumpExpireNothingEvenAtTheNextCoordinator() {
    deleteFirstTenMessages(0);
    rig.await(consumer.commit(7));

    long yearMillis = Duration.ofDays(365).toMillis();
    rig.cluster.nodes().forEach(node -> node.loop().jumpWallClock(yearMillis));
    rig.cluster.runFor(seconds(65));
    rig.coordinator().crash();
    rig.cluster.runFor(seconds(65));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);
  }

  @Test
  void monotonicClockThatJumpsExpiresNothing() {
    deleteFirstTenMessages(0);
    rig.await(consumer.commit(7));

    rig.jumpMonotonicClocks(Duration.ofDays(8));
    rig.cluster.runFor(seconds(125));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);
  }

  @Test
  void offsetsKeepTheirAgeAtTheNextCoordinator() {
    deleteFirstTenMessages(0);
    deleteFirstTenMessages(1);
    rig.await(consumer.commit(7));
    passTime(Duration.ofDays(4));
    rig.await(consumer.commit(1, 9, ""));
    rig.coordinator().crash();
    rig.cluster.runFor(seconds(5));

    passTime(Duration.ofDays(4));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(-1);
    assertThat(rig.await(rig.consumer().fetch(1))).isEqualTo(9);
  }

  @Test
  void oversizedMetadataIsRefused() {
    var committed = consumer.commit(0, 7, "x".repeat(GroupLimits.OFFSET_METADATA_CHARS + 1));

    assertThat(rig.await(committed)).isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(-1);
  }

  private void deleteFirstTenMessages(int partition) {
    long id =
        requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC)).partitionId(partition);
    for (int i = 0; i < 12; i++) {
      new Publish(rig.cluster, id, null, 1).send(rig.cluster.leaderOf(id), List.of(new byte[1]));
    }
    rig.cluster.runFor(seconds(1));
    rig.cluster.trimBefore(id, 10);
  }

  /**
   * Allows for three walks of {@link GroupExpiry}: one finds the idle offsets, the next removes
   * them, and the last removes the group that is left with none.
   */
  private void passTime(Duration duration) {
    rig.skip(duration);
    rig.cluster.runFor(seconds(185));
  }

  @Test
  void firstGroupFormsAndCommitsWhileEveryDiskIsFull() {
    Simulation cluster = Simulation.ofNodes(3);
    for (SimNode node : cluster.nodes()) {
      node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20));
    }
    cluster.runFor(seconds(2));
    assertThat(cluster.nodes()).allMatch(node -> node.store().isFull());
    var full = new GroupCluster(cluster);
    ScriptedConsumer reader = full.consumer();

    full.form(reader);

    assertThat(full.await(reader.commit(7))).isEqualTo(Errors.NONE);
    assertThat(full.await(reader.fetch(0))).isEqualTo(7);
  }

  @Test
  void aGroupKeepsItsPlaceInAStreamThatIsDeletedAndRestored() {
    var archived =
        new GroupCluster(
            Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    ScriptedConsumer reader = archived.consumer();
    archived.await(reader.commit(7));
    var topic = requireNonNull(archived.cluster.metadata().topic(GroupCluster.TOPIC));
    archived.cluster.submit(new DeleteTopics(List.of(topic.id())));
    archived.cluster.runFor(seconds(130));

    archived.cluster.restore(
        (restores, reply) ->
            restores.restoreDeleted(Actor.KEELSON, topic.name(), topic.name(), reply));
    archived.cluster.runFor(seconds(1));

    assertThat(archived.await(reader.fetch(0))).isEqualTo(7);
  }
}
