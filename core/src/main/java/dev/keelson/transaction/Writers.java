package dev.keelson.transaction;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which connections have written to an open transaction that follows an abort in its epoch. The
 * older protocol's writes do not name their transaction, so one of the aborted transaction that
 * arrives late is admitted to this one. This class keeps such a transaction from committing.
 *
 * <p>A <i>suspect</i> is a write that its node cannot show to have been sent after the abort (see
 * {@link ProducerConnection}). A client aborts only once each write is answered or its connection
 * is closed, so a connection has late writes or new ones, but never both. And a client commits only
 * once it has written to every participant that it added. So a suspect is the transaction's own if
 * no other connection has written to its participant.
 *
 * <p>kafkajs aborts with writes unanswered, and goes on using their connection. Its suspect is the
 * transaction's own only on the connection that began the transaction, behind which no older write
 * can come.
 */
final class Writers {
  private record Written(long connection, boolean isShared, boolean hasSuspect) {
    Written plus(Written more) {
      return new Written(
          connection, isShared || connection != more.connection, hasSuspect || more.hasSuspect);
    }
  }

  /** By a partition's ID, or a group's name. */
  private final Map<Object, Written> written = new HashMap<>();

  private final long firstConnection;

  /** {@code firstConnection} began the transaction. */
  Writers(long firstConnection) {
    this.firstConnection = firstConnection;
  }

  void note(Participants some, long connection, boolean isSuspect) {
    var write = new Written(connection, false, isSuspect);
    Stream.concat(some.partitions().stream(), some.groups().stream())
        .forEach(participant -> written.merge(participant, write, Written::plus));
  }

  /** Whether a suspect may be a write of the aborted transaction. */
  boolean mayIncludeLate(boolean leavesWritesBehind) {
    return written.values().stream()
        .filter(Written::hasSuspect)
        .anyMatch(
            each -> each.isShared || (leavesWritesBehind && each.connection != firstConnection));
  }
}
