package dev.keelson.store.disk;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The store's disk threads, as one loop uses them: each job's result comes back to that loop. The
 * first job that fails stops all the threads: nothing is ever retried.
 */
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

  /** With syncs that overlap, an entry waits only a fraction of a sync for the next to start. */
  public static final int WAL_THREADS = 4;

  public static final int FLUSH_THREADS = 8;

  /** A network volume takes a millisecond or more for each read, however idle it is. */
  private static final int READ_THREADS = 3;

  private static final long BYTES_PER_SECOND_PER_READER = 150_000_000;

  private static final long WAIT_FOR_ROOM_NANOS = Nanos.millis(1);

  /** These write and sync the write-ahead log, and nothing else. */
  public final List<Worker> wal;

  /** Makes files for the log while the disk has stalled, and then writes what waited for them. */
  public final Worker walFiles;

  /**
   * These copy entries from memory to segments. They never sync, so memory is freed at the page
   * cache's speed. All but the first are used only while flushing is behind.
   */
  public final List<Worker> flush;

  /**
   * Syncs, deletes, scrubs and repairs. These share one thread, so that they stay in order and a
   * repair cannot recreate a file that was deleted.
   */
  public final Worker maintenance;

  /**
   * Writes to the machine's memory. It uses no disk, so it works while that is stalled or has
   * failed.
   */
  public final Worker memory;

  /** Compacts logs, and writes the retained data that is copied from peers. */
  public final Worker cleaner;

  public final Worker urgentReads;
  private final List<Worker> backgroundReads;

  private final Function<String, WatchedQueue> queues;
  private final AtomicBoolean stopped;
  private final Consumer<Throwable> onFatal;
  private final Executor completions;

  /** {@code onFatal} is told of the first failure, on the control loop. */
  public static DiskWorkers open(
      DiskQueue.Factory factory, Loop control, Consumer<Throwable> onFatal) {
    var opened = new HashMap<String, WatchedQueue>();
    return new DiskWorkers(
        name -> opened.computeIfAbsent(name, _ -> new WatchedQueue(factory.open(name))),
        new AtomicBoolean(),
        failure -> control.execute(() -> onFatal.accept(failure)),
        control);
  }

  /** The same threads, with their results going to {@code other}. Only for start-up. */
  public DiskWorkers reportingTo(Executor other) {
    return new DiskWorkers(queues, stopped, onFatal, other);
  }

  private DiskWorkers(
      Function<String, WatchedQueue> queues,
      AtomicBoolean stopped,
      Consumer<Throwable> onFatal,
      Executor completions) {
    this.queues = queues;
    this.stopped = stopped;
    this.onFatal = onFatal;
    this.completions = completions;
    wal = IntStream.range(0, WAL_THREADS).mapToObj(i -> new Worker("wal" + i)).toList();
    walFiles = new Worker("wal" + WAL_THREADS);
    flush = IntStream.range(0, FLUSH_THREADS).mapToObj(i -> new Worker("flush" + i)).toList();
    maintenance = new Worker("maintenance");
    memory = new Worker("memory");
    urgentReads = new Worker("urgent");
    backgroundReads =
        IntStream.range(0, READ_THREADS).mapToObj(i -> new Worker("read" + i, "read0")).toList();
    cleaner = new Worker("cleaner");
  }

  /** For how long a thread that reads has been held by one read. Only for the control loop. */
  public long stalledReadNanos(long nowNanos) {
    long nanos = urgentReads.queue.stalledNanos(nowNanos);
    for (Worker worker : backgroundReads) {
      nanos = Math.max(nanos, worker.queue.stalledNanos(nowNanos));
    }
    return nanos;
  }

  /** The least busy of the threads for reads that no commit waits for. */
  public Worker backgroundReads() {
    return leastBusy(READ_THREADS);
  }

  /**
   * As {@link #backgroundReads}, but of only as many threads as that rate needs. On a capped volume
   * the log's syncs queue behind one read for each thread.
   */
  public Worker pacedReads(long bytesPerSecond) {
    return leastBusy(Math.clamp(1 + bytesPerSecond / BYTES_PER_SECOND_PER_READER, 1, READ_THREADS));
  }

  private Worker leastBusy(int threads) {
    return Collections.min(
        backgroundReads.subList(0, threads), Comparator.comparingLong(each -> each.queue.jobs()));
  }

  /** No further job on the disk starts or completes. */
  public void stop() {
    stopped.set(true);
  }

  /** One disk thread. */
  public final class Worker {
    private final WatchedQueue queue;
    private final ReadMemory memory;

    private Worker(String name) {
      this(name, name);
    }

    private Worker(String name, String sharesMemoryOf) {
      memory = queues.apply(sharesMemoryOf).readMemory;
      queue = queues.apply(name);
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

    /**
     * As {@link #call}, for a task that returns entries. They count in the thread's {@link
     * ReadMemory} until {@code done} returns.
     */
    public <T> void read(
        Loop loop, Task<T> task, Function<T, List<Entry>> entriesOf, Consumer<T> done) {
      Task<Runnable> ifThereIsRoom =
          () -> {
            if (!memory.hasRoom()) {
              return () ->
                  loop.schedule(WAIT_FOR_ROOM_NANOS, () -> read(loop, task, entriesOf, done));
            }
            T found = task.run();
            long bytes =
                entriesOf.apply(found).stream().mapToLong(each -> each.payload().remaining()).sum();
            memory.hold(bytes);
            return () -> {
              done.accept(found);
              memory.release(bytes);
            };
          };
      call(ifThereIsRoom, Runnable::run);
    }

    /**
     * As {@link #read}, for {@code bytes} that are copied from memory, on the loop. If there is no
     * room, {@code again} runs later instead. A read of nothing never waits, or it might bring what
     * has been committed meanwhile.
     */
    public <T> void copy(
        Loop loop, long bytes, Supplier<T> task, Consumer<T> done, Runnable again) {
      if (bytes > 0 && !memory.tryHold(bytes)) {
        loop.schedule(WAIT_FOR_ROOM_NANOS, again);
        return;
      }
      T copy = task.get();
      loop.schedule(
          0,
          () -> {
            done.accept(copy);
            memory.release(bytes);
          });
    }

    public <T> void time(Task<T> task, TimedCallback<T> done) {
      queue.submit(new Attempt<>(task, done, !equals(DiskWorkers.this.memory)), completions);
    }
  }

  private final class Attempt<T> implements DiskQueue.Job, DiskQueue.Completion {
    private final Task<T> task;
    private final TimedCallback<T> done;
    private final boolean usesDisk;

    @SuppressWarnings("NullAway.Init") // It is set before the job completes.
    private T result;

    Attempt(Task<T> task, TimedCallback<T> done, boolean usesDisk) {
      this.usesDisk = usesDisk;
      this.task = task;
      this.done = done;
    }

    @Override
    public DiskQueue.Completion run() {
      try {
        if (!(usesDisk && stopped.get())) {
          result = task.run();
        }
        return this;
      } catch (IOException | RuntimeException | Error failure) {
        return stopped.getAndSet(true) ? this : _ -> onFatal.accept(failure);
      }
    }

    @Override
    public void run(long tookNanos) {
      if (!(usesDisk && stopped.get())) {
        done.accept(result, tookNanos);
      }
    }
  }
}
