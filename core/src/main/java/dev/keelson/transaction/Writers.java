package dev.keelson.transaction;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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

  /** No connection has this ID, so any that writes to the same participant is a second one. */
  private static final long UNKNOWN_CONNECTION = 0;

  /** Each key is one partition or one group. */
  private final Map<Participants, Written> written = new LinkedHashMap<>();

  private final long firstConnection;

  /** {@code firstConnection} began the transaction. */
  Writers(long firstConnection) {
    this.firstConnection = firstConnection;
  }

  /** For a transaction with no suspect so far, whose writers were not stored. */
  static Writers unknownOf(Participants joined) {
    var writers = new Writers(UNKNOWN_CONNECTION);
    writers.note(joined, UNKNOWN_CONNECTION, false);
    return writers;
  }

  /** Returns whether that is news. */
  boolean note(Participants some, long connection, boolean isSuspect) {
    var write = new Written(connection, false, isSuspect);
    boolean isNews = false;
    for (Participants one : some.each().toList()) {
      Written before = written.get(one);
      isNews |= !Objects.equals(before, written.merge(one, write, Written::plus));
    }
    return isNews;
  }

  /** Whether a suspect may be a write of the aborted transaction. */
  boolean mayIncludeLate(boolean leavesWritesBehind) {
    return written.values().stream()
        .filter(Written::hasSuspect)
        .anyMatch(
            each -> each.isShared || (leavesWritesBehind && each.connection != firstConnection));
  }

  void write(Encoder out) {
    out.bits(firstConnection)
        .list(
            List.copyOf(written.entrySet()),
            each ->
                each.getKey()
                    .write(out)
                    .bits(each.getValue().connection)
                    .flag(each.getValue().isShared)
                    .flag(each.getValue().hasSuspect));
  }

  static Writers read(Decoder in) {
    var writers = new Writers(in.bits());
    in.list(() -> Map.entry(Participants.read(in), new Written(in.bits(), in.flag(), in.flag())))
        .forEach(each -> writers.written.put(each.getKey(), each.getValue()));
    return writers;
  }
}
