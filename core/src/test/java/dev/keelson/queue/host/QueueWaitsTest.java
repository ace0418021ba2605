package dev.keelson.queue.host;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Loop;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps a queue's workers from jobs that they could have. */
class QueueWaitsTest {
  private static final String JOBS = QueueRig.JOBS;

  @Test
  void locksThatTakeLongerToSaveThanTheyLastUseUpNoDelivery() {
    var rig = new QueueRig();
    rig.set(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    rig.publish("job");
    rig.cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(1_300)));
    int given = 0;
    for (int i = 0; i < 8; i++) {
      given += rig.take(1).size();
    }
    rig.cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    rig.cluster.runFor(seconds(5));

    assertThat(rig.take(1)).extracting(Job::delivery).containsExactly(given + 1);
  }

  @Test
  void aReleasedJobThatIsSlowToReadIsNotPassedOverForEver() {
    var rig = new QueueRig();
    rig.set(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    rig.publish("old");
    Job old = rig.takeOne();
    rig.cluster.nodes().forEach(SimNode::restart); // They forget what they have read.
    rig.cluster.awaitReady();
    rig.cluster.runFor(seconds(3));
    rig.cluster.nodes().forEach(node -> node.disk().setReadNanos(millis(400)));
    rig.say(Kind.RELEASE, old);

    var taken = new ArrayList<String>();
    for (int i = 0; i < 6; i++) {
      rig.publish("new");
      taken.add(rig.takeOne().text());
      rig.cluster.runFor(seconds(5));
    }

    assertThat(taken).contains("old");
  }

  @Test
  void theLastReleasesOpeningAtTheEarliestCountsNoOlderMessageAsExpired() {
    var rig = new QueueRig(Simulation.ofNodes(3).withStream(JOBS));
    rig.publish("before", "the group");
    rig.cluster.trimBefore(rig.partition(), 2);
    rig.cluster.runFor(seconds(2));
    var open =
        new QueueRequest.Change(
            QueueRig.GROUP, 1, false, new QueueRequest.Open(0, false, false, ""));
    Loop shard = rig.via.loop().loops().shardOf(rig.partition());
    int leader = rig.leader().id();
    long id = rig.partition();
    shard.execute(
        () ->
            QueueCalls.PROTOCOL.call(
                rig.via.core().rpcOf(shard), leader, id, open, seconds(2), _ -> {}));
    rig.cluster.runFor(seconds(2));

    assertThat(rig.counts()).extracting("startOffset", "expired").containsExactly(2L, 0L);
  }

  @Test
  void anUndoneRetentionGivesAQueueItsJobsBack() {
    QueueRig rig =
        queueOn(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(60)).start());
    rig.publish("waiting");
    rig.cluster.runFor(seconds(3));
    setRetention(rig, 1);
    rig.cluster.runFor(seconds(15));
    assertThat(rig.cluster.readAll(JOBS)).isEmpty();

    setRetention(rig, -1);
    rig.cluster.restore((restores, reply) -> restores.restoreExpired(streamOf(rig), reply));

    assertThat(rig.cluster.readAll(JOBS)).containsExactly("waiting");
    assertThat(takeWithinTenSeconds(rig)).as("the restored jobs").contains("waiting");
  }

  @Test
  void onlyUnfinishedJobsComeBackAndTheyKeepToTheLimitOfLocks() {
    QueueRig rig =
        queueOn(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    rig.set(QueueSetting.SHARE_PARTITION_MAX_RECORD_LOCKS, 100);
    rig.publish("released", "accepted");
    List<Job> first = rig.take(2);
    rig.say(Kind.RELEASE, first.getFirst());
    rig.say(Kind.ACCEPT, first.getLast());
    rig.publish(QueueRig.numbered(150));
    rig.cluster.runFor(seconds(3));
    setRetention(rig, 1);
    rig.cluster.runFor(seconds(15));
    setRetention(rig, -1);
    rig.publish("new");
    rig.say(Kind.ACCEPT, rig.takeOne());
    rig.cluster.nodes().forEach(SimNode::restart);
    rig.cluster.runFor(seconds(10));
    assertThat(rig.counts().waiting()).isZero();

    rig.cluster.restore((restores, reply) -> restores.restoreExpired(streamOf(rig), reply));

    assertThat(rig.counts().waiting()).isEqualTo(151);
    var done = new ArrayList<String>();
    while (rig.counts().lag() > 0) {
      var held = new ArrayList<Job>();
      for (int i = 0; i < 4; i++) {
        var holder = rig.newToken();
        held.addAll(QueueNodes.jobsIn(rig.ask(rig.request(holder, 60, seconds(1))), holder));
      }
      assertThat(held).hasSizeBetween(1, 100);
      held.forEach(job -> rig.say(Kind.ACCEPT, job));
      done.addAll(QueueRig.texts(held));
    }
    assertThat(done).hasSize(151).startsWith("released").endsWith(QueueRig.numbered(150));
  }

  @Test
  void whatWorkersSayDoesNotCountTowardsTheRetention() {
    QueueRig rig =
        queueOn(Simulation.ofNodes(3), SettingEdit.set(TopicSetting.RETENTION_BYTES, 10_000));
    rig.publish("held", "waiting");
    renewOften(rig, rig.takeOne(), 1_000);
    rig.publish("last");
    rig.cluster.runFor(seconds(10));

    assertThat(rig.cluster.readAll(JOBS))
        .as("the jobs, which are far below the limit")
        .containsExactly("held", "waiting", "last");
  }

  @Test
  void anyNumberOfDeletedStreamsLeaveRoomForAQueue() {
    Simulation lone =
        Simulation.setup(1).archive(bucket -> bucket.graceNanos = seconds(600)).start();
    lone.hidesStreams = true;
    var nodes = new QueueNodes(lone, 30 << 10);
    for (int day = 0; day < 20; day++) {
      long id = lone.withStream(JOBS + day).partitionOf(JOBS + day);
      assertThat(nodes.change(lone.node(1), (queues, reply) -> queues.open("g", id, 0, reply)))
          .as("the queue of a live stream")
          .isEqualTo(QueueOutcome.DONE);
      Topic used = requireNonNull(lone.metadata().topic(JOBS + day));
      lone.submit(new Command.DeleteTopics(List.of(used.id())));
      lone.runFor(seconds(2));
    }
  }

  @Test
  void whatWorkersSaidBeforeARestartDoesNotCountEither() {
    QueueRig rig =
        queueOn(Simulation.ofNodes(3), SettingEdit.set(TopicSetting.RETENTION_BYTES, 10_000));
    rig.publish("held");
    Job held = rig.takeOne();
    for (int i = 0; i < 8; i++) {
      rig.publish("x".repeat(800));
    }
    renewOften(rig, held, 80);
    rig.cluster.runFor(seconds(20));
    rig.cluster.nodes().forEach(SimNode::restart);
    rig.cluster.awaitReady();
    rig.publish("x".repeat(2_000));
    rig.cluster.runFor(seconds(10));

    assertThat(rig.cluster.readAll(JOBS)).hasSize(10);
  }

  @Test
  void whatWorkersSayFillsNoDiskAndAnAbsentReplicaStillCatchesUp() {
    var rig = new QueueRig();
    rig.set(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    rig.publish("held", "waiting");
    Job held = rig.takeOne();
    SimNode absent = rig.cluster.followersOf(JOBS).getLast();
    absent.crash();
    renewOften(rig, held, 2_000);
    rig.publish("last");
    rig.cluster.runFor(seconds(40));

    assertThat(requireNonNull(rig.leader().log(rig.partition())).sizeBytes()).isLessThan(50_000);

    absent.start();
    rig.cluster.runFor(seconds(10));
    rig.leader().crash();
    rig.via.restart();
    rig.cluster.runFor(seconds(10));
    assertThat(rig.cluster.readAll(JOBS)).containsExactly("held", "waiting", "last");
    assertThat(rig.say(Kind.ACCEPT, held)).isEqualTo(QueueOutcome.DONE);
    assertThat(QueueRig.texts(List.of(rig.takeOne(), rig.takeOne())))
        .containsExactly("waiting", "last");
  }

  /** If the leader fails, nothing commits until the absent voter has caught up with the other. */
  @Test
  void aFollowerKeepsTheCommandsThatABrieflyAbsentVoterLacks() {
    var rig = new QueueRig();
    rig.set(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    rig.publish("held");
    Job held = rig.takeOne();
    SimNode absent = rig.cluster.followersOf(JOBS).getLast();
    long reachedIndex = requireNonNull(absent.log(rig.partition())).lastIndex();
    absent.crash();
    renewOften(rig, held, 800);
    rig.cluster.runFor(seconds(2));

    assertThat(rig.cluster.nodes())
        .filteredOn(SimNode::isRunning)
        .extracting(node -> requireNonNull(node.log(rig.partition())).baseIndex())
        .allSatisfy(base -> assertThat(base).isLessThanOrEqualTo(reachedIndex));
  }

  @Test
  void whatWorkersSayFillsNoDiskBesideASpare() {
    var rig = new QueueRig(Simulation.ofNodes(4).withStream(JOBS)).open(Queues.EARLIEST);
    rig.set(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    rig.publish(QueueRig.numbered(200));
    List<Job> held = rig.take(200);
    List<Acknowledgment> scattered =
        held.stream().filter(job -> job.offset() % 2 == 0).map(job -> job.as(Kind.RENEW)).toList();
    SimNode slow = rig.cluster.followersOf(JOBS).getLast();
    slow.disk().freeze();
    var cover = new Cover(rig.cluster);
    cover.awaitVotersOff(slow);
    for (int i = 0; i < 1_000; i++) {
      assertThat(rig.say(held.getFirst(), scattered)).isEqualTo(QueueOutcome.DONE);
    }
    rig.cluster.runFor(seconds(60));

    assertThat(List.of(rig.leader(), cover.spareOf(JOBS)))
        .extracting(node -> requireNonNull(node.log(rig.partition())).sizeBytes())
        .allSatisfy(bytes -> assertThat(bytes).isLessThan(100_000));
    rig.leader().crash();
    rig.cluster.runFor(seconds(10));
    assertThat(rig.cluster.readAll(JOBS)).containsExactly(QueueRig.numbered(200));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingTakeFollowsANewLeaderWithinTwoSeconds(boolean isPaused) {
    var rig = new QueueRig(Simulation.ofNodes(4).withStream(JOBS)).open(Queues.EARLIEST);
    List<SimNode> replicas = rig.cluster.replicasOf(JOBS);
    rig.via =
        rig.cluster.nodes().stream()
            .filter(node -> !replicas.contains(node))
            .findFirst()
            .orElseThrow();
    var taken = new ArrayList<Job>();
    rig.nodes.take(rig.via, rig.request(rig.newToken(), 1, seconds(30)), taken::addAll);
    rig.cluster.runFor(millis(100));
    SimNode old = rig.leader();
    List<SimNode> followers = rig.cluster.followersOf(JOBS);
    if (isPaused) {
      old.pause();
    } else {
      old.host().isolate();
    }
    rig.cluster.await(
        "a new leader",
        () -> followers.stream().anyMatch(node -> node.leadership(rig.partition()) != null));
    rig.publish("job");
    rig.cluster.runFor(seconds(2));

    assertThat(taken).hasSize(1);
  }

  private static void renewOften(QueueRig rig, Job held, int times) {
    for (int i = 0; i < times; i++) {
      rig.say(Kind.RENEW, held);
      rig.cluster.runFor(millis(10));
    }
  }

  private static QueueRig queueOn(Simulation cluster, SettingEdit... edits) {
    var topic = new Command.NewTopic(JOBS, 1, 3, TopicSettings.DEFAULT.with(List.of(edits)));
    return new QueueRig(cluster.withTopics(List.of(topic))).open(Queues.EARLIEST);
  }

  private static Topic streamOf(QueueRig rig) {
    return requireNonNull(rig.cluster.metadata().topic(JOBS));
  }

  private static void setRetention(QueueRig rig, long retentionMillis) {
    var edit = SettingEdit.set(TopicSetting.RETENTION_MS, retentionMillis);
    rig.cluster.submit(new Command.AlterSettings(streamOf(rig).id(), List.of(edit)));
  }

  private static List<String> takeWithinTenSeconds(QueueRig rig) {
    var holder = rig.newToken();
    return QueueRig.texts(QueueNodes.jobsIn(rig.ask(rig.request(holder, 10, seconds(10))), holder));
  }
}
