package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.MqttRecord.NEVER;
import static java.util.Objects.requireNonNull;

import dev.keelson.chaos.ClientHistory.Freeze;
import dev.keelson.chaos.mqtt.Ledger.Fate;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Delivery;
import dev.keelson.chaos.mqtt.MqttRecord.Look;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import dev.keelson.chaos.mqtt.MqttRecord.Subscription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Changes a record to what a faulty cluster would have left. Each change has one victim, which no
 * accepted loss can excuse. What is lost goes without a trace, so subscribers never had it.
 */
final class Forger {
  private final MqttRecord record;
  private final Ledger ledger;
  private final Map<String, Subscription> subscriptions = new HashMap<>();

  Forger(MqttRecord record) {
    this.record = record;
    ledger = new Ledger(record);
    record.subscriptions.forEach(each -> subscriptions.putIfAbsent(each.name(), each));
  }

  void lose(Mode mode) {
    first(plain(mode).filter(fate -> !fate.isRetained), fate -> erase(fate.message));
  }

  void freezeDisks() {
    first(
        plain(Mode.AT_LEAST_ONCE),
        fate -> record.freezes.add(new Freeze(fate.sentNanos, fate.firstAckNanos + 1)));
  }

  void storeTwice(Mode mode) {
    first(plain(mode), fate -> storeAtTheEnd(fate.message));
  }

  void storeLast(Mode mode) {
    first(
        plain(mode).filter(this::hasSuccessor),
        fate -> {
          record.storedInTheEnd.removeAll(fate.copies);
          storeAtTheEnd(fate.message);
        });
  }

  void garble() {
    storeAtTheEnd(Message.of(Site.SCANS + "/stranger", new byte[] {7}));
  }

  void deliverUnsaved() {
    first(
        deliveries(Subscriber.Kind.LASTING),
        real -> {
          var unsaved = new Message(real.message().topic(), NEVER);
          record.attempts.add(new Attempt(unsaved, Mode.EXACTLY_ONCE, false, NEVER / 2));
          record.deliveries.add(
              new Delivery(real.subscription(), unsaved, real.qos(), real.atNanos()));
        });
  }

  void tellOfAGap() {
    first(
        plain(Mode.NUMBERED),
        fate ->
            record.refusals.add(
                new Refusal("a device", "0x83 sequence-gap", fate.message, fate.lastAckNanos + 1)));
  }

  void tellOfATakeover() {
    record.refusals.add(new Refusal("a device", "DISCONNECT 0x8e", null, 0));
  }

  void loseSession() {
    first(
        record.connections.stream()
            .filter(old -> old.foundSession() && old.will() == null)
            .filter(old -> !ledger.mayBeUndone(Ledger.STATE_STREAM, 0, old.acceptedNanos())),
        old ->
            record.connections.add(
                new Connection(
                    old.client(), true, null, NEVER - 1, NEVER - 1, false, false, NEVER)));
  }

  void skip(Subscriber.Kind kind) {
    first(
        deliveries(kind)
            .filter(
                each -> ledger.of(each.message()).sentNanos > subscriptionOf(each).grantedNanos())
            .filter(this::hasSuccessor),
        skipped ->
            record.deliveries.removeIf(
                each ->
                    each.subscription().equals(skipped.subscription())
                        && each.message().equals(skipped.message())));
  }

  void replay() {
    first(
        plain(Mode.EXACTLY_ONCE),
        old -> {
          long nanos = old.firstAckNanos + 1;
          String stream = old.message.stream();
          record.subscriptions.add(new Subscription("new", stream, 2, false, false, nanos, nanos));
          record.deliveries.add(new Delivery("new", old.message, 2, nanos));
        });
  }

  void deliverLast(boolean isOnlyThen) {
    first(
        deliveries(Subscriber.Kind.LASTING).filter(each -> each.qos() == 2 && hasSuccessor(each)),
        each -> {
          record.deliveries.removeIf(other -> isOnlyThen && other.equals(each));
          record.deliveries.add(each);
        });
  }

  void showStaleRetained() {
    first(
        plain(Mode.AT_LEAST_ONCE).filter(fate -> fate.isRetained),
        old ->
            first(
                plain(Mode.AT_LEAST_ONCE).filter(fate -> follows(fate.message, old.message)),
                next ->
                    record.looks.add(
                        new Look(old.message, next.firstAckNanos + 1, next.firstAckNanos + 2))));
  }

  void loseRetained() {
    first(
        record.retainedInTheEnd.stream().filter(each -> isSafe(ledger.of(each))),
        record.retainedInTheEnd::remove);
  }

  void retainInPlaceOfWill() {
    first(
        connections((each, later) -> later.isEmpty() && WillJudge.isOwed(each, later))
            .map(Forger::willOf),
        will -> {
          record.retainedInTheEnd.remove(will);
          ledger.storedByTopic.getOrDefault(will.topic(), List.of()).reversed().stream()
              .filter(stored -> ledger.of(stored.message()).mode != Mode.WILL)
              .limit(1)
              .forEach(stored -> record.retainedInTheEnd.add(stored.message()));
        });
  }

  /** One with no delay is from amid its topic's others, where no retained message misses it. */
  void loseWill(boolean hasDelay) {
    first(
        connections(
            (each, later) ->
                WillJudge.isOwed(each, later)
                    && hasDelay == (delayOf(each) > 0)
                    && hasDelay == later.isEmpty()),
        each -> erase(willOf(each)));
  }

  void publishCancelledWill(boolean byGoodbye) {
    first(
        connections(
            (each, later) ->
                each.saidGoodbye() == byGoodbye
                    && !later.isEmpty()
                    && (byGoodbye
                        ? delayOf(each) == 0
                            && ledger.wasCalm(each.openedNanos(), later.getFirst().acceptedNanos())
                        : later.getFirst().acceptedNanos() < each.openedNanos() + delayOf(each))),
        each -> storeAtTheEnd(willOf(each)));
  }

  void hastenWill() {
    first(
        connections((each, later) -> WillJudge.isOwed(each, later) && delayOf(each) > 0),
        each ->
            first(
                record.deliveries.stream().filter(real -> real.message().equals(willOf(each))),
                real ->
                    record.deliveries.add(
                        new Delivery(
                            real.subscription(), real.message(), real.qos(), each.openedNanos()))));
  }

  void repeatAfterWill() {
    first(
        plain(Mode.AT_LEAST_ONCE)
            .filter(fate -> plain(Mode.WILL).anyMatch(will -> follows(will.message, fate.message))),
        fate -> storeAtTheEnd(fate.message));
  }

  /** Messages that were sent once and stored once, and acknowledged if their mode has that. */
  private Stream<Fate> plain(Mode mode) {
    return ledger.fates().stream()
        .filter(fate -> fate.mode == mode && fate.attempts == 1 && fate.copies.size() == 1)
        .filter(fate -> fate.isAcknowledged() || mode.qos == 0 || mode == Mode.WILL)
        .filter(this::isSafe);
  }

  private Stream<Delivery> deliveries(Subscriber.Kind kind) {
    return record.deliveries.stream()
        .filter(each -> subscriptions.containsKey(each.subscription()))
        .filter(each -> subscriptionOf(each).isShared() == (kind == Subscriber.Kind.SHARED))
        .filter(each -> subscriptionOf(each).isLasting() == (kind != Subscriber.Kind.BRIEF))
        .filter(each -> ledger.of(each.message()).mode == Mode.EXACTLY_ONCE)
        .filter(each -> isSafe(ledger.of(each.message())))
        .filter(each -> !ledger.mayBeUndone(Ledger.STATE_STREAM, each.atNanos(), each.atNanos()));
  }

  /** Those with a will that pass {@code test}, which also gets the client's later connections. */
  private Stream<Connection> connections(BiPredicate<Connection, List<Connection>> test) {
    return record.connections.stream()
        .filter(each -> each.will() != null && isSafe(ledger.of(willOf(each))))
        .filter(each -> test.test(each, ledger.connectionsAfter(each)));
  }

  private boolean isSafe(Fate fate) {
    return !ledger.mayBeUndone(fate) && !ledger.mayBeForgotten(fate);
  }

  private boolean hasSuccessor(Fate fate) {
    return ledger.storedByTopic.getOrDefault(fate.message.topic(), List.of()).stream()
        .map(Stored::message)
        .anyMatch(other -> follows(other, fate.message) && ledger.of(other).mode != Mode.WILL);
  }

  /** Whether the subscription went on to get a later message of that topic and partition. */
  private boolean hasSuccessor(Delivery delivery) {
    int partition = ledger.of(delivery.message()).copies.getFirst().partition();
    return record.deliveries.stream()
        .filter(other -> other.subscription().equals(delivery.subscription()))
        .filter(other -> follows(other.message(), delivery.message()))
        .flatMap(other -> ledger.of(other.message()).copies.stream())
        .anyMatch(stored -> stored.partition() == partition);
  }

  private Subscription subscriptionOf(Delivery delivery) {
    return requireNonNull(subscriptions.get(delivery.subscription()));
  }

  private void erase(Message message) {
    record.storedInTheEnd.removeIf(each -> each.message().equals(message));
    record.deliveries.removeIf(each -> each.message().equals(message));
    record.looks.removeIf(each -> each.message().equals(message));
    record.retainedInTheEnd.remove(message);
  }

  private void storeAtTheEnd(Message message) {
    record.storedInTheEnd.add(new Stored(message, Integer.MAX_VALUE, 0));
  }

  private static boolean follows(Message later, Message earlier) {
    return later.topic().equals(earlier.topic()) && later.rank() > earlier.rank();
  }

  private static Message willOf(Connection connection) {
    return requireNonNull(connection.will()).message();
  }

  private static long delayOf(Connection connection) {
    return requireNonNull(connection.will()).delayNanos();
  }

  private static <T> void first(Stream<T> candidates, Consumer<T> change) {
    candidates.findFirst().ifPresent(change);
  }
}
