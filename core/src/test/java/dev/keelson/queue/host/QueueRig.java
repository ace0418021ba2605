package dev.keelson.queue.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One group's workers on the stream "jobs". Each call runs until it has its answer. */
final class QueueRig {
  static final String JOBS = "jobs";
  static final String GROUP = "dispatch";

  final Simulation cluster;
  final QueueNodes nodes;

  /** The node that the workers ask. At first it is one that does not lead. */
  SimNode via;

  private long holders;

  QueueRig() {
    this(Simulation.ofNodes(3).withStream(JOBS));
    open(Queues.EARLIEST);
  }

  QueueRig(Simulation cluster) {
    this(cluster, 16 << 20);
  }

  QueueRig(Simulation cluster, long roomBytes) {
    this.cluster = cluster;
    nodes = new QueueNodes(cluster, roomBytes);
    via = cluster.followersOf(JOBS).getFirst();
  }

  static QueueOutcome.Refused refused(QueueOutcome.Reason reason) {
    return new QueueOutcome.Refused(reason);
  }

  static String[] numbered(int count) {
    return IntStream.range(0, count).mapToObj(i -> "job " + i).toArray(String[]::new);
  }

  static List<String> texts(List<Job> jobs) {
    return jobs.stream().map(Job::text).toList();
  }

  long partition() {
    return partitions().getFirst();
  }

  List<Long> partitions() {
    return requireNonNull(cluster.metadata().topic(JOBS)).partitionIds();
  }

  SimNode leader() {
    return cluster.leaderOf(partition());
  }

  QueueRig open(long fromMillis) {
    for (long id : partitions()) {
      assertThat(open(GROUP, id, fromMillis)).isEqualTo(QueueOutcome.DONE);
    }
    return this;
  }

  QueueOutcome open(String group, long partitionId, long fromMillis) {
    return nodes.change(
        via,
        (queues, reply) ->
            queues.findStart(
                partitionId,
                fromMillis,
                start -> queues.open(group, partitionId, start.orElseThrow(), reply)));
  }

  QueueOutcome moveStart(long offset) {
    return nodes.change(
        via, (queues, reply) -> queues.moveStart(GROUP, "", partition(), offset, reply));
  }

  void set(QueueSetting setting, Object value) {
    nodes.set(GROUP, setting, value);
  }

  /** As one batch. */
  void publish(String... texts) {
    publishTo(partition(), texts);
  }

  void publishTo(long partitionId, String... texts) {
    SimProducer producer = cluster.producer(partitionId);
    producer.send(Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toList());
    cluster.await("jobs to be saved", () -> producer.unsaved() == 0);
  }

  Holder newToken() {
    return new Holder(++holders, Holder.ANY_NODE);
  }

  Holder newSession() {
    return new Holder(++holders, via.id());
  }

  Take request(Holder holder, int maxJobs, long waitNanos) {
    return new Take(GROUP, holder, partitions(), maxJobs, false, 1 << 20, waitNanos);
  }

  Taken ask(Take take) {
    return nodes.await(
        via, (queues, reply) -> queues.take(take, reply), new Taken(List.of(), Map.of()));
  }

  List<Job> take(int maxJobs) {
    return take(newToken(), maxJobs);
  }

  List<Job> take(Holder holder, int maxJobs) {
    return QueueNodes.jobsIn(ask(request(holder, maxJobs, 0)), holder);
  }

  /** Waits for a job, through an election if need be. */
  Job takeOne() {
    Holder holder = newToken();
    return QueueNodes.jobsIn(ask(request(holder, 1, 20_000_000_000L)), holder).getFirst();
  }

  QueueOutcome say(Kind kind, Job job) {
    return say(job, List.of(job.as(kind)));
  }

  QueueOutcome say(Job job, List<Acknowledgment> all) {
    return nodes.change(
        via,
        (queues, reply) -> queues.acknowledge(GROUP, job.partitionId(), job.holder(), all, reply));
  }

  void sayOfAll(Kind kind, List<Job> jobs) {
    jobs.forEach(job -> assertThat(say(kind, job)).isEqualTo(QueueOutcome.DONE));
  }

  void close(Holder session) {
    assertThat(
            nodes.change(
                via, (queues, reply) -> queues.release(GROUP, partition(), session, reply)))
        .isEqualTo(QueueOutcome.DONE);
  }

  QueueCounts counts() {
    return nodes.describe(via, partition(), GROUP).orElseThrow().getFirst();
  }

  /** Freezes the leader's disk, and runs until another node leads. */
  SimNode slowTheLeader() {
    SimNode old = leader();
    old.disk().freeze();
    cluster.await("a hand-off", () -> !leader().equals(old));
    return old;
  }
}
