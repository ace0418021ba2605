package dev.keelson.store.engine;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Base;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** What a store should hold, kept in the plainest way. */
final class StoreModel {
  /** A log, with every entry since its last reset, whether or not retention has dropped it. */
  static final class Log {
    final long generation;
    final Base origin;
    final List<Entry> entries = new ArrayList<>();
    final List<Long> endOffsets = new ArrayList<>();
    long commitIndex;

    /** The highest base that retention has been allowed. */
    long droppableIndex;

    Log(long generation, Base origin) {
      this.generation = generation;
      this.origin = origin;
      this.commitIndex = origin.index();
      this.droppableIndex = origin.index();
    }

    long lastIndex() {
      return origin.index() + entries.size();
    }

    Entry entry(long index) {
      return entries.get((int) (index - origin.index() - 1));
    }

    List<Entry> entries(long fromIndex, long toIndex) {
      return entries.subList(
          (int) (fromIndex - origin.index() - 1), (int) (toIndex - origin.index()));
    }

    long termAt(long index) {
      return index == origin.index() ? origin.term() : entry(index).term();
    }

    long offsetAfter(long index) {
      return index == origin.index()
          ? origin.offset()
          : endOffsets.get((int) (index - origin.index() - 1));
    }

    void append(Entry entry) {
      endOffsets.add(offsetAfter(lastIndex()) + entry.records());
      entries.add(entry);
    }

    void truncateAfter(long index) {
      while (lastIndex() > index) {
        entries.removeLast();
        endOffsets.removeLast();
      }
    }

    /** The first entry with a record from {@code offset} on and a late enough time, or -1. */
    long find(long baseIndex, long offset, long timeMillis) {
      for (long index = baseIndex + 1; index <= lastIndex(); index++) {
        Entry entry = entry(index);
        if (entry.records() > 0
            && offsetAfter(index) > offset
            && entry.timeMillis() >= timeMillis) {
          return index;
        }
      }
      return -1;
    }

    Log copy() {
      Log copy = new Log(generation, origin);
      entries.forEach(copy::append);
      copy.commitIndex = commitIndex;
      copy.droppableIndex = droppableIndex;
      return copy;
    }
  }

  final NavigableMap<Long, Log> logs = new TreeMap<>();
  final Map<String, byte[]> notes = new TreeMap<>();

  Log log(long id) {
    return Objects.requireNonNull(logs.get(id));
  }

  StoreModel copy() {
    StoreModel copy = new StoreModel();
    logs.forEach((id, log) -> copy.logs.put(id, log.copy()));
    copy.notes.putAll(notes);
    return copy;
  }
}
