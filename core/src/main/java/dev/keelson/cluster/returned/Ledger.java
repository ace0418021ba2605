package dev.keelson.cluster.returned;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Which messages of one partition have been returned. It outlives the returned stream, so a replica
 * that comes back after the operator has appended or dropped that does not bring them again.
 *
 * <p>This is a working copy of a value in the metadata. The controller takes it back only if the
 * value has not changed meanwhile.
 */
final class Ledger {
  static final long NOT_APPENDING = -1;

  /** These keep a ledger within a value's size. What it forgets may be returned twice. */
  private static final int MAX_SPANS = 160;

  private static final int MAX_UNCLAIMED = 2 * Chunks.MAX_BATCHES;

  /**
   * Offsets that one leader wrote. Two leaders can have had one epoch, but not one term.
   *
   * @param term 0 for compacted data, which keeps no terms
   */
  record Span(long partitionId, int epoch, long term, long fromOffset, long endOffset) {
    boolean covers(Span other) {
      return partitionId == other.partitionId
          && epoch == other.epoch
          && (term == other.term || term == 0 || other.term == 0)
          && fromOffset < other.endOffset
          && other.endOffset <= endOffset;
    }

    Span withOffsets(long from, long end) {
      return new Span(partitionId, epoch, term, from, end);
    }

    Encoder write(Encoder out) {
      return out.number(partitionId)
          .number(epoch)
          .number(term)
          .number(fromOffset)
          .number(endOffset)
          .end();
    }

    static Span read(Decoder in) {
      return in.end(new Span(in.number(), in.integer(), in.number(), in.number(), in.number()));
    }
  }

  private final String key;
  private final long returnedPartitionId;
  private final List<Span> spans = new ArrayList<>();

  /** The fingerprints of batches whose writer saved them, and failed before it recorded a span. */
  private final List<Long> unclaimed = new ArrayList<>();

  private long revision;

  /** The spans and the unclaimed batches account for the returned partition up to this offset. */
  long endOffset;

  /** How much of that has been appended to the origin; or {@link #NOT_APPENDING}. */
  long appendedOffset = NOT_APPENDING;

  /** Where the origin's partition ended when {@link #appendedOffset} was recorded. */
  long originOffset;

  Ledger(Metadata metadata, long originPartitionId, long returnedPartitionId) {
    this.key = ValueFamily.LEDGERS.key(originPartitionId);
    this.returnedPartitionId = returnedPartitionId;
    ByteBuffer stored = metadata.value(key);
    if (stored == null) {
      return;
    }
    var in = new Decoder(stored);
    revision = in.number();
    spans.addAll(in.list(() -> Span.read(in)));
    unclaimed.addAll(in.list(in::bits));
    if (in.number() == returnedPartitionId) {
      endOffset = in.number();
      appendedOffset = in.number();
      originOffset = in.number();
      in.end();
    }
  }

  /** The command that stores this as the next revision. */
  Command nextRevision() {
    var out = new Encoder().number(++revision);
    out.list(spans, span -> span.write(out)).list(unclaimed, out::bits);
    out.number(returnedPartitionId).number(endOffset).number(appendedOffset).number(originOffset);
    return new Command.PutValue(key, out.end().written(), false);
  }

  boolean isAppended() {
    return appendedOffset >= endOffset;
  }

  /** Reads what the returned partition has beyond {@link #endOffset}. */
  void catchUp(Attempt attempt, Runnable done) {
    attempt.read(
        returnedPartitionId,
        endOffset,
        page -> {
          page.batches().forEach(batch -> unclaimed.add(Chunks.fingerprintOf(batch)));
          keepLast(unclaimed, MAX_UNCLAIMED);
          endOffset = page.nextOffset();
          if (page.isLast()) {
            done.run();
          } else {
            catchUp(attempt, done);
          }
        });
  }

  boolean has(Span span) {
    return spans.stream().anyMatch(known -> known.covers(span));
  }

  /**
   * Records a batch, and tells whether the returned partition must save it before this is stored.
   */
  boolean add(Span span, ByteBuffer batch) {
    if (has(span)) {
      return false;
    }
    Span before =
        spans.stream()
            .filter(known -> known.equals(span.withOffsets(known.fromOffset, span.fromOffset)))
            .findFirst()
            .orElse(span);
    spans.remove(before);
    spans.add(span.withOffsets(before.fromOffset, span.endOffset));
    keepLast(spans, MAX_SPANS);
    // Batches with the same bytes can stand for each other, so each claims any one of them.
    if (unclaimed.remove(Long.valueOf(Chunks.fingerprintOf(batch)))) {
      return false;
    }
    endOffset += RecordBatches.offsetAfter(batch) - RecordBatches.view(batch).baseOffset();
    return true;
  }

  private static void keepLast(List<?> list, int count) {
    list.subList(0, Math.max(0, list.size() - count)).clear();
  }
}
