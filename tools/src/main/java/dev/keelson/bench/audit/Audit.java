package dev.keelson.bench.audit;

import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Findings;
import dev.keelson.bench.result.Findings.Violation;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares what one consumer reads from one stream with the acknowledgments that the stream's
 * producers got.
 *
 * <p>Memory does not grow with the run, or with the consumer's lag. Bytes and order are checked as
 * they are read. Offsets are folded into a digest for each producer, which at the end must equal
 * that of its {@link AckedOffsets}. A consumer can be ahead of the acknowledgments only by the
 * messages in flight, so the last few digests are enough to compare at the same count.
 *
 * <p>A message that was not read is called lost only on evidence: more messages are missing than
 * the stream has unread offsets, or the stream starts after a message that is too young to expire.
 */
public final class Audit {
  private static final int DIGESTS_KEPT = AckedOffsets.MAX_IN_FLIGHT + 1;

  private final Target target;
  private final Payloads payloads;
  private final RecentAcks recentAcks;
  private final Findings findings;
  private final int[] nextSequences;
  private final long[] digests;

  /** The producers of which nothing has been read since the consumer skipped ahead. */
  private final BitSet resuming = new BitSet();

  /** The producers of which some messages were skipped, so that their digests say nothing. */
  private final BitSet partlyRead = new BitSet();

  private long nextOffset;
  private long endOffset = Long.MAX_VALUE;

  /** The offsets that were skipped, less the messages that later sequence numbers put in them. */
  private long spareSkippedOffsets;

  /** Every message that is still unread was saved after this time. */
  private long latestDueNanos;

  public Audit(Target target, Payloads payloads, RecentAcks recentAcks, Findings findings) {
    this.target = target;
    this.payloads = payloads;
    this.recentAcks = recentAcks;
    this.findings = findings;
    this.nextSequences = new int[target.producers()];
    this.digests = new long[target.producers() * DIGESTS_KEPT];
    this.nextOffset = target.startOffset();
  }

  public long nextOffset() {
    return nextOffset;
  }

  /** Checks the next message, and says whether its bytes can be trusted. */
  public boolean read(long offset, @Nullable ByteBuffer message) {
    if (offset != nextOffset) {
      report(Violation.GAP, 1, "offset %d came where %d was due".formatted(offset, nextOffset));
    }
    nextOffset = offset + 1;
    if (message == null
        || !payloads.isIntact(target.index(), message)
        || payloads.producer(message) >= nextSequences.length) {
      report(Violation.CORRUPT, 1, "offset %d holds bytes that were not sent".formatted(offset));
      return false;
    }
    int producer = payloads.producer(message);
    int sequence = payloads.sequence(message);
    int expected = nextSequences[producer];
    latestDueNanos = Math.max(latestDueNanos, payloads.dueNanos(message));
    if (sequence > expected && resuming.get(producer)) {
      partlyRead.set(producer);
      spareSkippedOffsets -= sequence - expected;
    } else if (sequence != expected) {
      report(
          sequence < expected ? Violation.DUPLICATED : Violation.OUT_OF_ORDER,
          1,
          "offset %d holds message %d of producer %d, whose next was %d"
              .formatted(offset, sequence, producer, expected));
    }
    if (sequence >= expected) {
      digests[slot(producer, sequence + 1)] =
          AckedOffsets.fold(digests[slot(producer, expected)], offset);
      nextSequences[producer] = sequence + 1;
      resuming.clear(producer);
    }
    findings.countVerifiedRead();
    return true;
  }

  /** The leader says that the stream now starts here. Skips whatever is unread before that. */
  public void startsAt(long offset, long nowNanos) {
    if (offset <= nextOffset) {
      return;
    }
    long firstYoung =
        recentAcks.isYoung(latestDueNanos, nowNanos)
            ? nextOffset
            : Math.clamp(recentAcks.firstYoungOffset(nowNanos), nextOffset, offset);
    firstYoung = Math.clamp(recentAcks.firstOffsetWithinSize(), firstYoung, offset);
    findings.countExpired(firstYoung - nextOffset);
    if (firstYoung < offset) {
      report(
          Violation.LOST,
          offset - firstYoung,
          "offsets %d to %d are gone, and were too young to expire"
              .formatted(firstYoung, offset - 1));
    }
    spareSkippedOffsets += offset - nextOffset;
    nextOffset = offset;
    resuming.set(0, nextSequences.length);
  }

  /** The leader, asked after the last acknowledgment, says that the stream ends here. */
  public void endsAt(long offset) {
    endOffset = offset;
  }

  /** Ends the audit, once the producers have stopped and the consumer has read all that it can. */
  public void finish(List<AckedOffsets> byProducer) {
    long missing = -spareSkippedOffsets;
    long ackedEnd = 0;
    for (int producer = 0; producer < byProducer.size(); producer++) {
      AckedOffsets acked = byProducer.get(producer);
      int read = nextSequences[producer];
      ackedEnd = Math.max(ackedEnd, acked.offsetsKnown() ? acked.highestOffset() + 1 : endOffset);
      if (read < acked.count()) {
        missing += acked.count() - read;
      } else if (acked.offsetsKnown()
          && !partlyRead.get(producer)
          && digests[slot(producer, acked.count())] != acked.digest()) {
        report(
            Violation.MOVED,
            1,
            "producer %d was told other offsets than its messages have".formatted(producer));
      }
    }
    long unreadOffsets = Math.max(0, Math.min(ackedEnd, endOffset) - nextOffset);
    findings.countStalled(Math.clamp(missing, 0, unreadOffsets));
    long lost = missing - unreadOffsets;
    if (lost > 0) {
      report(Violation.LOST, lost, lost + " acknowledged messages are not in the stream");
    }
  }

  private static int slot(int producer, int count) {
    return producer * DIGESTS_KEPT + count % DIGESTS_KEPT;
  }

  private void report(Violation violation, long count, String what) {
    findings.report(violation, count, target.topic() + ": " + what);
  }
}
