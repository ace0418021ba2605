package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What it costs that a replica which has lost its slot guards what may be the only copy. */
class LeavingReplicaTest {
  private static void moveTo(TieredStream stream, Integer... nodes) {
    stream.cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(stream.partitionId, List.of(nodes)))));
    stream.cluster.runFor(seconds(5));
  }

  /** Saves ten messages, which these nodes and the bucket then have. */
  private static void saveOn(TieredStream stream, Integer... nodes) {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    moveTo(stream, nodes);
    stream.publish(10);
    stream.cluster.runFor(3 * stream.bucket.intervalNanos);
    assertThat(stream.keys()).isNotEmpty();
  }

  @Test
  void aDeletedStreamWithNoMajorityLeavesAFullDiskOnceItIsErased() {
    var stream = SoundBackupTest.atProductionPace();
    Simulation cluster = stream.cluster;
    saveOn(stream, 2, 3);
    SimNode leader = stream.leader();
    cluster.followersOf(NAME).getFirst().crash();
    cluster.publish(leader, NAME, "unacknowledged");
    cluster.runFor(seconds(5));
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    cluster.runFor(seconds(30));

    leader.disk().setCapacityBytes(leader.disk().usedBytes());
    cluster.runFor(seconds(110));
    assertThat(leader.log(stream.partitionId)).isNotNull();
    Topic hidden = List.copyOf(cluster.metadata().hiddenTopics()).getFirst();
    cluster.submit(new Command.EraseHidden(hidden.id(), hidden.hiddenAt()));
    cluster.runFor(seconds(5));

    assertThat(leader.log(stream.partitionId)).isNull();
    assertThat(leader.disk().contents().keySet()).noneMatch(name -> name.contains(".set-aside-"));
  }

  @Test
  void aNodeIsNotRemovedWithTheOnlyCopyOfADeletedStream() {
    var stream =
        new TieredStream(Simulation.setup(4).archive(bucket -> bucket.graceNanos = seconds(3_600)));
    Simulation cluster = stream.cluster;
    saveOn(stream, 4);
    stream.bucket.failures = 1;
    stream.publish(1);
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    cluster.submit(new Command.DrainNode(4));
    cluster.runFor(seconds(30));
    cluster.submit(new Command.RemoveNode(4));
    cluster.runFor(seconds(5));
    if (cluster.metadata().nodes().size() == 3) {
      cluster.node(4).cutPower();
    }
    stream.bucket.heal();
    cluster.runFor(seconds(20));

    RestoreTest.undelete(stream, NAME);

    assertThat(cluster.readAll(NAME)).as("all that was saved").isEqualTo(stream.texts);
  }

  @Test
  void aReplicaIsMovedAwayAndBackThoughTheBucketFails() {
    var stream = SoundBackupTest.atProductionPace();
    saveOn(stream, 1, 2);
    stream.bucket.failures = 1;

    moveTo(stream, 3, 2);
    moveTo(stream, 1, 2);
    stream.cluster.runFor(seconds(25));

    assertThat(stream.cluster.votersOf(stream.partitionId).getFirst())
        .as("the voters after the move back")
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aReplicaThatWasCutOffAndMovedAwayUploadsNoDeletedRecords() {
    var stream = new TieredStream(4);
    Simulation cluster = stream.cluster;
    saveOn(stream, 1, 2, 4);
    cluster.cutOff(List.of(cluster.node(4)));
    moveTo(stream, 1, 2, 3);
    cluster.trimBefore(stream.partitionId, 10);
    cluster.await("the sweep", () -> stream.keys().isEmpty());

    cluster.network().heal();
    cluster.runFor(5 * stream.bucket.graceNanos);

    assertThat(stream.keys()).as("the objects of deleted records").isEmpty();
  }
}
