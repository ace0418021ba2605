package dev.keelson.cluster.controller;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The names whose creation was last refused, kept among the metadata's values. A client that then
 * uses such a topic must not get one with the defaults: it may have asked for a topic that keeps
 * everything, and would get one that deletes after a week. One instance serves one delta.
 */
final class RefusedTopics {
  static final int MAX_NAMES = 2_000;
  private static final String PREFIX = "refused-topic/";

  /** As the metadata may be full of topics, this leaves room for users, rules and quotas. */
  private static final long MAX_METADATA_BYTES =
      (Room.MAX_BYTES_FOR_TOPICS + Room.MAX_METADATA_BYTES) / 2;

  private final MetadataDelta delta;

  /** Null until a name is to be added. */
  private @Nullable TreeSet<String> keys;

  RefusedTopics(MetadataDelta delta) {
    this.delta = delta;
  }

  boolean contains(String name) {
    return delta.hasValue(PREFIX + name);
  }

  void note(List<NewTopic> topics, List<Verdict> verdicts) {
    for (int i = 0; i < topics.size(); i++) {
      NewTopic topic = topics.get(i);
      if (topic.onFirstUse()
          || topic.settings().internal()
          || verdicts.get(i) == Verdict.INVALID_NAME) {
        continue;
      }
      if (delta.topic(topic.name()) != null) {
        forget(PREFIX + topic.name());
      } else if (!contains(topic.name())) {
        remember(PREFIX + topic.name());
      }
    }
  }

  private void remember(String key) {
    if (keys == null) {
      keys =
          new TreeSet<>(
              delta.committed().valuesBetween(PREFIX, PREFIX + Character.MAX_VALUE).keySet());
      keys.removeIf(known -> !delta.hasValue(known));
    }
    if (keys.size() >= MAX_NAMES) {
      // Users are given prefixes, so the nearest name is most likely the same user's.
      String before = Objects.requireNonNullElse(keys.lower(key), keys.first());
      String after = Objects.requireNonNullElse(keys.higher(key), keys.last());
      forget(commonChars(before, key) >= commonChars(after, key) ? before : after);
    }
    if (delta.sizeBytes() < MAX_METADATA_BYTES) {
      keys.add(key);
      delta.add(new Change.ValuePut(key, ByteBuffer.allocate(0)));
    }
  }

  private void forget(String key) {
    if (delta.hasValue(key)) {
      delta.add(new Change.ValueDeleted(key));
      if (keys != null) {
        keys.remove(key);
      }
    }
  }

  private static int commonChars(String one, String other) {
    return Arrays.mismatch(one.toCharArray(), other.toCharArray());
  }
}
