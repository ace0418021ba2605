package dev.keelson.cluster.returned;

import dev.keelson.cluster.returned.Ledger.Span;
import dev.keelson.partition.RecoveryPoint.Cut;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * One line of a {@link Ledger}: messages that were returned, and where they went.
 *
 * @param to their offsets in the returned partition. If it is shorter than {@code from}, only its
 *     end is known.
 * @param keptOffset the messages of {@code from} below this are still there, or were appended or
 *     dropped. A recovery of the returned partition may have given up the others.
 */
record Copy(Span from, Span to, long keptOffset) {
  Copy(Span from, Span to) {
    this(from, to, from.endOffset());
  }

  boolean has(Span span) {
    return from.withOffsets(from.fromOffset(), keptOffset).covers(span);
  }

  Copy after(Cut cut) {
    long kept = isExact() ? Math.max(0, cut.savedOffset() - to.fromOffset()) : 0;
    return new Copy(from, to, Math.min(keptOffset, from.fromOffset() + kept));
  }

  boolean isFollowedBy(Copy next) {
    return keptOffset == from.endOffset()
        && from.equals(next.from.withOffsets(from.fromOffset(), next.from.fromOffset()))
        && to.equals(next.to.withOffsets(to.fromOffset(), to.endOffset()));
  }

  Copy joinedWith(Copy next) {
    long start = to.endOffset() == next.to.fromOffset() ? to.fromOffset() : next.to.endOffset();
    return new Copy(
        from.withOffsets(from.fromOffset(), next.from.endOffset()),
        to.withOffsets(start, next.to.endOffset()));
  }

  boolean knowsSourceOf(Span returned) {
    return isExact() && to.covers(returned);
  }

  Span sourceOf(Span returned) {
    long shift = from.fromOffset() - to.fromOffset();
    return from.withOffsets(returned.fromOffset() + shift, returned.endOffset() + shift);
  }

  private boolean isExact() {
    return to.endOffset() - to.fromOffset() == from.endOffset() - from.fromOffset();
  }

  Encoder write(Encoder out) {
    return to.write(from.write(out)).number(keptOffset).end();
  }

  static Copy read(Decoder in) {
    return in.end(new Copy(Span.read(in), Span.read(in), in.number()));
  }
}
