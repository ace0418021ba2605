package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A subscription, as its client has asked for it.
 *
 * @param text the filter, after {@code $share/NAME/} if the subscription is shared
 * @param id what the client is told with each message that matches, or 0
 */
public record Interest(
    String text,
    TopicFilter filter,
    int qos,
    boolean skipsOwn,
    boolean keepsRetainFlag,
    RetainedWish retained,
    int id) {
  private static final String SHARED = "$share/";

  /** When the client wants the retained messages. The ordinal is MQTT's, and is stored. */
  public enum RetainedWish {
    ALWAYS,
    IF_NEW,
    NEVER
  }

  /** Null if the text is not a valid filter, shared or not. */
  public static @Nullable TopicFilter filterOf(String text) {
    String filter = text;
    if (text.startsWith(SHARED)) {
      int slash = text.indexOf('/', SHARED.length());
      filter =
          slash > 0 && TopicFilter.isTopic(text.substring(SHARED.length(), slash))
              ? text.substring(slash + 1)
              : "";
    }
    return TopicFilter.isValid(filter) ? TopicFilter.ofClient(filter) : null;
  }

  public boolean isShared() {
    return text.startsWith(SHARED);
  }

  void write(Encoder out) {
    out.text(text)
        .number(qos)
        .flag(skipsOwn)
        .flag(keepsRetainFlag)
        .constant(retained)
        .number(id)
        .end();
  }

  static Interest read(Decoder in) {
    String text = in.text();
    return in.end(
        new Interest(
            text,
            requireNonNull(filterOf(text)),
            in.integer(),
            in.flag(),
            in.flag(),
            in.constant(RetainedWish.values()),
            in.integer()));
  }

  boolean wantsRetained(boolean isNew) {
    return !isShared()
        && (retained == RetainedWish.ALWAYS || (isNew && retained == RetainedWish.IF_NEW));
  }

  /** A shared subscription's message may go to a second member if the first is lost. */
  int grantedQos() {
    return isShared() ? Math.min(qos, 1) : qos;
  }
}
