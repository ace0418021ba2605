package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.partition.state.QuestionCodec;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Answers a batch whose first numbers are used, by comparing it with the messages in the log that
 * have those numbers. Some producers use a number twice, so only equal content shows a retry.
 *
 * <p>A producer's numbers rise with their offsets. So the first message is found by probing back
 * from the highest offset that it can have, and the others by reading on from there.
 */
final class RetryComparison extends Comparison {
  /** So few offsets are read through, and not probed. */
  private static final int NEAR = 16;

  private final int first;
  private final int end;
  private long[] digests = {};

  /** The number to compare next. Its message, if that is left, is from `low` to `high`. */
  private int sequence;

  private long low;
  private long high;

  /** The producer has no batch from `probe` up to `cursor`. */
  private long probe;

  private long stride;
  private int equal;

  private RetryComparison(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Outcome ifEqual) {
    super(scans, replica, publish, trail, ifEqual);
    first = Payload.sequence(publish.payload());
    end = (int) Math.min(trail.next(), (long) first + Payload.records(publish.payload()));
  }

  /** Answers the publish, with {@code ifEqual} if each of its used numbers has the same content. */
  static void start(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Outcome ifEqual) {
    ByteBuffer sent = publish.payload();
    // A producer's first offset is known only for as long as its numbers have had no gap.
    if (Unstamped.spread(sent) > 1
        && (trail.firstOffset() < 0
            || Unstamped.firstNumber(sent) != Payload.sequence(sent)
            || QuestionCodec.questionIn(sent) != null)) {
      scans.request(new SpreadComparison(scans, replica, publish, trail, ifEqual));
      return;
    }
    var comparison = new RetryComparison(scans, replica, publish, trail, ifEqual);
    comparison.seek(comparison.first, replica.tiered().startOffset());
    comparison.chooseProbe();
    comparison.goOn();
  }

  /** Goes on to the first message from this number on that can be at {@code offset} or later. */
  private void seek(int number, long offset) {
    sequence = number;
    while (sequence < end && trail.latestOffsetOf(sequence) < offset) {
      sequence++;
    }
    if (sequence < end) {
      low = Math.max(offset, trail.earliestOffsetOf(sequence));
      high = trail.latestOffsetOf(sequence);
      probe = low;
      cursor = low;
    }
  }

  private void chooseProbe() {
    probe = high - low < NEAR ? low : Math.max(high - stride, (low + high) >>> 1);
    cursor = probe;
    stride = Math.min(4 * stride + NEAR, Math.max(0, high - low));
  }

  private void goOn() {
    if (sequence < end && readBytes < MAX_READ_BYTES) {
      scans.request(this);
    } else {
      conclude(equal > 0 && equal == end - first, trail.offsetOf(first));
    }
  }

  @Override
  void compare(List<ByteBuffer> payloads) {
    try {
      if (!take(payloads)) {
        answer(new Outcome.Reused(sequence, trail.next()));
        return;
      }
    } catch (IOException e) {
      sequence = end; // Records that cannot be read cannot be compared.
    }
    if (sequence < end) {
      narrow();
    }
    goOn();
  }

  /** False if the message with the number {@link #sequence} differs. */
  private boolean take(List<ByteBuffer> payloads) throws IOException {
    for (ByteBuffer stored : payloads) {
      readBytes += stored.remaining();
      long offset = Payload.baseOffset(stored);
      int records = Payload.records(stored);
      if (sequence >= end || offset > high || offset + records <= cursor) {
        continue;
      }
      cursor = offset + records;
      if (!Payload.isOf(key, stored)) {
        continue;
      }
      int number = Payload.sequence(stored);
      if (number + records <= sequence) {
        low = offset + (sequence - number);
      } else if (number > sequence && probe > low) {
        high = Math.min(probe - 1, offset - (number - sequence));
      } else if (matches(stored, number)) {
        seek(number + records, cursor);
      } else {
        return false;
      }
    }
    // Compaction may have left nothing from the cursor to beyond the message's last place.
    if (!payloads.isEmpty() && Payload.baseOffset(payloads.getLast()) > high) {
      cursor = Math.max(cursor, high + 1);
    }
    return true;
  }

  /** Decides where to read next. */
  private void narrow() {
    if (Math.max(low, cursor) < tiered().startOffset()) {
      seek(sequence, tiered().startOffset()); // Retention has passed the search.
    } else if (cursor > high && probe <= low) {
      seek(sequence + 1, Math.max(low, high + 1)); // Compaction has removed the message.
    } else if (cursor > high) {
      high = Math.min(high, probe - 1);
      chooseProbe();
    } else if (probe < low) {
      low = Math.max(low, cursor);
      chooseProbe();
    }
  }

  private boolean matches(ByteBuffer stored, int number) throws IOException {
    if (isOfAnotherTransaction(stored)) {
      return false;
    }
    try (var records = RecordReader.ofStored(Payload.batch(stored))) {
      while (records.next() && number + records.offsetDelta() < end) {
        scans.charge(records.recordBytes());
        if (number + records.offsetDelta() >= sequence) {
          sequence = number + records.offsetDelta();
          if (records.contentDigest() != sentDigests()[sequence - first]) {
            return false;
          }
          equal++;
        }
      }
    }
    return true;
  }

  /** Equal messages will not do then, since they end as that transaction does. */
  private boolean isOfAnotherTransaction(ByteBuffer stored) {
    return Payload.isTransactional(stored)
        && !TransactionalBatches.transactionOf(stored)
            .equals(TransactionalBatches.transactionOf(publish.payload()));
  }

  private long[] sentDigests() throws IOException {
    if (digests.length == 0) {
      digests = new long[end - first];
      try (var records = RecordReader.ofStored(Payload.batch(publish.payload()))) {
        for (int i = 0; i < digests.length && records.next(); i++) {
          digests[i] = records.contentDigest();
        }
      }
    }
    return digests;
  }
}
