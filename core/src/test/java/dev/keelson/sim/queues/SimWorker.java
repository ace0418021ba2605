package dev.keelson.sim.queues;

import static dev.keelson.loop.Nanos.millis;

import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Take;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueWorkload.Plant;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes jobs and does what their text says. One that has a session stays with one node, as Kafka's
 * do. The others ask any node each time, as over HTTP.
 */
final class SimWorker {
  private final QueueWorkload workload;
  private final Simulation simulation;
  private final Dice dice;
  private final String group;
  private final boolean hasSession;
  private SimNode node;
  private Holder holder;
  private int unanswered;

  SimWorker(QueueWorkload workload, String group, boolean hasSession) {
    this.workload = workload;
    this.group = group;
    this.hasSession = hasSession;
    simulation = workload.simulation;
    dice = new Dice(simulation.scheduler.newRandom());
    node = workload.pickNode(dice);
    holder = workload.newHolder(hasSession ? node.id() : Holder.ANY_NODE);
  }

  boolean isAwaitingAnswers() {
    return unanswered > 0;
  }

  private void connect() {
    node = workload.pickNode(dice);
    holder = workload.newHolder(hasSession ? node.id() : Holder.ANY_NODE);
  }

  void take() {
    if (workload.isStopped()) {
      return;
    } else if (!hasSession || !node.isRunning()) {
      connect();
    }
    long askedAtNanos = simulation.nanos();
    int maxJobs = dice.pick(List.of(1, 1, 3, 20));
    boolean fillsBatch = hasSession && dice.chance(0.3);
    long waitNanos = dice.chance(0.2) ? 0 : dice.scaled(millis(1), millis(800));
    var take =
        new Take(group, holder, workload.partitionIds, maxJobs, fillsBatch, 1 << 20, waitNanos);
    if (!hasSession && dice.chance(0.05)) {
      hangUpDuring(take);
      return;
    }
    workload.nodes.take(
        node,
        take,
        jobs -> {
          if (jobs.size() > maxJobs && !fillsBatch) {
            throw new AssertionError(take + " got " + jobs);
          }
          onTaken(jobs, askedAtNanos);
        });
  }

  /** The poll may have been answered by then. */
  private void hangUpDuring(Take take) {
    long askedAtNanos = simulation.nanos();
    long afterNanos = dice.scaled(millis(1) / 10, millis(20));
    SimNode via = node;
    workload.nodes.<List<Job>>ask(
        via,
        (queues, reply) -> {
          var answered = new boolean[1];
          var poll =
              queues.take(
                  take,
                  taken -> {
                    answered[0] = true;
                    reply.accept(QueueNodes.jobsIn(taken, take.holder()));
                  });
          via.loop()
              .schedule(
                  afterNanos,
                  () -> {
                    poll.cancel();
                    if (!answered[0]) {
                      reply.accept(List.of());
                    }
                  });
        },
        List.of(),
        jobs -> onTaken(jobs, askedAtNanos));
  }

  private void onTaken(List<Job> jobs, long askedAtNanos) {
    if (workload.plant == Plant.LOSES_A_JOB && jobs.size() == 1 && dice.chance(0.05)) {
      send(jobs.getFirst(), Kind.ACCEPT, _ -> take());
      return;
    }
    for (Job job : jobs) {
      QueueChecker checker = workload.checkerOf(group, job);
      Job ended = checker.onDelivered(job, askedAtNanos, simulation.nanos());
      if (ended != null && !hasSession) {
        send(ended, Kind.ACCEPT, outcome -> checker.onLateToken(ended, outcome));
      }
    }
    if (jobs.stream().anyMatch(job -> job.text().startsWith(QueueWorkload.POISON))) {
      die(jobs);
    } else if (jobs.isEmpty()) {
      simulation.after(millis(20), this::take);
    } else {
      unanswered = jobs.size();
      jobs.forEach(job -> simulation.after(dice.scaled(millis(1), millis(40)), () -> work(job)));
    }
  }

  private void die(List<Job> jobs) {
    for (Job job : jobs) {
      workload.checkerOf(group, job).onFailing(job);
      if (workload.plant == Plant.COUNTS_NO_DEATH) {
        send(job, Kind.GIVE_BACK, _ -> {});
      }
    }
    if (hasSession && dice.chance(0.7)) {
      Holder ended = holder;
      for (long partitionId : workload.partitionIds) {
        workload.nodes.<QueueOutcome>ask(
            node,
            (queues, reply) -> queues.release(group, partitionId, ended, reply),
            new QueueOutcome.Unknown(),
            _ -> {});
      }
    }
    connect();
    simulation.after(millis(20), this::take);
  }

  private void work(Job job) {
    double luck = dice.below(100);
    if (job.text().startsWith(QueueWorkload.MALFORMED)) {
      acknowledge(job, Kind.REJECT, this::onJobEnded);
    } else if (luck < 8) {
      workload.checkerOf(group, job).onFailing(job);
      acknowledge(job, Kind.RELEASE, this::onJobEnded);
    } else if (luck < 12) {
      acknowledge(job, Kind.RENEW, () -> simulation.after(millis(300), () -> work(job)));
    } else {
      acknowledge(job, Kind.ACCEPT, this::onJobEnded);
    }
  }

  private void onJobEnded() {
    if (--unanswered == 0) {
      take();
    }
  }

  private void acknowledge(Job job, Kind kind, Runnable then) {
    boolean isForgotten =
        workload.plant == Plant.FORGETS_AN_ACCEPTANCE && kind == Kind.ACCEPT && dice.chance(0.05);
    int elections = simulation.history.of(job.partitionId()).elections();
    send(
        job,
        isForgotten ? Kind.RELEASE : kind,
        outcome -> {
          boolean isFailed =
              workload.plant == Plant.FAILS_IN_A_HAND_OFF
                  && elections != simulation.history.of(job.partitionId()).elections();
          workload
              .checkerOf(group, job)
              .onAcknowledged(
                  job, kind, isFailed ? new QueueOutcome.Unknown() : outcome, simulation.nanos());
          then.run();
        });
  }

  private void send(Job job, Kind kind, Consumer<QueueOutcome> done) {
    workload.nodes.ask(
        hasSession ? node : workload.pickNode(dice),
        (queues, reply) ->
            queues.acknowledge(
                group, job.partitionId(), job.holder(), List.of(job.as(kind)), reply),
        new QueueOutcome.Unknown(),
        done);
  }
}
