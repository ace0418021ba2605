package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.mqtt.MqttRecord.Look;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Connects again and again with no session, to see the retained messages. */
final class Onlooker extends Receiver {
  /** No packet says that the retained messages are over, so a silence must. */
  private static final long QUIET_NANOS = millis(1_500);

  private final List<Message> seen = new ArrayList<>();
  private long askedNanos;
  private boolean isThorough;
  private long latestNanos = MqttRecord.NEVER;

  Onlooker(String name, Site site) {
    super(name, MqttVersion.MQTT_5, site);
  }

  @Override
  Terms terms() {
    seen.clear();
    latestNanos = MqttRecord.NEVER;
    return new Terms("", false, null);
  }

  @Override
  long stayNanos() {
    return isThorough ? millis(60_000) : millis(random.nextInt(100, 1_000));
  }

  @Override
  void onAccepted(boolean foundSession) throws IOException {
    forgetSession();
    askedNanos = history.nanos();
    // The topics of beacons that have broken down pile up, so those are seldom asked for.
    List<String> live = List.copyOf(site.retainedTopics().values());
    boolean wantsAll = isThorough || live.isEmpty() || random.nextInt(10) == 0;
    subscribe(wantsAll ? List.of(Site.PRESENCE + "/#") : live, random.nextInt(3));
  }

  @Override
  void onGranted() {
    latestNanos = history.nanos();
  }

  @Override
  void onMessage(Message message, int qos, boolean isRetained) {
    if (isRetained) {
      latestNanos = history.nanos();
      seen.add(message);
      record.looks.add(new Look(message, askedNanos, latestNanos));
      if (!isThorough) {
        history.progressed(name, askedNanos);
      }
    }
  }

  /** Every retained message. For one that has not been started. */
  List<Message> lookOnce() {
    isThorough = true;
    stepUntil(() -> history.nanos() - QUIET_NANOS > latestNanos);
    finish();
    return seen;
  }
}
