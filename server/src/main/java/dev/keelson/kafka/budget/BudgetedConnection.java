package dev.keelson.kafka.budget;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A connection as the budgets see it. Any loop may measure it, resume it or close it. */
public abstract class BudgetedConnection {
  public static final long NEVER = Long.MAX_VALUE;

  /** Since when it has been reading a large request. */
  volatile long readingSinceNanos = NEVER;

  /** The length of the request that it may read beyond the {@link RequestBudget}'s limit, or 0. */
  volatile int finishingBytes;

  /** Whether the {@link RequestBudget} has it in line, or among its finishers. */
  volatile boolean hasWaitedToRead;

  /** The weight of the request for which it waits in the {@link RequestHeap}, or 0. */
  volatile long wantedHeapBytes;

  private volatile boolean dropped;

  /** Who has signed in, or empty. */
  protected abstract String user();

  /** Bytes that have been read from the socket, for requests that have not started. */
  protected abstract long bufferedBytes();

  /** The heap charged for requests that have started and are not yet answered. */
  protected abstract long decodedBytes();

  /** Bytes of encoded responses that the socket has not yet taken. */
  protected abstract long unsentBytes();

  /** Since when it has had responses that it cannot send, or {@link #NEVER}. */
  protected abstract long backedUpSinceNanos();

  /** Tells a connection that a budget made wait to try its next request again. */
  public abstract void resume();

  /** Closes the connection, and gives back what it holds. {@code reason} is logged. */
  protected abstract void close(String reason);

  /**
   * Closes connections in the order given, until together they have freed {@code wantedBytes}. One
   * that was dropped before, and has yet to close, counts as having freed what it holds.
   */
  static void dropUntil(
      List<? extends BudgetedConnection> inOrder,
      ToLongFunction<BudgetedConnection> holding,
      long wantedBytes,
      String reason) {
    long freedBytes = 0;
    for (BudgetedConnection connection : inOrder) {
      freedBytes += connection.dropped ? holding.applyAsLong(connection) : 0;
    }
    for (BudgetedConnection connection : inOrder) {
      long bytes = holding.applyAsLong(connection);
      if (freedBytes < wantedBytes && bytes > 0 && !connection.dropped) {
        freedBytes += bytes;
        connection.dropped = true;
        connection.close(reason);
      }
    }
  }

  /** As {@link #dropUntil}, beginning with those that hold the most. */
  static void dropHeaviest(
      Stream<? extends BudgetedConnection> candidates,
      ToLongFunction<BudgetedConnection> holding,
      long wantedBytes,
      String reason) {
    if (wantedBytes > 0) {
      dropUntil(
          sorted(candidates, each -> -holding.applyAsLong(each), 0), holding, wantedBytes, reason);
    }
  }

  /** Those whose key is below a limit, lowest first. Keys are read once, as shards change them. */
  static List<BudgetedConnection> sorted(
      Stream<? extends BudgetedConnection> connections,
      ToLongFunction<BudgetedConnection> key,
      long below) {
    record Keyed(BudgetedConnection connection, long key) {}
    return connections
        .map(connection -> new Keyed(connection, key.applyAsLong(connection)))
        .filter(keyed -> keyed.key < below)
        .sorted(Comparator.comparingLong(Keyed::key))
        .map(Keyed::connection)
        .toList();
  }
}
