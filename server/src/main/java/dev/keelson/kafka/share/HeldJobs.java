package dev.keelson.kafka.share;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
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

  /** Extends the locks of those of these jobs that are here. A client can name any offsets. */
  void renew(long firstOffset, long lastOffset, long untilNanos) {
    long fromOffset = Objects.requireNonNullElse(byFirstOffset.floorKey(firstOffset), firstOffset);
    for (Range known :
        List.copyOf(byFirstOffset.subMap(fromOffset, true, lastOffset, true).values())) {
      if (known.lastOffset >= firstOffset) {
        add(
            Math.max(firstOffset, known.firstOffset),
            Math.min(lastOffset, known.lastOffset),
            untilNanos);
      }
    }
  }

  int ranges() {
    return byFirstOffset.size();
  }

  void remove(long firstOffset, long lastOffset) {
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
