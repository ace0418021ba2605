package dev.keelson.sim.faults;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.archive.BucketWatch;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import java.util.List;

/** Keeps deleting streams and restoring them, which their clients must see only as a pause. */
public final class MistakenDeletions {
  private final Simulation simulation;
  private final Dice dice;
  private final List<Topic> streams;
  private boolean isStopped;
  private boolean sawFullDisk;

  /** The cluster's grace must be longer than the run. */
  public MistakenDeletions(Simulation simulation) {
    this.simulation = simulation;
    simulation.hidesStreams = true;
    dice = new Dice(simulation.scheduler.newRandom());
    streams =
        simulation.metadata().topics().stream()
            .filter(topic -> !topic.settings().isReadOnly())
            .toList();
    actLater();
    simulation.world.every(
        Nanos.millis(100),
        () ->
            sawFullDisk |=
                simulation.nodes().stream()
                    .anyMatch(node -> node.isRunning() && node.store().isFull()));
  }

  private void actLater() {
    simulation.after(
        dice.gap(Nanos.millis(400)),
        () -> {
          if (!isStopped) {
            SimNode via = dice.pick(simulation.nodes());
            if (via.isRunning() && !via.metadata().hiddenTopics().isEmpty()) {
              restoreAll(via);
            } else if (dice.chance(0.4) && hasArchive(via)) {
              submit(via, new Command.DeleteTopics(List.of(dice.pick(streams).id())));
            }
            actLater();
          }
        });
  }

  /** A cluster that has never reached its bucket has no archive, and deletes for good. */
  private static boolean hasArchive(SimNode via) {
    return via.isRunning() && BucketWatch.urlIn(via.metadata()) != null;
  }

  private static void restoreAll(SimNode via) {
    for (Topic topic : List.copyOf(via.metadata().hiddenTopics())) {
      submit(via, new Command.RestoreHidden(topic.id(), topic.hiddenAt(), topic.name()));
    }
  }

  private static void submit(SimNode via, Command command) {
    via.trace(() -> "is asked for " + command);
    via.<CommandResult>request(
        (core, reply) -> core.cluster().submit(Actor.KEELSON, command, reply),
        new CommandResult.Unknown(),
        _ -> {});
  }

  public void stop() {
    isStopped = true;
  }

  /**
   * Restores what is still hidden in a healed cluster, which may be this one's successor. False if
   * a full disk has taken a stream's replicas, so that it need not be whole.
   */
  public boolean undoIn(Simulation cluster) {
    // A deletion that is still on its way is given up by then.
    long quietAtNanos = cluster.nanos() + Nanos.seconds(20);
    while (cluster.nanos() < quietAtNanos || !cluster.metadata().hiddenTopics().isEmpty()) {
      if (cluster.nanos() > quietAtNanos + Nanos.seconds(60)) {
        throw Invariant.CONVERGENCE.broken("a deleted stream cannot be restored");
      }
      cluster.nodes().stream().filter(SimNode::isRunning).forEach(MistakenDeletions::restoreAll);
      cluster.runFor(Nanos.seconds(1));
    }
    boolean areAllBack =
        streams.stream().allMatch(topic -> cluster.metadata().topic(topic.id()) != null);
    if (!areAllBack && !sawFullDisk) {
      throw Invariant.CONVERGENCE.broken("a deleted stream is gone, though no disk was full");
    }
    return areAllBack;
  }
}
