package dev.keelson.store;

import dev.keelson.store.StoredLog.Base;
import java.util.ArrayList;
import java.util.List;

/** The term at every index of a log, kept as the indexes at which it changes. */
final class Terms {
  /** The entries from {@code firstIndex} up to the next run have this term. */
  record Run(long firstIndex, long term) {}

  private final List<Run> runs;

  Terms(List<Run> runs) {
    this.runs = new ArrayList<>(runs);
  }

  static Terms startingAt(Base base) {
    return new Terms(List.of(new Run(base.index(), base.term())));
  }

  List<Run> runs() {
    return List.copyOf(runs);
  }

  long at(long index) {
    Run last = runs.getLast();
    return index >= last.firstIndex() ? last.term() : runs.get(runOf(index)).term();
  }

  void append(long index, long term) {
    if (runs.getLast().term() != term) {
      runs.add(new Run(index, term));
    }
  }

  void dropAfter(long index) {
    runs.subList(runOf(index) + 1, runs.size()).clear();
  }

  void dropBefore(long index) {
    runs.subList(0, runOf(index)).clear();
  }

  private int runOf(long index) {
    return Search.last(runs.size(), i -> runs.get(i).firstIndex() <= index);
  }
}
