package dev.keelson.store.disk;

import dev.keelson.loop.Lane;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The store's disk threads. The first job that fails stops them all: nothing is ever retried. */
public final class DiskWorkers {
  /** Work for a disk thread. */
  public interface Task<T> {
    T run() throws IOException;
  }

  /** Work that has no result. */
  public interface VoidTask {
    void run() throws IOException;
  }

  /** What the loop does with a result, knowing how long the work took. */
  public interface TimedCallback<T> {
    void accept(T result, long tookNanos);
  }

  /**
   * With two syncs under way, half a sync apart, an entry waits only a quarter of a sync to start.
   */
  public static final int WAL_THREADS = 2;

  private static final int FLUSH_THREADS = 8;

  /** These write and sync the write-ahead log, and nothing else. They report to the log's lane. */
  public final List<Worker> wal = new ArrayList<>();

  /**
   * These copy entries from memory to segments. They never sync, so memory is freed at the page
   * cache's speed. All but the first are used only while flushing is behind.
   */
  public final List<Worker> flush = new ArrayList<>();

  /**
   * Syncs, deletes, scrubs and repairs. These share one thread, so that they stay in order and a
   * repair cannot recreate a file that was deleted.
   */
  public final Worker maintenance;

  /**
   * Allocates memory and takes its first page faults. It uses no file, so it works while the disk
   * is stalled.
   */
  public final Worker memory;

  /** Compacts logs, and writes the retained data that is copied from peers. */
  public final Worker cleaner;

  public final Worker urgentReads;
  public final Worker backgroundReads;

  private final Consumer<Throwable> onFatal;
  private volatile boolean stopped;
  private boolean reported;

  public DiskWorkers(DiskQueue.Factory queues, Lane logLane, Consumer<Throwable> onFatal) {
    this.onFatal = onFatal;
    while (wal.size() < WAL_THREADS) {
      wal.add(new Worker(queues.open("wal" + wal.size(), logLane)));
    }
    while (flush.size() < FLUSH_THREADS) {
      flush.add(new Worker(queues.open("flush" + flush.size())));
    }
    this.maintenance = new Worker(queues.open("maintenance"));
    this.memory = new Worker(queues.open("memory"));
    this.urgentReads = new Worker(queues.open("urgent"));
    this.backgroundReads = new Worker(queues.open("read"));
    this.cleaner = new Worker(queues.open("cleaner"));
  }

  /** No further job starts or completes. */
  public void stop() {
    stopped = true;
  }

  private void report(Throwable failure) {
    if (!reported) {
      reported = true;
      onFatal.accept(failure);
    }
  }

  /** One disk thread. */
  public final class Worker {
    private final DiskQueue queue;

    private Worker(DiskQueue queue) {
      this.queue = queue;
    }

    public void run(VoidTask action, Runnable done) {
      Task<Boolean> task =
          () -> {
            action.run();
            return true;
          };
      call(task, _ -> done.run());
    }

    public <T> void call(Task<T> task, Consumer<T> done) {
      time(task, (result, _) -> done.accept(result));
    }

    public <T> void time(Task<T> task, TimedCallback<T> done) {
      queue.submit(() -> stopped ? _ -> {} : attempt(task, done));
    }

    private <T> DiskQueue.Completion attempt(Task<T> task, TimedCallback<T> done) {
      try {
        T result = task.run();
        return tookNanos -> {
          if (!stopped) {
            done.accept(result, tookNanos);
          }
        };
      } catch (IOException | RuntimeException | Error failure) {
        stopped = true;
        return _ -> Lane.serially(() -> report(failure));
      }
    }
  }
}
