package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Ledger.STATE_STREAM;
import static dev.keelson.chaos.mqtt.Ledger.time;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.mqtt.Ledger.Fate;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Delivery;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import dev.keelson.chaos.mqtt.MqttRecord.Subscription;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares what each subscription got with what its stream holds. */
final class DeliveryJudge extends Judge {
  /** The stored messages that a subscription cannot do without, by when they were first sent. */
  private final TreeMap<Long, List<Fate>> owedBySentNanos = new TreeMap<>();

  DeliveryJudge(Ledger ledger, Verdict verdict) {
    super(ledger, verdict);
    owedBySentNanos.putAll(
        ledger.fates().stream()
            .filter(fate -> fate.mode.qos > 0 && !fate.copies.isEmpty())
            .collect(groupingBy(fate -> fate.sentNanos)));
  }

  @Override
  void judge() {
    ledger.connectionsByClient.values().forEach(this::judgeSession);
    var deliveries = record.deliveries.stream().collect(groupingBy(Delivery::subscription));
    var judged = new HashSet<String>();
    for (Subscription subscription : record.subscriptions) {
      if (judged.add(subscription.name())) {
        long askedNanos =
            subscription.isShared() ? firstAskOf(subscription.name()) : subscription.askedNanos();
        new Reader(subscription, askedNanos)
            .judge(deliveries.getOrDefault(subscription.name(), List.of()));
      }
    }
  }

  private long firstAskOf(String share) {
    return record.subscriptions.stream()
        .filter(member -> member.name().equals(share))
        .mapToLong(Subscription::askedNanos)
        .min()
        .orElseThrow();
  }

  private void judgeSession(List<Connection> connections) {
    Connection first = null;
    for (Connection connection : connections) {
      if (!connection.wasAccepted()) {
        continue;
      }
      verdict.count(connection.foundSession() ? "sessions resumed" : "sessions begun", 1);
      if (!connection.resumes() && connection.foundSession()) {
        verdict.breach(MqttPromise.SESSION_STAYS, "a clean start found a session: " + connection);
      } else if (connection.resumes() && !connection.foundSession() && first != null) {
        breachUnless(
            ledger.mayBeUndone(STATE_STREAM, first.openedNanos(), first.acceptedNanos()),
            MqttPromise.SESSION_STAYS,
            "the session is gone: " + connection);
      }
      first = first == null || !connection.foundSession() ? connection : first;
    }
  }

  /** Goes through the deliveries of one subscription. */
  private final class Reader {
    private final Subscription subscription;
    private final long askedNanos;
    private final Map<Message, Integer> counts = new HashMap<>();
    private final Map<Message, Long> previousNanos = new HashMap<>();
    private final Map<Integer, Stored> lastByPartition = new HashMap<>();
    private final Map<String, Stored> lastByTopic = new HashMap<>();

    Reader(Subscription subscription, long askedNanos) {
      this.subscription = subscription;
      this.askedNanos = askedNanos;
    }

    void judge(List<Delivery> deliveries) {
      verdict.count("subscriptions", 1);
      verdict.count(
          subscription.isShared()
              ? "deliveries shared"
              : "deliveries to " + (subscription.isLasting() ? "lasting" : "brief") + " sessions",
          deliveries.size());
      deliveries.forEach(this::take);
      boolean isToTheEnd =
          subscription.isLasting() && !record.orphans.contains(subscription.name());
      long grantedNanos = subscription.grantedNanos();
      long lastNanos = deliveries.isEmpty() ? 0 : deliveries.getLast().atNanos();
      long untilNanos = isToTheEnd ? MqttRecord.NEVER : Math.max(grantedNanos, lastNanos);
      owedBySentNanos.subMap(grantedNanos, untilNanos).values().stream()
          .flatMap(List::stream)
          .filter(fate -> fate.message.stream().equals(subscription.stream()))
          .filter(fate -> !counts.containsKey(fate.message) && (isToTheEnd || isPassed(fate)))
          .forEach(this::miss);
    }

    private void take(Delivery delivery) {
      Fate fate = ledger.find(delivery.message());
      if (fate == null) {
        verdict.breach(MqttPromise.NOTHING_INVENTED, "nobody sent " + delivery);
        return;
      }
      int count = counts.merge(fate.message, 1, Integer::sum);
      Long beforeNanos = previousNanos.put(fate.message, delivery.atNanos());
      int dueQos = Math.min(fate.mode.qos, subscription.qos());
      if (delivery.qos() != dueQos) {
        verdict.breach(MqttPromise.DELIVERED_ONCE, got(delivery, fate) + " at another QoS");
      }
      if (fate.copies.isEmpty()) {
        breachUnless(ledger.mayBeUndone(fate), MqttPromise.NOTHING_INVENTED, got(delivery, fate));
      } else if (beforeNanos == null) {
        takeFirst(delivery, fate);
      } else if (dueQos < 2) {
        verdict.count("deliveries repeated at QoS 0 or 1", 1);
      } else if (count > fate.copies.size()) {
        breachUnless(
            ledger.mayBeUndone(STATE_STREAM, beforeNanos, delivery.atNanos())
                || ledger.mayBeUndone(fate),
            MqttPromise.DELIVERED_ONCE,
            got(delivery, fate) + " as it had at " + time(beforeNanos));
      }
    }

    /** A delivery does not say which copy it is, so only messages with one place are compared. */
    private void takeFirst(Delivery delivery, Fate fate) {
      boolean mayBeStoredAnew = fate.attempts > 1 || fate.mode == Mode.WILL;
      if (fate.copies.size() > 1 || (mayBeStoredAnew && ledger.mayBeUndone(fate))) {
        return;
      }
      if (fate.firstAckNanos < askedNanos) {
        verdict.breach(
            MqttPromise.NO_REPLAY, got(delivery, fate) + ", asked at " + time(askedNanos));
      }
      Stored stored = fate.copies.getFirst();
      Stored inPartition = lastByPartition.merge(stored.partition(), stored, DeliveryJudge::later);
      Stored inTopic = lastByTopic.merge(fate.message.topic(), stored, DeliveryJudge::later);
      // The members of a shared subscription read a topic's old and new partition side by side.
      Stored ahead = inPartition.equals(stored) && !subscription.isShared() ? inTopic : inPartition;
      if (!ahead.equals(stored)) {
        // What was lost on its way at QoS 0 can come with a session that goes back.
        breachUnless(
            ledger.mayBeUndone(fate) || (fate.mode.qos == 0 && ledger.mayBeForgotten(fate)),
            MqttPromise.DELIVERY_ORDER,
            got(delivery, fate) + " after " + ahead);
      }
    }

    private boolean isPassed(Fate fate) {
      Stored stored = fate.copies.getFirst();
      Stored last = lastByPartition.get(stored.partition());
      return last != null && last.offset() > stored.offset();
    }

    private void miss(Fate fate) {
      breachUnless(
          ledger.mayBeUndone(STATE_STREAM, askedNanos, subscription.grantedNanos())
              && ledger.mayBeForgotten(fate),
          MqttPromise.NO_GAP,
          subscription.name() + " never got " + fate);
    }

    private String got(Delivery delivery, Fate fate) {
      return "%s got at %s %s".formatted(subscription.name(), time(delivery.atNanos()), fate);
    }
  }

  private static Stored later(Stored one, Stored other) {
    int order = Integer.compare(one.partition(), other.partition());
    return (order == 0 ? one.offset() > other.offset() : order > 0) ? one : other;
  }
}
