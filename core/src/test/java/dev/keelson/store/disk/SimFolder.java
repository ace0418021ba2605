package dev.keelson.store.disk;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The names of a simulated disk's files: those that a process sees, and those on the medium. */
final class SimFolder {
  /** A change that may not be durable yet. */
  private static final class Change {
    final long atNanos;
    final Consumer<Map<String, SimFile>> action;
    long durableAtNanos = Long.MAX_VALUE;

    Change(long atNanos, Consumer<Map<String, SimFile>> action) {
      this.atNanos = atNanos;
      this.action = action;
    }
  }

  final Map<String, SimFile> visible = new TreeMap<>();
  final Map<String, SimFile> durable = new TreeMap<>();
  private final List<Change> changes = new ArrayList<>();

  void change(long atNanos, Consumer<Map<String, SimFile>> action) {
    changes.add(new Change(atNanos, action));
    action.accept(visible);
  }

  void sync(long startNanos, long endNanos) {
    for (Change change : changes) {
      if (change.atNanos <= startNanos) {
        change.durableAtNanos = Math.min(change.durableAtNanos, endNanos);
      }
    }
  }

  /** Moves the changes to the medium whose syncs have returned. */
  void settle(long nowNanos) {
    for (Change change : changes) {
      if (change.durableAtNanos <= nowNanos) {
        change.action.accept(durable);
      }
    }
    changes.removeIf(change -> change.durableAtNanos <= nowNanos);
  }

  /** Undoes what the process had not yet done, to the files too. */
  void crash(long nowNanos) {
    changes.removeIf(change -> change.atNanos > nowNanos);
    settle(nowNanos);
    showDurable();
    Set<SimFile> files = new LinkedHashSet<>(durable.values());
    Map<String, SimFile> replayed =
        new TreeMap<>(visible) {
          @Override
          public SimFile put(String name, SimFile file) {
            files.add(file);
            return super.put(name, file);
          }
        };
    for (Change change : changes) {
      change.durableAtNanos = Long.MAX_VALUE;
      change.action.accept(visible);
      change.action.accept(replayed);
    }
    files.forEach(file -> file.crash(nowNanos));
  }

  /** After a {@link #crash}, keeps each unsynced change and sector with the given chance. */
  void loseCache(double keepChance, RandomGenerator random) {
    for (Change change : changes) {
      if (random.nextDouble() < keepChance) {
        change.action.accept(durable);
      }
    }
    changes.clear();
    durable.values().forEach(file -> file.loseCache(keepChance, random));
    showDurable();
  }

  /** Holds just these files, durably. */
  void become(Map<String, SimFile> files) {
    changes.clear();
    durable.clear();
    durable.putAll(files);
    showDurable();
  }

  private void showDurable() {
    visible.clear();
    visible.putAll(durable);
  }
}
