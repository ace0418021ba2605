package dev.keelson.partition.state;

import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowChange;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The windows of the groups that use a partition as a queue. */
public final class QueueSection implements Section {
  private static final int WINDOWS = 35;

  /** A request that is retried after it has been forgotten is told "unknown". */
  private static final int REQUESTS_PER_GENERATION = 4_096;

  private static final long GENERATION_MILLIS = 15_000;

  private final LogPosition log;

  /** Null until the partition has had a queue. */
  private @Nullable Queues queues;

  QueueSection(LogPosition log) {
    this.log = log;
  }

  private static final class Queues {
    final Map<String, QueueWindow> windows = new TreeMap<>();
    final ArrayDeque<WindowChange> uncommitted = new ArrayDeque<>();
    long changes;

    // The latest committed requests, in two generations. So their memory follows the load.
    LongArrayList requests = new LongArrayList();
    LongArrayList olderRequests = new LongArrayList();
    long agedAtMillis;

    void commitNext(long nowMillis) {
      WindowChange change = uncommitted.removeFirst();
      change.applyTo(windows, nowMillis);
      changes++;
      requests.addAll(change.requests());
      if (requests.size() >= REQUESTS_PER_GENERATION) {
        age();
      }
    }

    void age() {
      olderRequests = requests;
      requests = new LongArrayList();
    }

    void write(Encoder out) {
      out.number(changes)
          .list(windows.entrySet(), each -> each.getValue().write(out.text(each.getKey())));
    }

    void read(Decoder in) {
      changes = in.number();
      in.list(() -> Map.entry(in.text(), QueueWindow.read(in)))
          .forEach(each -> windows.put(each.getKey(), each.getValue()));
    }
  }

  private Queues queues() {
    if (queues == null) {
      queues = new Queues();
    }
    return queues;
  }

  /** How many changes have committed. A backup is out of date once this has grown. */
  public long changes() {
    return queues == null ? 0 : queues.changes;
  }

  public long heapBytes() {
    return queues == null
        ? 0
        : queues.windows.values().stream().mapToLong(QueueWindow::heapBytes).sum()
            + (long) Long.BYTES * (queues.requests.capacity() + queues.olderRequests.capacity());
  }

  /** See {@link dev.keelson.partition.window.QueueLog#copyWindows}. */
  public Map<String, QueueWindow> copyWindows(long nowMillis) {
    var copies = new TreeMap<String, QueueWindow>();
    if (queues != null) {
      queues.windows.forEach((group, window) -> copies.put(group, window.copy()));
      queues.uncommitted.forEach(change -> change.applyTo(copies, nowMillis));
    }
    return copies;
  }

  /** See {@link dev.keelson.partition.window.QueueLog#hasCarriedOut}. */
  public boolean hasCarriedOut(long request) {
    return queues != null
        && (queues.requests.containsLong(request)
            || queues.olderRequests.containsLong(request)
            || queues.uncommitted.stream().anyMatch(each -> each.requests().contains(request)));
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    if (!(command instanceof PartitionCommand.Queued(WindowChange change))) {
      return null;
    }
    Queues own = queues();
    return new Change(
        () -> own.uncommitted.addLast(change), () -> own.commitNext(log.serviceMillis()));
  }

  void forgetOldRequests(long nowMillis) {
    if (queues != null && nowMillis - queues.agedAtMillis > GENERATION_MILLIS) {
      queues.agedAtMillis = nowMillis;
      queues.age();
    }
  }

  void restartLocks(long nowMillis) {
    if (queues != null) {
      queues.windows.values().forEach(window -> window.restartLocks(nowMillis));
    }
  }

  void cutAt(long offset) {
    if (queues != null) {
      queues.windows.values().forEach(window -> window.cutAt(offset));
    }
  }

  @Override
  public void dropUncommitted() {
    if (queues != null) {
      queues.uncommitted.clear();
    }
  }

  @Override
  public void describe(SnapshotFields fields) {
    fields.tagged(
        WINDOWS, changes() == 0 ? null : queues, null, Queues::write, in -> queues().read(in));
  }
}
