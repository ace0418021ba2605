package dev.keelson.queue.host;

import static dev.keelson.cluster.metadata.QueueSetting.SHARE_ISOLATION_LEVEL;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RECORD_LOCK_DURATION_MS;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.queue.Acknowledgment.Kind.ACCEPT;
import static dev.keelson.queue.Acknowledgment.Kind.RELEASE;
import static dev.keelson.queue.host.QueueRig.JOBS;
import static dev.keelson.queue.host.QueueRig.numbered;
import static dev.keelson.queue.host.QueueRig.refused;
import static dev.keelson.queue.host.QueueRig.texts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues together with the other features of a stream. */
class QueueCrossingsTest {
  private QueueRig rig = new QueueRig();

  private static QueueRig with(Simulation cluster, SettingEdit... edits) {
    var topic = new Command.NewTopic(JOBS, 1, 3, TopicSettings.DEFAULT.with(List.of(edits)));
    return new QueueRig(cluster.withTopics(List.of(topic))).open(Queues.EARLIEST);
  }

  private Topic stream() {
    return requireNonNull(rig.cluster.metadata().topic(JOBS));
  }

  private void write(Transaction transaction, String text) {
    long nowMillis = rig.cluster.wallMillis();
    save(
        transaction,
        SimBatches.transactional(transaction.producerId(), (short) 0, 0, nowMillis, text));
  }

  private void end(Transaction transaction, boolean commits) {
    save(transaction, TransactionalBatches.marker(transaction, commits, rig.cluster.wallMillis()));
  }

  private void save(Transaction transaction, ByteBuffer batch) {
    var outcomes = new ArrayList<Outcome>();
    rig.via.<Outcome>request(
        (core, reply) ->
            core.partitions().publish(rig.partition(), transaction.serial(), batch, reply),
        new Outcome.Unknown(),
        outcomes::add);
    rig.cluster.await("a publish", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aGroupWaitsForATransactionAndSkipsAnAbortedOne() {
    var aborted = new Transaction(16, 0);
    var committed = new Transaction(32, 0);
    write(aborted, "aborted");
    write(committed, "committed");
    rig.publish("plain");
    end(aborted, false);
    assertThat(rig.take(5)).isEmpty();

    end(committed, true);
    List<Job> jobs = rig.take(5);
    rig.sayOfAll(ACCEPT, jobs);

    assertThat(texts(jobs)).containsExactly("committed", "plain");
    assertThat(rig.counts().lag()).isZero();
  }

  @Test
  void aGroupThatReadsUncommittedGetsEveryMessageButNoMarker() {
    rig.set(SHARE_ISOLATION_LEVEL, "read_uncommitted");
    var aborted = new Transaction(16, 0);
    write(aborted, "aborted");
    end(aborted, false);
    write(new Transaction(32, 0), "open");

    assertThat(texts(rig.take(5))).containsExactly("aborted", "open");
  }

  @Test
  void compactionFinishesTheJobsThatItRemoves() {
    rig =
        with(
            Simulation.ofNodes(3),
            SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
            SettingEdit.set(TopicSetting.SEGMENT_MS, 100),
            SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0));
    rig.publish("key:a=1", "key:b=1", "key:c=1", "key:d=1", "key:e=1");
    rig.sayOfAll(RELEASE, rig.take(2));
    rig.publish("key:d=2");
    rig.publish("key:a=2", "key:d=3");
    rig.cluster.runFor(seconds(15));
    rig.cluster.nodes().forEach(SimNode::restart);
    rig.cluster.awaitReady().runFor(seconds(5));

    // A take that has some jobs does not wait for the disk to give it more.
    var jobs = new ArrayList<Job>();
    for (int i = 0; i < 5; i++) {
      jobs.addAll(rig.take(10));
    }
    rig.sayOfAll(ACCEPT, jobs);

    assertThat(texts(jobs)).containsExactly("key:b=1", "key:c=1", "key:e=1", "key:a=2", "key:d=3");
    assertThat(rig.counts()).extracting("startOffset", "expired").containsExactly(8L, 0L);
  }

  @Test
  void jobsThatExpireAreCountedThoughNoWorkerAsks() {
    rig = with(Simulation.ofNodes(3), SettingEdit.set(TopicSetting.RETENTION_MS, 3_000));
    rig.publish(numbered(5));
    rig.sayOfAll(ACCEPT, rig.take(2));
    rig.leader().restart();

    rig.cluster.runFor(seconds(30));

    assertThat(rig.nodes.on(rig.leader()).ledHere())
        .singleElement()
        .extracting("waiting", "expired")
        .containsExactly(0L, 3L);
  }

  @Test
  void aBacklogIsServedFromTheBucket() {
    rig =
        with(
            Simulation.setup(3).archive(true).start(),
            SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, 1_000));
    for (int i = 0; i < 40; i++) {
      rig.publish(i + " " + "x".repeat(40_000));
    }
    rig.cluster.await(
        "the log to drop what the bucket has",
        () -> requireNonNull(rig.leader().log(rig.partition())).startOffset() > 20);

    for (int i = 0; i < 40; i++) {
      Job job = rig.takeOne();
      assertThat(job.text()).startsWith(i + " x");
      rig.say(ACCEPT, job);
    }
  }

  /** The first of its 40 jobs are only in the bucket, which has just failed. */
  private List<Job> holdJobsAndLoseTheBucket(int held, boolean stalls) {
    rig =
        with(
            Simulation.setup(3).archive(true).start(),
            SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, 1_000));
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    var jobs = new ArrayList<Job>();
    for (int i = 0; i < 40; i++) {
      rig.publish(i + " " + "x".repeat(40_000));
      if (i < held) {
        jobs.add(rig.takeOne());
      }
    }
    rig.cluster.await(
        "the log to drop what the bucket has",
        () ->
            rig.cluster.nodes().stream()
                .allMatch(node -> requireNonNull(node.log(rig.partition())).startOffset() > 20));
    rig.cluster.runFor(seconds(10));
    if (stalls) {
      rig.cluster.bucket().stall();
    } else {
      rig.cluster.bucket().failures = 1;
    }
    rig.cluster.nodes().forEach(SimNode::restart); // They forget what they have read.
    rig.cluster.awaitReady();
    rig.cluster.runFor(seconds(3));
    return jobs;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldJobThatTheBucketCannotGiveHoldsUpNoNewOne(boolean stalls) {
    Job old = holdJobsAndLoseTheBucket(40, stalls).getFirst();
    rig.say(RELEASE, old);
    rig.publish("new");

    assertThat(rig.takeOne().offset()).isEqualTo(40);

    rig.cluster.bucket().failures = 0;
    rig.cluster.bucket().heal();
    assertThat(rig.takeOne()).extracting(Job::offset, Job::delivery).containsExactly(0L, 2);
  }

  @Test
  void aTakeThatCannotReadItsJobsSaysSo() {
    holdJobsAndLoseTheBucket(0, false);

    Taken taken = rig.ask(rig.request(rig.newToken(), 1, seconds(5)));

    assertThat(taken.jobs()).isEmpty();
    assertThat(taken.refusals()).as("why the take got no job").isNotEmpty();
  }

  @Test
  void aDeletedStreamsQueuesLeaveRoomForOthers() {
    Simulation lone =
        Simulation.setup(1).archive(bucket -> bucket.graceNanos = seconds(600)).start();
    lone.hidesStreams = true;
    var nodes = new QueueNodes(lone, 30 << 10);
    for (int run = 0; run < 5; run++) {
      String name = "run" + run;
      long id = lone.withStream(name, 1).partitionOf(name);
      assertThat(nodes.change(lone.node(1), (queues, reply) -> queues.open("g", id, 0, reply)))
          .isEqualTo(QueueOutcome.DONE);
      lone.submit(
          new Command.DeleteTopics(List.of(requireNonNull(lone.metadata().topic(name)).id())));
      lone.runFor(seconds(2));
    }
  }

  @Test
  void aRestoreHasWhatWasAcceptedAfterTheLastPublish() {
    rig = with(Simulation.setup(3).archive(true).start());
    rig.publish("a", "b", "c");
    rig.cluster.runFor(seconds(10));
    rig.sayOfAll(ACCEPT, rig.take(2));
    rig.cluster.runFor(seconds(10));

    Simulation next = Simulation.setup(3).startInPlaceOf(rig.cluster);
    next.restore();
    rig = new QueueRig(next.awaitReady());
    rig.publish("d");

    assertThat(rig.counts().waiting()).isEqualTo(2);
    assertThat(texts(rig.take(5))).containsExactly("c", "d");
  }

  @Test
  void aRestoreHasTheQueueOfAPartitionThatHasHadNoMessage() {
    rig = with(Simulation.setup(3).archive(true).start());
    rig.cluster.runFor(seconds(10));

    Simulation next = Simulation.setup(3).startInPlaceOf(rig.cluster);
    next.restore();
    rig = new QueueRig(next.awaitReady());
    rig.publish("a");

    assertThat(texts(rig.take(5))).containsExactly("a");
  }

  @Test
  void afterARecoveryTheQueueIsAsItsSurvivorHadIt() {
    rig.publish("a", "b");
    rig.sayOfAll(ACCEPT, rig.take(1));
    SimNode survivor = rig.via;
    rig.cluster.runFor(seconds(2));
    survivor.crash();
    rig.via = rig.leader();
    rig.publish("lost");
    Job stale = rig.take(5).getLast();
    List<SimNode> lost = rig.cluster.nodes().stream().filter(SimNode::isRunning).toList();
    lost.forEach(SimNode::crash);
    survivor.start();
    rig.cluster.runFor(seconds(5));

    var operator = new Operator(rig.cluster);
    operator.recover(survivor);
    lost.forEach(SimNode::start);
    operator.awaitWhole();
    rig.publish("new");

    assertThat(rig.say(ACCEPT, stale)).isEqualTo(refused(Reason.NOT_HELD));
    assertThat(rig.counts().waiting()).isEqualTo(2);
    assertThat(texts(rig.take(5))).containsExactly("b", "new");
    assertThat(rig.counts().expired()).isZero();
  }

  @Test
  void anAddedPartitionHasNoQueueUntilItIsOpened() {
    rig.cluster.submit(new Command.AddPartitions(stream().id(), 2));
    rig.cluster.runFor(seconds(2));
    long added = rig.partitions().getLast();
    rig.publishTo(added, "a");

    assertThat(rig.ask(rig.request(rig.newToken(), 1, seconds(9))).refusals())
        .containsOnlyKeys(added);
    rig.open(Queues.EARLIEST);
    assertThat(texts(rig.take(1))).containsExactly("a");
  }

  @Test
  void aStreamThatIsMadeAgainHasANewQueue() {
    rig.publish("old");
    Job old = rig.takeOne();
    rig.cluster.submit(new Command.DeleteTopics(List.of(stream().id())));
    rig.cluster.runFor(seconds(10));
    rig.cluster.withStream(JOBS);
    rig.publish("new");
    rig.open(Queues.EARLIEST);

    assertThat(rig.say(ACCEPT, old)).isEqualTo(refused(Reason.NO_LEADER));
    assertThat(rig.counts()).extracting("waiting", "expired").containsExactly(1L, 0L);
    assertThat(texts(rig.take(5))).containsExactly("new");
  }

  @Test
  void aHiddenStreamComesBackWithItsQueue() {
    rig = with(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    rig.cluster.hidesStreams = true;
    rig.publish("a", "b");
    rig.sayOfAll(ACCEPT, rig.take(1));
    rig.cluster.runFor(seconds(3));
    Take take = rig.request(rig.newToken(), 1, 0);
    rig.cluster.submit(new Command.DeleteTopics(List.of(stream().id())));
    rig.cluster.runFor(seconds(5));
    assertThat(rig.ask(take).jobs()).isEmpty();
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.nodes.on(node).ledHere().isEmpty());

    Topic hidden = rig.cluster.metadata().hiddenTopics().iterator().next();
    rig.cluster.submit(new Command.RestoreHidden(hidden.id(), hidden.hiddenAt(), JOBS));
    rig.cluster.runFor(seconds(3));

    assertThat(texts(rig.take(5))).containsExactly("b");
  }
}
