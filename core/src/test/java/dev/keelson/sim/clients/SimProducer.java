package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish.Sequence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer that pipelines, and like a stock client keeps to one node until it gets an
 * error there. It then backs off, picks a node again, and resends all that is not saved.
 */
public final class SimProducer {
  /** A batch that was saved: when it was due, and how long after that its answer came. */
  public record Timing(long dueNanos, long waitNanos) {}

  private record Batch(Sequence sequence, List<byte[]> values, long dueNanos, long timeMillis) {}

  private final Simulation simulation;
  private final long partitionId;
  private final SplittableRandom random;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Timing> timings = new ArrayList<>();
  private Supplier<SimNode> route;
  private int window = 5;
  private long backOffNanos = millis(100);
  private long timeoutNanos = seconds(30);
  private Sequence next;
  private @Nullable SimNode node;

  /** Batches before this one are saved, or were given up with their epoch. */
  private int saved;

  private int sent;

  /**
   * Counts the times that the producer has started to resend, so that an error from an earlier
   * round is ignored.
   */
  private int round;

  private int errors;
  private int loads;
  private boolean waiting;

  public SimProducer(Simulation simulation, long partitionId, long id) {
    this.simulation = simulation;
    this.partitionId = partitionId;
    this.random = simulation.scheduler.newRandom();
    this.next = new Sequence(id, 0, 0);
    this.route = () -> simulation.entranceTo(partitionId);
  }

  /** Sets how the producer picks a node. By default it finds the leader. */
  public SimProducer via(Supplier<SimNode> choice) {
    route = choice;
    return this;
  }

  /** How many batches may be unanswered at once; five by default. */
  public SimProducer window(int batchCount) {
    window = batchCount;
    return this;
  }

  /** How long it waits for an answer, and how long after an error; 30 s and 100 ms by default. */
  public SimProducer patience(long answerNanos, long afterErrorNanos) {
    timeoutNanos = answerNanos;
    backOffNanos = afterErrorNanos;
    return this;
  }

  public void send(String text) {
    send(List.of(text.getBytes(UTF_8)));
  }

  /** Sends messages at random instants, whatever the answers, until {@link #stop}. */
  public SimProducer sendSteadily(double perSecond, int messageBytes) {
    sendLater(++loads, perSecond, messageBytes);
    return this;
  }

  /** Makes no new messages. Those already made are still retried. */
  public void stop() {
    loads++;
  }

  /** Batches that are not yet known to be saved. */
  public int unsaved() {
    return batches.size() - saved;
  }

  /** How many times it has had to back off. */
  public int errors() {
    return errors;
  }

  public List<Timing> timings() {
    return Collections.unmodifiableList(timings);
  }

  public void send(List<byte[]> values) {
    batches.add(new Batch(next, values, simulation.nanos(), simulation.wallMillis()));
    next = new Sequence(next.producer(), next.epoch(), next.first() + values.size());
    pump();
  }

  /** Gives up on what is not saved, as a producer that restarts does. */
  void startNewEpoch() {
    next = new Sequence(next.producer(), next.epoch() + 1, 0);
    abandon();
  }

  public void abandon() {
    saved = batches.size();
    sent = saved;
    round++;
  }

  /** Sends some earlier batch again, as a delayed copy of a request would arrive. */
  void repeatOldBatch(SimNode via) {
    if (sent > 0) {
      int age = random.nextInt(random.nextBoolean() ? Math.min(sent, 8) : sent);
      attempt(batches.get(sent - 1 - age), via);
    }
  }

  private void sendLater(int load, double perSecond, int messageBytes) {
    simulation.after(
        (long) (random.nextExponential() * 1e9 / perSecond),
        () -> {
          if (load == loads) {
            byte[] noise = new byte[messageBytes];
            new SplittableRandom(31 * next.producer() + next.first()).nextBytes(noise);
            send(List.of(noise));
            sendLater(load, perSecond, messageBytes);
          }
        });
  }

  private void pump() {
    while (!waiting && sent < batches.size() && sent - saved < window) {
      SimNode via = node == null ? route.get() : node;
      node = via;
      if (via.isRunning() && via.core().partitions().isCongested()) {
        // A real listener would have stopped reading from this client.
        pause(millis(5), via.loop().isPaused() || random.nextInt(100) == 0 ? null : via);
        return;
      }
      int index = sent++;
      int sentInRound = round;
      Publish publish = attempt(batches.get(index), via);
      var timer = simulation.scheduler.after(timeoutNanos, () -> failed(index, sentInRound));
      publish.whenAnswered(
          outcome -> {
            timer.cancel();
            answered(index, sentInRound, outcome);
          });
    }
  }

  private Publish attempt(Batch batch, SimNode via) {
    var publish = new Publish(simulation, partitionId, batch.sequence, batch.values.size());
    publish.timeMillis = batch.timeMillis;
    publish.send(via, batch.values);
    return publish;
  }

  private void answered(int index, int sentInRound, Outcome outcome) {
    if (outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate) {
      for (; saved <= index; saved++) {
        long dueNanos = batches.get(saved).dueNanos;
        timings.add(new Timing(dueNanos, simulation.nanos() - dueNanos));
      }
      sent = Math.max(sent, saved);
      pump();
    } else {
      failed(index, sentInRound);
    }
  }

  private void failed(int index, int sentInRound) {
    if (sentInRound == round && index >= saved) {
      errors++;
      round++;
      sent = saved;
      pause(backOffNanos, null);
    }
  }

  private void pause(long nanos, @Nullable SimNode thenVia) {
    node = thenVia;
    if (!waiting) {
      waiting = true;
      simulation.after(
          nanos,
          () -> {
            waiting = false;
            pump();
          });
    }
  }
}
