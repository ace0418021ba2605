package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Ledger.time;

import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.mqtt.Ledger.Fate;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Delivery;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import dev.keelson.chaos.mqtt.MqttRecord.Will;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says of each connection's will whether it had to be published, or could not be. Each will is a
 * message of its own, so another connection's cannot stand in for it.
 */
final class WillJudge extends Judge {
  /** For a node to hear that it has lost a session, or to tell the keeper of a DISCONNECT. */
  private static final long GOODBYE_NANOS = 5_000_000_000L;

  private final Map<Message, Long> firstSeenNanos = new HashMap<>();

  WillJudge(Ledger ledger, Verdict verdict) {
    super(ledger, verdict);
  }

  /** A will with a delay is sure to fall due only if its client never tries to return. */
  static boolean isOwed(Connection connection, List<Connection> later) {
    return connection.will() != null
        && connection.wasAccepted()
        && !connection.saidGoodbye()
        && (connection.will().delayNanos() == 0 || later.isEmpty());
  }

  @Override
  void judge() {
    for (Delivery delivery : record.deliveries) {
      Fate fate = ledger.find(delivery.message());
      if (fate != null && fate.mode == Mode.WILL) {
        firstSeenNanos.merge(fate.message, delivery.atNanos(), Math::min);
      }
    }
    for (Connection connection : record.connections) {
      if (connection.will() != null) {
        judgeWill(connection.will(), connection, ledger.connectionsAfter(connection));
      }
    }
    ledger.storedByTopic.values().forEach(this::judgeOrder);
  }

  private void judgeWill(Will will, Connection connection, List<Connection> later) {
    Fate fate = ledger.of(will.message());
    boolean isPublished = !fate.copies.isEmpty();
    long returnNanos =
        later.stream()
            .filter(Connection::wasAccepted)
            .mapToLong(Connection::acceptedNanos)
            .findFirst()
            .orElse(MqttRecord.NEVER);
    // A node may take the connection for lost long before its client does.
    long earliestDueNanos = connection.openedNanos() + will.delayNanos();
    String story =
        "%s, whose connection ended at %s,".formatted(fate, time(connection.endedNanos()));
    if (isOwed(connection, later)) {
      verdict.count(later.isEmpty() ? "wills owed by clients that stayed away" : "wills owed", 1);
      if (!isPublished) {
        breachUnless(isInALoss(fate), MqttPromise.WILL_PUBLISHED, story + " is missing");
      }
    } else if (returnNanos < earliestDueNanos) {
      forbid(fate, "wills cancelled by a return", story + " though it was back in time");
    } else if (connection.saidGoodbye() && wasCalmAtTheEnd(connection, returnNanos)) {
      forbid(fate, "wills cancelled by a DISCONNECT", story + " though it said DISCONNECT");
    } else if (connection.saidGoodbye() && isPublished) {
      verdict.excuse("a will was published after a DISCONNECT that met a fault");
    } else {
      verdict.count(connection.saidGoodbye() ? "wills cancelled amid faults" : "wills in doubt", 1);
    }
    if (firstSeenNanos.getOrDefault(fate.message, MqttRecord.NEVER) < earliestDueNanos) {
      verdict.breach(MqttPromise.NO_FALSE_WILL, story + " came before its delay had passed");
    }
  }

  /** Only a fault about the time of a DISCONNECT can lose it. */
  private boolean wasCalmAtTheEnd(Connection connection, long returnNanos) {
    return ledger.wasCalm(
        Math.max(connection.openedNanos(), connection.endedNanos() - GOODBYE_NANOS),
        Math.min(returnNanos - GOODBYE_NANOS, connection.endedNanos()) + GOODBYE_NANOS);
  }

  private void forbid(Fate will, String kind, String evidence) {
    verdict.count(kind, 1);
    if (!will.copies.isEmpty()) {
      breachUnless(ledger.mayBeForgotten(will), MqttPromise.NO_FALSE_WILL, evidence);
    }
  }

  /** Every copy counts: a late one would show a connected device as gone, or the reverse. */
  private void judgeOrder(List<Stored> topic) {
    Fate lastWill = null;
    Fate lastMessage = null;
    for (Stored stored : topic) {
      Fate fate = ledger.of(stored.message());
      boolean isWill = fate.mode == Mode.WILL;
      Fate other = isWill ? lastMessage : lastWill;
      if (other != null && other.message.rank() > fate.message.rank()) {
        breachUnless(
            ledger.mayBeForgotten(isWill ? fate : other),
            MqttPromise.WILL_ORDER,
            stored + " follows " + other);
      }
      Fate same = isWill ? lastWill : lastMessage;
      Fate highest = same != null && same.message.rank() > fate.message.rank() ? same : fate;
      lastWill = isWill ? highest : lastWill;
      lastMessage = isWill ? lastMessage : highest;
    }
  }

  private boolean isInALoss(Fate will) {
    return ledger.mayBeUndone(will) || ledger.mayBeForgotten(will);
  }
}
