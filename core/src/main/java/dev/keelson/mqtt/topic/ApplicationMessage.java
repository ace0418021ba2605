package dev.keelson.mqtt.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A message as MQTT's clients see it.
 *
 * @param headers its user properties in order, and its other properties under the names below.
 *     Numbers are decimal text. They are stored, so none may change.
 */
public record ApplicationMessage(
    String topic, ByteBuffer payload, int qos, boolean retain, List<Header> headers) {

  public static final String CONTENT_TYPE = "mqtt.content-type";
  public static final String CORRELATION_DATA = "mqtt.correlation-data";
  public static final String EXPIRY_SECONDS = "mqtt.expiry-seconds";
  public static final String PAYLOAD_FORMAT = "mqtt.payload-format";
  public static final String RESPONSE_TOPIC = "mqtt.response-topic";

  /** Stands for the publisher's session, if that has a subscription with No Local. */
  public static final String SESSION = RecordReader.MQTT_SESSION_HEADER;

  private static final String RESERVED = "mqtt.";
  private static final String QOS = "mqtt.qos";
  private static final String RETAIN = "mqtt.retain";
  public static final String TOPIC = "mqtt.topic";

  private static final List<Header> QOS_HEADERS =
      List.of(header(QOS, "0"), header(QOS, "1"), header(QOS, "2"));
  private static final int OVERHEAD_BYTES = 256;
  private static final int HEADER_OVERHEAD_BYTES = 96;

  public static Header header(String name, String value) {
    return new RecordHeader(name, value.getBytes(UTF_8));
  }

  /** Whether no user property may have this name. */
  public static boolean isReserved(String name) {
    return name.regionMatches(true, 0, RESERVED, 0, RESERVED.length());
  }

  /** The value of up to ten decimal digits, or -1 if the text is anything else. */
  public static long number(@Nullable String text) {
    boolean isNumber = text != null && !text.isEmpty() && text.length() <= 10;
    for (int i = 0; text != null && isNumber && i < text.length(); i++) {
      isNumber = text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    return isNumber ? Long.parseLong(text) : -1;
  }

  /** The first header with this name, or failing that, with this name in another case. */
  public @Nullable String text(String name) {
    Header found = null;
    for (int i = 0; i < headers.size(); i++) {
      Header each = headers.get(i);
      if (each.key().equals(name)) {
        return new String(each.value(), UTF_8);
      }
      found = found == null && each.key().equalsIgnoreCase(name) ? each : found;
    }
    return found == null ? null : new String(found.value(), UTF_8);
  }

  /** For a stored message: whether it has the header that a node gives each of an MQTT client's. */
  public boolean cameByMqtt() {
    return hasHeader(QOS::equals);
  }

  public boolean hasHeader(Predicate<String> byName) {
    for (int i = 0; i < headers.size(); i++) {
      if (byName.test(headers.get(i).key())) {
        return true;
      }
    }
    return false;
  }

  /** Whether a subscriber could be sent every property: see {@link TopicFilter#isPrintable}. */
  public boolean arePropertiesPrintable() {
    for (int i = 0; i < headers.size(); i++) {
      Header each = headers.get(i);
      if (!each.key().equals(CORRELATION_DATA)
          && !(TopicFilter.isPrintable(each.key())
              && TopicFilter.isPrintable(new String(each.value(), UTF_8)))) {
        return false;
      }
    }
    return true;
  }

  public ApplicationMessage without(String name) {
    return new ApplicationMessage(
        topic,
        payload,
        qos,
        retain,
        headers.stream().filter(each -> !each.key().equals(name)).toList());
  }

  /** This message with one header in place of any that have its name. */
  public ApplicationMessage with(String name, String value) {
    var changed = new ArrayList<>(headers);
    changed.removeIf(each -> each.key().equals(name));
    changed.add(header(name, value));
    return new ApplicationMessage(topic, payload, qos, retain, changed);
  }

  public ApplicationMessage as(int newQos, boolean newRetain) {
    return new ApplicationMessage(topic, payload, newQos, newRetain, headers);
  }

  /**
   * Copies a record that any protocol wrote. With no QoS of its own, it takes each subscription's.
   */
  public static ApplicationMessage ofRecord(
      RecordReader.Fields fields, Destination place, TopicMap topics) {
    var headers = new ArrayList<Header>(fields.headers().size());
    for (RecordReader.Header each : fields.headers()) {
      headers.add(new RecordHeader(UTF_8.decode(each.name()).toString(), copyOf(each.value())));
    }
    var stored =
        new ApplicationMessage("", ByteBuffer.wrap(copyOf(fields.value())), 0, false, headers);
    long qos = number(stored.text(QOS));
    return new ApplicationMessage(
        topics.topicOf(place, stored.text(TOPIC)),
        stored.payload,
        qos == 0 || qos == 1 ? (int) qos : 2,
        stored.text(RETAIN) != null,
        headers);
  }

  private static byte[] copyOf(@Nullable ByteBuffer bytes) {
    return bytes == null ? new byte[0] : Utils.toArray(bytes);
  }

  public Encoder write(Encoder out) {
    return out.text(topic)
        .bytes(payload)
        .number(qos)
        .flag(retain)
        .list(headers, each -> out.text(each.key()).bytes(ByteBuffer.wrap(each.value())))
        .end();
  }

  public static ApplicationMessage read(Decoder in) {
    return in.end(
        new ApplicationMessage(
            in.text(),
            in.bytes(),
            in.integer(),
            in.flag(),
            in.list(() -> new RecordHeader(in.text(), Utils.toArray(in.bytes())))));
  }

  /** About how much heap it holds. */
  public int weightBytes() {
    return OVERHEAD_BYTES + HEADER_OVERHEAD_BYTES * headers.size() + contentBytes();
  }

  /** About what the message takes in a packet. */
  public int contentBytes() {
    int bytes = topic.length() + payload.remaining();
    for (int i = 0; i < headers.size(); i++) {
      bytes += headers.get(i).key().length() + headers.get(i).value().length;
    }
    return bytes;
  }

  /** For a message that has been through {@link TopicMap#withTopic}. */
  public SimpleRecord toRecord(Destination to, long timeMillis) {
    var all = new ArrayList<Header>(headers.size() + 1);
    all.addAll(headers);
    all.add(QOS_HEADERS.get(qos));
    if (retain) {
      all.add(header(RETAIN, "1"));
    }

    return new SimpleRecord(
        timeMillis, to.keyBytes(), payload.duplicate(), all.toArray(Header[]::new));
  }
}
