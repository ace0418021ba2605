package dev.keelson.store.log;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a peer's base lies in this log's segment, when damage prevents scanning to it from
 * the front. The position is measured back from the end of the segment, by adding up the sizes of
 * the peer's copies of the entries after the base.
 */
final class BaseSearch {
  final Base base;
  private long nextIndex;
  private long bytes;
  private @Nullable Point point;

  BaseSearch(Base base) {
    this.base = base;
    this.nextIndex = base.index() + 1;
  }

  /** Null until it has been found. */
  @Nullable Point point() {
    return point;
  }

  /**
   * Counts more of the peer's entries. Returns the index of the next entry needed, or 0 once the
   * place is found. The log must have segments.
   */
  long measure(LogState log, List<Entry> entries) {
    Segment segment = log.segmentAt(base.index() + 1);
    if (segment == null) {
      point = log.segments().getLast().end();
      return 0;
    }
    for (Entry entry : entries) {
      if (entry.index() == nextIndex && nextIndex <= segment.lastIndex()) {
        bytes += Segment.RECORD_HEADER_BYTES + EntryBody.length(entry);
        nextIndex++;
      }
    }
    if (nextIndex <= segment.lastIndex()) {
      return nextIndex;
    }
    point = new Point(segment.bytes() - bytes, base.index() + 1, base.offset(), Long.MIN_VALUE);
    return 0;
  }
}
