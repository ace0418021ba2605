package dev.keelson.partition.produce;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.partition.state.QuestionCodec;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * As {@link RetryComparison}, for a producer whose numbers in this partition have gaps. A number
 * then says nothing of its offset, so the log is read backwards from the producer's last batch, in
 * stretches that double, until the first number has been passed. The same search answers a question
 * that {@linkplain ProducerQuestion#searchesLog needs one}.
 */
final class SpreadComparison extends Comparison {
  /** The digests of the sent messages whose originals have yet to be found, by number. */
  private final NavigableMap<Integer, Long> sought = new TreeMap<>();

  private final IntArrayList sentNumbers = new IntArrayList();
  private final int first;
  private final @Nullable ProducerQuestion question;
  private int seenFromFirst;
  private boolean isDigested;
  private int lowestSeen = Integer.MAX_VALUE;
  private long firstOffset = -1;

  // The stretch that is being read.
  private long from;
  private long to;

  SpreadComparison(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Outcome ifEqual) {
    super(scans, replica, publish, trail, ifEqual);
    question = QuestionCodec.questionIn(publish.payload());
    first = Unstamped.firstNumber(publish.payload());
    ProducerTrail.Batch last = trail.latest().getFirst();
    // A batch without records may lie at the log's end, where there is nothing to read.
    to = Math.min(last.offset() + Math.max(1, last.records()), replica.state().endOffset());
    from = Math.min(last.offset(), to - 1);
    cursor = from;
  }

  @Override
  void compare(List<ByteBuffer> payloads) {
    try {
      digestSent();
      for (ByteBuffer stored : payloads) {
        readBytes += stored.remaining();
        long offset = Payload.baseOffset(stored);
        cursor = offset + Payload.records(stored);
        if (offset < to && Payload.isOf(key, stored) && !matches(stored)) {
          return;
        }
        from = Math.min(from, offset);
      }
    } catch (IOException e) {
      conclude(false, -1); // Records that cannot be read cannot be compared.
      return;
    }
    cursor = Math.max(cursor, tiered().startOffset());
    boolean hasEarlier = lowestSeen > first && from > tiered().startOffset();
    if (question != null && (readBytes >= MAX_READ_BYTES || (cursor >= to && !hasEarlier))) {
      int found = foundFor(question);
      answer(QuestionCodec.outcomeOf(new ProducerAnswer.Value(found)));
    } else if (question == null && (sought.isEmpty() || readBytes >= MAX_READ_BYTES)) {
      conclude(sought.isEmpty(), firstOffset);
    } else if (cursor < to) {
      scans.request(this);
    } else if (hasEarlier) {
      cursor = Math.max(tiered().startOffset(), from - 2 * (to - from));
      to = from;
      from = cursor;
      scans.request(this);
    } else {
      concludeWithSomeMissing();
    }
  }

  private int foundFor(ProducerQuestion asked) {
    if (asked.kind() == ProducerQuestion.Kind.HAS_NUMBER) {
      return firstOffset < 0 ? 0 : 1;
    }
    long wholeFrom = Math.max(tiered().startOffset(), replica.state().cleanup().compactBelow());
    boolean hasSeenAll = cursor >= to && lowestSeen <= first && from >= wholeFrom;
    return hasSeenAll || asked.kind() == ProducerQuestion.Kind.MESSAGES_FROM
        ? seenFromFirst
        : ProducerQuestion.NO_NUMBER;
  }

  /** A number that the producer has passed, and that nothing can have deleted, was never here. */
  private void concludeWithSomeMissing() {
    boolean isWhole =
        replica.state().cleanup().compactBelow() == 0 && from >= tiered().startOffset();
    Assignment assignment = replica.assignment();
    long beginning = assignment == null ? 0 : assignment.recovery().firstOffset();
    Integer neverHere = sought.ceilingKey(from <= beginning ? 0 : lowestSeen);
    if (isWhole && neverHere != null) {
      long inARow =
          sentNumbers.stream().filter(n -> n >= neverHere).takeWhile(sought::containsKey).count();
      answer(Outcome.Reused.missing(neverHere, (int) inARow));
    } else {
      conclude(false, -1);
    }
  }

  /** Answers the publish if one of the stored messages differs from the one that was sent. */
  private boolean matches(ByteBuffer stored) throws IOException {
    try (var records = RecordReader.ofStored(Payload.batch(stored))) {
      while (records.next()) {
        scans.charge(records.recordBytes());
        long digest = records.contentDigest();
        seenFromFirst += records.sequence() >= first ? 1 : 0;
        lowestSeen = Math.min(lowestSeen, records.sequence());
        firstOffset = records.sequence() == first ? records.offset() : firstOffset;
        Long sent = sought.remove(records.sequence());
        if (sent != null && sent != digest) {
          answer(new Outcome.Reused(records.sequence(), trail.next()));
          return false;
        }
      }
    }
    return true;
  }

  private void digestSent() throws IOException {
    if (isDigested || question != null) {
      return;
    }
    isDigested = true;
    try (var records = RecordReader.ofStored(Payload.batch(publish.payload()))) {
      while (records.next()) {
        long digest = records.contentDigest();
        sought.put(records.sequence(), digest);
        sentNumbers.addInt(records.sequence());
      }
    }
    sought.tailMap(trail.next()).clear();
  }
}
