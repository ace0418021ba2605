package dev.keelson.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The store's disk threads. The first job that fails stops them all: nothing is ever retried. */
final class Workers {
  /** Work for a disk thread. */
  interface Task<T> {
    T run() throws IOException;
  }

  /** Work that has no result. */
  interface Chore {
    void run() throws IOException;
  }

  /** What the loop does with a result, knowing how long the work took. */
  interface Timed<T> {
    void accept(T result, long tookNanos);
  }

  /** These write and sync the write-ahead log, and nothing else. */
  final List<Worker> wal = new ArrayList<>();

  /** Copies from memory to files. It never syncs, so memory is freed at the page cache's speed. */
  final Worker spill;

  /** Syncs, deletes, scrubs and repairs. Their order keeps a deleted file from being recreated. */
  final Worker upkeep;

  /**
   * Touches new memory for the first time. It uses no file, so it works while the disk is stalled.
   */
  final Worker memory;

  final Worker urgentReads;
  final Worker backgroundReads;

  private final Consumer<Throwable> onFatal;
  private volatile boolean stopped;
  private boolean reported;

  Workers(Lane.Source lanes, Consumer<Throwable> onFatal) {
    this.onFatal = onFatal;
    while (wal.size() < WalWriter.THREADS) {
      wal.add(new Worker(lanes.open("wal" + wal.size())));
    }
    this.spill = new Worker(lanes.open("spill"));
    this.upkeep = new Worker(lanes.open("upkeep"));
    this.memory = new Worker(lanes.open("memory"));
    this.urgentReads = new Worker(lanes.open("urgent"));
    this.backgroundReads = new Worker(lanes.open("read"));
  }

  /** No further job starts or completes. */
  void stop() {
    stopped = true;
  }

  private void report(Throwable failure) {
    if (!reported) {
      reported = true;
      onFatal.accept(failure);
    }
  }

  /** One disk thread. */
  final class Worker {
    private final Lane lane;

    private Worker(Lane lane) {
      this.lane = lane;
    }

    void run(Chore chore, Runnable done) {
      Task<Boolean> task =
          () -> {
            chore.run();
            return true;
          };
      call(task, _ -> done.run());
    }

    <T> void call(Task<T> task, Consumer<T> done) {
      time(task, (result, _) -> done.accept(result));
    }

    <T> void time(Task<T> task, Timed<T> done) {
      lane.submit(() -> stopped ? _ -> {} : attempt(task, done));
    }

    private <T> Lane.Completion attempt(Task<T> task, Timed<T> done) {
      try {
        T result = task.run();
        return tookNanos -> {
          if (!stopped) {
            done.accept(result, tookNanos);
          }
        };
      } catch (IOException | RuntimeException | Error failure) {
        stopped = true;
        return _ -> report(failure);
      }
    }
  }
}
