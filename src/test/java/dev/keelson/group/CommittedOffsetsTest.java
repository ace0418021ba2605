package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.DeleteTopics;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.sim.SimNode;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class CommittedOffsetsTest {
  private final GroupCluster depot = new GroupCluster();
  private final ScriptedConsumer reader = depot.reader();

  @Test
  void unsavedCommitIsNeitherAcknowledgedNorTold() {
    depot.form(reader);
    depot.otherNodes().forEach(node -> node.disk().freeze());

    var committed = reader.commit(7);
    var fetched = reader.fetch(0);
    var beat = reader.heartbeat();
    depot.cluster.runFor(seconds(3));

    assertThat(committed).isNotDone();
    assertThat(fetched).isNotDone();
    assertThat(beat).isCompletedWithValue(Errors.NONE);

    depot.cluster.nodes().forEach(node -> node.disk().thaw());
    assertThat(depot.await(committed)).isEqualTo(Errors.NONE);
    assertThat(depot.await(fetched)).isEqualTo(7);
  }

  @Test
  void groupAndOffsetsOutliveAPowerCutOfEveryNode() {
    depot.form(reader);
    depot.await(reader.commit(7));

    depot.cluster.nodes().forEach(SimNode::cutPower);
    depot.cluster.nodes().forEach(SimNode::start);
    depot.findCoordinator();

    assertThat(depot.await(reader.fetch(0))).isEqualTo(7);
    assertThat(depot.await(reader.heartbeat())).isEqualTo(Errors.NONE);
  }

  @Test
  void offsetsOfADeletedTopicNeverApplyToItsNamesake() {
    depot.await(reader.commit(7));

    var topic = requireNonNull(depot.cluster.metadata().topic(GroupCluster.TOPIC));
    depot.cluster.submit(reader.via, new DeleteTopics(List.of(topic.id())));
    assertThat(depot.await(reader.commit(8))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    depot.createTopic();

    assertThat(depot.await(reader.fetch(0))).isEqualTo(-1);
    passTime(Duration.ofHours(1));
    assertThat(depot.describe().groupState()).isEqualTo("Dead");
  }

  @Test
  void offsetsExpireAWeekAfterTheLastMemberLeaves() {
    depot.form(reader);
    depot.await(reader.commit(7));
    depot.skip(Duration.ofDays(30));
    depot.await(reader.leave());

    passTime(Duration.ofDays(6));
    assertThat(depot.await(reader.fetch(0))).isEqualTo(7);

    passTime(Duration.ofDays(2));
    assertThat(depot.await(reader.fetch(0))).isEqualTo(-1);
    assertThat(depot.describe().groupState()).isEqualTo("Dead");
  }

  @Test
  void clocksThatJumpExpireNothingEvenAtTheNextCoordinator() {
    depot.await(reader.commit(7));

    long yearMillis = Duration.ofDays(365).toMillis();
    depot.cluster.nodes().forEach(node -> node.loop().jumpWallClock(yearMillis));
    depot.cluster.runFor(seconds(65));
    depot.coordinator().crash();
    depot.cluster.runFor(seconds(65));

    assertThat(depot.await(depot.reader().fetch(0))).isEqualTo(7);
  }

  @Test
  void offsetsKeepTheirAgeAtTheNextCoordinator() {
    depot.await(reader.commit(7));
    passTime(Duration.ofDays(4));
    depot.await(reader.commit(1, 9, ""));
    depot.coordinator().crash();
    depot.cluster.runFor(seconds(5));

    passTime(Duration.ofDays(4));

    assertThat(depot.await(depot.reader().fetch(0))).isEqualTo(-1);
    assertThat(depot.await(depot.reader().fetch(1))).isEqualTo(9);
  }

  @Test
  void oversizedMetadataIsRefused() {
    var committed = reader.commit(0, 7, "x".repeat(GroupLimits.OFFSET_METADATA_CHARS + 1));

    assertThat(depot.await(committed)).isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(depot.await(reader.fetch(0))).isEqualTo(-1);
  }

  /**
   * Allows for two walks of {@link GroupExpiry}: one removes the offsets, and the next the group
   * that is left with none.
   */
  private void passTime(Duration duration) {
    depot.skip(duration);
    depot.cluster.runFor(seconds(125));
  }
}
