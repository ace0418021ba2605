package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Rights;
import dev.keelson.mqtt.feed.Inbox;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.ReadHistory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** Sends a client what has been read for it, as fast as it acknowledges and its socket takes. */
final class Outflow {
  /** So that one client's backlog does not make a cycle long. */
  private static final int MAX_AT_ONCE = 512;

  /** Each brings a page at least, and more would only be stopped again. */
  private static final int MAX_REOPENING = 4;

  /** For so long after it has made room, a slow client's inbox is kept while memory is free. */
  private static final int PATIENCE_TICKS = 20;

  final Inbox inbox;

  /** Of the session's subscriptions that are not shared. */
  final Reading own;

  final Unacknowledged unacknowledged;
  final RetainedSearch retained;
  final KeyOrder keyOrder;
  final RuleChange ruleChange;
  final FormerRules formerRules;

  /** Stands for the session in its own messages. */
  final String ownMark;

  /** While a SUBSCRIBE is being carried out. */
  boolean isPaused;

  /** Whether a message has been sent or refused since the session was last written. */
  boolean hasSent;

  private final Sources sources;
  private final Recipient client;
  private final Rights rights;

  /** Whether the session has dealt with what this node knows of the rules and a cursor's stream. */
  private final Predicate<Reading.Cursor> isUpToDate;

  private final SequencedSet<Reading.Cursor> stopped = new LinkedHashSet<>();

  /** Those that have been opened again, and have yet to bring anything. */
  private final Set<Reading.Cursor> reopening = new HashSet<>();

  /** Those whose next message is out of turn, and what tells when it no longer is. */
  private final Map<Reading.Cursor, BooleanSupplier> heldBack = new LinkedHashMap<>();

  /** These stay charged to the inboxes' budget. */
  private long awaitingSaveBytes;

  /** So many of the inbox's items came before a confirmation of the metadata. */
  private long confirmedItems;

  private int ticksOfPatience;
  private boolean isConfirming;
  private boolean isRestingUntilTick;
  private boolean hasMoved;
  private boolean isClosed;

  Outflow(
      Sources sources,
      Recipient client,
      Rights rights,
      SessionName name,
      int window,
      Predicate<Reading.Cursor> isUpToDate) {
    this.sources = sources;
    this.client = client;
    this.rights = rights;
    ownMark = name.mark();
    inbox = sources.feeds().newInbox(client, this::sendMore);
    own = new Reading(sources, inbox, false);
    unacknowledged = new Unacknowledged(client, window, sources.state().historyOf(name));
    retained = new RetainedSearch(sources, client, name.user(), this::onPage);
    keyOrder = new KeyOrder(sources, own);
    ruleChange =
        new RuleChange(
            sources, own, each -> !heldBack.getOrDefault(each, () -> true).getAsBoolean());
    formerRules = new FormerRules(sources);
    this.isUpToDate = isUpToDate;
  }

  /** The client has acknowledged a message, or has read from its socket. */
  void onRoom() {
    ticksOfPatience = PATIENCE_TICKS;
    sendMore();
  }

  private void onPage() {
    hasMoved = true;
    sendMore();
  }

  /**
   * Retained messages go first, unless their streams are going to bring them. So topics keep their
   * order.
   */
  void sendMore() {
    if (isClosed) {
      emptyInbox();
      return;
    }
    int turns = 0;
    while (!isClosed
        && !isPaused
        && (sendRetained() || (!retained.holdsAllBack() && sendFromInbox()))) {
      hasMoved = true;
      if (++turns == MAX_AT_ONCE) {
        client.execute(this::sendMore);
        return;
      }
    }
    if (!heldBack.isEmpty() && stopped.isEmpty() && inbox.peek() == null) {
      letHeldBackGoOn();
    }
    while (!stopped.isEmpty()
        && !isRestingUntilTick
        && reopening.size() < MAX_REOPENING
        && inbox.peek() == null
        && hasRoomFor(0)) {
      Reading.Cursor cursor = stopped.removeFirst();
      if (cursor.open()) {
        reopening.add(cursor);
      }
    }
  }

  private void letHeldBackGoOn() {
    for (var each = heldBack.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Reading.Cursor, BooleanSupplier> held = each.next();
      if (held.getKey().isDropped() || held.getValue().getAsBoolean()) {
        stopped.add(held.getKey());
        each.remove();
      }
    }
  }

  private boolean hasRoomFor(int bytes) {
    return unacknowledged.hasRoom()
        && (awaitingSaveBytes == 0 || awaitingSaveBytes + bytes < Inbox.MAX_BYTES / 4)
        && client.hasRoomFor(bytes == 0 ? 0 : (int) awaitingSaveBytes + bytes);
  }

  private boolean sendRetained() {
    StoredMessage stored = retained.isEmpty() || !hasRoomFor(0) ? null : retained.peek();
    if (stored == null) {
      return false;
    } else if (!mayRead(stored)) {
      if (!isRefusalFinal(requireNonNull(retained.page()).isConfirmed)) {
        return false;
      }
      retained.remove();
      return true;
    }
    Interest interest = retained.debt().interest;
    Reading.Cursor cursor = interest == null ? null : own.cursorBefore(interest, stored);
    if (interest != null && cursor != null) {
      retained.leaveTo(cursor, interest, stored);
      return true;
    } else if (!hasRoomFor(stored.message().weightBytes())) {
      return false;
    }
    Unacknowledged.Sent left = retained.debt().unacknowledged;
    retained.remove();
    if (interest != null) {
      offer(stored, null, List.of(interest));
    } else if (left != null && Unacknowledged.Retained.of(stored).equals(left.retained)) {
      repeat(left, stored, own.interestsIn(stored.message().topic()).toList());
    }
    return true;
  }

  private boolean sendFromInbox() {
    Inbox.Item item = inbox.peek();
    if (item == null) {
      return false;
    }
    var cursor = (Reading.Cursor) item.tap().owner;
    StoredMessage read = item.message();
    if (!cursor.reads(item.tap())
        || read == null
        || (!cursor.isLive() && read.offset() >= cursor.sentBelow)) {
      drop(item);
      return true;
    }
    StoredMessage stored = formerRules.withTopic(cursor, read);
    if (!isUpToDate.test(cursor)) {
      return false;
    } else if (cursor.reading().equals(own) && keyOrder.hintsAtGrowth(stored)) {
      if (!isConfirmed(inbox.removed() < confirmedItems)) {
        return false;
      }
      keyOrder.noteMisplaced(stored, true);
    }
    if (formerRules.haveLost(cursor, read, stored)) {
      if (formerRules.lackEndOf(cursor)) {
        holdBack(item, () -> !formerRules.lackEndOf(cursor));
        return true;
      } else if (!isConfirmed(inbox.removed() < confirmedItems)) {
        return false; // Some node may have taken up such a list again.
      }
    }
    long offset = stored.offset();
    Destination place = stored.place();
    String topic = stored.message().topic();
    if (!isInTurn(cursor, offset, place, topic)) {
      holdBack(item, () -> isInTurn(cursor, offset, place, topic));
      return true;
    }
    boolean isNew = stored.offset() >= cursor.sentBelow;
    if (!hasRoomFor(item.weightBytes()) || (isNew && unacknowledged.isOverfull())) {
      return false;
    }

    boolean mayRead = mayRead(stored);
    if (!mayRead && !isRefusalFinal(inbox.removed() < confirmedItems)) {
      return false;
    }
    Unacknowledged.Sent left = isNew ? null : unacknowledged.leftAt(cursor, stored.offset());
    cursor.moveTo(stored.offset() + 1);
    hasSent |= !mayRead;
    reopening.remove(cursor);
    retained.onBrought(cursor, stored.offset());
    inbox.onTaken(item.weightBytes());
    inbox.remove();
    if (isNew && mayRead) {
      offer(stored, cursor, cursor.interestsIn(stored));
    } else if (left != null && mayRead) {
      repeat(left, stored, cursor.interestsIn(stored));
    }
    return true;
  }

  private boolean isInTurn(Reading.Cursor cursor, long offset, Destination place, String topic) {
    boolean onlyRepeats = unacknowledged.needsARepeatFirst();
    boolean isInOrder =
        !cursor.reading().equals(own)
            || (!retained.holdsBack(topic)
                && ruleChange.allows(cursor, offset, place, topic)
                && keyOrder.allows(cursor.partitionId, offset, place, onlyRepeats));
    return isInOrder && (offset < cursor.sentBelow || !onlyRepeats);
  }

  private void holdBack(Inbox.Item item, BooleanSupplier isOver) {
    var cursor = (Reading.Cursor) item.tap().owner;
    drop(item);
    stopped.remove(cursor);
    heldBack.put(cursor, isOver);
  }

  /** If the message has expired, a later tick ends its exchange. */
  private void repeat(Unacknowledged.Sent left, StoredMessage stored, List<Interest> interests) {
    ApplicationMessage message = unlessExpired(stored);
    if (message != null) {
      unacknowledged.markSent(left);
      left.filter = own.filterFor(stored.message().topic());
      send(
          stored.place().stream(),
          left.packetId,
          message.as(left.qos, left.retained != null || keepsFlag(stored, interests)),
          true,
          interests);
    }
  }

  private @Nullable ApplicationMessage unlessExpired(StoredMessage stored) {
    return stored.unlessExpired(sources.partitions().clock().earliestMillis());
  }

  private boolean mayRead(StoredMessage stored) {
    return rights.allowKey(
        AclOperation.READ, stored.place().stream(), requireNonNullElse(stored.place().key(), ""));
  }

  /**
   * A message that is passed over is lost to the session. So that needs rights that are known, and
   * metadata that was confirmed after the message was read. Until then the message waits.
   */
  private boolean isRefusalFinal(boolean isConfirmed) {
    return isConfirmed(isConfirmed) && client.areRightsKnown();
  }

  /** Unless the metadata has been confirmed since a message was read, asks for that. */
  private boolean isConfirmed(boolean isConfirmed) {
    if (!isConfirmed && !isConfirming) {
      isConfirming = true;
      long items = inbox.added();
      RetainedFetch page = retained.page();
      client.confirmMetadata(
          hasBeen -> {
            isConfirming = false;
            if (hasBeen) {
              confirmedItems = items;
              if (page != null) {
                page.isConfirmed = true;
              }
              sendMore();
            } else {
              Inbox.Item first = inbox.peek();
              StoredMessage stuck = first == null ? null : first.message();
              if (stuck != null && keyOrder.hintsAtGrowth(stuck)) {
                keyOrder.noteMisplaced(stuck, false);
              }
              isRestingUntilTick = true;
              emptyInbox();
            }
          });
    }
    return isConfirmed;
  }

  private static boolean keepsFlag(StoredMessage stored, List<Interest> interests) {
    return stored.message().retain() && interests.stream().anyMatch(Interest::keepsRetainFlag);
  }

  /** One copy serves all the subscriptions that match, at the highest QoS [MQTT-3.3.4-2]. */
  private void offer(
      StoredMessage stored, Reading.@Nullable Cursor cursor, List<Interest> matching) {
    boolean isOwn = ownMark.equals(stored.message().text(ApplicationMessage.SESSION));
    List<Interest> interests =
        isOwn ? matching.stream().filter(each -> !each.skipsOwn()).toList() : matching;
    ApplicationMessage message = unlessExpired(stored);
    if (message == null || interests.isEmpty()) {
      return;
    }
    int qos =
        Math.min(
            message.qos(), interests.stream().mapToInt(Interest::grantedQos).max().orElseThrow());
    int packetId = 0;
    if (qos > 0) {
      Unacknowledged.Sent sent =
          cursor == null
              ? unacknowledged.addRetained(qos, stored)
              : unacknowledged.add(qos, cursor, stored.offset());
      sent.filter = interests.getFirst().text();
      packetId = sent.packetId;
    }
    send(
        stored.place().stream(),
        packetId,
        message.as(qos, cursor == null || keepsFlag(stored, interests)),
        false,
        interests);
  }

  private void send(
      String stream,
      int packetId,
      ApplicationMessage message,
      boolean isRepeat,
      List<Interest> interests) {
    hasSent = true;
    List<Integer> ids = interests.stream().map(Interest::id).filter(id -> id > 0).toList();
    Runnable send =
        () -> {
          if (client.send(stream, packetId, message, isRepeat, ids)) {
            return;
          }
          // It is too large, and counts as sent [MQTT-3.1.2-25]. But the client may hold the
          // packet id of a repeat, and would drop the next message that has it.
          if (isRepeat && message.qos() == 2) {
            unacknowledged.release(packetId);
          } else {
            unacknowledged.remove(packetId);
          }
        };

    if (message.qos() < 2 && awaitingSaveBytes == 0) {
      send.run();
      return;
    }
    int weightBytes = message.weightBytes();
    chargeAwaitingSave(weightBytes);
    client.onceSaved(
        () -> {
          chargeAwaitingSave(-weightBytes);
          send.run();
          if (awaitingSaveBytes == 0) {
            client.execute(this::sendMore);
          }
        });
  }

  private void chargeAwaitingSave(long bytes) {
    if (!isClosed) {
      awaitingSaveBytes += bytes;
      sources.feeds().chargeAwaitingSave(bytes);
    }
  }

  long heldBytes() {
    return unacknowledged.heldBytes() + retained.heldBytes();
  }

  /** A client that takes nothing keeps no memory from others. Its messages are read again later. */
  void tick() {
    if (unacknowledged.hasLeftovers()) {
      own.catchUp();
      unacknowledged.endThoseNotToRepeat(retained::mayRepeat);
    }
    retained.tick();
    keyOrder.forgetAcknowledged(unacknowledged);
    letHeldBackGoOn();
    reopening.clear();
    isRestingUntilTick = false;
    sendMore();
    if (!hasMoved && !isConfirming) {
      // If the client has room, the first message is stuck, and must not hold up other partitions.
      if (ticksOfPatience == 0 || inbox.isMemoryShort() || hasRoomFor(0)) {
        emptyInbox();
      } else {
        retained.dropPage();
      }
    }
    inbox.tick();
    ticksOfPatience = Math.max(0, ticksOfPatience - 1);
    hasMoved = false;
  }

  void close() {
    chargeAwaitingSave(-awaitingSaveBytes);
    isClosed = true;
    retained.endTurn();
    emptyInbox();
  }

  private void emptyInbox() {
    retained.dropPage();
    for (Inbox.Item item; (item = inbox.peek()) != null; ) {
      drop(item);
    }
  }

  /**
   * The tap is closed first: with the item gone, its cursor would take the message for dealt with.
   */
  private void drop(Inbox.Item item) {
    var cursor = (Reading.Cursor) item.tap().owner;
    if (cursor.reads(item.tap())) {
      cursor.close();
      cursor.moveTo(item.message() == null ? item.tap().offset() : item.message().offset());
      ReadHistory history = item.tap().newHistory();
      if (history == null) {
        stopped.add(cursor);
      } else {
        unacknowledged.forgetPlaces(cursor, cursor.enter(history));
        cursor.open(); // It has not stopped for lack of room, and may have nothing to bring.
      }
    }
    reopening.remove(cursor);
    inbox.remove();
  }
}
