package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.archive.TieredLog;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A search of the log for the originals of a batch's messages, which ends in the batch's answer.
 */
abstract sealed class Comparison implements LogScans.Scan
    permits RetryComparison, SpreadComparison, RenumberingComparison {
  /** The most that one publish may have read. A message that is further off is not compared. */
  static final long MAX_READ_BYTES = 256 << 20;

  final LogScans scans;
  final Replica replica;
  final PendingProduce publish;
  final ProducerTrail trail;
  final long key;
  long cursor;
  long readBytes;
  private final Outcome ifEqual;
  private final int redirects;

  Comparison(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Outcome ifEqual) {
    this.scans = scans;
    this.replica = replica;
    this.publish = publish;
    this.trail = trail;
    this.ifEqual = ifEqual;
    redirects = publish.redirects();
    key = Payload.producerKey(publish.payload());
  }

  /** Takes the batches from the cursor on. There are none if retention has passed it. */
  abstract void compare(List<ByteBuffer> payloads);

  @Override
  public final void accept(List<ByteBuffer> payloads) {
    if (payloads.isEmpty() && cursor >= tiered().startOffset()) {
      publish.refuse(Outcome.Reason.OVERLOADED); // Damage, which a peer will repair.
    } else {
      compare(payloads);
    }
  }

  /** No message differs. {@code offset} is that of the first original, or -1. */
  final void conclude(boolean areAllFound, long offset) {
    if (!areAllFound && !trail.has(publish.payload())) {
      answer(new Outcome.Used(trail.next()));
    } else if (ifEqual instanceof Outcome.Duplicate duplicate && duplicate.offset() < 0) {
      answer(new Outcome.Duplicate(offset));
    } else {
      answer(ifEqual);
    }
  }

  /**
   * What was committed before a pause may have been given up during it, and a deleted log seems to
   * have expired.
   */
  final void answer(Outcome outcome) {
    if (replica.mayCommit() && !replica.isDeleted()) {
      publish.answer(outcome);
    } else {
      publish.refuse(Outcome.Reason.NO_LEADER);
    }
  }

  @Override
  public StoredLog log() {
    return replica.log();
  }

  @Override
  public TieredLog tiered() {
    return replica.tiered();
  }

  @Override
  public long cursor() {
    return cursor;
  }

  @Override
  public long owner() {
    int user = Unstamped.user(publish.payload());
    return user == 0 ? replica.partitionId() : -user;
  }

  @Override
  public boolean isWanted() {
    return !publish.isAnswered() && publish.redirects() == redirects;
  }
}
