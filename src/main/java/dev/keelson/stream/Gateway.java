package dev.keelson.stream;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Where the front doors meet the streams. It keeps the budget for publishes not yet answered. */
final class Gateway implements Streams {
  private static final long STUCK_AFTER_NANOS = Nanos.seconds(1);
  private static final int STUCK_AFTER_SYNCS = 4;

  final Forwarding forwarding;
  final Replays replays;
  final Laggards laggards;
  private final Replicas node;
  private final Reading reading;
  private final HeapAccount.Share unanswered;
  private final Long2ObjectHashMap<Intake> intakes = new Long2ObjectHashMap<>();
  private final List<Intake> awake = new ArrayList<>();
  private final List<Consumer<Tenure>> listeners = new ArrayList<>();
  private long savedAtNanos;
  private long newestSavedArrivedNanos;
  private long patienceNanos = STUCK_AFTER_NANOS;
  private boolean cutOff;

  Gateway(Replicas node, HeapAccount account, long budgetBytes) {
    this.node = node;
    unanswered = account.share(budgetBytes + budgetBytes / 2);
    forwarding = new Forwarding(node, this);
    replays = new Replays(node.loop);
    laggards = new Laggards(node.links, this::budgetBytes);
    reading = new Reading(node, this);
  }

  @Override
  public void publish(long stream, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    ByteBuffer payload = Payload.of(producerKey, batch);
    node.loop.runOrFail(
        () -> {
          Intake intake = intake(stream);
          Publish publish = intake.admit(Entry.Kind.DATA, payload, done);
          if (publish != null) {
            intake.route(publish);
          }
        });
  }

  @Override
  public @Nullable Tenure tenure(long stream) {
    Replica replica = node.replica(stream);
    return replica == null ? null : replica.tenure;
  }

  @Override
  public void read(
      long stream, long offset, int maxBytes, long waitNanos, Consumer<ReadResult> done) {
    var request = new Reading.Request(stream, offset, maxBytes, waitNanos);
    node.loop.runOrFail(() -> reading.atLeader(request, done));
  }

  @Override
  public boolean isCongested() {
    return unansweredBytes() >= budgetBytes();
  }

  /** The last third of the share is for what other nodes forward. */
  private long budgetBytes() {
    return unanswered.limitBytes() - unanswered.limitBytes() / 3;
  }

  boolean isNearlyFull() {
    return unansweredBytes() >= budgetBytes() - budgetBytes() / 4;
  }

  /** Doors stop reading at the budget, but other nodes cannot be made to stop forwarding. */
  boolean isOverfull() {
    return unansweredBytes() >= unanswered.limitBytes();
  }

  void progressed(Publish saved) {
    savedAtNanos = node.loop.nanos();
    newestSavedArrivedNanos = Math.max(newestSavedArrivedNanos, saved.arrivedNanos);
  }

  /**
   * Whether a stream that has saved nothing since then is getting nowhere: much later publishes
   * have overtaken it, or nothing is saved at all. Under overload every stream waits long, and
   * refusing them would only add their retries to the load.
   */
  boolean isStuckSince(long sinceNanos, long nowNanos) {
    return newestSavedArrivedNanos - sinceNanos > patienceNanos
        || nowNanos - Math.max(sinceNanos, savedAtNanos) > patienceNanos;
  }

  long unansweredBytes() {
    return unanswered.usedBytes();
  }

  void charge(long bytes) {
    unanswered.charge(bytes);
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void onTenure(Consumer<Tenure> listener) {
    listeners.add(listener);
  }

  void began(Tenure tenure) {
    listeners.forEach(listener -> listener.accept(tenure));
  }

  Intake intake(long stream) {
    Intake intake = intakes.get(stream);
    if (intake == null) {
      intake = new Intake(node, this, stream);
      intakes.put(stream, intake);
    }
    return intake;
  }

  /** Gives the intake the next tick. */
  void tickSoon(Intake intake) {
    awake.add(intake);
  }

  /** The stream's replica here is gone, so its intake goes too once it is empty. */
  void forget(long stream) {
    intake(stream).wake();
  }

  void drain(long stream) {
    Intake intake = intakes.get(stream);
    if (intake != null) {
      intake.drain();
    }
  }

  void tick(long nowNanos, boolean isCutOff) {
    long syncNanos = Math.min(node.disk().latencyNanos(), node.links.health().peersNanos());
    patienceNanos = STUCK_AFTER_NANOS + STUCK_AFTER_SYNCS * syncNanos;
    cutOff = isCutOff;
    laggards.tick();
    List<Intake> due = List.copyOf(awake);
    awake.clear();
    for (Intake intake : due) {
      intake.awake = false;
      if (intake.tick(nowNanos)) {
        intake.wake();
      } else if (!intake.awake && node.replica(intake.stream) == null) {
        intakes.remove(intake.stream, intake);
      }
    }
  }
}
