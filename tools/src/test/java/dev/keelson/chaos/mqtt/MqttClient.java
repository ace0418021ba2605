package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.MqttRecord.NEVER;
import static java.util.Objects.requireNonNull;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import dev.keelson.chaos.mqtt.MqttRecord.Will;
import dev.keelson.local.LocalNode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client on a bad radio link. It connects to any node, stays for a while, and leaves in one of
 * the ways that a device can, whatever is under way.
 */
abstract class MqttClient extends ChaosClient {
  private static final int SESSION_SECONDS = 86_400;
  private static final int KEEP_ALIVE_SECONDS = 20;
  private static final long PING_NANOS = millis(700);

  enum Exit {
    HANG_UP,
    /** The node is not told, so the next connection takes the session over. */
    VANISH,
    /** The next connection may overtake the DISCONNECT. */
    GOODBYE_AND_VANISH,
    /** Waits until the node closes the connection. */
    GOODBYE
  }

  /** What a CONNECT asks for. A session that it {@code resumes} also outlives the connection. */
  record Terms(String clientId, boolean resumes, @Nullable Will will) {}

  private static final class Visit {
    final Wire wire;
    final Terms terms;
    final long openedNanos;
    long acceptedNanos = NEVER;
    boolean foundSession;
    boolean saidGoodbye;
    long heardNanos;
    long pingedNanos;
    long patienceNanos;
    long leaveNanos = NEVER;

    Visit(Wire wire, Terms terms, long openedNanos) {
      this.wire = wire;
      this.terms = terms;
      this.openedNanos = openedNanos;
      heardNanos = openedNanos;
    }
  }

  final MqttRecord record;
  final Random random = new Random();
  final Site site;
  private final MqttVersion version;
  private @Nullable Visit visit;
  private @Nullable Wire halfOpen;
  private int visits;
  private boolean hasFailed;

  MqttClient(String name, MqttVersion version, Site site) {
    super(name, site.cluster(), site.history());
    this.version = version;
    this.site = site;
    record = site.record();
  }

  /** Called for each CONNECT. */
  abstract Terms terms();

  abstract void onAccepted(boolean foundSession) throws IOException;

  /** Sends what is due. Called often while the client is connected. */
  abstract void act() throws IOException;

  /** For a PUBLISH, a SUBACK, or a step of a message's exchange. */
  abstract void take(MqttMessage packet) throws IOException;

  /** How long the next connection is to last. Some stay until a fault ends them. */
  long stayNanos() {
    return millis(random.nextInt(5) == 0 ? 30_000 : random.nextInt(100, 4_000));
  }

  void onLeft(Connection connection) {}

  /** Whether the latest connection was closed by its node, or fell silent. */
  final boolean hasFailed() {
    return hasFailed;
  }

  @Override
  protected final void step() {
    Visit now = visit;
    try {
      if (now == null) {
        connect();
      } else {
        converse(now);
      }
    } catch (IOException e) {
      trace(visits, "failed: " + e.getMessage());
      hasFailed = true;
      end(true);
      rest(random.nextInt(30));
    }
  }

  /** Goes on for up to two minutes. Only a hang takes that long. */
  final void stepUntil(BooleanSupplier isDone) {
    long deadlineNanos = history.nanos() + Duration.ofMinutes(2).toNanos();
    while (!isDone.getAsBoolean()) {
      if (history.nanos() > deadlineNanos) {
        throw new IllegalStateException(name + " has had no answer for two minutes");
      }
      step();
    }
  }

  @Override
  protected void finish() {
    end(true);
    closeHalfOpen();
  }

  private void connect() throws IOException {
    LocalNode node = cluster.anyMember();
    int number = ++visits;
    var wire = new Wire(node.mqtt(), line -> trace(number, "n" + node.id() + " " + line));
    Terms terms = terms();
    var opened = new Visit(wire, terms, history.nanos());
    opened.patienceNanos = millis(random.nextInt(50) == 0 ? 12_000 : random.nextInt(1_500, 4_000));
    visit = opened;
    hasFailed = false;
    var connect =
        MqttMessageBuilders.connect()
            .protocolVersion(version)
            .clientId(terms.clientId())
            .cleanSession(!terms.resumes())
            .keepAlive(KEEP_ALIVE_SECONDS)
            .properties(
                number(
                    MqttProperties.SESSION_EXPIRY_INTERVAL, terms.resumes() ? SESSION_SECONDS : 0));
    Will will = terms.will();
    if (will != null) {
      trace(number, "leaves the will " + will.message());
      record.attempts.add(new Attempt(will.message(), Mode.WILL, true, opened.openedNanos));
      int delaySeconds = (int) Duration.ofNanos(will.delayNanos()).toSeconds();
      connect
          .willFlag(true)
          .willTopic(will.message().topic())
          .willMessage(will.message().payload())
          .willQoS(MqttQoS.valueOf(Mode.WILL.qos))
          .willRetain(true)
          .willProperties(number(MqttProperties.WILL_DELAY_INTERVAL, delaySeconds));
    }
    wire.send(connect.build());
  }

  private void converse(Visit now) throws IOException {
    boolean isOpen = now.acceptedNanos != NEVER && !now.saidGoodbye;
    if (isOpen) {
      act();
    }
    MqttMessage packet = now.wire.poll();
    long nanos = history.nanos();
    if (packet != null) {
      now.heardNanos = nanos;
      dispatch(now, packet);
    } else if (nanos - now.heardNanos > now.patienceNanos) {
      hasFailed = true;
      leave(random.nextBoolean() ? Exit.HANG_UP : Exit.VANISH);
    } else if (isOpen && nanos - Math.max(now.heardNanos, now.pingedNanos) > PING_NANOS) {
      now.pingedNanos = nanos;
      send(MqttMessage.PINGREQ);
    }
    if (isOpen && visit != null && nanos > now.leaveNanos) {
      leave(Exit.values()[random.nextInt(Exit.values().length)]);
    }
  }

  private void dispatch(Visit now, MqttMessage packet) throws IOException {
    MqttMessageType type = packet.fixedHeader().messageType();
    if (packet.variableHeader() instanceof MqttConnAckVariableHeader header
        && header.connectReturnCode() == MqttConnectReturnCode.CONNECTION_ACCEPTED) {
      now.acceptedNanos = history.nanos();
      now.foundSession = header.isSessionPresent();
      now.leaveNanos = now.acceptedNanos + stayNanos();
      onAccepted(now.foundSession);
    } else if (type == MqttMessageType.CONNACK || type == MqttMessageType.DISCONNECT) {
      record.refusals.add(new Refusal(name, packet.toString(), null, history.nanos()));
      leave(Exit.HANG_UP);
    } else if (type != MqttMessageType.PINGRESP && !now.saidGoodbye) {
      take(packet);
    }
  }

  final void leave(Exit exit) throws IOException {
    if (exit == Exit.GOODBYE || exit == Exit.GOODBYE_AND_VANISH) {
      requireNonNull(visit).saidGoodbye = true;
      send(MqttMessage.DISCONNECT);
    }
    if (exit != Exit.GOODBYE) {
      end(exit == Exit.HANG_UP);
    }
  }

  /** Leaves at the end of this step. */
  final void leaveSoon() {
    requireNonNull(visit).leaveNanos = 0;
  }

  private void end(boolean closes) {
    Visit ended = visit;
    if (ended == null) {
      return;
    }
    visit = null;
    closeHalfOpen();
    if (closes) {
      ended.wire.close();
    } else {
      trace(visits, "vanishes");
      halfOpen = ended.wire;
    }
    var connection =
        new Connection(
            ended.terms.clientId(),
            ended.terms.resumes(),
            ended.terms.will(),
            ended.openedNanos,
            ended.acceptedNanos,
            ended.foundSession,
            ended.saidGoodbye,
            history.nanos());
    record.connections.add(connection);
    onLeft(connection);
  }

  private void closeHalfOpen() {
    if (halfOpen != null) {
      halfOpen.close();
      halfOpen = null;
    }
  }

  final void send(MqttMessage packet) throws IOException {
    requireNonNull(visit).wire.send(packet);
  }

  final void publish(Attempt attempt, int packetId, boolean isRepeat, MqttProperties properties)
      throws IOException {
    record.attempts.add(attempt);
    MqttQoS qos = MqttQoS.valueOf(attempt.mode().qos);
    Message message = attempt.message();
    if (attempt.isRetained()) {
      site.retainedTopics().put(name, message.topic());
    }
    send(
        new MqttPublishMessage(
            new MqttFixedHeader(MqttMessageType.PUBLISH, isRepeat, qos, attempt.isRetained(), 0),
            new MqttPublishVariableHeader(message.topic(), packetId, properties),
            Unpooled.wrappedBuffer(message.payload())));
  }

  final void reply(MqttMessageType type, int packetId) throws IOException {
    MqttQoS qos = type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
    send(
        new MqttMessage(
            new MqttFixedHeader(type, false, qos, false, 0),
            MqttMessageIdVariableHeader.from(packetId)));
  }

  static int packetIdOf(MqttMessage reply) {
    return ((MqttMessageIdVariableHeader) reply.variableHeader()).messageId();
  }

  /** The code and the words of a PUBACK or PUBREC that refuses its message, or else null. */
  static @Nullable String refusalIn(MqttMessage reply) {
    if (reply.variableHeader() instanceof MqttPubReplyMessageVariableHeader header
        && header.reasonCode() < 0) {
      var words = header.properties().getProperty(MqttProperties.REASON_STRING);
      return "0x%02x %s".formatted(header.reasonCode(), words == null ? "" : words.value());
    }
    return null;
  }

  static long millis(int millis) {
    return Duration.ofMillis(millis).toNanos();
  }

  private static MqttProperties number(int id, int value) {
    var properties = new MqttProperties();
    properties.add(new MqttProperties.IntegerProperty(id, value));
    return properties;
  }

  private void trace(int connection, String line) {
    site.packets()
        .println(history.nanos() / 1_000_000 + " " + name + "." + connection + " " + line);
  }
}
