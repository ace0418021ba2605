package dev.keelson.sim.clients;

import dev.keelson.core.Core;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.PartitionHistory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One attempt to publish a batch through one node, and what became of it. */
public final class Publish {
  /** An idempotent producer's number for the first record of a batch. */
  public record Sequence(long producer, int epoch, int first) {
    @Override
    public String toString() {
      return "p%d/%d#%d".formatted(producer, epoch, first);
    }
  }

  public final PartitionHistory partition;
  public final @Nullable Sequence sequence;
  public final int records;
  public int checksum;
  public int sizeBytes;
  public List<SimBatches.Message> messages = List.of();

  /** Where this very attempt is committed, or -1. */
  public long storedAt = -1;

  /** Where it committed, if a rival history has committed since. Its answer may be on its way. */
  public long storedByARivalAt = -1;

  /** How many of its producer's records were committed, in its epoch, when it was sent. */
  public int savedBefore;

  /** Whether its producer had been dropped from memory when it was sent. */
  public boolean wasDropped;

  /** Whether that producer's last batch had been deleted too. */
  public boolean wasLost;

  /** Whether its producer is like an HTTP device, and not like a Kafka client. */
  public boolean isSelfNamed;

  /** A Kafka client's retry has the time of its first attempt. */
  public long timeMillis;

  public BatchSender sender = BatchSender.NOBODY;

  /** The id of the process to which the publish was sent. */
  public long via;

  /** For a direct append by a leader, the previous append in the same leadership. */
  public @Nullable Publish appendedAfter;

  public final long id;
  public final Simulation simulation;
  private final long sentNanos;
  private @Nullable Consumer<Outcome> listener;
  private @Nullable Outcome outcome;
  private long answeredNanos;

  public Publish(
      Simulation simulation, long partitionId, @Nullable Sequence sequence, int records) {
    this.simulation = simulation;
    this.partition = simulation.history.of(partitionId);
    this.sequence = sequence;
    this.records = records;
    this.timeMillis = simulation.wallMillis();
    this.sentNanos = simulation.nanos();
    this.id = simulation.history.register(this);
  }

  /** Null until it is answered. If its node dies first, the answer is {@code Unknown}. */
  public @Nullable Outcome outcome() {
    return outcome;
  }

  public boolean isAnswered() {
    return outcome != null;
  }

  /** Whether the answer was {@code Saved} or {@code Duplicate}. */
  public boolean isSaved() {
    return outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate;
  }

  public long sentNanos() {
    return sentNanos;
  }

  /** How long the answer took, or has so far taken. */
  public long waitNanos() {
    return (outcome == null ? simulation.nanos() : answeredNanos) - sentNanos;
  }

  /** Tells {@code done} of the answer, outside any node's cycle. */
  public void whenAnswered(Consumer<Outcome> done) {
    listener = done;
    if (outcome != null) {
      tell(outcome);
    }
  }

  public void send(SimNode node, List<byte[]> values) {
    send(node, values, _ -> false);
  }

  /** {@code redirects} stands for a listener that may refuse the batch rather than forward it. */
  void send(SimNode node, List<byte[]> values, Predicate<Core> redirects) {
    ByteBuffer batch = prepare(node, values);
    long producerKey = sequence == null ? Partitions.NO_PRODUCER : sequence.producer();
    via = node.processId();
    request(
        node,
        (core, reply) -> {
          if (redirects.test(core)) {
            reply.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
          } else if (simulation.usesFrontDoor) {
            node.listener().publish(this, producerKey, batch, reply);
          } else {
            core.partitions().publish(partition.partitionId, producerKey, sender, batch, reply);
          }
        });
  }

  void append(SimNode node, LeaderHandle leadership, List<byte[]> values) {
    ByteBuffer batch = prepare(node, values);
    request(node, (_, reply) -> leadership.append(batch, reply));
  }

  private ByteBuffer prepare(SimNode node, List<byte[]> values) {
    ByteBuffer batch =
        sequence != null && isSelfNamed
            ? SimBatches.buildSelfNamed(id, timeMillis, sequence, values)
            : SimBatches.build(id, timeMillis, sequence, values);
    checksum = SimBatches.checksum(batch);
    sizeBytes = batch.remaining();
    messages = List.copyOf(SimBatches.messages(batch).values());
    simulation.history.unansweredBytes += sizeBytes;
    partition.answers.sent(this);
    node.trace(() -> "is asked to publish " + this + " to " + partition);
    return batch;
  }

  private void request(SimNode node, BiConsumer<Core, Consumer<Outcome>> call) {
    Outcome ifDead =
        node.isRunning() ? new Outcome.Unknown() : new Outcome.Refused(Outcome.Reason.NO_LEADER);
    node.request(call, ifDead, answer -> answered(node, answer));
  }

  private void answered(SimNode node, Outcome answer) {
    simulation.trace.add(node, () -> "answers " + this + " with " + answer);
    outcome = answer;
    simulation.history.unansweredBytes -= sizeBytes;
    answeredNanos = simulation.nanos();
    partition.answers.check(node, this, answer);
    tell(answer);
  }

  private void tell(Outcome answer) {
    Consumer<Outcome> told = listener;
    listener = null;
    if (told != null) {
      simulation.after(0, () -> told.accept(answer));
    }
  }

  @Override
  public String toString() {
    return "b"
        + (id - SimBatches.FIRST_ID)
        + (sequence == null ? "" : "=" + sequence + "+" + records);
  }
}
