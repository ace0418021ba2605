package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a client has been sent and has yet to acknowledge. Only their places are kept,
 * and a later connection reads them again from their streams.
 *
 * <p>A message at QoS 2 is saved here before its PUBLISH is sent, and again before its PUBREL. So
 * whichever node goes on with the session uses the same packet id, and never a PUBLISH after a
 * PUBREL [MQTT-4.3.3-6].
 */
final class Unacknowledged {
  private static final int MAX_PACKET_ID = 0xffff;
  private static final int MAX_WINDOW = 128;

  /**
   * Mosquitto, as a bridge, drops what goes beyond this at QoS 2, and cannot say so in MQTT 3.1.1.
   */
  private static final int UNSTATED_QOS_2_WINDOW = 20;

  /** Each connection can leave a window's worth, for a partition that the next cannot read. */
  private static final int MAX_KEPT = 32 * MAX_WINDOW;

  /** Where a retained message is found again, and what tells it from its topic's next. */
  record Retained(String topic, long partitionId, long offset) {
    static Retained of(StoredMessage stored) {
      return new Retained(stored.message().topic(), stored.partitionId(), stored.offset());
    }
  }

  static final class Sent {
    final int packetId;
    final int qos;
    final long offset;

    /** Null for a retained message, and once the client has said that it has the message. */
    Reading.@Nullable Cursor cursor;

    /** Null for a stream's message, and once the client has said that it has the message. */
    @Nullable Retained retained;

    boolean isOnThisConnection;
    private boolean isReleased;

    /** A subscription by which it can be read again, or null until that is known. */
    @Nullable String filter;

    Sent(int packetId, int qos, Reading.@Nullable Cursor cursor, long offset) {
      this.packetId = packetId;
      this.qos = qos;
      this.cursor = cursor;
      this.offset = offset;
    }
  }

  private final Recipient client;
  private final int clientsWindow;
  private final Map<Integer, Sent> byPacketId = new LinkedHashMap<>();
  private int lastPacketId;
  private int onThisConnection;

  private long topicBytes;

  /** The history of the session's own partition, in which its packet ids were given out. */
  private long history;

  /** So many of the next packet ids may be in use at the client, unknown to the session. */
  private int doubtfulIds;

  /** Whether a subscription has QoS 2. */
  boolean usesQos2;

  Unacknowledged(Recipient client, int clientsWindow, long history) {
    this.client = client;
    this.clientsWindow = clientsWindow;
    this.history = history;
  }

  /**
   * A client counts a message at QoS 2 against its capacity until the PUBREL, whichever connection
   * brought it. There is always room for a repeat.
   */
  boolean hasRoom() {
    int kept = Math.min(leftoversAtQos2(), capacity() - 1);
    return onThisConnection < window() && onThisConnection + kept < capacity();
  }

  /** Whether the client may have no place for a new message until a leftover has been repeated. */
  boolean needsARepeatFirst() {
    return leftoversAtQos2() >= capacity();
  }

  private int leftoversAtQos2() {
    return hasLeftovers() ? (int) leftAtQos2().count() : 0;
  }

  private Stream<Sent> leftAtQos2() {
    return byPacketId.values().stream().filter(each -> each.qos == 2 && !each.isOnThisConnection);
  }

  /** How many unfinished exchanges the client can hold. */
  private int capacity() {
    int unstated = usesQos2 ? UNSTATED_QOS_2_WINDOW : MAX_PACKET_ID;
    return clientsWindow == 0 ? unstated : clientsWindow;
  }

  /**
   * How many one connection has under way. Unless the client has asked for just so many, they leave
   * a place for other streams, in case the next connection cannot repeat them.
   */
  private int window() {
    return Math.min(MAX_WINDOW, clientsWindow == 0 ? capacity() - 1 : clientsWindow);
  }

  /** A recovery or a restore may have set the session back to before it used any packet id. */
  void enter(long newHistory) {
    if (newHistory != history) {
      history = newHistory;
      doubtfulIds = MAX_PACKET_ID;
    }
  }

  long heldBytes() {
    return topicBytes;
  }

  boolean isOverfull() {
    return byPacketId.size() >= MAX_KEPT;
  }

  Sent add(int qos, Reading.@Nullable Cursor cursor, long offset) {
    do {
      lastPacketId = lastPacketId % MAX_PACKET_ID + 1;
    } while (byPacketId.containsKey(lastPacketId));
    var sent = new Sent(lastPacketId, qos, cursor, offset);
    byPacketId.put(lastPacketId, sent);
    markSent(sent);
    if (doubtfulIds > 0) {
      doubtfulIds--;
      if (usesQos2) {
        // A client that still held the id would take the new message for a repeat, and drop it.
        client.release(sent.packetId, ReasonCode.SUCCESS);
      }
    }
    return sent;
  }

  Sent addRetained(int qos, StoredMessage stored) {
    Sent sent = add(qos, null, -1);
    setRetained(sent, Retained.of(stored));
    return sent;
  }

  private void setRetained(Sent sent, @Nullable Retained retained) {
    topicBytes -= sent.retained == null ? 0 : 2L * sent.retained.topic.length();
    topicBytes += retained == null ? 0 : 2L * retained.topic.length();
    sent.retained = retained;
  }

  void markSent(Sent sent) {
    onThisConnection += sent.isOnThisConnection ? 0 : 1;
    sent.isOnThisConnection = true;
  }

  /** The message at this place, if an earlier connection left it unacknowledged. */
  @Nullable Sent leftAt(Reading.Cursor cursor, long offset) {
    return of(cursor)
        .filter(each -> each.offset == offset && !each.isOnThisConnection)
        .findFirst()
        .orElse(null);
  }

  /** The offset before which the cursor's messages are all acknowledged. */
  long doneBelow(Reading.Cursor cursor) {
    return of(cursor).mapToLong(each -> each.offset).min().orElse(cursor.sentBelow);
  }

  boolean hasAnyAtQos2(Reading.Cursor cursor) {
    return of(cursor).anyMatch(each -> each.qos == 2);
  }

  /** A recovery may have put other messages in the places from this offset on. */
  void forgetPlaces(Reading.Cursor cursor, long offset) {
    of(cursor).filter(each -> each.offset >= offset).toList().forEach(each -> each.cursor = null);
  }

  private Stream<Sent> of(Reading.Cursor cursor) {
    return byPacketId.values().stream().filter(each -> cursor.equals(each.cursor));
  }

  /** Whether an earlier connection has left any that this one has yet to deal with. */
  boolean hasLeftovers() {
    return onThisConnection < byPacketId.size();
  }

  /** The retained messages that the client may lack, in the order in which they were sent. */
  Map<Sent, Retained> retained() {
    var all = new LinkedHashMap<Sent, Retained>();
    for (Sent each : byPacketId.values()) {
      if (each.retained != null) {
        all.put(each, each.retained);
      }
    }
    return all;
  }

  /** Whether a delivery may need this filter, to outlast its subscription [MQTT-3.10.4-3]. */
  boolean mayNeed(String filter) {
    return byPacketId.values().stream()
        .anyMatch(
            each ->
                each.cursor != null
                    && !each.cursor.isDropped()
                    && (each.filter == null || each.filter.equals(filter)));
  }

  /** For PUBACK, and for a PUBREC that refuses the message. */
  void remove(int packetId) {
    Sent sent = byPacketId.remove(packetId);
    if (sent != null) {
      onThisConnection -= sent.isOnThisConnection ? 1 : 0;
      setRetained(sent, null);
    }
  }

  /** For PUBCOMP, which may answer the PUBREL that came before a doubtful id's message. */
  void complete(int packetId) {
    Sent sent = byPacketId.get(packetId);
    if (sent != null && sent.isReleased) {
      remove(packetId);
    }
  }

  /** For PUBREC. */
  void release(int packetId) {
    Sent sent = byPacketId.get(packetId);
    if (sent != null) {
      sent.cursor = null;
      sent.isReleased = true;
      setRetained(sent, null);
      markSent(sent);
    }
    client.onceSaved(
        () ->
            client.release(
                packetId, sent == null ? ReasonCode.PACKET_ID_NOT_FOUND : ReasonCode.SUCCESS));
  }

  /**
   * Ends the exchanges whose messages are not going to be sent again: the client has them, or they
   * are gone, or are no longer its to read. At QoS 2 the client may be holding the packet id.
   */
  void endThoseNotToRepeat(Predicate<Sent> isBeingSought) {
    boolean isBlocked = needsARepeatFirst();
    for (Sent sent : List.copyOf(byPacketId.values())) {
      Reading.Cursor cursor = sent.cursor;
      boolean isAhead =
          cursor == null
              ? sent.retained != null && isBeingSought.test(sent)
              : cursor.readOffset <= sent.offset
                  && !cursor.isDropped()
                  && !(isBlocked && cursor.isDormant());
      if (sent.isOnThisConnection || isAhead) {
        continue;
      }
      if (sent.qos == 2) {
        release(sent.packetId);
      } else {
        remove(sent.packetId);
      }
    }
  }

  /** Those of shared subscriptions are left out, since any member may get them again. */
  void write(Encoder out, Reading own) {
    out.number(lastPacketId)
        .list(
            byPacketId.values().stream()
                .filter(each -> each.cursor == null || each.cursor.reading().equals(own))
                .toList(),
            each ->
                out.number(each.packetId)
                    .number(each.qos)
                    .number(each.cursor == null ? -1 : each.cursor.partitionId)
                    .number(each.offset));
  }

  /** Sets each partition's offset back to its first message in what {@link #write} has written. */
  static void lowerToFirst(Map<Long, Long> offsets, Decoder in) {
    in.number();
    for (int left = in.integer(); left > 0; left--) {
      in.number();
      in.number();
      long partitionId = in.number();
      long offset = in.number();
      offsets.computeIfPresent(partitionId, (_, sentBelow) -> Math.min(sentBelow, offset));
    }
  }

  void writeRetained(Encoder out) {
    out.list(
        retained().entrySet(),
        each ->
            out.number(each.getKey().packetId)
                .text(each.getValue().topic)
                .number(each.getValue().partitionId)
                .number(each.getValue().offset));
  }

  void readRetained(Decoder in) {
    for (int left = in.integer(); left > 0; left--) {
      setRetained(
          requireNonNull(byPacketId.get(in.integer())),
          new Retained(in.text(), in.number(), in.number()));
    }
  }

  boolean isOfFirstHistory() {
    return history == 0 && doubtfulIds == 0;
  }

  void writeHistory(Encoder out) {
    out.number(history).number(doubtfulIds);
  }

  Unacknowledged readHistory(Decoder in) {
    history = in.number();
    doubtfulIds = in.integer();
    return this;
  }

  void read(Decoder in, Reading own) {
    history = 0;
    lastPacketId = in.integer();
    for (Sent sent :
        in.list(
            () ->
                new Sent(in.integer(), in.integer(), own.cursors.get(in.number()), in.number()))) {
      byPacketId.put(sent.packetId, sent);
      if (sent.cursor != null) {
        sent.cursor.moveTo(Math.min(sent.cursor.readOffset, sent.offset));
      }
    }
  }
}
