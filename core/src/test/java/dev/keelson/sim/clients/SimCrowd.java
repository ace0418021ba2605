package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish.Sequence;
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
  private boolean stopped;
  private int refusals;
  private int duplicates;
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

  /** Whether devices have been refused for lack of room, been forgotten, and sent duplicates. */
  public boolean hasMetEveryAnswer() {
    return refusals > 0 && duplicates > 0 && restarts > 0;
  }

  private void arriveLater(long gapNanos) {
    later(
        dice.gap(gapNanos),
        () -> {
          if (!partitions.isEmpty()) {
            new Device().send();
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

  private final class Device {
    private final long partitionId = dice.pick(partitions);
    private final long id = simulation.newProducerId();
    private final int user = dice.below(USERS);

    /** Like librdkafka, which never numbers a message anew. */
    private final boolean keepsItsNumbers = dice.chance(0.3);

    private boolean isUnknown;
    private int sequence;
    private int attempts;

    void send() {
      int attempt = ++attempts;
      attempt(sequence, new BatchSender(user, isUnknown))
          .whenAnswered(
              outcome -> {
                if (attempt == attempts) {
                  attempts++;
                  answered(outcome);
                }
              });
      later(
          dice.scaled(millis(50), seconds(2)),
          () -> {
            if (attempt == attempts) {
              send();
            }
          });
    }

    private Publish attempt(int first, BatchSender sender) {
      var publish = new Publish(simulation, partitionId, new Sequence(id, 0, first), 1);
      publish.sender = sender;
      publish.send(
          dice.chance(0.5) ? simulation.entranceTo(partitionId) : dice.pick(simulation.nodes()),
          List.of(dice.bytes(4)));
      return publish;
    }

    private void answered(Outcome outcome) {
      duplicates += outcome instanceof Outcome.Duplicate ? 1 : 0;
      switch (outcome) {
        case Outcome.Saved _, Outcome.Duplicate _ -> {
          isUnknown = false;
          // Some answers are lost, and the device retries, perhaps much later.
          sequence += dice.chance(0.7) ? 1 : 0;
          if (dice.chance(0.1) && sequence > 0) {
            attempt(dice.below(sequence), new BatchSender(user, false));
          }
          if (dice.chance(0.9)) {
            later(dice.scaled(millis(5), 4 * keptNanos), this::send);
          }
        }
        case Outcome.OutOfSequence(int expected) -> {
          restarts += expected == 0 ? 1 : 0;
          isUnknown = keepsItsNumbers && expected == 0;
          sequence = isUnknown ? sequence : expected;
          later(dice.scaled(millis(1), millis(300)), this::send);
        }
        case Outcome.Refused _, Outcome.Unknown _ -> {
          refusals +=
              outcome.equals(new Outcome.Refused(Outcome.Reason.TOO_MANY_PRODUCERS)) ? 1 : 0;
          if (dice.chance(0.85)) {
            later(dice.scaled(millis(10), seconds(1)), this::send);
          }
        }
      }
    }
  }
}
