package dev.keelson.store.log;

import dev.keelson.store.segment.Segment;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The runs of large entries that one log has had written straight to segments, and that no flush
 * has passed yet. Each run has a segment to itself, so no write ever covers an earlier one.
 */
public final class DirectRuns {
  /** Entries from this size on are written once. By default none is. */
  static final int MIN_BYTES = Integer.getInteger("keelson.once.bytes", Integer.MAX_VALUE);

  /** Each is a segment as it will be once all its entries are flushed. */
  private final Deque<Segment> runs = new ArrayDeque<>(0);

  private boolean open;

  /** The run that the entry {@code index} may be added to, if there is one. */
  @Nullable Segment openAt(long index) {
    return open && runs.getLast().end().index() == index ? runs.getLast() : null;
  }

  void grown(Segment run) {
    if (!runs.isEmpty() && runs.getLast().serial() == run.serial()) {
      runs.removeLast();
    }
    runs.add(run);
    open = true;
  }

  void dropAfter(long index) {
    open = false;
    runs.removeIf(run -> run.firstIndex() > index);
    if (!runs.isEmpty() && runs.getLast().lastIndex() > index) {
      Segment run = runs.removeLast();
      runs.add(run.endingAt(new Segment.Point(0, index + 1, 0, 0), 0));
    }
  }

  /** The first run that has entries from {@code index} on. Earlier ones are forgotten. */
  public @Nullable Segment from(long index) {
    while (runs.size() > 1 && runs.getFirst().lastIndex() < index) {
      runs.removeFirst();
    }
    return runs.isEmpty() || runs.getFirst().lastIndex() < index ? null : runs.getFirst();
  }
}
