package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.MqttRecord.NEVER;

import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Delivery;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Subscription;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.List;

/** Reads a whole stream. It subscribes once for each session, and relies on that from then on. */
final class Subscriber extends Receiver {
  private static final String SHARE = "workers";

  enum Kind {
    BRIEF,
    LASTING,
    SHARED
  }

  private final Kind kind;
  private final String stream;
  private final int qos;
  private int sessions;
  private String subscription = "";
  private long askedNanos = NEVER;
  private boolean isGranted;
  private boolean isSlow;

  Subscriber(String name, MqttVersion version, Kind kind, String stream, int qos, Site site) {
    super(name, version, site);
    this.kind = kind;
    this.stream = stream;
    this.qos = qos;
    history.progressed(activity(), 0);
  }

  /** It stops reading now and then, with its window full, so that it falls behind the others. */
  Subscriber slow() {
    isSlow = true;
    return this;
  }

  @Override
  Terms terms() {
    return new Terms(name, kind != Kind.BRIEF, null);
  }

  @Override
  void onAccepted(boolean foundSession) throws IOException {
    if (!foundSession || askedNanos == NEVER) {
      if (kind == Kind.LASTING) {
        record.orphans.add(subscription);
      }
      forgetSession();
      subscription = kind == Kind.SHARED ? SHARE : name + "'s session " + ++sessions;
      askedNanos = history.nanos();
      isGranted = false;
    }
    if (!isGranted) {
      subscribe(List.of((kind == Kind.SHARED ? "$share/" + SHARE + "/" : "") + stream + "/#"), qos);
    }
  }

  @Override
  void onGranted() {
    isGranted = true;
    record.subscriptions.add(
        new Subscription(
            subscription,
            stream,
            qos,
            kind != Kind.BRIEF,
            kind == Kind.SHARED,
            askedNanos,
            history.nanos()));
  }

  @Override
  void onMessage(Message message, int deliveredQos, boolean isRetained) {
    if (!isRetained) {
      record.deliveries.add(new Delivery(subscription, message, deliveredQos, history.nanos()));
      history.progressed(activity(), history.nanos());
    }
    if (isSlow && random.nextInt(200) == 0) {
      rest(150);
    }
  }

  /** One member of a share may have no partition. */
  private String activity() {
    return kind == Kind.SHARED ? "mqtt-" + SHARE : name;
  }

  /** Now and then a backlog builds up. */
  @Override
  void onLeft(Connection connection) {
    if (random.nextInt(6) == 0) {
      rest(random.nextInt(400));
    }
  }
}
