package dev.keelson.cluster.returned;

import dev.keelson.cluster.returned.Ledger.Span;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The lines that a {@link Ledger} has no room for in full, from one leader to one leader. A range
 * of offsets takes a few bytes here, since it no longer says where its messages went.
 */
final class OlderCopies {
  /** Names the leader that wrote the messages, and has no offsets. */
  private final Span source;

  /** The returned partition's leader, and where the last of the messages ended there. */
  private Span target;

  /** Each range's end offset, by its first. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  private OlderCopies(Span source, Span target) {
    this.source = source;
    this.target = target;
  }

  static void add(Copy copy, List<OlderCopies> all) {
    if (copy.keptOffset() <= copy.from().fromOffset()) {
      return;
    }
    var own = new OlderCopies(copy.from().withOffsets(0, 0), copy.to().withOffsets(0, 0));
    OlderCopies group = all.stream().filter(own::hasLeadersOf).findFirst().orElse(own);
    if (group.ranges.isEmpty()) {
      all.add(group);
    }
    group.target =
        group.target.withOffsets(0, Math.max(group.target.endOffset(), copy.to().endOffset()));
    group.join(copy.from().fromOffset(), copy.keptOffset());
  }

  private boolean hasLeadersOf(OlderCopies other) {
    return source.equals(other.source)
        && target.withOffsets(0, 0).equals(other.target.withOffsets(0, 0));
  }

  private void join(long from, long end) {
    for (Map.Entry<Long, Long> touched = ranges.floorEntry(end);
        touched != null && touched.getValue() >= from;
        touched = ranges.floorEntry(end)) {
      from = Math.min(from, touched.getKey());
      end = Math.max(end, touched.getValue());
      ranges.remove(touched.getKey());
    }
    ranges.put(from, end);
  }

  Span target() {
    return target;
  }

  boolean has(Span span) {
    Map.Entry<Long, Long> range = ranges.lowerEntry(span.endOffset());
    return range != null && source.withOffsets(range.getKey(), range.getValue()).covers(span);
  }

  /** Forgets a few of the oldest ranges. */
  static void shorten(List<OlderCopies> all) {
    NavigableMap<Long, Long> oldest = all.getFirst().ranges;
    for (int i = 0; i < 64; i++) {
      oldest.pollFirstEntry();
    }
    if (oldest.isEmpty()) {
      all.removeFirst();
    }
  }

  Encoder write(Encoder out) {
    var steps = new ArrayList<Long>();
    long reached = 0;
    for (Map.Entry<Long, Long> range : ranges.entrySet()) {
      steps.add(range.getKey() - reached);
      steps.add(range.getValue() - range.getKey());
      reached = range.getValue();
    }
    return target.write(source.write(out)).list(steps, out::number).end();
  }

  static OlderCopies read(Decoder in) {
    var group = new OlderCopies(Span.read(in), Span.read(in));
    List<Long> steps = in.list(in::number);
    long reached = 0;
    for (int i = 0; i + 1 < steps.size(); i += 2) {
      long from = reached + steps.get(i);
      reached = from + steps.get(i + 1);
      group.ranges.put(from, reached);
    }
    return in.end(group);
  }
}
