package dev.keelson.sim.queues;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueNodes.Letter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Two groups of workers on one stream, some of whose jobs are rejected, or kill their workers. */
public final class QueueWorkload {
  /** A fault that is put between the nodes and their workers, to show that the checks find it. */
  public enum Plant {
    NONE,
    LOSES_A_JOB,
    LOSES_A_LETTER,
    FORGETS_AN_ACCEPTANCE,
    COUNTS_NO_DEATH,
    FAILS_IN_A_HAND_OFF,
    STOPS_DELIVERING
  }

  static final String POISON = "poison";
  static final String MALFORMED = "malformed";

  private static final String JOBS = "jobs";
  private static final String LETTERS = "dlq.jobs";
  private static final String BY_TOKEN = "web";
  private static final String BY_SESSION = "java";
  private static final List<String> GROUPS = List.of(BY_TOKEN, BY_SESSION);
  private static final int LIMIT = 3;

  public final List<Long> partitionIds;

  final Simulation simulation;
  final QueueNodes nodes;
  final Plant plant;

  private final Dice dice;
  private final Map<String, QueueChecker> checkers = new TreeMap<>();
  private final List<SimProducer> producers;
  private final List<SimWorker> workers = new ArrayList<>();
  private long holders;
  private long sent;
  private boolean isSending = true;
  private boolean isStopped;

  /** If {@code isGentle}, the faults are only slow disks, hand-offs and spares. */
  public QueueWorkload(Simulation simulation, Plant plant, boolean isGentle) {
    this.simulation = simulation;
    this.plant = plant;
    dice = new Dice(simulation.scheduler.newRandom());
    nodes = new QueueNodes(simulation, dice.chance(0.2) ? 100 << 10 : 16 << 20);
    simulation.withTopics(
        List.of(
            new Command.NewTopic(JOBS, 3, 3, TopicSettings.DEFAULT),
            new Command.NewTopic(LETTERS, 1, 3, QueueNodes.FOR_LETTERS)));
    partitionIds = requireNonNull(simulation.metadata().topic(JOBS)).partitionIds();
    GROUPS.forEach(group -> prepare(group, isGentle));
    for (int i = 0; i < 8; i++) {
      workers.add(new SimWorker(this, GROUPS.get(i % 2), GROUPS.get(i % 2).equals(BY_SESSION)));
    }
    workers.forEach(SimWorker::take);
    producers = partitionIds.stream().map(simulation::producer).toList();
    simulation.world.every(dice.scaled(millis(20), millis(150)), this::send);
    simulation.world.every(millis(1_500), this::trim);
  }

  private void prepare(String group, boolean isGentle) {
    nodes.set(group, QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, isGentle ? 8_000 : 1_000);
    nodes.set(group, QueueSetting.SHARE_DELIVERY_COUNT_LIMIT, LIMIT);
    nodes.set(group, QueueSetting.SHARE_PARTITION_MAX_RECORD_LOCKS, 100);
    nodes.set(group, QueueSetting.ERRORS_DEADLETTERQUEUE_TOPIC_NAME, LETTERS);
    nodes.set(group, QueueSetting.ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    boolean isByToken = group.equals(BY_TOKEN);
    for (long partitionId : partitionIds) {
      String name = nameOf(group, partitionId);
      checkers.put(
          name,
          new QueueChecker(name, LIMIT, isByToken ? LIMIT : 2 * LIMIT, isGentle && isByToken));
      QueueOutcome opened =
          nodes.change(
              simulation.node(1), (queues, reply) -> queues.open(group, partitionId, 0, reply));
      if (!opened.equals(QueueOutcome.DONE)) {
        throw new AssertionError(name + " was not opened: " + opened);
      }
    }
  }

  private static String nameOf(String group, long partitionId) {
    return group + " in s" + partitionId;
  }

  QueueChecker checkerOf(String group, Job job) {
    return requireNonNull(checkers.get(nameOf(group, job.partitionId())));
  }

  SimNode pickNode(Dice with) {
    return with.pick(simulation.nodes());
  }

  Holder newHolder(int node) {
    return new Holder(++holders, node);
  }

  boolean isStopped() {
    return isStopped;
  }

  private void send() {
    SimProducer producer = dice.pick(producers);
    if (isSending && producer.unsaved() < 20) {
      producer.send(Stream.generate(this::nextJob).limit(dice.between(1, 6)).toList());
    }
  }

  private byte[] nextJob() {
    String kind = dice.chance(0.01) ? POISON : dice.chance(0.03) ? MALFORMED : "good";
    return (kind + " " + ++sent).getBytes(UTF_8);
  }

  /** Retention overtakes the workers in the last partition. */
  private void trim() {
    long partitionId = partitionIds.getLast();
    long end = simulation.history.of(partitionId).answers.endOffset();
    if (isSending && end > 0) {
      simulation.trimBefore(partitionId, Math.max(0, end - dice.below(20)));
    }
  }

  /** Once the cluster is healed: waits until every job has ended, and checks how. */
  public void finish() {
    isSending = false;
    simulation.await(
        "the jobs to be saved", () -> producers.stream().allMatch(each -> each.unsaved() == 0));
    simulation.runFor(seconds(1));
    var counts = new TreeMap<String, QueueCounts>();
    for (String group : GROUPS) {
      partitionIds.forEach(id -> counts.put(nameOf(group, id), awaitNoLag(group, id)));
    }
    isStopped = true;
    simulation.await(
        "the workers' answers", () -> workers.stream().noneMatch(SimWorker::isAwaitingAnswers));
    List<Letter> letters = nodes.letters(LETTERS);
    for (String group : GROUPS) {
      for (long partitionId : partitionIds) {
        String name = nameOf(group, partitionId);
        LeaderHandle leader =
            requireNonNull(simulation.leaderOf(partitionId).leadership(partitionId));
        String partition = String.valueOf(partitionIds.indexOf(partitionId));
        requireNonNull(checkers.get(name))
            .checkEnd(
                leader.startOffset(),
                leader.endOffset(),
                requireNonNull(counts.get(name)),
                letters.stream()
                    .filter(letter -> group.equals(letter.headers().get("group")))
                    .filter(letter -> partition.equals(letter.headers().get("partition")))
                    .skip(plant == Plant.LOSES_A_LETTER ? 1 : 0)
                    .toList());
      }
    }
  }

  private QueueCounts awaitNoLag(String group, long partitionId) {
    return nodes.awaitNoLag(
        group, partitionId, dice, () -> checkers.values().forEach(QueueChecker::throwIfBroken));
  }
}
