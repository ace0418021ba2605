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
 * A producer that sends one request at a time, sleeps, retries what is long saved, and goes on as
 * it is told. A self-named one also cuts its retries differently, and now and then uses an old
 * number for a new message.
 */
final class SimDevice {
  /** What the devices of one run have in common. */
  interface Fleet {
    /** A device that waits so long has left. */
    long NEVER = -1;

    boolean isStopped();

    byte[] newValue();

    long sleepNanos();

    long backOffNanos();

    default void onAnswer(Publish publish, Outcome outcome) {}
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Message(byte[] value, long timeMillis) {}

  private final Simulation simulation;
  private final Dice dice;
  private final Fleet fleet;
  private final long partitionId;
  private final long id;
  private final int user;
  private final boolean isSelfNamed;
  private final List<Message> messages = new ArrayList<>();
  private int sequence;
  private int attempts;

  SimDevice(
      Simulation simulation,
      Dice dice,
      Fleet fleet,
      long partitionId,
      int user,
      boolean isSelfNamed) {
    this.simulation = simulation;
    this.dice = dice;
    this.fleet = fleet;
    this.partitionId = partitionId;
    this.id = simulation.newProducerId();
    this.user = user;
    this.isSelfNamed = isSelfNamed;
  }

  void send() {
    int attempt = ++attempts;
    Publish publish = attempt(sequence, false);
    publish.whenAnswered(
        outcome -> {
          if (attempt == attempts) {
            attempts++;
            answered(publish, outcome);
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

  private Publish attempt(int first, boolean changesOne) {
    int count = isSelfNamed && dice.chance(0.4) ? dice.between(2, 5) : 1;
    while (messages.size() < first + count) {
      messages.add(new Message(fleet.newValue(), simulation.wallMillis()));
    }
    var values = new ArrayList<byte[]>();
    messages.subList(first, first + count).forEach(message -> values.add(message.value));
    if (changesOne) {
      values.set(dice.below(count), fleet.newValue());
    }
    var publish = new Publish(simulation, partitionId, new Sequence(id, 0, first), count);
    publish.sender = new BatchSender(user);
    publish.isSelfNamed = isSelfNamed;
    publish.timeMillis = isSelfNamed ? publish.timeMillis : messages.get(first).timeMillis;
    publish.send(
        dice.chance(0.5) ? simulation.entranceTo(partitionId) : dice.pick(simulation.nodes()),
        values);
    return publish;
  }

  private void answered(Publish publish, Outcome outcome) {
    fleet.onAnswer(publish, outcome);
    switch (outcome) {
      case Outcome.Saved _, Outcome.Duplicate _ -> {
        // Some answers are lost, and the device retries, perhaps much later.
        sequence += dice.chance(0.7) ? publish.records : 0;
        if (dice.chance(0.2) && sequence > 0) {
          Publish old = attempt(dice.below(sequence), isSelfNamed && dice.chance(0.5));
          old.whenAnswered(answer -> fleet.onAnswer(old, answer));
        }
        later(fleet.sleepNanos(), this::send);
      }
      case Outcome.OutOfSequence(int expected) -> goOnFrom(expected);
      case Outcome.Reused(_, int next) -> goOnFrom(next);
      case Outcome.Used(int next) -> goOnFrom(next);
      case Outcome.Refused _, Outcome.Unknown _ -> later(fleet.backOffNanos(), this::send);
    }
  }

  private void goOnFrom(int number) {
    sequence = number;
    later(dice.scaled(millis(1), millis(300)), this::send);
  }

  private void later(long delayNanos, Runnable task) {
    if (delayNanos != Fleet.NEVER) {
      simulation.after(
          delayNanos,
          () -> {
            if (!fleet.isStopped()) {
              task.run();
            }
          });
    }
  }
}
