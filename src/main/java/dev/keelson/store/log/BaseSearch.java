package dev.keelson.store.log;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The search for a peer's base in this log, where damage hides the way to it from the front. It is
 * measured back from the end of its segment, by the sizes of the peer's copies.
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

  /** Returns the index of the next entry that it needs, or 0. The log has segments. */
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
