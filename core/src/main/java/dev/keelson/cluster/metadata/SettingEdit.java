package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.TopicSetting.itemsOf;

import dev.keelson.partition.Partitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * A change to one of a topic's settings. The constructor throws {@link IllegalArgumentException},
 * with a message for the user, if the change does not suit the setting's type.
 */
public record SettingEdit(TopicSetting setting, Operation operation, String text) {
  /** The ordinal is sent, and is also the code in Kafka's IncrementalAlterConfigs. */
  public enum Operation {
    SET,
    /** Back to the default. */
    RESET,
    APPEND,
    SUBTRACT
  }

  public SettingEdit {
    if (operation == Operation.RESET) {
      text = "";
    } else {
      Object _ = setting.parse(text);
      if (setting.type() != ConfigDef.Type.LIST && operation != Operation.SET) {
        throw new IllegalArgumentException(
            setting.key() + " is not a list. Set or delete it instead.");
      }
    }
  }

  public static SettingEdit set(TopicSetting setting, Object value) {
    return new SettingEdit(setting, Operation.SET, value.toString());
  }

  public static SettingEdit reset(TopicSetting setting) {
    return new SettingEdit(setting, Operation.RESET, "");
  }

  public boolean isReset() {
    return operation == Operation.RESET;
  }

  /** Sets each of the three limits that is not null. */
  public static List<SettingEdit> ofLimits(
      @Nullable Long retentionMillis,
      @Nullable Long retentionBytes,
      @Nullable Integer maxMessageBytes) {
    var edits = new ArrayList<SettingEdit>();
    if (retentionMillis != null) {
      edits.add(set(TopicSetting.RETENTION_MS, retentionMillis));
    }
    if (retentionBytes != null) {
      edits.add(set(TopicSetting.RETENTION_BYTES, retentionBytes));
    }
    if (maxMessageBytes != null) {
      edits.add(set(TopicSetting.MAX_MESSAGE_BYTES, maxMessageBytes));
    }
    return edits;
  }

  /**
   * Lowers a value that Kafka takes to the highest that Keelson has, where that can lose nothing. A
   * tool that copies a topic from Kafka cannot ask again with another value.
   */
  public SettingEdit capped() {
    if (operation != Operation.SET || setting.type() != ConfigDef.Type.INT) {
      return this;
    }
    int value = (int) setting.parse(text);
    if (setting == TopicSetting.MAX_MESSAGE_BYTES && value > Partitions.MAX_BATCH_BYTES) {
      return set(setting, Partitions.MAX_BATCH_BYTES);
    } else if (setting == TopicSetting.COMPRESSION_ZSTD_LEVEL
        && value <= CompressionType.ZSTD.maxLevel()) {
      return set(setting, Math.min(value, TopicSetting.MAX_ZSTD_LEVEL));
    }
    return this;
  }

  /** The setting's value after this change, or null for its default. */
  @Nullable Object applyTo(Object value) {
    return switch (operation) {
      case SET -> setting.parse(text);
      case RESET -> null;
      case APPEND ->
          setting.listOf(Stream.concat(itemsOf(value).stream(), itemsOf(text).stream()).distinct());
      case SUBTRACT ->
          setting.listOf(
              itemsOf(value).stream()
                  .filter(Predicate.not(new HashSet<>(itemsOf(text))::contains)));
    };
  }
}
