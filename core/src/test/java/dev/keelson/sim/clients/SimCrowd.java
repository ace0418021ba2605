package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.Outcome;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;

/**
 * More devices than the nodes have room for. Each sends a message now and then, retries it, sleeps
 * for long enough to be forgotten, and goes on as it is told.
 */
public final class SimCrowd {
  private static final int USERS = 3;

  private final Simulation simulation;
  private final Dice dice;
  private final long keptNanos;
  private final List<Long> partitions = new ArrayList<>();
  private final Habits habits = new Habits();
  private boolean stopped;
  private int refusals;
  private int recalls;
  private int reuses;
  private int restarts;

  public SimCrowd(Simulation simulation, long arrivalGapNanos, long keptNanos) {
    this.simulation = simulation;
    this.dice = new Dice(simulation.scheduler.newRandom());
    this.keptNanos = keptNanos;
    arriveLater(arrivalGapNanos);
  }

  public void attach(long partitionId) {
    partitions.add(partitionId);
  }

  public void stop() {
    stopped = true;
  }

  /**
   * Whether devices have been refused for lack of room, been found again in the log, been refused a
   * used number, and been told to begin again.
   */
  public boolean hasMetEveryAnswer() {
    return refusals > 0 && recalls > 0 && reuses > 0 && restarts > 0;
  }

  private void arriveLater(long gapNanos) {
    later(
        dice.gap(gapNanos),
        () -> {
          if (!partitions.isEmpty()) {
            new SimDevice(
                    simulation,
                    dice,
                    habits,
                    dice.pick(partitions),
                    dice.below(USERS),
                    dice.chance(0.6))
                .send();
            trimRarely(dice.pick(partitions));
          }
          arriveLater(gapNanos);
        });
  }

  private void later(long delayNanos, Runnable task) {
    simulation.after(
        delayNanos,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  /** Only then is a producer lost for good. */
  private void trimRarely(long partitionId) {
    if (dice.chance(0.01)) {
      long endOffset = simulation.history.of(partitionId).answers.endOffset();
      simulation.trimBefore(partitionId, dice.below((int) endOffset + 1));
    }
  }

  private final class Habits implements SimDevice.Fleet {
    @Override
    public boolean isStopped() {
      return stopped;
    }

    @Override
    public byte[] newValue() {
      return dice.bytes(4);
    }

    @Override
    public long sleepNanos() {
      return dice.chance(0.9) ? dice.scaled(millis(5), 4 * keptNanos) : NEVER;
    }

    @Override
    public long backOffNanos() {
      return dice.chance(0.85) ? dice.scaled(millis(10), seconds(1)) : NEVER;
    }

    @Override
    public void onAnswer(Publish publish, Outcome outcome) {
      refusals += outcome.equals(new Outcome.Refused(Outcome.Reason.TOO_MANY_PRODUCERS)) ? 1 : 0;
      recalls += publish.wasDropped && outcome instanceof Outcome.Duplicate ? 1 : 0;
      reuses += outcome instanceof Outcome.Reused ? 1 : 0;
      restarts += outcome.equals(new Outcome.OutOfSequence(0)) ? 1 : 0;
    }
  }
}
