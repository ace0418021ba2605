package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.mqtt.MqttRecord.Ack;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import dev.keelson.chaos.mqtt.MqttRecord.Will;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A device that retains its state while it is connected, with a retained will on the same topic.
 * Now and then it breaks down for good, and one with another id and topic takes its place.
 */
final class Beacon extends MqttClient {
  /** A connection's messages have the first of these ranks, and its will has the last. */
  private static final int RANKS_PER_CONNECTION = 1_000;

  private final Duration willDelay;
  private final boolean resumes;
  private final Map<Integer, Attempt> unanswered = new HashMap<>();
  private int generation;
  private long firstRank;
  private int sent;
  private long nextNanos;

  Beacon(String name, MqttVersion version, boolean resumes, Duration willDelay, Site site) {
    super(name, version, site);
    this.resumes = resumes;
    this.willDelay = willDelay;
    history.progressed(name, 0);
  }

  @Override
  Terms terms() {
    firstRank += RANKS_PER_CONNECTION;
    var will = new Will(messageAt(RANKS_PER_CONNECTION - 1), willDelay.toNanos());
    return new Terms(name + "-" + generation, resumes, will);
  }

  private Message messageAt(int number) {
    return new Message(
        (Site.PRESENCE + "/" + name + "-" + generation).intern(), firstRank + number);
  }

  @Override
  long stayNanos() {
    return millis(random.nextInt(12) == 0 ? 15_000 : random.nextInt(1_200));
  }

  @Override
  void onAccepted(boolean foundSession) {
    unanswered.clear();
    sent = 0;
    nextNanos = 0;
  }

  @Override
  void act() throws IOException {
    if (history.nanos() > nextNanos && unanswered.size() < 3 && sent < RANKS_PER_CONNECTION - 1) {
      var attempt = new Attempt(messageAt(sent++), Mode.AT_LEAST_ONCE, true, history.nanos());
      nextNanos = attempt.atNanos() + millis(random.nextInt(3) == 0 ? 0 : random.nextInt(800));
      unanswered.put(sent, attempt);
      publish(attempt, sent, false, MqttProperties.NO_PROPERTIES);
      if (random.nextInt(12) == 0) {
        leaveSoon(); // The will must then wait for a message that is under way.
      }
    }
  }

  @Override
  void take(MqttMessage packet) {
    Attempt attempt = unanswered.remove(packetIdOf(packet));
    String refusal = refusalIn(packet);
    if (attempt == null) {
      throw new IllegalStateException("nothing awaits " + packet);
    } else if (refusal == null) {
      record.acks.add(new Ack(attempt.message(), history.nanos()));
      history.progressed(name, attempt.atNanos());
    } else {
      record.refusals.add(new Refusal(name, refusal, null, history.nanos()));
    }
  }

  /** A connection that has failed is the likeliest to have lost its will. */
  @Override
  void onLeft(Connection connection) {
    if (connection.wasAccepted()
        && !connection.saidGoodbye()
        && random.nextInt(hasFailed() ? 2 : 20) == 0) {
      generation++;
    }
  }
}
