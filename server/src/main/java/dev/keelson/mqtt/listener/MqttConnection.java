package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.BadPacketException.require;
import static java.util.Objects.requireNonNull;

import dev.keelson.door.ReservationPool;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.mqtt.Conversation;
import dev.keelson.mqtt.MqttPeer;
import dev.keelson.mqtt.publish.MqttUser;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.socket.ClientAddress;
import dev.keelson.socket.ClientBuffers;
import dev.keelson.socket.CloseLog;
import dev.keelson.socket.LoopSocket;
import dev.keelson.socket.ShardAffinity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket. It passes packets on for as long as the {@link Conversation} takes them, and
 * stops reading only when one is at hand that must wait. It belongs to the loop that owns its
 * socket.
 */
final class MqttConnection implements LoopSocket.Handler, MqttPeer {
  /** A longer packet is read only once there is room reserved for all of it. */
  private static final int SMALL_BYTES = 16 << 10;

  /** What is read at a time while packets are likely to have to wait. */
  private static final int SCARCE_BYTES = 512;

  /** Above this, the client must read its answers before it is given more. */
  private static final int MAX_UNSENT_BYTES = 64 << 10;

  private static final long CONNECT_WITHIN_NANOS = Nanos.seconds(10);

  /** The CONNECT of a client that has left gets this long, since its next may come at any time. */
  private static final long HASTY_WITHIN_NANOS = Nanos.seconds(2);

  private static final int CONNECT_BYTE = MqttMessageType.CONNECT.value() << 4;

  private static final long UNCHECKED = Long.MIN_VALUE;

  private enum State {
    AWAITS_CONNECT,
    CONNECTING,
    OPEN,
    /** The client has gone, and has left packets that still count, such as a DISCONNECT. */
    ORPHANED,
    CLOSED
  }

  private final MqttListener listener;
  private final Channel channel;
  private final LoopSocket socket;
  private final Runnable onSignIn;
  private final LongConsumer onHeldBytes;
  private final long stoodStillBeforeNanos;
  private final PacketBuffer input = new PacketBuffer();
  private final ShardAffinity affinity = new ShardAffinity();
  private final Runnable takePackets = this::takePackets;
  private final Runnable flush = this::flush;

  private State state = State.AWAITS_CONNECT;
  private ConnectPacket client = ConnectPacket.unread(false);
  private PacketWriter writer;
  private @Nullable Conversation conversation;
  private @Nullable PacketReader reader;
  private ReservationPool.@Nullable Reservation room;
  private Loop.@Nullable Timer waitForRoom;

  /**
   * For a message to the client that needs it, from when it is due until the socket has taken it.
   */
  private ReservationPool.@Nullable Reservation outgoingRoom;

  /** The four bytes of a packet that follows all that the socket has been given, or else 0. */
  private int shortPacket;

  /** All that the socket has been given, less short packets. */
  private long queuedBytes;

  /** What the socket would not take at the last flush, and no reservation covers. */
  private long backedUpBytes;

  private long heardNanos;
  private long maxSilentNanos = CONNECT_WITHIN_NANOS;
  private long credentialExpiresMillis;

  /**
   * The version of the accounts at the last tick, if the client has done nothing since but publish,
   * and has no subscriptions. Otherwise {@link #UNCHECKED}.
   */
  private long checkedVersion = UNCHECKED;

  private boolean hasClientLeft;
  private boolean isTaking;
  private boolean isWaiting;
  private boolean isFlushDue;
  private boolean wantsRoom;

  MqttConnection(
      MqttListener listener, Channel channel, Runnable onSignIn, LongConsumer onHeldBytes) {
    this.listener = listener;
    this.channel = channel;
    this.onSignIn = onSignIn;
    this.onHeldBytes = onHeldBytes;
    stoodStillBeforeNanos = listener.stoodStillBeforeArrivalNanos();
    socket = new LoopSocket(channel, listener.control, listener.pollers, this);
    writer = new PacketWriter(client, listener.codecsFor(client), this::send, this::sendShort);
    heardNanos = listener.clock.awakeNanos();
  }

  // Reading.

  @Override
  public int maxReadBytes() {
    if (room != null) {
      return Math.max(SCARCE_BYTES, (int) room.bytes() - input.readableBytes());
    }
    return listener.isScarce() ? SCARCE_BYTES : SMALL_BYTES;
  }

  @Override
  public void onBytes(ByteBuf bytes) {
    input.add(bytes);
    if (room != null) {
      room.noteProgress();
    }
    if (state == State.OPEN) {
      heardNanos = listener.clock.awakeNanos();
    }
    takePackets();
  }

  @Override
  public void resume() {
    if (isWaiting) {
      isWaiting = false;
      socket.post(takePackets);
    }
  }

  private void takePackets() {
    isTaking = true;
    isWaiting = false;
    try {
      isWaiting = !takeUntilHeldUp();
    } catch (BadPacketException e) {
      listener.badPackets.increment();
      close(e.reason);
    }
    isTaking = false;
    checkedVersion = isWaiting ? UNCHECKED : checkedVersion;
    if (state == State.CLOSED || (state == State.ORPHANED && !isWaiting)) {
      dispose();
    } else {
      input.settle(room == null || state == State.ORPHANED ? 0 : (int) room.bytes() + SCARCE_BYTES);
      socket.setReading(!isWaiting);
      reportHeldBytes();
    }
  }

  /** Returns whether more should be read from the socket. */
  private boolean takeUntilHeldUp() throws BadPacketException {
    for (int bytes; state != State.CLOSED && (bytes = input.packetBytes()) > 0; ) {
      boolean isFirst = state == State.AWAITS_CONNECT;
      if (state == State.CONNECTING) {
        return false;
      }
      require(
          isFirst == (input.firstByte() == CONNECT_BYTE), "CONNECT comes first, and only once.");
      int maxBytes =
          isFirst
              ? ConnectPacket.MAX_BYTES
              : isPublishNext() ? PacketBuffer.MAX_PACKET_BYTES : PacketBuffer.MAX_OTHER_BYTES;
      if (bytes > maxBytes) {
        throw new BadPacketException(
            ReasonCode.PACKET_TOO_LARGE.because(
                "Such a packet has " + maxBytes + " bytes at most."));
      } else if (input.readableBytes() < bytes) {
        return isFirst || state == State.ORPHANED || bytes <= SMALL_BYTES || mayReadLarge(bytes);
      } else if (isFirst) {
        onConnect(input.take(bytes));
      } else if (mayTakeNext()) {
        checkedVersion = isPublishNext() ? checkedVersion : UNCHECKED;
        requireNonNull(reader).read(listener.codecsFor(client).get(), input.take(bytes));
        if (state != State.ORPHANED) {
          releaseRoom();
        }
      } else {
        return false;
      }
    }
    return true;
  }

  private boolean isPublishNext() {
    return input.firstByte() >> 4 == MqttMessageType.PUBLISH.value();
  }

  private boolean mayTakeNext() {
    if (state == State.OPEN && socket.unsentBytes() > MAX_UNSENT_BYTES) {
      return false;
    } else if (!isPublishNext()) {
      return requireNonNull(conversation).takesPacket();
    } else if (listener.isStopping) {
      return false;
    }
    WaitingLine line = listener.lines.get();
    if (line.isClosed()) {
      line.join(takePackets);
      return false;
    }
    return requireNonNull(conversation).takesPublish((input.firstByte() >> 1) & 3);
  }

  private boolean mayReadLarge(int bytes) {
    if (room == null && waitForRoom == null) {
      ReservationPool.Reservation granted = listener.largePackets.tryReserve(bytes);
      if (granted != null) {
        keep(granted);
      } else {
        waitForRoom =
            listener.largePackets.await(
                requireNonNull(conversation).user(),
                bytes,
                later -> {
                  keep(later);
                  resume();
                });
      }
    }
    return room != null;
  }

  private void keep(ReservationPool.Reservation granted) {
    waitForRoom = null;
    room = granted;
    granted.markTransferring(input::readableBytes, this::evict);
  }

  private void evict() {
    close(ReasonCode.BUSY.because("A large packet took too long while memory was short."));
  }

  private void releaseRoom() {
    if (waitForRoom != null) {
      waitForRoom.cancel();
      waitForRoom = null;
    }
    if (room != null) {
      room.release();
      room = null;
    }
  }

  private void reportHeldBytes() {
    long unreservedBytes = Math.max(0, input.heldBytes() - (room == null ? 0 : room.bytes()));
    long unsent =
        isFlushDue
            ? backedUpBytes
            : Math.max(0, socket.unsentBytes() - (outgoingRoom == null ? 0 : outgoingRoom.bytes()));
    setBackedUpBytes(unsent);
    onHeldBytes.accept(
        unreservedBytes + client.heldBytes() + unsent + (reader == null ? 0 : reader.heldBytes()));
  }

  private void setBackedUpBytes(long bytes) {
    if (bytes != backedUpBytes && (state != State.CLOSED || bytes == 0)) {
      listener.backedUpBytes.addAndGet(bytes - backedUpBytes);
      backedUpBytes = bytes;
    }
  }

  // Connecting.

  private void onConnect(ByteBuf packet) throws BadPacketException {
    state = State.CONNECTING;
    speakTo(ConnectPacket.unread(ConnectPacket.claimsVersion5(packet)));
    int packetBytes = packet.readableBytes();
    var connect = (MqttConnectMessage) listener.connectCodec.decode(packet);
    speakTo(ConnectPacket.of(connect));
    if (client.isVersion5()) {
      listener.connectCodec.requireNothingLost(connect, packetBytes);
    }
    // Always later, since the connection may move, and its buffer must be settled first.
    listener.signIn(channel, connect, user -> socket.post(() -> begin(user)), this::close);
  }

  private void speakTo(ConnectPacket asked) {
    client = asked;
    writer = new PacketWriter(asked, listener.codecsFor(asked), this::send, this::sendShort);
  }

  private void begin(MqttUser user) {
    if (state == State.CONNECTING) {
      onSignIn.run();
      credentialExpiresMillis = user.expiresMillis();
      var begun = new Conversation(listener.broker, this, user, client.isVersion5());
      conversation = begun;
      reader = new PacketReader(begun, writer);
      if (hasClientLeft) { // Its room belongs to this loop.
        begun.connect(client.opening());
        return;
      }
      moveTo(
          listener.seats.emptiest(),
          () -> {
            socket.setPublisher(true);
            begun.connect(client.opening());
          });
    }
  }

  @Override
  public boolean isConnectLate() {
    return listener.broker.state().stoodStillNanos() - stoodStillBeforeNanos
        > Conversation.LONG_PAUSE_NANOS;
  }

  @Override
  public boolean hasSentMore() {
    return state != State.CLOSED && input.readableBytes() > 0;
  }

  @Override
  public String address() {
    return ClientAddress.of(channel);
  }

  @Override
  public void accept(boolean isResumed, String clientId, long expirySeconds) {
    state = hasClientLeft ? State.ORPHANED : State.OPEN;
    heardNanos = listener.clock.awakeNanos();
    long keepAliveNanos = Nanos.seconds(client.keepAliveSeconds());
    maxSilentNanos = keepAliveNanos == 0 ? Long.MAX_VALUE : keepAliveNanos * 3 / 2;
    writer.accept(isResumed, clientId, expirySeconds);
  }

  /** After this, the caller's loop must not touch the connection. */
  private void moveTo(ShardLoop shard, Runnable then) {
    listener.lines.get().leave(takePackets);
    listener.onLeft(this);
    listener.seats.take(shard);

    socket.moveTo(shard);
    socket.post(
        () -> {
          if (state != State.CLOSED) {
            listener.onArrived(this);
            then.run();
          }
        });
  }

  // Writing.

  @Override
  public void execute(Runnable task) {
    socket.post(task);
  }

  @Override
  public void acknowledge(Ack kind, int packetId, ReasonCode reason) {
    writer.acknowledge(kind, packetId, reason);
  }

  @Override
  public void answerFilters(boolean isSubscribe, int packetId, List<ReasonCode> reasons) {
    if (isSubscribe) {
      writer.subAck(packetId, reasons);
    } else {
      writer.unsubAck(packetId, reasons);
    }
  }

  @Override
  public boolean hasRoomFor(int messageBytes) {
    // A crowd of slow links must wait for room, or the port's budget would close some of them.
    boolean isCrowded = listener.areSocketsBackedUp();
    if (state != State.OPEN || socket.unsentBytes() > (isCrowded ? 0 : MAX_UNSENT_BYTES / 2)) {
      wantsRoom = true;
      return false;
    }
    if (messageBytes > (isCrowded ? 0 : SMALL_BYTES)
        && (outgoingRoom == null || outgoingRoom.bytes() < messageBytes)) {
      releaseOutgoingRoom();
      outgoingRoom = listener.largeDeliveries.tryReserve(messageBytes);
      if (outgoingRoom == null) {
        return false;
      }
    }
    return true;
  }

  private void releaseOutgoingRoom() {
    if (outgoingRoom != null) {
      outgoingRoom.release();
      outgoingRoom = null;
    }
  }

  @Override
  public boolean deliver(
      int packetId, ApplicationMessage message, boolean isRepeat, List<Integer> subscriptionIds) {
    return writer.publish(packetId, message, isRepeat, subscriptionIds);
  }

  private void send(ByteBuf packet) {
    queueShortPacket();
    queuedBytes += packet.readableBytes();
    socket.send(packet);
    flushSoon();
  }

  /**
   * A turn usually has one acknowledgment for a client, which then needs no buffer and no queue.
   */
  private void sendShort(int packet) {
    queueShortPacket();
    shortPacket = packet;
    flushSoon();
  }

  private void queueShortPacket() {
    if (shortPacket != 0) {
      socket.send(ClientBuffers.INSTANCE.ioBuffer(Integer.BYTES).writeInt(shortPacket));
      shortPacket = 0;
    }
  }

  private void flushSocket() {
    if (shortPacket != 0
        && socket.trySendNow(
            Integer.BYTES, ByteBuffer.allocate(Integer.BYTES).putInt(0, shortPacket))) {
      shortPacket = 0;
    } else {
      queueShortPacket();
      socket.flush();
    }
  }

  private void flushSoon() {
    if (!isFlushDue) {
      isFlushDue = true;
      socket.owner().afterTurn(flush);
    }
  }

  private void flush() {
    isFlushDue = false;
    flushSocket();
    onSent();
    if (state == State.OPEN && !isFlushDue && input.readableBytes() == 0 && outgoingRoom == null) {
      followPartition(requireNonNull(conversation).partitionToFollow());
    }
  }

  @Override
  public void onSent() {
    if (socket.unsentBytes() == 0) {
      releaseOutgoingRoom();
    } else if (outgoingRoom != null) {
      outgoingRoom.markSending(() -> socket.deliveredBytes(queuedBytes), this::evict);
    }
    reportHeldBytes();
    resume();
    if (wantsRoom) {
      wantsRoom = false;
      socket.post(requireNonNull(conversation)::onRoom);
    }
  }

  private void followPartition(long partitionId) {
    if (partitionId >= 0 && socket.owner() instanceof ShardLoop here) {
      affinity.onBatch(here.loops().shardOf(partitionId), here);
      ShardLoop to = listener.seats.betterThan(here, affinity);
      if (to != null) {
        moveTo(to, () -> {});
      }
    }
  }

  // Ending.

  /**
   * A client is not blamed for a silence while its socket is not being read. The tick of an
   * ordinary publisher reads only this object, since each of the others is a cache miss.
   */
  void tick(long nowNanos, long wallMillis, long accountsVersion, boolean isCongested) {
    if (checkedVersion == accountsVersion
        && !isCongested
        && nowNanos - heardNanos <= maxSilentNanos
        && wallMillis < credentialExpiresMillis) {
      return;
    }
    if (state == State.OPEN
        && (isCongested || (!socket.isReading() && socket.unsentBytes() == 0))) {
      heardNanos = nowNanos;
    }
    if (nowNanos - heardNanos > maxSilentNanos) {
      close(
          switch (state) {
            case AWAITS_CONNECT -> ReasonCode.UNAVAILABLE.because("No CONNECT came in time.");
            case CONNECTING -> ReasonCode.UNAVAILABLE;
            case OPEN, ORPHANED, CLOSED -> ReasonCode.KEEP_ALIVE_TIMEOUT;
          });
    } else if (isAccepted()) {
      if (outgoingRoom != null && socket.unsentBytes() == 0) {
        releaseOutgoingRoom(); // Its message was passed over.
      }
      requireNonNull(conversation).tick();
      checkedVersion =
          socket.isReading() && conversation.onlyPublishes() ? accountsVersion : UNCHECKED;
    }
  }

  private boolean isAccepted() {
    return state == State.OPEN || state == State.ORPHANED;
  }

  /** Sends the client to another node. */
  void dismiss(ReasonCode reason) {
    close(isAccepted() ? reason : ReasonCode.UNAVAILABLE);
  }

  @Override
  public void close(ReasonCode reason) {
    if (reason.isFailure() && state != State.CLOSED) {
      if (!reason.equals(ReasonCode.SHUTTING_DOWN)) {
        logClose(reason.text());
      }
      // Common clients give up at any DISCONNECT or refusal, but come back after a bare close.
      boolean isTold = !reason.isPassing();
      if (isTold && state == State.OPEN) {
        writer.disconnect(reason);
      } else if (isTold && state == State.CONNECTING) {
        writer.refuse(reason);
      }
    }
    flushSocket();
    dispose();
  }

  private void logClose(String reason) {
    CloseLog.note("MQTT", channel.remoteAddress(), reason);
  }

  @Override
  public void onClosed() {
    releaseRoom();
    // A client need not wait for its CONNACK. One that has waited, and leaves, has given up.
    boolean isHasty =
        state == State.CONNECTING
            && isWaiting
            && isPublishNext()
            && listener.clock.awakeNanos() - heardNanos < Conversation.LONG_PAUSE_NANOS;
    // The port's budgets no longer count the connection, so what it has left needs room of its own.
    boolean hasLeftPackets = isHasty || (state == State.OPEN && hasSentMore());
    ReservationPool.Reservation granted =
        hasLeftPackets ? listener.largePackets.tryReserve(input.heldBytes() + SMALL_BYTES) : null;
    if (granted == null) {
      if (hasLeftPackets) {
        logClose("The client has gone, and there is no room for the packets that it has left.");
      }
      dispose();
    } else {
      keep(granted);
      hasClientLeft = true;
      if (isHasty) {
        maxSilentNanos = HASTY_WITHIN_NANOS;
      } else {
        state = State.ORPHANED;
        takePackets();
      }
    }
  }

  /** A DISCONNECT that has arrived cancels the will, though packets before it are dropped. */
  private void takeGoodbye() {
    isTaking = true;
    try {
      for (int bytes;
          isAccepted() && (bytes = input.packetBytes()) > 0 && bytes <= input.readableBytes(); ) {
        boolean isGoodbye = input.firstByte() >> 4 == MqttMessageType.DISCONNECT.value();
        ByteBuf packet = input.take(bytes);
        if (isGoodbye) {
          requireNonNull(reader).read(listener.codecsFor(client).get(), packet);
        }
      }
    } catch (BadPacketException _) {
      listener.badPackets.increment();
    }
    isTaking = false;
  }

  private void dispose() {
    if (!isTaking) {
      takeGoodbye();
      input.discard();
    }
    if (state != State.CLOSED) {
      state = State.CLOSED;
      releaseRoom();
      releaseOutgoingRoom();
      setBackedUpBytes(0);
      listener.lines.get().leave(takePackets);
      listener.onClosed(this);
      socket.close();
      if (conversation != null) {
        conversation.onClosed();
      }
    }
  }
}
