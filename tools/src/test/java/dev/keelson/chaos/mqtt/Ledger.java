package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.MqttRecord.NEVER;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import dev.keelson.chaos.mqtt.MqttRecord.Ack;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record, sorted by message, by topic and by client. */
final class Ledger {
  static final String STATE_STREAM = "__mqtt";

  /** A node tries a message for up to 25 s, and a dead node's wills wait for 10 s. */
  private static final long LINGER_NANOS = Duration.ofSeconds(25).toNanos();

  /** What became of one message. */
  static final class Fate {
    final Message message;
    final Mode mode;
    final boolean isRetained;
    final long sentNanos;
    final List<Stored> copies = new ArrayList<>(1);
    int attempts;
    long firstAckNanos = NEVER;
    long lastAckNanos = NEVER;

    /** The latest time at which it is likely to have been stored. */
    long settledNanos;

    private Fate(Attempt first) {
      message = first.message();
      mode = first.mode();
      isRetained = first.isRetained();
      sentNanos = first.atNanos();
    }

    boolean isAcknowledged() {
      return firstAckNanos != NEVER;
    }

    @Override
    public String toString() {
      return "%s (%s, sent at %s in %d attempts, acknowledged at %s, stored at %s)"
          .formatted(
              message,
              mode,
              time(sentNanos),
              attempts,
              time(firstAckNanos),
              copies.stream().map(copy -> copy.partition() + "@" + copy.offset()).toList());
    }
  }

  final MqttRecord record;
  final Map<String, List<Connection>> connectionsByClient = new LinkedHashMap<>();

  /** Partitions are only ever doubled, so a topic's later messages are in higher ones. */
  final Map<String, List<Stored>> storedByTopic = new LinkedHashMap<>();

  private final Map<Message, Fate> fates = new LinkedHashMap<>();

  Ledger(MqttRecord record) {
    this.record = record;
    for (Attempt attempt : record.attempts) {
      Fate fate = fates.computeIfAbsent(attempt.message(), _ -> new Fate(attempt));
      fate.attempts++;
      fate.settledNanos = attempt.atNanos() + LINGER_NANOS;
    }
    for (Ack ack : record.acks) {
      Fate fate = of(ack.message());
      fate.firstAckNanos = Math.min(fate.firstAckNanos, ack.atNanos());
      fate.lastAckNanos = ack.atNanos();
      fate.settledNanos = ack.atNanos();
    }
    for (Connection connection : record.connections) {
      connectionsByClient
          .computeIfAbsent(connection.client(), _ -> new ArrayList<>())
          .add(connection);
      if (connection.will() != null) {
        of(connection.will().message()).settledNanos =
            connection.endedNanos() + connection.will().delayNanos() + LINGER_NANOS;
      }
    }
    record.storedInTheEnd.stream()
        .sorted(comparingInt(Stored::partition).thenComparingLong(Stored::offset))
        .forEach(this::add);
  }

  private void add(Stored stored) {
    Fate fate = find(stored.message());
    if (fate != null) {
      fate.copies.add(stored);
      storedByTopic.computeIfAbsent(stored.message().topic(), _ -> new ArrayList<>()).add(stored);
    }
  }

  Collection<Fate> fates() {
    return fates.values();
  }

  /** Null if nobody sent the message. */
  @Nullable Fate find(Message message) {
    return fates.get(message);
  }

  Fate of(Message sent) {
    return requireNonNull(fates.get(sent));
  }

  /** The same client's, in their order. */
  List<Connection> connectionsAfter(Connection connection) {
    List<Connection> all = requireNonNull(connectionsByClient.get(connection.client()));
    return all.subList(all.indexOf(connection) + 1, all.size());
  }

  /** Whether a recovery or a restore may have undone what a stream saved between these times. */
  boolean mayBeUndone(String stream, long fromNanos, long untilNanos) {
    return record.losses.stream()
        .anyMatch(loss -> loss.touches(stream) && loss.covers(fromNanos, untilNanos));
  }

  /** Whether the message may have been stored, and then lost. */
  boolean mayBeUndone(Fate fate) {
    return mayBeUndone(fate.message.stream(), fate.sentNanos, fate.settledNanos);
  }

  /** Whether sessions and retained messages may have gone back to before it was stored. */
  boolean mayBeForgotten(Fate fate) {
    return mayBeUndone(STATE_STREAM, fate.sentNanos, fate.settledNanos);
  }

  boolean wasCalm(long fromNanos, long untilNanos) {
    return record.calms.stream()
        .anyMatch(calm -> calm.fromNanos() <= fromNanos && untilNanos <= calm.untilNanos());
  }

  static String time(long nanos) {
    return nanos == NEVER ? "no time" : "%.3f s".formatted(nanos / 1e9);
  }
}
