package dev.keelson.kafka.network;

import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sends all connections' responses at the end of the loop's cycle, so that responses to one client
 * share a system call.
 */
public final class ResponseFlusher {
  /** A connection with responses to send. */
  interface Flushable {
    /** The next response, if it may go straight to the socket without passing through Netty. */
    ResponseWriters.@Nullable SocketWrite nextSocketWrite();

    /** Sends every response that is next in order, in one system call. */
    void flush();
  }

  private final Loop loop;
  private final ResponseBudget budget;
  private final ResponseWriters writers;
  private final Queue<Flushable> due = new ArrayDeque<>();
  private final List<ResponseWriters.SocketWrite> writes = new ArrayList<>();
  private final Runnable flushAll = this::flushAll;
  private boolean flushScheduled;

  public ResponseFlusher(Loop loop, ResponseBudget budget, Executor senders) {
    this.loop = loop;
    this.budget = budget;
    this.writers = new ResponseWriters(senders);
  }

  void flushAtCycleEnd(Flushable connection) {
    due.add(connection);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.atCycleEnd(flushAll);
    }
  }

  private void flushAll() {
    for (Flushable connection : due) {
      ResponseWriters.SocketWrite write = connection.nextSocketWrite();
      if (write != null) {
        writes.add(write);
      }
    }
    writers.writeAll(writes);
    writes.clear();
    for (Flushable connection = due.poll(); connection != null; connection = due.poll()) {
      connection.flush();
      budget.evictStalled();
    }
    flushScheduled = false;
  }
}
