package dev.keelson.kafka.budget;

import java.util.Collection;
import java.util.Comparator;
import java.util.function.ToLongFunction;

/** A connection as the budgets see it: they measure it, and may resume it or close it. */
public interface BudgetedConnection {
  /** Bytes that have been read from the socket, for requests that have not started. */
  long bufferedBytes();

  /** The heap charged for requests that have started and are not yet answered. */
  long decodedBytes();

  /** Bytes of encoded responses that the socket has not yet taken. */
  long unsentBytes();

  /** Tells a connection that a budget made wait to try its next request again. */
  void resume();

  /**
   * Has the connection's lane resume it, ahead of those that wait to publish. False if it has no
   * lane.
   */
  default boolean takeTurnInLane() {
    return false;
  }

  /** Closes the connection at once, and gives back what it holds. {@code reason} is logged. */
  void drop(String reason);

  /**
   * Closes the connections that hold the most, until together they have freed {@code wantedBytes}.
   */
  static void dropHeaviest(
      Collection<? extends BudgetedConnection> candidates,
      ToLongFunction<BudgetedConnection> holding,
      long wantedBytes,
      String reason) {
    if (wantedBytes <= 0) {
      return;
    }
    long freedBytes = 0;
    for (BudgetedConnection connection :
        candidates.stream().sorted(Comparator.comparingLong(holding).reversed()).toList()) {
      long bytes = holding.applyAsLong(connection);
      if (freedBytes >= wantedBytes || bytes == 0) {
        return;
      }
      freedBytes += bytes;
      connection.drop(reason);
    }
  }
}
