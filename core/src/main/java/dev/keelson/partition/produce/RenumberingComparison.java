package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Looks for the first message of a Kafka client's new epoch among the batches of its last. After
 * any failure a client raises its epoch, and numbers its unanswered messages from 0 again, though
 * they may be saved. A message with the same content and timestamp can also be a new one. So such a
 * batch is neither stored nor acknowledged: its answer is {@link Outcome.Used}.
 */
final class RenumberingComparison extends Comparison {
  /** The most that is read from each end of the batches that the partition does not remember. */
  private static final long MAX_SEARCH_BYTES = 32 << 20;

  private final ArrayDeque<ProducerTrail.Batch> remembered;
  private final Runnable ifNew;
  private final long sentMillis;

  // Earlier batches are read in windows that go back to the floor, each twice as long as the last.
  private long floor;
  private long windowStart;
  private long windowEnd = -1;
  private long windowOffsets = 64;
  private boolean hasSeenFirstBatch;
  private boolean hasSkippedToFloor;

  private RenumberingComparison(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Runnable ifNew) {
    super(scans, replica, publish, trail, new Outcome.Used(trail.next()));
    this.ifNew = ifNew;
    sentMillis = Payload.firstTimeMillis(publish.payload());
    remembered = new ArrayDeque<>(trail.latest());
  }

  /** Answers the publish, or runs {@code ifNew} in a later turn. */
  static void start(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Runnable ifNew) {
    new RenumberingComparison(scans, replica, publish, trail, ifNew).readNext();
  }

  private void readNext() {
    cursor = remembered.element().offset();
    scans.request(this);
  }

  @Override
  void compare(List<ByteBuffer> payloads) {
    if (windowEnd >= 0) {
      compareWindow(payloads);
      return;
    }
    ProducerTrail.Batch batch = remembered.remove();
    if (!payloads.isEmpty()
        && (hasFirstMessage(payloads.getFirst()) || wasCompactedFrom(batch, payloads))) {
      answer(new Outcome.Used(trail.next()));
    } else if (!remembered.isEmpty()) {
      readNext();
    } else if (trail.next()
        == trail.latest().stream().mapToLong(ProducerTrail.Batch::records).sum()) {
      ifNew.run();
    } else {
      findFloor();
    }
  }

  /**
   * Whether the original may be a remembered batch whose first message compaction has removed. Its
   * timestamp went with it, but a new message is later than what is left there. Each refusal raises
   * the client's epoch, so a program with earlier times gets no more than there are such batches.
   */
  private boolean wasCompactedFrom(ProducerTrail.Batch batch, List<ByteBuffer> rest) {
    ByteBuffer sent = publish.payload();
    ByteBuffer first = rest.getFirst();
    return Payload.producerEpoch(sent) - trail.epoch() <= trail.latest().size()
        && batch.hasContentOf(sent)
        && !(Payload.baseOffset(first) == batch.offset()
            && Payload.messages(first) == batch.records())
        && rest.stream().anyMatch(stored -> Payload.maxTimeMillis(stored) >= sentMillis);
  }

  /** The original is in no batch before the first that is as late as the message. */
  private void findFloor() {
    long knownFrom = trail.latest().getLast().offset();
    tiered()
        .findByTime(
            sentMillis,
            knownFrom,
            then -> log().findByTime(sentMillis, tiered().startOffset(), then),
            read -> {
              if (!isWanted()) {
                return;
              } else if (read instanceof StoredLog.Read.Entries found) {
                floor = found.entries().isEmpty() ? knownFrom : found.firstOffset();
                windowStart = knownFrom;
                readEarlierWindow();
              } else {
                publish.refuse(Outcome.Reason.OVERLOADED);
              }
            });
  }

  private void readEarlierWindow() {
    floor = Math.max(floor, tiered().startOffset());
    if (windowStart <= floor || hasSeenFirstBatch) {
      ifNew.run();
    } else {
      windowEnd = windowStart;
      windowStart = Math.max(floor, windowEnd - windowOffsets);
      windowOffsets *= 2;
      cursor = windowStart;
      scans.request(this);
    }
  }

  private void compareWindow(List<ByteBuffer> payloads) {
    for (ByteBuffer stored : payloads) {
      readBytes += stored.remaining();
      cursor = Math.max(cursor, Payload.baseOffset(stored) + Payload.records(stored));
      if (hasFirstMessage(stored)) {
        answer(new Outcome.Used(trail.next()));
        return;
      }
      hasSeenFirstBatch |= Payload.isOf(key, stored) && Payload.sequence(stored) == 0;
    }
    if (readBytes >= MAX_SEARCH_BYTES) {
      skipToFloor();
    } else if (payloads.isEmpty() || cursor >= windowEnd) {
      readEarlierWindow();
    } else {
      scans.request(this);
    }
  }

  /**
   * While times rise, the original is near the floor, however much has followed it. A message that
   * is not found there either counts as new. A refusal would raise the client's epoch again, and so
   * fail every batch of a program that sends earlier events.
   */
  private void skipToFloor() {
    if (hasSkippedToFloor) {
      ifNew.run();
    } else {
      hasSkippedToFloor = true;
      readBytes = 0;
      windowStart = Math.max(floor, tiered().startOffset());
      cursor = windowStart;
      scans.request(this);
    }
  }

  private boolean hasFirstMessage(ByteBuffer stored) {
    if (!Payload.isOf(key, stored)) {
      return false; // Compaction has removed the batch.
    }
    try (var sent = RecordReader.ofStored(Payload.batch(publish.payload()));
        var records = RecordReader.ofStored(Payload.batch(stored))) {
      if (!sent.next()) {
        return false;
      }
      long digest = sent.contentDigest();
      while (records.next()) {
        scans.charge(records.recordBytes());
        if (records.ownTimeMillis() == sent.ownTimeMillis() && records.contentDigest() == digest) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return true; // Records that cannot be read may be equal.
    }
  }
}
