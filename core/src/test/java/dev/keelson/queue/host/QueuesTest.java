package dev.keelson.queue.host;

import static dev.keelson.cluster.metadata.QueueSetting.SHARE_PARTITION_MAX_RECORD_LOCKS;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RECORD_LOCK_DURATION_MS;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RENEW_ACKNOWLEDGE_ENABLE;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.queue.Acknowledgment.Kind.ACCEPT;
import static dev.keelson.queue.Acknowledgment.Kind.GIVE_BACK;
import static dev.keelson.queue.Acknowledgment.Kind.RELEASE;
import static dev.keelson.queue.Acknowledgment.Kind.RENEW;
import static dev.keelson.queue.QueueOutcome.DONE;
import static dev.keelson.queue.host.QueueRig.GROUP;
import static dev.keelson.queue.host.QueueRig.JOBS;
import static dev.keelson.queue.host.QueueRig.numbered;
import static dev.keelson.queue.host.QueueRig.refused;
import static dev.keelson.queue.host.QueueRig.texts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Taking and acknowledging jobs, with no fault. */
class QueuesTest {
  private QueueRig rig = new QueueRig();

  private static QueueRig withPartitions(int count) {
    var topic = new Command.NewTopic(JOBS, count, 3, TopicSettings.DEFAULT);
    return new QueueRig(Simulation.ofNodes(3).withTopics(List.of(topic))).open(Queues.EARLIEST);
  }

  @Test
  void eachJobGoesToOneWorkerUntilItIsReleased() {
    rig.publish("a", "b", "c");
    List<Job> first = rig.take(2);
    assertThat(texts(first)).containsExactly("a", "b");
    assertThat(texts(rig.take(2))).containsExactly("c");
    assertThat(rig.take(2)).isEmpty();

    assertThat(rig.say(ACCEPT, first.get(0))).isEqualTo(DONE);
    assertThat(rig.say(RELEASE, first.get(1))).isEqualTo(DONE);

    assertThat(rig.counts())
        .extracting("startOffset", "waiting", "held")
        .containsExactly(1L, 1L, 1L);
    assertThat(rig.takeOne()).extracting(Job::text, Job::delivery).containsExactly("b", 2);
  }

  @Test
  void aHungJobHoldsUpNoOther() {
    rig.set(SHARE_PARTITION_MAX_RECORD_LOCKS, 100);
    rig.publish(numbered(400));
    Job hung = rig.takeOne();

    for (int i = 0; i < 5; i++) {
      rig.sayOfAll(ACCEPT, rig.take(500));
    }

    assertThat(rig.counts().lag()).isOne();
    assertThat(rig.say(ACCEPT, hung)).isEqualTo(DONE);
    assertThat(rig.counts()).extracting("startOffset", "oldestMillis").containsExactly(400L, -1L);
  }

  @Test
  void noMoreJobsAreOutThanThereAreLocks() {
    rig.set(SHARE_PARTITION_MAX_RECORD_LOCKS, 100);
    rig.publish(numbered(150));

    List<Job> jobs = rig.take(500);
    assertThat(jobs).hasSize(100);
    assertThat(rig.take(500)).isEmpty();
    rig.say(ACCEPT, jobs.get(50));
    assertThat(rig.take(500)).hasSize(1);
  }

  @Test
  void aWrongOrLateTokenChangesNothing() {
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    rig.publish("a", "b");
    Job late = rig.takeOne();
    rig.cluster.runFor(millis(1_200));
    Job again = rig.takeOne();
    var withAnother = List.of(again.as(ACCEPT), new Acknowledgment(1, Long.MAX_VALUE, ACCEPT));

    assertThat(rig.say(ACCEPT, late)).isEqualTo(refused(Reason.NOT_HELD));
    assertThat(rig.say(again, withAnother)).isEqualTo(refused(Reason.NOT_HELD));
    assertThat(rig.say(again, List.of(again.as(ACCEPT), again.as(RELEASE))))
        .isEqualTo(refused(Reason.MALFORMED));
    assertThat(rig.say(ACCEPT, again)).isEqualTo(DONE);
    assertThat(rig.say(RELEASE, again)).isEqualTo(refused(Reason.NOT_HELD));
  }

  @Test
  void aRenewedLockLasts() {
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    rig.publish("a");
    Job job = rig.takeOne();
    for (int i = 0; i < 4; i++) {
      rig.cluster.runFor(millis(700));
      assertThat(rig.say(RENEW, job)).isEqualTo(DONE);
    }
    rig.set(SHARE_RENEW_ACKNOWLEDGE_ENABLE, false);

    assertThat(rig.say(RENEW, job)).isEqualTo(refused(Reason.RENEWAL_IS_OFF));
    assertThat(rig.say(ACCEPT, job)).isEqualTo(DONE);
  }

  @Test
  void aJobWakesOneWaitingWorkerAtOnce() {
    rig = withPartitions(4);
    var got = new ArrayList<List<Job>>();
    for (int i = 0; i < 30; i++) {
      SimNode node = rig.cluster.node(1 + i % 3);
      rig.nodes.take(node, rig.request(rig.newToken(), 1, seconds(20)), got::add);
    }
    rig.cluster.runFor(seconds(12));

    rig.publishTo(rig.partitions().getLast(), "a");
    rig.cluster.runFor(millis(10));

    assertThat(got).singleElement().extracting(QueueRig::texts).isEqualTo(List.of("a"));
    rig.cluster.runFor(seconds(9));
    assertThat(got).hasSize(30).filteredOn(jobs -> !jobs.isEmpty()).hasSize(1);
  }

  @Test
  void aTakeWithoutAWaitFindsAllThatWasSaved() {
    rig = withPartitions(5);
    for (int round = 0; round < 3; round++) {
      assertThat(rig.take(10)).isEmpty();
      rig.partitions().forEach(id -> rig.publishTo(id, "a"));
      assertThat(rig.take(10)).hasSize(5);
    }
  }

  @Test
  void aWorkerThatHangsUpUsesNoDelivery() {
    rig.publish("a");
    for (long afterMicros = 0; afterMicros < 4_000; afterMicros += 100) {
      long afterNanos = afterMicros * 1_000;
      Take take = rig.request(rig.newToken(), 1, seconds(1));
      var got = new ArrayList<Job>();
      rig.via
          .loop()
          .execute(
              () -> {
                Queues.Poll poll =
                    rig.nodes
                        .on(rig.via)
                        .take(take, taken -> got.addAll(QueueNodes.jobsIn(taken, take.holder())));
                rig.via.loop().schedule(afterNanos, poll::cancel);
              });
      rig.cluster.runFor(millis(50));
      rig.sayOfAll(GIVE_BACK, got);
    }

    assertThat(rig.takeOne().delivery()).isOne();
  }

  @Test
  void aJobThatKillsItsWorkersTakesNoOtherWithIt() {
    rig.publish(numbered(8));
    var accepted = new ArrayList<String>();
    int deaths = 0;

    for (int i = 0; i < 20; i++) {
      rig.via = rig.leader();
      Holder session = rig.newSession();
      List<Job> jobs = rig.take(session, 100);
      if (texts(jobs).contains("job 3")) {
        deaths++;
        rig.close(session);
      } else {
        rig.sayOfAll(ACCEPT, jobs);
        accepted.addAll(texts(jobs));
      }
    }

    assertThat(deaths).isEqualTo(5);
    assertThat(accepted).hasSize(7);
    assertThat(rig.counts().dead()).isOne();
  }

  @Test
  void aTakeMayFillItsBatchOrBeCutFromIt() {
    rig.publish(numbered(1_000));
    rig.publish("next");
    Holder session = rig.newSession();

    Taken few = rig.ask(rig.request(session, 2, 0));
    Taken rest = rig.ask(new Take(GROUP, session, rig.partitions(), 2, true, 1 << 20, 0));

    assertThat(texts(QueueNodes.jobsIn(few, session))).containsExactly("job 0", "job 1");
    assertThat(few.jobs().getFirst().batches().getFirst().remaining()).isLessThan(200);
    assertThat(rest.jobs().getFirst().locked()).containsExactly(new Taken.Locked(2, 999, 1));
  }

  @Test
  void aSmallTakeIsCutFromACompressedBatchToo() {
    SimpleRecord[] records =
        Stream.of(numbered(5_000))
            .map(text -> new SimpleRecord(text.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.gzip().build(), records).buffer();
    rig.via.request(
        (core, reply) ->
            core.partitions()
                .publish(rig.partition(), Partitions.NO_PRODUCER, batch, reply::accept),
        new Object(),
        _ -> {});
    rig.takeOne();
    Holder token = rig.newToken();

    Taken few = rig.ask(rig.request(token, 2, 0));

    assertThat(texts(QueueNodes.jobsIn(few, token))).containsExactly("job 1", "job 2");
    assertThat(few.jobs().getFirst().batches().getFirst().remaining()).isLessThan(200);
  }

  @Test
  void aGroupBeginsWhereItIsOpened() {
    rig.publish("old");
    rig.cluster.runFor(seconds(5));
    long sinceMillis = rig.cluster.wallMillis() - 1_000;
    rig.publish("new");
    Take unopened = new Take("late", rig.newToken(), rig.partitions(), 1, false, 1, seconds(60));
    long startNanos = rig.cluster.nanos();

    assertThat(rig.ask(unopened).refusals().values()).containsOnly(refused(Reason.NO_QUEUE));
    assertThat(rig.cluster.nanos() - startNanos).isLessThan(millis(50));
    rig.open("late", rig.partition(), Queues.LATEST);
    rig.open("recent", rig.partition(), sinceMillis);

    List<QueueCounts> all =
        rig.nodes.await(
            rig.via,
            (queues, reply) ->
                queues.describe(
                    rig.partition(), null, found -> reply.accept(requireNonNull(found))),
            List.of());
    assertThat(all)
        .extracting(each -> each.group() + " " + each.startOffset())
        .containsExactly("dispatch 0", "late 2", "recent 1");
    rig.cluster.runFor(seconds(2));
    assertThat(rig.nodes.on(rig.leader()).ledHere())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("idleNanos")
        .isEqualTo(all);
  }

  @Test
  void movingTheStartForgetsLocksAndDeletingForgetsTheQueue() {
    rig.publish("a", "b");
    List<Job> jobs = rig.take(2);
    rig.say(ACCEPT, jobs.get(0));

    assertThat(rig.moveStart(-5)).isEqualTo(DONE);
    assertThat(rig.say(ACCEPT, jobs.get(1))).isEqualTo(refused(Reason.NOT_HELD));
    assertThat(rig.take(5)).extracting(Job::delivery).containsExactly(1, 1);

    rig.nodes.change(rig.via, (queues, reply) -> queues.delete(GROUP, rig.partition(), reply));
    assertThat(rig.nodes.describe(rig.via, rig.partition(), GROUP)).contains(List.of());
    rig.cluster.runFor(seconds(1));
    assertThat(rig.nodes.on(rig.leader()).fullness()).isZero();
  }

  @Test
  void aStartByTimePassesOverTheOlderJobsOfItsBatch() {
    long nowMillis = rig.cluster.wallMillis();
    ByteBuffer batch =
        RecordBatches.build(
            new SimpleRecord(nowMillis - 7_200_000, new byte[1]),
            new SimpleRecord(nowMillis, new byte[1]));
    rig.leader()
        .<Outcome>request(
            (core, reply) ->
                core.partitions().publish(rig.partition(), Partitions.NO_PRODUCER, batch, reply),
            new Outcome.Unknown(),
            _ -> {});
    rig.cluster.runFor(seconds(1));

    assertThat(
            rig.nodes.<OptionalLong>await(
                rig.via,
                (queues, reply) -> queues.findStart(rig.partition(), nowMillis - 3_600_000, reply),
                OptionalLong.empty()))
        .hasValue(1);
  }

  @Test
  void aResetKeepsTheCountOfExpiredJobs() {
    rig.publish("expired");
    rig.publish("kept");
    rig.cluster.trimBefore(rig.partition(), 1);
    rig.cluster.runFor(seconds(1));

    assertThat(rig.moveStart(1)).isEqualTo(DONE);

    assertThat(rig.counts().expired()).isOne();
  }

  @Test
  void aUserWhoHasFilledTheRoomLeavesTheReserveToOthersAlsoAfterARestart() {
    rig = new QueueRig(Simulation.ofNodes(3).withStream(JOBS), 400 << 10);
    for (int group = 0; group < 20; group++) {
      assertThat(openAs("eve", "eve" + group)).isEqualTo(DONE);
    }
    rig.cluster.runFor(seconds(20));
    rig.cluster.nodes().forEach(SimNode::restart);
    rig.cluster.awaitReady().runFor(seconds(3));

    assertThat(openAs("eve", "more")).isEqualTo(refused(Reason.NO_ROOM));
    assertThat(openAs("ann", "first")).isEqualTo(DONE);
  }

  private QueueOutcome openAs(String user, String group) {
    long id = rig.partition();
    return rig.nodes.change(rig.via, (queues, reply) -> queues.open(group, user, id, 0, reply));
  }

  @Test
  void aFullRoomTurnsAwayOnlyNewQueues() {
    rig = new QueueRig(Simulation.ofNodes(3).withStream(JOBS), 35 << 10).open(Queues.EARLIEST);
    assertThat(rig.open("second", rig.partition(), Queues.EARLIEST)).isEqualTo(DONE);
    rig.publish(numbered(100));

    assertThat(rig.open("third", rig.partition(), Queues.EARLIEST))
        .isEqualTo(refused(Reason.NO_ROOM));
    for (int i = 0; i < 4; i++) {
      List<Job> jobs = rig.take(500);
      assertThat(jobs).hasSizeBetween(1, QueueRoom.SURE_JOBS);
      rig.sayOfAll(ACCEPT, jobs);
    }
    assertThat(rig.counts().lag()).isZero();
  }

  @Test
  void whatIsReadAheadTurnsNoQueueAway() {
    rig = new QueueRig(Simulation.ofNodes(3).withStream(JOBS), 30 << 10).open(Queues.EARLIEST);
    rig.publish("a", "x".repeat(20_000));
    rig.nodes.take(rig.leader(), rig.request(rig.newToken(), 1, seconds(1)), _ -> {});
    rig.cluster.await(
        "a read",
        () ->
            rig.nodes.on(rig.leader()).fullness() >= 1
                || rig.nodes.on(rig.leader()).usedBytes() > 40_000);

    assertThat(rig.nodes.on(rig.leader()).fullness()).isLessThan(1);
    assertThat(rig.open("second", rig.partition(), Queues.EARLIEST)).isEqualTo(DONE);
  }

  @Test
  void abandonedTakesForNewGroupsLeaveNothingBehind() {
    var wide =
        new QueueRig(
            Simulation.ofNodes(3)
                .withTopics(List.of(new Command.NewTopic(JOBS, 100, 3, TopicSettings.DEFAULT))));
    for (int i = 0; i < 200; i++) {
      var take =
          new Take("group " + i, wide.newToken(), wide.partitions(), 1, false, 1, seconds(20));
      wide.nodes.ask(wide.via, (queues, _) -> queues.take(take, _ -> {}).cancel(), false, _ -> {});
      wide.cluster.runFor(millis(5));
      assertThat(wide.nodes.on(wide.via).usedBytes()).isLessThan(100 << 10);
    }
    assertThat(wide.nodes.on(wide.via).usedBytes()).isZero();
  }

  @Test
  void takesBeyondTheirRoomAreRefusedAndThoseOfAWorkingGroupAreNot() {
    var tight =
        new QueueRig(Simulation.ofNodes(3).withStream(JOBS), 64 << 10).open(Queues.EARLIEST);
    List<Queues.Poll> waiting = new ArrayList<>();
    for (int i = 0; i < 700; i++) {
      Take take = tight.request(tight.newToken(), 1, seconds(20));
      tight.nodes.ask(
          tight.via, (queues, _) -> waiting.add(queues.take(take, _ -> {})), false, _ -> {});
    }
    tight.cluster.runFor(seconds(1));
    var other = new Take("other", tight.newToken(), tight.partitions(), 1, false, 1, 0);

    assertThat(tight.ask(other).refusals())
        .containsValue(refused(QueueOutcome.Reason.TOO_MANY_TAKES));
    assertThat(tight.ask(tight.request(tight.newToken(), 1, 0)).refusals()).isEmpty();

    tight.nodes.ask(tight.via, (_, _) -> waiting.forEach(Queues.Poll::cancel), false, _ -> {});
    assertThat(tight.ask(other).refusals()).containsValue(refused(QueueOutcome.Reason.NO_QUEUE));
  }

  @Test
  void largeJobsForAnotherNodeAreLockedOnlyAFewAtATime() {
    Simulation roomy = Simulation.setup(3).store(node -> SimDisk.settings(node, 64 << 20)).start();
    rig = new QueueRig(roomy.withStream(JOBS)).open(Queues.EARLIEST);
    for (int i = 0; i < 40; i++) {
      rig.publish("x".repeat(500_000));
    }
    rig.cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(100)));
    var got = new ArrayList<Job>();

    for (int i = 0; i < 40; i++) {
      rig.nodes.take(rig.via, rig.request(rig.newToken(), 1, seconds(30)), got::addAll);
    }
    rig.cluster.runFor(millis(80));

    assertThat(rig.counts().held()).isBetween(1L, 17L);
    rig.cluster.runFor(seconds(30));
    assertThat(got).extracting(Job::delivery).hasSize(40).containsOnly(1);
  }

  /** Node 1 leads all. The followers of partition 0 are frozen. */
  @Test
  void largeJobsInAStalledPartitionStopNoOtherPartitionsTakes() {
    Simulation roomy = Simulation.setup(5).store(node -> SimDisk.settings(node, 64 << 20)).start();
    var placed =
        Stream.concat(Stream.of(List.of(1, 2, 3)), Stream.generate(() -> List.of(1, 4, 5)).limit(4))
            .toList();
    rig =
        new QueueRig(
                roomy.withTopics(
                    List.of(new Command.NewTopic(JOBS, 5, 3, TopicSettings.DEFAULT, placed))))
            .open(Queues.EARLIEST);
    rig.via = roomy.node(4);
    for (int i = 0; i < 20; i++) {
      rig.publish("x".repeat(500_000));
    }
    List<Long> sound = rig.partitions().subList(1, 5);
    sound.forEach(id -> rig.publishTo(id, "small"));
    List.of(2, 3).forEach(id -> roomy.node(id).disk().freeze());
    var handedOut = new ArrayList<Job>();
    for (int i = 0; i < 20; i++) {
      rig.nodes.take(
          rig.via,
          new Take(GROUP, rig.newToken(), List.of(rig.partition()), 1, false, 1, seconds(9)),
          handedOut::addAll);
    }
    roomy.runFor(seconds(1));

    assertThat(
            rig.ask(new Take(GROUP, rig.newToken(), sound, 4, false, 1 << 20, seconds(2))).jobs())
        .as("the sound partition's jobs")
        .hasSize(4);

    List.of(2, 3).forEach(id -> roomy.node(id).disk().thaw());
    roomy.runFor(seconds(10));
    assertThat(rig.counts().held()).isEqualTo(handedOut.size()).isEqualTo(20);
    assertThat(handedOut).extracting(Job::delivery).containsOnly(1);
  }

  // Kafka has had each of the bugs below.

  @Test
  void aLateOpeningErasesNoProgress() {
    rig.publish("a", "b", "c");
    rig.sayOfAll(ACCEPT, rig.take(1));
    Job held = rig.takeOne();

    rig.open(Queues.EARLIEST).open(Queues.LATEST);

    assertThat(rig.say(ACCEPT, held)).isEqualTo(DONE);
    assertThat(texts(rig.take(5))).containsExactly("c");
  }

  @Test
  void anOldSessionsEndReleasesNothingOfTheNewOne() {
    rig.publish("a");
    Holder old = rig.newSession();
    List<Job> jobs = rig.take(rig.newSession(), 1);

    rig.close(old);

    assertThat(rig.take(1)).isEmpty();
    rig.sayOfAll(ACCEPT, jobs);
  }

  @Test
  void noPartitionStarves() {
    rig = withPartitions(4);
    rig.partitions().forEach(id -> rig.publishTo(id, numbered(100)));
    var served = new ArrayList<Long>();

    for (int i = 0; i < 12; i++) {
      served.add(rig.takeOne().partitionId());
    }

    assertThat(served.subList(4, 8)).containsExactlyInAnyOrderElementsOf(rig.partitions());
  }

  @Test
  void aStartInsideABatchMakesNoOverlappingRanges() {
    rig.publish(numbered(10));
    rig.moveStart(4);
    List<Job> first = rig.take(3);
    rig.say(RELEASE, first.get(1));

    Taken taken = rig.ask(new Take(GROUP, rig.newSession(), rig.partitions(), 2, true, 1, 0));

    assertThat(taken.jobs().getFirst().locked())
        .containsExactly(new Taken.Locked(5, 5, 2), new Taken.Locked(7, 9, 1));
    assertThat(taken.jobs().getFirst().batches()).hasSize(1);
  }

  @Test
  void anAcknowledgmentMayRaceRetention() {
    rig.publish(numbered(10));
    List<Job> jobs = rig.take(3);
    rig.cluster.trimBefore(rig.partition(), 6);

    assertThat(rig.say(ACCEPT, jobs.get(0))).isEqualTo(DONE);
    rig.cluster.runFor(seconds(1));
    assertThat(rig.say(ACCEPT, jobs.get(1))).isEqualTo(DONE);
    assertThat(rig.say(RELEASE, jobs.get(2))).isEqualTo(DONE);

    assertThat(rig.takeOne().offset()).isEqualTo(6);
    assertThat(rig.counts().expired()).isEqualTo(4);
  }

  @Test
  void aWaitingTakeDoesNotBlockTheAcknowledgmentThatItNeeds() {
    rig.set(SHARE_PARTITION_MAX_RECORD_LOCKS, 100);
    rig.publish(numbered(101));
    Holder session = rig.newSession();
    List<Job> held = rig.take(session, 100);
    var got = new ArrayList<Job>();
    rig.nodes.take(rig.via, rig.request(session, 5, seconds(30)), got::addAll);
    rig.cluster.runFor(seconds(1));

    assertThat(rig.say(ACCEPT, held.getLast())).isEqualTo(DONE);
    rig.cluster.runFor(millis(10));

    assertThat(texts(got)).containsExactly("job 100");
  }
}
