package dev.keelson.kafka.share;

import dev.keelson.queue.Acknowledgment;
import java.util.Collection;
import java.util.TreeMap;

/**
 * The jobs of one partition that a session has been sent, and has yet to finish. The partition's
 * leader decides what is locked. This only tells the door when its client can be sent elsewhere.
 */
final class HeldJobs {
  record Range(long firstOffset, long lastOffset, long untilNanos) {}

  private final TreeMap<Long, Range> byFirstOffset = new TreeMap<>();

  void add(long firstOffset, long lastOffset, long untilNanos) {
    remove(firstOffset, lastOffset);
    byFirstOffset.put(firstOffset, new Range(firstOffset, lastOffset, untilNanos));
  }

  /** {@code untilNanos} is for a renewal. */
  void apply(Acknowledgment done, long untilNanos) {
    if (done.kind() == Acknowledgment.Kind.RENEW) {
      add(done.firstOffset(), done.lastOffset(), untilNanos);
    } else {
      remove(done.firstOffset(), done.lastOffset());
    }
  }

  private void remove(long firstOffset, long lastOffset) {
    for (var found = byFirstOffset.floorEntry(lastOffset);
        found != null && found.getValue().lastOffset >= firstOffset;
        found = byFirstOffset.floorEntry(lastOffset)) {
      Range cut = found.getValue();
      byFirstOffset.remove(cut.firstOffset);
      if (cut.lastOffset > lastOffset) {
        byFirstOffset.put(
            lastOffset + 1, new Range(lastOffset + 1, cut.lastOffset, cut.untilNanos));
      }
      if (cut.firstOffset < firstOffset) {
        byFirstOffset.put(
            cut.firstOffset, new Range(cut.firstOffset, firstOffset - 1, cut.untilNanos));
      }
    }
  }

  /** Forgets those whose locks have run out, and returns the rest. */
  Collection<Range> at(long nowNanos) {
    byFirstOffset.values().removeIf(range -> range.untilNanos <= nowNanos);
    return byFirstOffset.values();
  }
}
