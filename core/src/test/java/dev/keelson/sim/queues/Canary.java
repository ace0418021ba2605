package dev.keelson.sim.queues;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Take;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueWorkload.Plant;
import java.util.List;

/**
 * Requires deliveries while faults are in force. It publishes jobs through one node, and takes them
 * through the same. As long as each is saved promptly, the partition is healthy and jobs are due.
 */
public final class Canary {
  private static final String NAME = "canary";
  private static final long PROMPT_NANOS = millis(400);

  /** A take that meets a fault can wait for 3 s beyond its own wait. */
  private static final long DELIVERED_WITHIN_NANOS = seconds(5);

  private final Simulation simulation;
  private final QueueNodes nodes;
  private final Plant plant;
  private final SimNode via;
  private final long partitionId;

  /** When a job was last delivered, or a publish was last slow. */
  private long dueSinceNanos;

  private long holders;
  private boolean isStopped;

  public Canary(Simulation simulation, QueueNodes nodes, Plant plant) {
    this.simulation = simulation;
    this.nodes = nodes;
    this.plant = plant;
    via = new Dice(simulation.scheduler.newRandom()).pick(simulation.nodes());
    partitionId = simulation.withStream(NAME).partitionOf(NAME);
    nodes.set(NAME, QueueSetting.SHARE_RECORD_LOCK_DURATION_MS, 1_000);
    QueueOutcome opened =
        nodes.change(via, (queues, reply) -> queues.open(NAME, partitionId, 0, reply));
    if (!opened.equals(QueueOutcome.DONE)) {
      throw new AssertionError("the canary's queue was not opened: " + opened);
    }
    dueSinceNanos = simulation.nanos();
    publish();
    take();
  }

  public void stop() {
    isStopped = true;
  }

  private void publish() {
    var publish = new Publish(simulation, partitionId, null, 1);
    publish.send(via, List.of(new byte[1]));
    simulation.after(PROMPT_NANOS, () -> judge(publish));
  }

  private void judge(Publish publish) {
    if (isStopped) {
      return;
    } else if (!publish.isSaved()) {
      dueSinceNanos = simulation.nanos();
    } else if (simulation.nanos() - dueSinceNanos > DELIVERED_WITHIN_NANOS) {
      throw Invariant.DUE_JOBS_ARE_DELIVERED.broken(
          "s%d has saved jobs through %s for 5 s, and delivered none".formatted(partitionId, via));
    }
    publish();
  }

  private void take() {
    var holder = new Holder(++holders, Holder.ANY_NODE);
    nodes.take(
        via,
        new Take(NAME, holder, List.of(partitionId), 100, false, 1 << 20, millis(500)),
        jobs -> {
          if (!jobs.isEmpty()) {
            dueSinceNanos = simulation.nanos();
            accept(jobs, holder);
          }
          if (!isStopped && plant != Plant.STOPS_DELIVERING) {
            simulation.after(millis(20), this::take);
          }
        });
  }

  private void accept(List<Job> jobs, Holder holder) {
    List<Acknowledgment> all =
        jobs.stream().map(job -> job.as(Acknowledgment.Kind.ACCEPT)).toList();
    nodes.<QueueOutcome>ask(
        via,
        (queues, reply) -> queues.acknowledge(NAME, partitionId, holder, all, reply),
        new QueueOutcome.Unknown(),
        _ -> {});
  }
}
