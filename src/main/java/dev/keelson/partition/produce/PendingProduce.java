package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A batch on its way into a partition, from when this node takes it until it is answered. */
public final class PendingProduce {
  private static final ByteBuffer RELEASED = ByteBuffer.allocate(0);
  private static final int OVERHEAD_BYTES = 256;

  final long arrival;
  final long arrivedNanos;
  final Entry.Kind kind;
  final int sizeBytes;
  ByteBuffer payload;

  /** The epoch that it may only be appended in, or 0 for any. */
  public int epoch;

  /** What to do instead if another node leads; null to route it again from here. */
  @Nullable IntConsumer sendBack;

  /** Whether an earlier attempt was lost on its way, and so may have been stored. */
  boolean perhapsStored;

  /** Whether another node has it now, and may store it. */
  boolean forwarded;

  int attempts;
  private final ProduceRouter router;
  private @Nullable Consumer<Outcome> done;

  PendingProduce(
      ProduceRouter router,
      long arrival,
      long nowNanos,
      Entry.Kind kind,
      ByteBuffer payload,
      Consumer<Outcome> done) {
    this.router = router;
    this.arrival = arrival;
    this.arrivedNanos = nowNanos;
    this.kind = kind;
    this.payload = payload;
    this.sizeBytes = payload.remaining() + OVERHEAD_BYTES;
    this.done = done;
  }

  boolean isAnswered() {
    return done == null;
  }

  /** The log has its own copy now. */
  void releasePayload() {
    payload = RELEASED;
  }

  /** Only the first answer counts. */
  void answer(Outcome outcome) {
    if (outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate) {
      router.progressed(this);
    }
    Consumer<Outcome> waiting = finish();
    if (waiting != null) {
      waiting.accept(perhapsStored ? allowingForLostAttempt(outcome) : outcome);
    }
  }

  /** The outcome is that of the last attempt. An earlier one may have been stored, or yet be. */
  private static Outcome allowingForLostAttempt(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _, Outcome.Unknown _ -> outcome;
      case Outcome.Duplicate duplicate -> new Outcome.Duplicate(duplicate.offset(), true);
      case Outcome.Refused _, Outcome.OutOfSequence _ -> new Outcome.Unknown();
    };
  }

  void refuse(Outcome.Reason reason) {
    if (reason == Outcome.Reason.NO_LEADER) {
      router.foundNoLeader();
    }
    answer(new Outcome.Refused(reason));
  }

  /** Stops waiting. What has not been appended or sent on never will be, and so is refused. */
  void giveUp() {
    boolean appended = !payload.hasRemaining();
    answer(
        appended || forwarded
            ? new Outcome.Unknown()
            : new Outcome.Refused(Outcome.Reason.OVERLOADED));
  }

  /** This node will not append it. {@code leader} is the node to try next, or -1. */
  void redirect(int leader) {
    if (epoch != 0) {
      refuse(Outcome.Reason.NO_LEADER);
    } else if (sendBack == null) {
      router.reroute(this, leader);
    } else if (finish() != null) {
      sendBack.accept(leader);
    }
  }

  private @Nullable Consumer<Outcome> finish() {
    Consumer<Outcome> waiting = done;
    if (waiting != null) {
      done = null;
      releasePayload();
      router.answered(this);
    }
    return waiting;
  }
}
