package dev.keelson.chaos.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.Loss;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * All that MQTT's clients sent and were told, each kind in the order in which it happened, and what
 * the cluster held in the end.
 */
final class MqttRecord {
  static final long NEVER = Long.MAX_VALUE;

  /** A topic has one sender, whose ranks rise in the order in which its messages must be stored. */
  record Message(String topic, long rank) {
    byte[] payload() {
      return toString().getBytes(UTF_8);
    }

    /** A payload that does not belong to its topic gives a message that nobody has sent. */
    static Message of(String topic, byte[] payload) {
      String text = new String(payload, UTF_8);
      String rank = text.startsWith(topic + "#") ? text.substring(topic.length() + 1) : "";
      return rank.matches("\\d{1,18}")
          ? new Message(topic.intern(), Long.parseLong(rank))
          : new Message(topic + " with the payload " + text, -1);
    }

    String stream() {
      return topic.substring(0, Math.max(0, topic.indexOf('/')));
    }

    @Override
    public String toString() {
      return topic + "#" + rank;
    }
  }

  enum Mode {
    AT_MOST_ONCE(0),
    AT_LEAST_ONCE(1),
    NUMBERED(1),
    EXACTLY_ONCE(2),
    WILL(1);

    final int qos;

    Mode(int qos) {
      this.qos = qos;
    }

    boolean mayRepeat() {
      return this == AT_LEAST_ONCE || this == WILL;
    }
  }

  /** One PUBLISH, or one CONNECT with a will. */
  record Attempt(Message message, Mode mode, boolean isRetained, long atNanos) {}

  /** A PUBACK or PUBREC that says that the message is saved. */
  record Ack(Message message, long atNanos) {}

  /** {@code named} is the message from which a numbered device is told to go on. */
  record Refusal(String client, String reason, @Nullable Message named, long atNanos) {}

  record Will(Message message, long delayNanos) {}

  /** One CONNECT. {@code acceptedNanos} is {@link #NEVER} if no CONNACK came. */
  record Connection(
      String client,
      boolean resumes,
      @Nullable Will will,
      long openedNanos,
      long acceptedNanos,
      boolean foundSession,
      boolean saidGoodbye,
      long endedNanos) {

    boolean wasAccepted() {
      return acceptedNanos != NEVER;
    }
  }

  /**
   * To a whole stream. A shared one has an entry for each member, under one name. It is {@code
   * lasting} if a session keeps it between connections.
   */
  record Subscription(
      String name,
      String stream,
      int qos,
      boolean isLasting,
      boolean isShared,
      long askedNanos,
      long grantedNanos) {}

  /** What a client hands to its application. A repeat under a packet id that it holds is none. */
  record Delivery(String subscription, Message message, int qos, long atNanos) {}

  /** The retained message that a new subscription brought. */
  record Look(Message message, long askedNanos, long answeredNanos) {}

  record Stored(Message message, int partition, long offset) {}

  final Collection<Attempt> attempts = new ConcurrentLinkedQueue<>();
  final Collection<Ack> acks = new ConcurrentLinkedQueue<>();
  final Collection<Refusal> refusals = new ConcurrentLinkedQueue<>();
  final Collection<Connection> connections = new ConcurrentLinkedQueue<>();
  final Collection<Subscription> subscriptions = new ConcurrentLinkedQueue<>();

  /** The names of lasting subscriptions whose session was lost, which is judged by itself. */
  final Collection<String> orphans = new ConcurrentLinkedQueue<>();

  final Collection<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  final Collection<Look> looks = new ConcurrentLinkedQueue<>();

  final Collection<Stored> storedInTheEnd = new ConcurrentLinkedQueue<>();
  final Collection<Message> retainedInTheEnd = new ConcurrentLinkedQueue<>();
  final Collection<Loss> losses = new ConcurrentLinkedQueue<>();
  final Collection<ClientHistory.Calm> calms = new ConcurrentLinkedQueue<>();
  final Collection<ClientHistory.Freeze> freezes = new ConcurrentLinkedQueue<>();

  /** An effect is copied before its cause, since clients may still be at work. */
  MqttRecord copy() {
    var copy = new MqttRecord();
    copy.deliveries.addAll(deliveries);
    copy.looks.addAll(looks);
    copy.orphans.addAll(orphans);
    copy.subscriptions.addAll(subscriptions);
    copy.connections.addAll(connections);
    copy.refusals.addAll(refusals);
    copy.acks.addAll(acks);
    copy.attempts.addAll(attempts);
    copy.storedInTheEnd.addAll(storedInTheEnd);
    copy.retainedInTheEnd.addAll(retainedInTheEnd);
    copy.losses.addAll(losses);
    copy.calms.addAll(calms);
    copy.freezes.addAll(freezes);
    return copy;
  }
}
