package dev.keelson.mqtt.topic;

import dev.keelson.cluster.metadata.Topic;
import java.util.ArrayList;

/**
 * Sends the topics that match a filter to a stream.
 *
 * @param keyLevel which level of the topic is the key, or -1 if the whole topic is
 */
public record TopicRule(TopicFilter filter, int keyLevel, String stream) {
  private static final String KEY = "{key}";

  /** Reads {@code FILTER=STREAM}. One level of the filter may be {@code {key}}. */
  public static TopicRule parse(String text) {
    int equals = text.lastIndexOf('=');
    String pattern = text.substring(0, Math.max(0, equals));
    String filter = pattern.replace(KEY, TopicFilter.ONE_LEVEL);
    String stream = text.substring(equals + 1);
    if (!TopicFilter.isValid(filter)
        || filter.contains("{")
        || pattern.indexOf(KEY) != pattern.lastIndexOf(KEY)
        || !Topic.isValidName(stream)) {
      throw new IllegalArgumentException(
          "'" + text + "' is not FILTER=STREAM. Write one like fleet/{key}/scans/#=scans");
    }
    return new TopicRule(
        TopicFilter.of(filter), TopicFilter.levelsOf(pattern).indexOf(KEY), stream);
  }

  /** As {@link #parse} reads it. */
  String text() {
    var levels = new ArrayList<>(filter.levels());
    if (keyLevel >= 0) {
      levels.set(keyLevel, KEY);
    }
    return String.join("/", levels) + "=" + stream;
  }

  /** The topic that a key stands for. It has wildcards if the key does not determine it. */
  String topicFor(String key) {
    if (keyLevel < 0) {
      return key;
    }
    var levels = new ArrayList<>(filter.levels());
    levels.remove(TopicFilter.ALL_LEVELS);
    levels.set(keyLevel, key);
    return String.join("/", levels);
  }
}
