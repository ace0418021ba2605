package dev.keelson.store.wal;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * One loop's logs that have writes under way. Several syncs overlap, so the position that each log
 * waits for is kept here, and a sync touches only the logs that it has done something for.
 */
final class Watchers {
  private final List<Wal.Watcher> logs = new ArrayList<>();
  private final LongArrayList awaitedPositions = new LongArrayList();
  private final List<Wal.Watcher> advanced = new ArrayList<>();

  void add(Wal.Watcher log, long awaitedPosition) {
    logs.add(log);
    awaitedPositions.addLong(awaitedPosition);
  }

  /** Returns whether any log still has writes under way. */
  boolean advance(long durablePosition) {
    int kept = 0;
    for (int i = 0; i < logs.size(); i++) {
      long awaited = awaitedPositions.getLong(i);
      if (awaited < durablePosition) {
        Wal.Watcher log = logs.get(i); // No sooner, since even the cast reads the object.
        awaited = log.advance(durablePosition);
        advanced.add(log);
      }
      if (awaited != Wal.Watcher.NOTHING) {
        logs.set(kept, logs.get(i));
        awaitedPositions.setLong(kept++, awaited);
      }
    }
    while (logs.size() > kept) {
      logs.removeLast();
      awaitedPositions.removeAt(logs.size());
    }
    return kept > 0;
  }

  /** Tells the owners of the logs that have been advanced. They may write again. */
  void announce() {
    for (int i = 0; i < advanced.size(); i++) {
      advanced.get(i).announce();
    }
    advanced.clear();
  }
}
