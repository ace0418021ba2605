package dev.keelson.partition.state;

import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowChange;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The windows of the groups that use a partition as a queue. */
public final class QueueSection implements Section {
  private static final int WINDOWS = 35;

  /** A retry comes within a second or so. One that is no longer recognized is told "unknown". */
  private static final int MAX_REQUESTS = 4_096;

  /** Null until the partition has had a queue. */
  private @Nullable Queues queues;

  QueueSection() {}

  private static final class Queues {
    final Map<String, QueueWindow> windows = new TreeMap<>();
    final ArrayDeque<WindowChange> uncommitted = new ArrayDeque<>();
    long changes;

    /** A ring of the latest committed requests, which grows until it has its full size. */
    long[] requests = new long[8];

    long requestCount;

    void commitNext() {
      WindowChange change = uncommitted.removeFirst();
      change.applyTo(windows);
      changes++;
      for (long request : change.requests()) {
        if (requestCount == requests.length && requests.length < MAX_REQUESTS) {
          requests = Arrays.copyOf(requests, 2 * requests.length);
        }
        requests[(int) (requestCount++ % requests.length)] = request;
      }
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

  /** See {@link dev.keelson.partition.window.QueueLog#copyWindows}. */
  public Map<String, QueueWindow> copyWindows() {
    var copies = new TreeMap<String, QueueWindow>();
    if (queues != null) {
      queues.windows.forEach((group, window) -> copies.put(group, window.copy()));
      queues.uncommitted.forEach(change -> change.applyTo(copies));
    }
    return copies;
  }

  /** See {@link dev.keelson.partition.window.QueueLog#hasCarriedOut}. */
  public boolean hasCarriedOut(long request) {
    return queues != null
        && (Arrays.stream(queues.requests).limit(queues.requestCount).anyMatch(id -> id == request)
            || queues.uncommitted.stream().anyMatch(each -> each.requests().contains(request)));
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    if (!(command instanceof PartitionCommand.Queued(WindowChange change))) {
      return null;
    }
    Queues own = queues();
    return new Change(() -> own.uncommitted.addLast(change), own::commitNext);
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
