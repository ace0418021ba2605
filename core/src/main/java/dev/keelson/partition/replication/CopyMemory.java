package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that a node's copies and repairs may hold, from asking a peer for batches until those
 * are written. Any loop may call. Those that must wait are served in order, by the control loop.
 */
public final class CopyMemory {
  /** The largest batch, with room for small pieces beside it. */
  private static final long LIMIT_BYTES = 12 << 20;

  private record Waiter(int bytes, Loop loop, Runnable whenTaken) {}

  private final Loop control;
  private final AtomicLong heldBytes = new AtomicLong();
  private final Queue<Waiter> waiting = new ConcurrentLinkedQueue<>();

  public CopyMemory(Loop control) {
    this.control = control;
  }

  /** Runs {@code whenTaken} on the caller's loop, at once if there is room. */
  void take(int bytes, Runnable whenTaken) {
    if (waiting.isEmpty() && tryTake(bytes)) {
      whenTaken.run();
    } else {
      waiting.add(new Waiter(bytes, control.loops().current(), whenTaken));
      control.execute(this::serveWaiting);
    }
  }

  void giveBack(int bytes) {
    heldBytes.addAndGet(-bytes);
    if (!waiting.isEmpty()) {
      control.execute(this::serveWaiting);
    }
  }

  private void serveWaiting() {
    while (!waiting.isEmpty() && tryTake(waiting.element().bytes)) {
      Waiter first = waiting.remove();
      first.loop.execute(first.whenTaken);
    }
  }

  private boolean tryTake(int bytes) {
    return fits(heldBytes.getAndUpdate(held -> fits(held, bytes) ? held + bytes : held), bytes);
  }

  private static boolean fits(long heldBytes, int bytes) {
    return heldBytes == 0 || heldBytes + bytes <= LIMIT_BYTES;
  }
}
