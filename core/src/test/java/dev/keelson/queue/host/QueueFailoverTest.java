package dev.keelson.queue.host;

import static dev.keelson.cluster.metadata.QueueSetting.SHARE_DELIVERY_COUNT_LIMIT;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RECORD_LOCK_DURATION_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.queue.Acknowledgment.Kind.ACCEPT;
import static dev.keelson.queue.Acknowledgment.Kind.RELEASE;
import static dev.keelson.queue.QueueOutcome.DONE;
import static dev.keelson.queue.host.QueueRig.GROUP;
import static dev.keelson.queue.host.QueueRig.JOBS;
import static dev.keelson.queue.host.QueueRig.numbered;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Queues;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes.Job;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues while leaders change. */
class QueueFailoverTest {
  private final QueueRig rig = new QueueRig();

  @Test
  void aHandOffKeepsLocksAndTheOldLeaderForwards() {
    rig.publish("a", "b");
    rig.via = rig.leader();
    List<Job> jobs = List.of(rig.takeOne(), rig.take(rig.newSession(), 1).getFirst());

    rig.slowTheLeader();

    assertThat(rig.take(5)).isEmpty();
    rig.sayOfAll(ACCEPT, jobs);
    rig.publish("c");
    assertThat(rig.takeOne().text()).isEqualTo("c");
  }

  @Test
  void aLockEndsOnTimeThoughTheLeaderHasChanged() {
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 10_000);
    rig.publish("a");
    rig.takeOne();
    long takenNanos = rig.cluster.nanos();
    rig.cluster.runFor(seconds(5));

    rig.slowTheLeader();

    assertThat(rig.takeOne().delivery()).isEqualTo(2);
    assertThat(rig.cluster.nanos() - takenNanos).isBetween(millis(9_990), millis(10_300));
  }

  @Test
  void noAcknowledgmentWaitsLongForAFrozenDisk() {
    rig.publish(numbered(1_500));
    rig.leader().disk().freeze();
    long worstNanos = 0;

    for (int i = 0; i < 1_500; i++) {
      Job job = rig.takeOne();
      long sentNanos = rig.cluster.nanos();
      assertThat(rig.say(ACCEPT, job)).isEqualTo(DONE);
      worstNanos = Math.max(worstNanos, rig.cluster.nanos() - sentNanos);
      assertThat(job).extracting(Job::text, Job::delivery).containsExactly("job " + i, 1);
    }

    assertThat(rig.leader().disk().isFrozen()).isFalse();
    assertThat(worstNanos).isLessThan(millis(20));
  }

  @Test
  void aSessionThatEndsForANewLeaderUsesNoDeliveryButOnlySoOften() {
    rig.set(SHARE_DELIVERY_COUNT_LIMIT, 2);
    rig.publish("a");
    var deliveries = new ArrayList<Integer>();

    for (int i = 0; i < 6; i++) {
      Holder session = rig.newSession();
      rig.take(session, 1).forEach(job -> deliveries.add(job.delivery()));
      rig.close(session);
    }

    assertThat(deliveries).containsExactly(1, 1, 1, 2);
  }

  @Test
  void afterACrashTokensHoldAndTheDeadNodesSessionsEnd() {
    rig.publish("accepted", "by token", "by session");
    SimNode survivor = rig.via;
    rig.via = rig.leader();
    rig.sayOfAll(ACCEPT, rig.take(1));
    Job byToken = rig.takeOne();
    rig.take(rig.newSession(), 1);
    long crashNanos = rig.cluster.nanos();

    rig.via.cutPower();
    rig.via = survivor;

    assertThat(rig.takeOne()).extracting(Job::text, Job::delivery).containsExactly("by session", 1);
    assertThat(rig.cluster.nanos() - crashNanos).isLessThan(seconds(5));
    assertThat(rig.say(ACCEPT, byToken)).isEqualTo(DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodesSessionsEndThoughItIsBackAtOnce(boolean allRestart) {
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 600_000);
    rig.publish("by token", "by session");
    rig.via = allRestart ? rig.leader() : rig.via;
    rig.takeOne();
    rig.take(rig.newSession(), 1);
    rig.cluster.runFor(seconds(5));
    assertThat(rig.counts().held()).isEqualTo(2);

    (allRestart ? rig.cluster.nodes() : List.of(rig.via))
        .forEach(
            node -> {
              node.crash();
              node.start();
            });
    rig.cluster.awaitReady().runFor(seconds(5));

    assertThat(rig.take(5))
        .extracting(Job::text, Job::delivery)
        .containsExactly(tuple("by session", 1));
  }

  @Test
  void aDeposedLeaderHandsOutNothing() {
    rig.publish("a");
    SimNode old = rig.leader();
    old.pause();
    rig.sayOfAll(ACCEPT, List.of(rig.takeOne()));
    rig.cluster.cutOff(List.of(old));
    var got = new ArrayList<List<Job>>();

    rig.nodes.take(old, rig.request(rig.newToken(), 1, 0), got::add);
    old.resume();
    rig.cluster.runFor(seconds(10));

    assertThat(got).containsExactly(List.of());
  }

  @Test
  void anAcknowledgmentWhoseAnswerWasLostIsRecognized() {
    rig.publish("a");
    Job job = rig.takeOne();
    SimNode leader = rig.leader();
    long before = rig.cluster.history.of(rig.partition()).lastCommitted().index;
    var outcomes = new ArrayList<QueueOutcome>();
    rig.nodes.<QueueOutcome>ask(
        rig.via,
        (queues, reply) ->
            queues.acknowledge(
                GROUP, job.partitionId(), job.holder(), List.of(job.as(ACCEPT)), reply),
        new QueueOutcome.Unknown(),
        outcomes::add);

    var follower = requireNonNull(rig.via.log(rig.partition()));
    rig.cluster.runUntil(() -> follower.lastIndex() > before, seconds(1));
    rig.cluster.runFor(millis(1) / 10);
    assertThat(outcomes).isEmpty();
    leader.crash();
    rig.cluster.runFor(seconds(8));

    assertThat(outcomes).containsExactly(DONE);
  }

  @Test
  void deliveriesAreCountedThoughTheJobCrashesEveryNodeToo() {
    rig.set(SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    rig.set(SHARE_DELIVERY_COUNT_LIMIT, 3);
    rig.publish("a");

    for (int delivery = 1; delivery <= 3; delivery++) {
      assertThat(rig.takeOne().delivery()).isEqualTo(delivery);
      rig.cluster.nodes().forEach(SimNode::cutPower);
      rig.cluster.nodes().forEach(SimNode::start);
      rig.cluster.awaitReady().runFor(seconds(5));
    }

    assertThat(rig.counts()).extracting("startOffset", "dead").containsExactly(1L, 1L);
  }

  @Test
  void newReplicasGetTheWindowFromASnapshot() {
    rig.publish(numbered(6));
    rig.sayOfAll(ACCEPT, rig.take(3));
    List<Job> jobs = rig.take(2);
    rig.say(RELEASE, jobs.get(1));
    rig.cluster.trimBefore(rig.partition(), 3);
    List<Integer> fresh =
        List.of(rig.cluster.addNode().id(), rig.cluster.addNode().id(), rig.cluster.addNode().id());
    rig.cluster.awaitReady().runFor(seconds(5));

    rig.cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(rig.partition(), fresh))));
    rig.cluster.await("the move", () -> fresh.contains(rig.leader().id()));

    assertThat(rig.say(ACCEPT, jobs.get(0))).isEqualTo(DONE);
    assertThat(rig.take(5)).extracting(Job::delivery).containsExactly(2, 1);
  }

  @Test
  void aPartitionWithoutAMajorityHoldsUpNoOther() {
    var placed = List.of(List.of(1, 2, 3), List.of(1, 4, 5));
    var topic = new Command.NewTopic(JOBS, 2, 3, TopicSettings.DEFAULT, placed);
    var wide = new QueueRig(Simulation.ofNodes(5).withTopics(List.of(topic))).open(Queues.EARLIEST);
    wide.partitions().forEach(id -> wide.publishTo(id, numbered(100)));
    wide.takeOne();
    List.of(4, 5).forEach(id -> wide.cluster.node(id).pause());
    long startNanos = wide.cluster.nanos();

    for (int i = 0; i < 50; i++) {
      assertThat(wide.takeOne().partitionId()).isEqualTo(wide.partition());
    }

    assertThat(wide.cluster.nanos() - startNanos).isLessThan(seconds(3));
  }

  @Test
  void fullDisksAreNamed() {
    rig.publish("a");
    rig.cluster
        .nodes()
        .forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20)));
    rig.cluster.runFor(seconds(5));

    assertThat(rig.ask(rig.request(rig.newToken(), 1, 0)).refusals().values())
        .extracting(QueueOutcome.Refused::reason)
        .containsExactly(Reason.DISK_FULL);
    assertThat(rig.counts().waiting()).isOne();

    rig.cluster.nodes().forEach(node -> node.disk().setCapacityBytes(1L << 40));
    assertThat(rig.takeOne().delivery()).isOne();
  }
}
