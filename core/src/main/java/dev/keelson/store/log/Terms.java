package dev.keelson.store.log;

import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.disk.BinarySearch;
import java.util.ArrayList;
import java.util.List;

/** The term at every index of a log, kept as the indexes at which it changes. */
public final class Terms {
  /** The entries from {@code firstIndex} up to the next run have this term. */
  public record Run(long firstIndex, long term) {}

  private final List<Run> runs;

  // The last run again. Nearly every call is about it, and the list is three cache misses away.
  private long lastFirstIndex;
  private long lastTerm;

  public Terms(List<Run> runs) {
    this.runs = new ArrayList<>(runs);
    rememberLastRun();
  }

  static Terms startingAt(Base base) {
    return new Terms(List.of(new Run(base.index(), base.term())));
  }

  List<Run> runs() {
    return List.copyOf(runs);
  }

  long at(long index) {
    return index >= lastFirstIndex ? lastTerm : runs.get(runOf(index)).term();
  }

  void append(long index, long term) {
    if (lastTerm != term) {
      runs.add(new Run(index, term));
      rememberLastRun();
    }
  }

  void dropAfter(long index) {
    runs.subList(runOf(index) + 1, runs.size()).clear();
    rememberLastRun();
  }

  void dropBefore(long index) {
    runs.subList(0, runOf(index)).clear();
  }

  /** Takes the terms up to {@code lastIndex} from {@code earlier}. */
  void prepend(List<Run> earlier, long lastIndex) {
    runs.removeIf(run -> run.firstIndex() <= lastIndex);
    runs.addAll(0, earlier);
    rememberLastRun();
  }

  private int runOf(long index) {
    return BinarySearch.last(runs.size(), i -> runs.get(i).firstIndex() <= index);
  }

  private void rememberLastRun() {
    lastFirstIndex = runs.getLast().firstIndex();
    lastTerm = runs.getLast().term();
  }
}
