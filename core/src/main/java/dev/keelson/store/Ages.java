package dev.keelson.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When a partition's committed messages were first stored, by one node's time in service. A segment
 * knows only when it was written here, and a copy is younger than its messages. No time here is
 * earlier than the truth, so whatever goes by them happens late rather than early.
 *
 * @param spans in order of offset, and so of time
 */
public record Ages(List<Span> spans) {
  public static final Ages UNKNOWN = new Ages(List.of());

  /** Joining spans may take this fraction off an age. A year then needs at most 130 of them. */
  private static final int PRECISION = 8;

  private static final long SHORTEST_SPAN_MILLIS = 1_000;

  /**
   * The messages from the span before up to {@code endOffset}.
   *
   * @param begunMillis about when the first was stored. It may hasten compaction, and nothing else.
   * @param storedMillis by then all were stored
   */
  public record Span(long endOffset, long begunMillis, long storedMillis) {}

  /** The same ages, by a clock that is this far ahead. */
  public Ages shiftedBy(long millis) {
    return new Ages(
        spans.stream()
            .map(
                span ->
                    new Span(span.endOffset, span.begunMillis + millis, span.storedMillis + millis))
            .toList());
  }

  /** What this says of the messages from {@code startOffset} up to {@code endOffset}. */
  public Ages between(long startOffset, long endOffset) {
    var kept = new ArrayList<Span>();
    long reached = startOffset;
    for (Span span : spans) {
      if (Math.min(span.endOffset, endOffset) > reached) {
        reached = Math.min(span.endOffset, endOffset);
        kept.add(new Span(reached, span.begunMillis, span.storedMillis));
      }
    }
    return new Ages(List.copyOf(kept));
  }

  /** Each message is as old as either says, but for what is lost in joining spans. */
  public Ages with(Ages other, long nowMillis) {
    var all = new ArrayList<>(spans);
    all.addAll(other.spans);
    all.sort(
        Comparator.comparingLong(Span::endOffset).reversed().thenComparingLong(Span::storedMillis));
    var kept = new ArrayDeque<Span>();
    for (Span span : all) {
      Span next = kept.peekFirst();
      if (next == null || isClearlyBefore(span.storedMillis, next.storedMillis, nowMillis)) {
        kept.addFirst(span);
      } else if (span.begunMillis < next.begunMillis) {
        kept.removeFirst();
        kept.addFirst(new Span(next.endOffset, span.begunMillis, next.storedMillis));
      }
    }
    return new Ages(List.copyOf(kept));
  }

  /** Whether this tells of messages that {@code known} lacks, or takes for clearly younger. */
  public boolean addsTo(Ages known, long nowMillis) {
    return spans.stream()
        .anyMatch(
            span ->
                span.endOffset > known.endOffset()
                    || isClearlyBefore(
                        span.storedMillis, known.storedMillis(span.endOffset), nowMillis));
  }

  private static boolean isClearlyBefore(long millis, long laterMillis, long nowMillis) {
    return laterMillis - millis > Math.max(SHORTEST_SPAN_MILLIS, (nowMillis - millis) / PRECISION);
  }

  public long endOffset() {
    return spans.isEmpty() ? 0 : spans.getLast().endOffset;
  }

  /** By when all below the offset were stored. The greatest long if that is not known. */
  public long storedMillis(long belowOffset) {
    for (Span span : spans) {
      if (span.endOffset >= belowOffset) {
        return span.storedMillis;
      }
    }
    return Long.MAX_VALUE;
  }

  /** When the span with this offset was begun. The greatest long if there is none. */
  public long begunMillis(long offset) {
    for (Span span : spans) {
      if (span.endOffset > offset) {
        return span.begunMillis;
      }
    }
    return Long.MAX_VALUE;
  }

  /** The offset below which all were stored before that time, or 0. */
  public long offsetBefore(long millis) {
    long offset = 0;
    for (int i = 0; i < spans.size() && spans.get(i).storedMillis < millis; i++) {
      offset = spans.get(i).endOffset;
    }
    return offset;
  }

  public int encodedBytes() {
    return spans.size() * 3 * Long.BYTES;
  }

  public ByteBuffer encode(ByteBuffer out) {
    spans.forEach(
        span -> out.putLong(span.endOffset).putLong(span.begunMillis).putLong(span.storedMillis));
    return out;
  }

  /** Reads all that remains. */
  public static Ages decode(ByteBuffer in) {
    var spans = new ArrayList<Span>();
    while (in.hasRemaining()) {
      spans.add(new Span(in.getLong(), in.getLong(), in.getLong()));
    }
    return new Ages(spans).between(0, Long.MAX_VALUE);
  }
}
