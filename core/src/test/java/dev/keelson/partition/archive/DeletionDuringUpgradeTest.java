package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.undelete;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.controller.ControllerReply;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** At feature level 6, nodes of release 0.5.0 may be running, and no stream can be hidden. */
class DeletionDuringUpgradeTest {
  private int level = 6;
  private final TieredStream stream =
      new TieredStream(
          Simulation.setup(3)
              .releases(_ -> Release.ofThisBuild("simulated").limitedTo(level))
              .archive(
                  bucket -> {
                    bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                    bucket.graceNanos = seconds(300);
                  }));
  private final Simulation cluster = stream.cluster;

  /** The bucket then has the first message, and only the nodes have the second. */
  private void deleteAsTheEarlierReleaseDoes() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    cluster.runFor(seconds(50));
    stream.publish(1);
    var submit =
        new ControllerRequest.Submit(
            1, 0, false, new Command.DeleteTopics(List.of(stream.topicId())), Actor.KEELSON, null);
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    SimNode via = cluster.node(controller.id() % 3 + 1);
    via.loop()
        .execute(
            () ->
                via.core()
                    .peers()
                    .rpc()
                    .call(
                        controller.id(),
                        Service.CONTROLLER,
                        submit.encode(),
                        seconds(1),
                        ControllerReply::decode,
                        _ -> {}));
    cluster.runFor(seconds(5));
    assertThat(cluster.metadata().placement(stream.partitionId)).isNull();
  }

  private void upgrade() {
    level = 7;
    for (SimNode node : cluster.nodes()) {
      node.restart();
      cluster.runFor(seconds(5));
    }
    cluster.submit(new Command.SetFeatureLevel(7));
    cluster.runFor(seconds(5));
  }

  private boolean isLogGone() {
    return cluster.nodes().stream().allMatch(node -> node.log(stream.partitionId) == null);
  }

  @Test
  void aStreamCanOnlyBeErased() {
    stream.publish(1);
    var ids = List.of(stream.topicId());

    assertThat(cluster.submit(new Command.DeleteTopics(ids)))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.ONLY_ERASURE)));
    cluster.submit(new Command.DeleteTopics(ids, true));
    cluster.runFor(seconds(2));

    assertThat(isLogGone()).isTrue();
  }

  @Test
  void theFilesOfAStreamThatTheEarlierReleaseDeletesStayThroughTheGrace() {
    deleteAsTheEarlierReleaseDoes();
    cluster.runFor(seconds(280));
    assertThat(cluster.nodes()).allMatch(node -> node.log(stream.partitionId) != null);

    cluster.runFor(seconds(30));

    assertThat(isLogGone()).isTrue();
  }

  @Test
  void aStreamFromBeforeTheRaiseLeavesANodeThatWasAwayWhenItWasErased() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    upgrade();
    cluster.node(3).crash();
    cluster.runFor(seconds(5));
    cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(stream.topicId()), true));
    cluster.runFor(seconds(60));

    cluster.node(3).start();
    cluster.runFor(seconds(20));

    assertThat(isLogGone()).isTrue();
    assertThat(ValueFamily.ERASED.names(cluster.metadata())).isEmpty();
  }

  @Test
  void theyLeaveAFullDisk() {
    deleteAsTheEarlierReleaseDoes();
    cluster
        .nodes()
        .forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20)));
    cluster.runFor(seconds(10));

    assertThat(isLogGone()).isTrue();
  }

  @Test
  void whatTheBucketLacksOfItComesBackInAReturnedStream() {
    deleteAsTheEarlierReleaseDoes();
    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
    upgrade();
    cluster.node(1).restart();
    cluster.runFor(seconds(5));

    var done = (RestoreResult.Done) undelete(stream, NAME);
    cluster.runFor(seconds(30));

    assertThat(done.ends()).extracting(RestoreResult.End::endOffset).containsExactly(1L);
    assertThat(new Operator(cluster).readWithReturned(NAME)).isEqualTo(stream.texts);
  }
}
