package dev.keelson.mqtt.listener;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Identity;
import dev.keelson.door.ReservationPool;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.ServiceClock;
import dev.keelson.loop.WaitingLine;
import dev.keelson.metrics.Metrics;
import dev.keelson.mqtt.Conversation;
import dev.keelson.mqtt.MqttBroker;
import dev.keelson.mqtt.feed.Feeds;
import dev.keelson.mqtt.publish.MqttUser;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.security.SignIn;
import dev.keelson.socket.Poller;
import dev.keelson.socket.ShardSeats;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves MQTT 3.1.1 and 5 on the connections that it is given, and has what they share. */
public final class MqttListener {
  private static final long TICK_NANOS = Nanos.millis(250);

  /** A node that has only stood still for a moment must not cost all its clients a handshake. */
  private static final long CUT_OFF_NANOS = Nanos.seconds(2);

  /** Connections that the kernel took while this node stood still are accepted within this. */
  private static final long BACKLOG_NANOS = Nanos.seconds(1);

  /** One loop's connections. To walk the set for each tick would be a chain of cache misses. */
  private static final class Connections {
    private final Set<MqttConnection> all = new LinkedHashSet<>();
    private @Nullable List<MqttConnection> snapshot;

    void add(MqttConnection connection) {
      all.add(connection);
      snapshot = null;
    }

    void remove(MqttConnection connection) {
      all.remove(connection);
      snapshot = null;
    }

    List<MqttConnection> snapshot() {
      if (snapshot == null) {
        snapshot = List.copyOf(all);
      }
      return snapshot;
    }
  }

  final Loop control;
  final MqttBroker broker;
  final List<Poller> pollers;
  final PerLoop<WaitingLine> lines;
  final ServiceClock clock;
  final ShardSeats seats;
  final ReservationPool largePackets;
  final ReservationPool largeDeliveries;

  /** Of all connections. The port's budget for them is as large as that for deliveries. */
  final AtomicLong backedUpBytes = new AtomicLong();

  final LongAdder badPackets = new LongAdder();
  volatile boolean isStopping;

  /** It belongs to the control loop, and takes its version from each CONNECT. */
  final PacketCodec connectCodec = new PacketCodec(MqttVersion.MQTT_5);

  private final @Nullable SignIn signIn;
  private final PerLoop<PacketCodec> version3Codecs;
  private final PerLoop<PacketCodec> version5Codecs;
  private final PerLoop<Connections> connections;
  private final long packetBytes;
  private final LongAdder open = new LongAdder();
  private long inTouchNanos;

  // How long this node had stood still at the last look, and before its last long pause.
  private long stoodStillNanos;
  private long stoodStillBeforeNanos;
  private long backlogEndsNanos;

  /**
   * Starts with no connection.
   *
   * @param signIn null on a node that asks nobody to sign in
   * @param packetBytes the {@code direct} memory for large packets, in each direction
   */
  public MqttListener(
      MqttBroker broker,
      @Nullable SignIn signIn,
      MemoryAccount direct,
      long packetBytes,
      List<Poller> pollers) {
    this.broker = broker;
    this.signIn = signIn;
    this.pollers = pollers;
    this.packetBytes = packetBytes;
    control = broker.parts().control();
    lines = broker.parts().door().lines();
    clock = new ServiceClock(control, 0);
    Loops loops = control.loops();
    seats = new ShardSeats(loops);
    largePackets = poolOf(control, direct.share(packetBytes));
    largeDeliveries = poolOf(control, direct.share(packetBytes));
    version3Codecs = loops.each(_ -> new PacketCodec(MqttVersion.MQTT_3_1_1));
    version5Codecs = loops.each(_ -> new PacketCodec(MqttVersion.MQTT_5));
    connections = loops.each(_ -> new Connections());
    control.every(ShardSeats.REVIEW_NANOS, seats::review);
    control.every(TICK_NANOS, this::tickAll);
  }

  /** Only for the control loop. The callbacks are those of the port's budgets. */
  public void serve(Channel channel, Runnable onSignIn, LongConsumer onHeldBytes) {
    open.increment();
    seats.take(control);
    onArrived(new MqttConnection(this, channel, onSignIn, onHeldBytes));
  }

  /** How long this node had stood still, at least, when a connection that is accepted now began. */
  long stoodStillBeforeArrivalNanos() {
    noteStandstill();
    return clock.awakeNanos() < backlogEndsNanos ? stoodStillBeforeNanos : stoodStillNanos;
  }

  private void noteStandstill() {
    long earlierNanos = stoodStillNanos;
    stoodStillNanos = broker.state().stoodStillNanos();
    if (stoodStillNanos - earlierNanos > Conversation.LONG_PAUSE_NANOS) {
      stoodStillBeforeNanos = earlierNanos;
      backlogEndsNanos = clock.awakeNanos() + BACKLOG_NANOS;
    }
  }

  /** Starts no more publishes, so that those under way are answered before the node stops. */
  public void refusePublishes() {
    isStopping = true;
  }

  /** For a node that is stopping. */
  public void dismissClients() {
    dismissAll(ReasonCode.SHUTTING_DOWN);
  }

  public void measure(Metrics metrics) {
    metrics.gauge("mqtt_connections", "Open connections to the MQTT port.", open::sum);
    metrics.counter(
        "mqtt_saved_messages_total",
        "Messages from this node's MQTT clients that are saved.",
        broker::savedMessages);
    metrics.counter(
        "mqtt_refused_messages_total",
        "Messages from this node's MQTT clients that were refused.",
        broker::refusedMessages);
    metrics.counter(
        "mqtt_bad_packets_total",
        "Packets that broke MQTT's rules or a limit, and so ended their connections.",
        badPackets::sum);
    metrics.gauge(
        "mqtt_room_used_ratio",
        "How much of its room is in use in the fullest partition of MQTT state that this node leads.",
        broker.state()::fullness);
    Feeds feeds = broker.sources().feeds();
    metrics.counter(
        "mqtt_delivered_messages_total",
        "Messages sent to this node's MQTT subscribers.",
        broker::deliveredMessages);
    metrics.counter(
        "mqtt_skipped_offsets_total",
        "Offsets that subscribers here have passed over, because they had been deleted or could not be read.",
        feeds::skippedOffsets);
    metrics.buffer("mqtt_inboxes", feeds.memory()::usedBytes, feeds.memory().ceilingBytes());
    metrics.buffer(
        "mqtt_subscriptions",
        broker.sources().memory()::usedBytes,
        broker.sources().memory().ceilingBytes());
    metrics.buffer("mqtt_packets", largePackets::usedBytes, packetBytes);
    metrics.buffer("mqtt_deliveries", largeDeliveries::usedBytes, packetBytes);
    metrics.buffer(
        "mqtt_publishes", broker.publishMemory()::usedBytes, broker.publishMemory().ceilingBytes());
  }

  long openConnections() {
    return open.sum();
  }

  PerLoop<PacketCodec> codecsFor(ConnectPacket client) {
    return client.isVersion5() ? version5Codecs : version3Codecs;
  }

  /** What awaits a save counts too, since it is then sent whatever room its socket has. */
  boolean areSocketsBackedUp() {
    long bytes = backedUpBytes.get() + broker.sources().feeds().awaitingSaveBytes();
    return bytes > 0 && bytes > largeDeliveries.limitBytes() / 4;
  }

  /** Whether a publish that is read now would have to wait. */
  boolean isScarce() {
    return broker.publishMemory().isFull() || lines.get().length() > 0;
  }

  /** The connection has come to the caller's loop, where it has a seat already. */
  void onArrived(MqttConnection connection) {
    connections.get().add(connection);
  }

  void onLeft(MqttConnection connection) {
    connections.get().remove(connection);
    seats.leave(control.loops().current());
  }

  void onClosed(MqttConnection connection) {
    onLeft(connection);
    open.decrement();
  }

  /** A password or a token counts before a certificate. */
  void signIn(
      Channel channel,
      MqttConnectMessage connect,
      Consumer<MqttUser> admit,
      Consumer<ReasonCode> refuse) {
    String address =
        channel.remoteAddress() instanceof InetSocketAddress from
            ? from.getAddress().getHostAddress()
            : "";
    if (signIn == null) {
      admit.accept(new MqttUser(null, address));
      return;
    }
    Consumer<SignIn.Finding> done =
        finding -> {
          switch (finding) {
            case SignIn.Admitted(Identity identity) ->
                admit.accept(new MqttUser(identity, address));
            case SignIn.Refused(String reason) ->
                refuse.accept(ReasonCode.BAD_CREDENTIAL.because(reason));
            case SignIn.NotNow() -> refuse.accept(ReasonCode.UNAVAILABLE);
          }
        };
    byte[] secret = connect.payload().passwordInBytes();
    if (secret != null && secret.length > 0) {
      signIn.bySecret(
          requireNonNullElse(connect.payload().userName(), ""),
          new String(secret, UTF_8),
          address,
          done);
      return;
    }
    SignIn.Finding finding = signIn.byCertificate(channel);
    if (finding == null) {
      var unknown = ReasonCode.NOT_AUTHORIZED.because(ReasonCode.BAD_AUTHENTICATION_METHOD.text());
      signIn.isStranger(channel, is -> refuse.accept(is ? unknown : ReasonCode.UNAVAILABLE));
    } else {
      done.accept(finding);
    }
  }

  /**
   * The loops' ticks are spread out, since they may share a thread, and each visits every
   * connection.
   */
  private void tickAll() {
    noteStandstill();
    long nowNanos = clock.awakeNanos();
    inTouchNanos = broker.parts().partitions().isCutOff() ? inTouchNanos : nowNanos;
    if (nowNanos - inTouchNanos > CUT_OFF_NANOS) {
      dismissAll(ReasonCode.BUSY.because("This node is cut off. Connect to another."));
    }
    Loops loops = control.loops();
    onEachLoop(
        () ->
            loops
                .current()
                .schedule(TICK_NANOS * loops.indexOf(loops.current()) / loops.count(), this::tick));
  }

  private void tick() {
    long nowNanos = clock.awakeNanos();
    boolean isCongested = lines.get().isClosed();
    long wallMillis = signIn == null ? 0 : signIn.accounts().wallMillis();
    long accountsVersion = signIn == null ? 0 : signIn.accounts().version();
    for (MqttConnection connection : connections.get().snapshot()) {
      connection.tick(nowNanos, wallMillis, accountsVersion, isCongested);
    }
  }

  private void dismissAll(ReasonCode reason) {
    onEachLoop(
        () -> connections.get().snapshot().forEach(connection -> connection.dismiss(reason)));
  }

  private void onEachLoop(Runnable task) {
    for (int i = 0; open.sum() > 0 && i < control.loops().count(); i++) {
      control.loops().get(i).execute(task);
    }
  }

  private static ReservationPool poolOf(Loop control, MemoryAccount.Share memory) {
    return new ReservationPool(
        control, List.of(memory), memory::leavesRoomAfter, ReservationPool.Order.SMALLEST);
  }
}
