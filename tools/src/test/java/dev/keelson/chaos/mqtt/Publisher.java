package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.mqtt.MqttRecord.Ack;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A device that publishes in bursts, and repeats what has had no answer when it connects again. */
final class Publisher extends MqttClient {
  private static final Pattern NEXT = Pattern.compile("next=(\\d+)");
  private static final int WINDOW = 6;

  /** {@code isReceived} once a PUBREC has come. */
  private record Flight(Message message, long sentNanos, boolean isReceived) {}

  private final Mode mode;
  private final String stream;
  private final int topics;
  private final SequencedMap<Integer, Flight> flightsByPacketId = new LinkedHashMap<>();

  /** The ranks below this are to be sent. */
  private long made;

  private long burstRank;
  private long nextRank;
  private long nextBurstNanos;
  private boolean isFinishing;

  /** Whether the next connection begins at the number that a refusal has named. */
  private boolean isObeying;

  /** Its messages take turns among {@code topics}. Those to {@link Site#PRESENCE} are retained. */
  Publisher(String name, MqttVersion version, Mode mode, String stream, int topics, Site site) {
    super(name, version, site);
    this.mode = mode;
    this.stream = stream;
    this.topics = topics;
    if (mode.qos > 0) {
      history.progressed(name, 0);
    }
  }

  @Override
  Terms terms() {
    return new Terms(name, mode == Mode.EXACTLY_ONCE, null);
  }

  @Override
  void onAccepted(boolean foundSession) throws IOException {
    if (mode == Mode.NUMBERED && !isObeying) {
      reboot();
    }
    isObeying = false;
    if (!foundSession) {
      flightsByPacketId.values().removeIf(Flight::isReceived);
    }
    for (Map.Entry<Integer, Flight> each : flightsByPacketId.entrySet()) {
      if (each.getValue().isReceived()) {
        reply(MqttMessageType.PUBREL, each.getKey());
      } else {
        send(each.getKey(), each.getValue().message(), foundSession);
      }
    }
  }

  /** The device has kept its messages and their numbers, but not the last few answers. */
  private void reboot() {
    long unanswered =
        flightsByPacketId.isEmpty()
            ? nextRank
            : flightsByPacketId.firstEntry().getValue().message().rank();
    flightsByPacketId.clear();
    nextRank = Math.max(0, unanswered - (isFinishing ? 0 : random.nextInt(4)));
  }

  @Override
  void act() throws IOException {
    long nanos = history.nanos();
    if (nextRank == made && nanos > nextBurstNanos && !isFinishing) {
      burstRank = made;
      made += random.nextInt(1, WINDOW + 2);
      nextBurstNanos = nanos + millis(random.nextInt(600));
    }
    // With keys of several partitions, a number must wait for the answer to the one before it.
    int window = mode == Mode.NUMBERED && topics > 1 ? 1 : WINDOW;
    while (nextRank < made && flightsByPacketId.size() < window) {
      Message message = messageAt(nextRank++);
      int packetId = 1; // The lowest that is free, so that a node which confuses two uses shows it.
      while (flightsByPacketId.containsKey(packetId)) {
        packetId++;
      }
      if (mode.qos > 0) {
        flightsByPacketId.put(packetId, new Flight(message, nanos, false));
      }
      send(packetId, message, false);
    }
  }

  private Message messageAt(long rank) {
    return new Message((stream + "/" + name + "/" + rank % topics).intern(), rank);
  }

  private void send(int packetId, Message message, boolean isRepeat) throws IOException {
    var properties = new MqttProperties();
    if (mode == Mode.NUMBERED) {
      properties.add(new MqttProperties.UserProperty("Producer-Id", name));
      properties.add(new MqttProperties.UserProperty("Sequence", Long.toString(message.rank())));
    }
    var attempt = new Attempt(message, mode, stream.equals(Site.PRESENCE), history.nanos());
    publish(attempt, packetId, isRepeat, properties);
  }

  @Override
  void take(MqttMessage packet) throws IOException {
    int packetId = packetIdOf(packet);
    Flight flight = flightsByPacketId.get(packetId);
    boolean isComplete = packet.fixedHeader().messageType() == MqttMessageType.PUBCOMP;
    if (flight == null || flight.isReceived() != isComplete) {
      throw new IllegalStateException("nothing awaits " + packet);
    }
    String refusal = isComplete ? null : refusalIn(packet);
    if (refusal != null) {
      onRefused(packetId, refusal);
      return;
    }
    if (!isComplete) {
      record.acks.add(new Ack(flight.message(), history.nanos()));
    }
    if (mode == Mode.EXACTLY_ONCE && !isComplete) {
      flightsByPacketId.put(packetId, new Flight(flight.message(), flight.sentNanos(), true));
      reply(MqttMessageType.PUBREL, packetId);
    } else {
      flightsByPacketId.remove(packetId);
      if (flight.message().rank() >= burstRank) { // A repeat of an old one is no progress.
        history.progressed(name, flight.sentNanos());
      }
    }
  }

  private void onRefused(int packetId, String refusal) throws IOException {
    Matcher next = NEXT.matcher(refusal);
    Message named = next.find() ? messageAt(Long.parseLong(next.group(1))) : null;
    record.refusals.add(new Refusal(name, refusal, named, history.nanos()));
    flightsByPacketId.remove(packetId);
    if (named != null) {
      flightsByPacketId.clear();
      nextRank = Math.min(made, named.rank());
      isObeying = true;
      leave(Exit.HANG_UP);
    }
  }

  @Override
  protected void finish() {
    isFinishing = true;
    stepUntil(() -> nextRank == made && flightsByPacketId.isEmpty());
    super.finish();
  }
}
