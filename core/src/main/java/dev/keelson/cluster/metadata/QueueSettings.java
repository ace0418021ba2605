package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.QueueSetting.ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE;
import static dev.keelson.cluster.metadata.QueueSetting.ERRORS_DEADLETTERQUEUE_TOPIC_NAME;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_AUTO_OFFSET_RESET;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_DELIVERY_COUNT_LIMIT;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_HEARTBEAT_INTERVAL_MS;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_ISOLATION_LEVEL;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_PARTITION_MAX_RECORD_LOCKS;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RECORD_LOCK_DURATION_MS;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_RENEW_ACKNOWLEDGE_ENABLE;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_SESSION_TIMEOUT_MS;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A share group's settings. They are in the metadata, so any loop of any node can read them, and
 * they can be set before the group exists. As in Kafka, they outlive it.
 *
 * @param maxLocks how many records of one partition may be in flight
 * @param startMillis where a new queue starts: {@link #LATEST}, {@link #EARLIEST}, or else at the
 *     first record that is at most this old
 * @param deadLetterTopic empty if there is none
 * @param lettersUser see {@link #LETTERS_USER}. It is empty if no client has set them.
 */
public record QueueSettings(
    int lockMillis,
    int deliveryLimit,
    int maxLocks,
    boolean renews,
    long startMillis,
    boolean readCommitted,
    int sessionMillis,
    int heartbeatMillis,
    String deadLetterTopic,
    boolean copiesRecord,
    String lettersUser) {
  public static final long LATEST = -1;
  public static final long EARLIEST = -2;
  public static final QueueSettings DEFAULT = from(Map.of());

  /**
   * Is stored among the settings, but no client can name it: the user who last set one of those for
   * dead letters. A job is copied to its letter only while that user may read its stream.
   */
  public static final String LETTERS_USER = "letters.user";

  /** By group: the values of the settings that are set, by their names. */
  public static final ValueFamily<NavigableMap<String, String>> STORED =
      ValueFamily.QUEUE_SETTINGS.as(
          (given, out) -> write(given, out).end(), in -> in.end(read(in)));

  public static QueueSettings of(Metadata metadata, String group) {
    Map<String, String> given = STORED.get(metadata, group);
    return given == null ? DEFAULT : from(given);
  }

  /** As {@link QueueSetting#checked}, for anything that is stored. */
  public static String checked(String key, String text) {
    return key.equals(LETTERS_USER) ? text : QueueSetting.named(key).checked(text);
  }

  /** A copy of the settings that are set. */
  public static NavigableMap<String, String> givenFor(ValueFamily.Values values, String group) {
    NavigableMap<String, String> given = STORED.get(values, group);
    return given == null ? new TreeMap<>() : given;
  }

  private static QueueSettings from(Map<String, String> given) {
    Function<QueueSetting, String> text =
        setting -> given.getOrDefault(setting.key(), setting.defaultText());
    return new QueueSettings(
        Integer.parseInt(text.apply(SHARE_RECORD_LOCK_DURATION_MS)),
        Integer.parseInt(text.apply(SHARE_DELIVERY_COUNT_LIMIT)),
        Integer.parseInt(text.apply(SHARE_PARTITION_MAX_RECORD_LOCKS)),
        Boolean.parseBoolean(text.apply(SHARE_RENEW_ACKNOWLEDGE_ENABLE)),
        QueueSetting.startOf(text.apply(SHARE_AUTO_OFFSET_RESET)),
        text.apply(SHARE_ISOLATION_LEVEL).equals("read_committed"),
        Integer.parseInt(text.apply(SHARE_SESSION_TIMEOUT_MS)),
        Integer.parseInt(text.apply(SHARE_HEARTBEAT_INTERVAL_MS)),
        text.apply(ERRORS_DEADLETTERQUEUE_TOPIC_NAME),
        Boolean.parseBoolean(text.apply(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE)),
        given.getOrDefault(LETTERS_USER, ""));
  }

  public static Encoder write(Map<String, String> given, Encoder out) {
    return out.list(given.entrySet(), each -> out.text(each.getKey()).text(each.getValue()));
  }

  public static NavigableMap<String, String> read(Decoder in) {
    var given = new TreeMap<String, String>();
    in.list(() -> Map.entry(in.text(), in.text()))
        .forEach(each -> given.put(each.getKey(), each.getValue()));
    return given;
  }
}
