package dev.keelson.mqtt.topic;

import static java.util.Objects.requireNonNullElseGet;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import org.jspecify.annotations.Nullable;

/** A message, and its place in a stream. */
public record StoredMessage(
    Destination place, long partitionId, long offset, long timeMillis, ApplicationMessage message) {
  /** Null if the message's expiry interval has passed. Otherwise that says how much is left. */
  public @Nullable ApplicationMessage unlessExpired(long nowMillis) {
    long seconds = ApplicationMessage.number(message.text(ApplicationMessage.EXPIRY_SECONDS));
    long waitedSeconds = timeMillis < 0 ? 0 : Math.max(0, nowMillis - timeMillis) / 1_000;
    if (seconds < 0 || waitedSeconds == 0) {
      return message;
    }
    return waitedSeconds >= seconds
        ? null
        : message.with(ApplicationMessage.EXPIRY_SECONDS, Long.toString(seconds - waitedSeconds));
  }

  /** With the topic that an MQTT publisher gave it, whatever rules the reading node has. */
  public StoredMessage asPublished() {
    return on(requireNonNullElseGet(message.text(ApplicationMessage.TOPIC), place::plainTopic));
  }

  StoredMessage on(String topic) {
    var published =
        new ApplicationMessage(
            topic, message.payload(), message.qos(), message.retain(), message.headers());
    return new StoredMessage(place, partitionId, offset, timeMillis, published);
  }

  public Encoder write(Encoder out) {
    return message
        .write(place.write(out).number(partitionId).number(offset).number(timeMillis))
        .end();
  }

  public static StoredMessage read(Decoder in) {
    return in.end(
        new StoredMessage(
            Destination.read(in),
            in.number(),
            in.number(),
            in.number(),
            ApplicationMessage.read(in)));
  }
}
