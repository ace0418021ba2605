package dev.keelson.sim.queues;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.ACCEPTED_STAYS_ACCEPTED;
import static dev.keelson.sim.checks.Invariant.EVERY_JOB_ENDS;
import static dev.keelson.sim.checks.Invariant.TRANSACTIONS_ARE_WHOLE;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueWorkload.Plant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Workers on the streams of another kind of run, which has transactions, compaction, recoveries or
 * a restore. In the end, each message that can be read must have been delivered.
 */
public final class SideQueues {
  private static final String GROUP = "side";

  private record Message(long partitionId, long offset, String text) {}

  private final Simulation simulation;
  private final QueueNodes nodes;
  private final Dice dice;
  private final Plant plant;
  private final List<Topic> streams;
  private final List<Long> partitionIds;
  private final Set<Message> delivered;
  private final Map<Message, Long> acceptedAtNanos = new HashMap<>();
  private @Nullable Message repeated;
  private long holders;

  public SideQueues(Simulation simulation, List<String> streams, Plant plant) {
    this(
        simulation,
        streams.stream().map(name -> requireNonNull(simulation.metadata().topic(name))).toList(),
        plant,
        new HashSet<>());
    nodes.set(GROUP, QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    nodes.set(GROUP, QueueSetting.SHARE_DELIVERY_COUNT_LIMIT, 25);
  }

  private SideQueues(
      Simulation simulation, List<Topic> streams, Plant plant, Set<Message> delivered) {
    this.simulation = simulation;
    this.streams = streams;
    this.plant = plant;
    this.delivered = delivered;
    dice = new Dice(simulation.scheduler.newRandom());
    nodes = new QueueNodes(simulation, 16 << 20);
    partitionIds = streams.stream().flatMap(each -> each.partitionIds().stream()).toList();
    for (int worker = 0; worker < 3; worker++) {
      simulation.after(0, this::take);
    }
  }

  public QueueNodes nodes() {
    return nodes;
  }

  /** Goes on in a cluster that was restored from this one's backup. */
  public SideQueues afterRestore(Simulation restored) {
    var next = new SideQueues(restored, streams, plant, delivered);
    next.holders = holders;
    return next;
  }

  private void take() {
    var holder = new Holder(++holders, Holder.ANY_NODE);
    long askedAtNanos = simulation.nanos();
    var take =
        new Take(
            GROUP, holder, partitionIds, dice.pick(List.of(1, 5, 50)), false, 1 << 20, millis(500));
    nodes.<Taken>ask(
        dice.pick(simulation.nodes()),
        (queues, reply) -> queues.take(take, reply),
        new Taken(List.of(), Map.of()),
        taken -> {
          taken.refusals().forEach(this::openIfMissing);
          QueueNodes.jobsIn(taken, holder).forEach(job -> work(job, askedAtNanos));
          simulation.after(millis(20), this::take);
        });
  }

  /** As the directory does, also for a queue that a recovery or a restore has lost. */
  private void openIfMissing(long partitionId, QueueOutcome.Refused refusal) {
    if (refusal.reason() == QueueOutcome.Reason.NO_QUEUE) {
      nodes.<QueueOutcome>ask(
          dice.pick(simulation.nodes()),
          (queues, reply) -> queues.open(GROUP, partitionId, 0, reply),
          refusal,
          _ -> {});
    }
  }

  private void work(Job job, long askedAtNanos) {
    var message = new Message(job.partitionId(), job.offset(), job.text());
    if (plant != Plant.LOSES_A_JOB || !dice.chance(0.05)) {
      delivered.add(message);
    }
    if (acceptedAtNanos.getOrDefault(message, Long.MAX_VALUE) < askedAtNanos) {
      repeated = message;
    }
    Kind kind = job.delivery() == 1 && dice.chance(0.1) ? Kind.RELEASE : Kind.ACCEPT;
    nodes.<QueueOutcome>ask(
        dice.pick(simulation.nodes()),
        (queues, reply) ->
            queues.acknowledge(
                GROUP, job.partitionId(), job.holder(), List.of(job.as(kind)), reply),
        new QueueOutcome.Unknown(),
        outcome -> {
          if (kind == Kind.ACCEPT && outcome.equals(QueueOutcome.DONE)) {
            acceptedAtNanos.putIfAbsent(message, simulation.nanos());
          }
        });
  }

  /**
   * Once the cluster is healed, and nothing more is published.
   *
   * @param mayHaveLost whether a recovery or a restore may have given up messages and acceptances
   */
  public void finish(boolean mayHaveLost) {
    for (Topic stream : streams) {
      for (long partitionId : stream.partitionIds()) {
        QueueCounts counts = nodes.awaitNoLag(GROUP, partitionId, dice, () -> {});
        simulation.runFor(seconds(1));
        Map<Long, String> stored = nodes.messagesOf(partitionId);
        List<Message> missed =
            stored.entrySet().stream()
                .map(each -> new Message(partitionId, each.getKey(), each.getValue()))
                .filter(each -> !delivered.contains(each))
                .toList();
        if (missed.size() > counts.dead()) {
          throw EVERY_JOB_ENDS.broken(
              "%s was never delivered, with %s".formatted(missed.getFirst(), counts));
        } else if (!mayHaveLost && !stream.settings().compacts()) {
          requireAllStored(partitionId, stored);
        }
      }
    }
    if (repeated != null && !mayHaveLost) {
      throw ACCEPTED_STAYS_ACCEPTED.broken(repeated + " was delivered after it was accepted");
    }
  }

  private void requireAllStored(long partitionId, Map<Long, String> stored) {
    Optional<Message> aborted =
        delivered.stream()
            .filter(
                each ->
                    each.partitionId == partitionId && !each.text.equals(stored.get(each.offset)))
            .findAny();
    if (aborted.isPresent()) {
      throw TRANSACTIONS_ARE_WHOLE.broken(
          aborted.orElseThrow() + " was a job, but is no committed message");
    }
  }
}
