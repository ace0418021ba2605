package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Rights;
import dev.keelson.mqtt.feed.Inbox;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.ReadHistory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** Sends a client what has been read for it, as fast as it acknowledges and its socket takes. */
final class Outflow {
  /** So that one client's backlog does not make a cycle long. */
  private static final int MAX_AT_ONCE = 512;

  /** Each brings a page at least, and more would only be stopped again. */
  private static final int MAX_REOPENING = 4;

  final Inbox inbox;

  /** Of the session's subscriptions that are not shared. */
  final Reading own;

  final Unacknowledged unacknowledged;
  final RetainedSearch retained;

  /** While a SUBSCRIBE is being carried out. */
  boolean isPaused;

  /** Whether a message has been sent since the session was last written. */
  boolean hasSent;

  private final Sources sources;
  private final Recipient client;
  private final Rights rights;
  private final String ownMark;
  private final SequencedSet<Reading.Cursor> stopped = new LinkedHashSet<>();

  /** Those that have been opened again, and have yet to bring anything. */
  private final Set<Reading.Cursor> reopening = new HashSet<>();

  private long awaitingSaveBytes;
  // So many of the inbox's items, and of the retained messages, came before a confirmation.
  private long confirmedItems;
  private long confirmedRetained;

  private boolean isConfirming;
  private boolean isRestingUntilTick;
  private boolean hasMoved;
  private boolean isClosed;

  Outflow(Sources sources, Recipient client, Rights rights, String ownMark, int window) {
    this.sources = sources;
    this.client = client;
    this.rights = rights;
    this.ownMark = ownMark;
    inbox = sources.feeds().newInbox(client, this::sendMore);
    own = new Reading(sources, inbox, false);
    unacknowledged = new Unacknowledged(client, window);
    retained = new RetainedSearch(sources.state(), client, this::sendMore);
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
    while (!isClosed && !isPaused && (sendRetained() || (retained.isDone() && sendFromInbox()))) {
      hasMoved = true;
      if (++turns == MAX_AT_ONCE) {
        client.execute(this::sendMore);
        return;
      }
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

  private boolean hasRoomFor(int bytes) {
    return unacknowledged.hasRoom()
        && (awaitingSaveBytes == 0 || awaitingSaveBytes + bytes < Inbox.MAX_BYTES / 4)
        && client.hasRoomFor(bytes);
  }

  private boolean sendRetained() {
    StoredMessage stored = retained.peek();
    if (stored == null || !hasRoomFor(stored.message().weightBytes())) {
      return false;
    }
    boolean mayRead = mayRead(stored);
    if (!mayRead && !isRefusalFinal(retained.removed() < confirmedRetained)) {
      return false;
    }
    retained.remove();
    if (mayRead && !own.willBring(retained.interest(), stored)) {
      offer(stored, null, List.of(retained.interest()));
    }
    return true;
  }

  private boolean sendFromInbox() {
    Inbox.Item item = inbox.peek();
    if (item == null) {
      return false;
    }
    var cursor = (Reading.Cursor) item.tap().owner;
    StoredMessage stored = item.message();
    if (!cursor.reads(item.tap()) || stored == null) {
      drop(item);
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
    reopening.remove(cursor);
    inbox.remove();
    if (isNew && mayRead) {
      offer(stored, cursor, cursor.interestsIn(stored));
    } else if (left != null && mayRead) {
      repeat(left, stored, cursor.interestsIn(stored));
    }
    return true;
  }

  /** If the message has expired, a later tick ends its exchange. */
  private void repeat(Unacknowledged.Sent left, StoredMessage stored, List<Interest> interests) {
    ApplicationMessage message = unlessExpired(stored);
    if (message != null) {
      unacknowledged.markSent(left);
      send(left.packetId, message.as(left.qos, keepsFlag(stored, interests)), true, interests);
    }
  }

  private @Nullable ApplicationMessage unlessExpired(StoredMessage stored) {
    return stored.unlessExpired(sources.loops().control().wallMillis());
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
    if (!isConfirmed && !isConfirming) {
      isConfirming = true;
      long items = inbox.added();
      long retainedMessages = retained.added();
      client.confirmMetadata(
          hasBeen -> {
            isConfirming = false;
            if (hasBeen) {
              confirmedItems = items;
              confirmedRetained = retainedMessages;
              sendMore();
            } else {
              isRestingUntilTick = true;
              emptyInbox();
            }
          });
    }
    return isConfirmed && client.areRightsKnown();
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
    int packetId =
        qos == 0
            ? 0
            : unacknowledged.add(qos, cursor, cursor == null ? -1 : stored.offset()).packetId;
    send(
        packetId,
        message.as(qos, cursor == null || keepsFlag(stored, interests)),
        false,
        interests);
  }

  private void send(
      int packetId, ApplicationMessage message, boolean isRepeat, List<Interest> interests) {
    hasSent = true;
    List<Integer> ids = interests.stream().map(Interest::id).filter(id -> id > 0).toList();
    Runnable send =
        () -> {
          if (!client.send(packetId, message, isRepeat, ids)) {
            unacknowledged.remove(packetId); // It counts as sent [MQTT-3.1.2-25].
          }
        };
    if (message.qos() < 2 && awaitingSaveBytes == 0) {
      send.run();
      return;
    }
    int weightBytes = message.weightBytes();
    awaitingSaveBytes += weightBytes;
    client.onceSaved(
        () -> {
          awaitingSaveBytes -= weightBytes;
          send.run();
          if (awaitingSaveBytes == 0) {
            client.execute(this::sendMore);
          }
        });
  }

  long heldBytes() {
    return awaitingSaveBytes + retained.heldBytes();
  }

  /** A client that takes nothing keeps no memory from others. Its messages are read again later. */
  void tick() {
    reopening.clear();
    isRestingUntilTick = false;
    sendMore();
    if (!hasMoved && !isConfirming) {
      emptyInbox();
    }
    hasMoved = false;
  }

  void close() {
    isClosed = true;
    emptyInbox();
  }

  private void emptyInbox() {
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
