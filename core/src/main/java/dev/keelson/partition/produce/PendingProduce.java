package dev.keelson.partition.produce;

import dev.keelson.loop.Scratch;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.Fence;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A batch on its way into a partition, from when this node takes it until it is answered. */
final class PendingProduce {
  static final int ANY_EPOCH = 0;

  /** Whoever has admitted the publish, and has charged it to the budget. */
  interface Owner {
    /** The publish, or an earlier copy of it, is saved. */
    void onSaved(PendingProduce publish);

    void onNoLeader();

    /** The publish has been answered or sent back, and holds no memory any more. */
    void onEnded(PendingProduce publish);

    /** The publish was not appended, and must be routed again. {@code leader} is a hint, or -1. */
    void reroute(PendingProduce publish, int leader);
  }

  private static final ByteBuffer RELEASED = ByteBuffer.allocate(0);
  private static final int MAX_ATTEMPTS = 20;

  /** Its place among the partition's publishes on this node. */
  final long arrival;

  final long arrivedNanos;
  final Entry.Kind kind;
  final int sizeBytes;

  /** The only leader epoch in which it may be appended, or {@link #ANY_EPOCH}. */
  final int epoch;

  /** That of its sender. */
  long fence = Fence.NONE;

  private final Owner owner;

  /** Returns it to the node that forwarded it. Null if a client gave it to this node. */
  private final @Nullable IntConsumer sendBack;

  private ByteBuffer payload;
  private @Nullable Consumer<Outcome> done;
  private int redirects;

  /** Whether an earlier attempt was lost on its way, and so may have been stored. */
  private boolean perhapsStored;

  /** Whether another node has it now, and may store it. */
  private boolean forwarded;

  private int attempts;

  // It is its own link in its partition's two lists, since a deque is two more objects, both cold.
  @Nullable PendingProduce olderUnanswered;
  @Nullable PendingProduce newerUnanswered;
  @Nullable PendingProduce nextWaiting;

  /** The producer's batches in which a {@link RenumberingComparison} has found no original. */
  @Nullable ProducerTrail comparedWith;

  /** The entry that must commit before it is given {@link #answerOnCommit}. */
  long awaitedIndex;

  /** If the publish still has its payload, that must first prove equal to what is stored. */
  @Nullable Outcome answerOnCommit;

  PendingProduce(
      Owner owner,
      long arrival,
      long nowNanos,
      Entry.Kind kind,
      ByteBuffer payload,
      int epoch,
      @Nullable IntConsumer sendBack,
      Consumer<Outcome> done) {
    this.owner = owner;
    this.arrival = arrival;
    this.arrivedNanos = nowNanos;
    this.kind = kind;
    this.payload = payload;
    this.sizeBytes = ProduceBudget.bytesFor(payload);
    this.epoch = epoch;
    this.sendBack = sendBack;
    this.done = done;
  }

  ByteBuffer payload() {
    return payload;
  }

  /** How often it has been forwarded. */
  int attempts() {
    return attempts;
  }

  boolean isForwarded() {
    return forwarded;
  }

  boolean isAnswered() {
    return done == null;
  }

  /** Its payload was only lent, and the call that brought it is ending. */
  void keepPayload() {
    payload = Scratch.keep(payload);
  }

  /** The log has its own copy now. */
  void releasePayload() {
    payload = RELEASED;
  }

  void onForwarded() {
    attempts++;
    forwarded = true;
  }

  /**
   * The node to which it was forwarded has replied, or the call has failed.
   *
   * @param outcome null if that node sent the publish back
   * @param leader the node to try next, or -1
   */
  void onForwardEnded(@Nullable Outcome outcome, int leader) {
    forwarded = false;
    if (isAnswered()) {
      return;
    }
    boolean unknown = outcome instanceof Outcome.Unknown;
    // Only a batch that the leader can recognize as a duplicate may be sent again when its fate is
    // unknown.
    boolean repeatable = Payload.producerKey(payload) != Partitions.NO_PRODUCER;
    perhapsStored |= unknown;
    if (outcome != null && !(unknown && repeatable)) {
      answer(outcome);
    } else if (attempts < MAX_ATTEMPTS) {
      redirect(leader);
    } else {
      refuse(Outcome.Reason.NO_LEADER);
    }
  }

  boolean cameFromPeer() {
    return sendBack != null;
  }

  /** Only the first answer counts. */
  void answer(Outcome outcome) {
    if (outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate) {
      owner.onSaved(this);
    }
    Consumer<Outcome> waiting = finish();
    if (waiting != null) {
      waiting.accept(perhapsStored ? allowingForLostAttempt(outcome) : outcome);
    }
  }

  /**
   * The outcome is that of the last attempt. An earlier attempt may have been stored, or may yet
   * be.
   */
  private static Outcome allowingForLostAttempt(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _, Outcome.Reused _, Outcome.Unknown _ -> outcome;
      case Outcome.Duplicate duplicate -> new Outcome.Duplicate(duplicate.offset(), true);
      case Outcome.Refused _, Outcome.OutOfSequence _, Outcome.Used _ -> new Outcome.Unknown();
    };
  }

  void refuse(Outcome.Reason reason) {
    if (reason == Outcome.Reason.NO_LEADER) {
      owner.onNoLeader();
    }
    answer(new Outcome.Refused(reason));
  }

  /**
   * Stops waiting. A publish that has not been appended or forwarded never will be, and so is
   * refused.
   */
  void giveUp() {
    boolean appended = !payload.hasRemaining();
    answer(
        appended || forwarded
            ? new Outcome.Unknown()
            : new Outcome.Refused(Outcome.Reason.OVERLOADED));
  }

  /** This node will not append it. {@code leader} is the node to try next, or -1. */
  void redirect(int leader) {
    redirects++;
    if (epoch != ANY_EPOCH) {
      refuse(Outcome.Reason.NO_LEADER);
    } else if (sendBack == null) {
      owner.reroute(this, leader);
    } else if (finish() != null) {
      sendBack.accept(leader);
    }
  }

  /** What was begun for this publish before it was last sent on no longer counts. */
  int redirects() {
    return redirects;
  }

  private @Nullable Consumer<Outcome> finish() {
    Consumer<Outcome> waiting = done;
    if (waiting != null) {
      done = null;
      releasePayload();
      owner.onEnded(this);
    }
    return waiting;
  }
}
