package dev.keelson.kafka.admin;

import java.util.Comparator;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A topic as a request gives it, by name or by ID. A client can make the hash codes collide, and
 * the JDK's hash tables then stay quick only if their keys are comparable.
 */
record TopicKey(@Nullable String name, Uuid id) implements Comparable<TopicKey> {
  private static final Comparator<TopicKey> ORDER =
      Comparator.comparing(TopicKey::id).thenComparing(key -> String.valueOf(key.name()));

  @Override
  public int compareTo(TopicKey other) {
    return ORDER.compare(this, other);
  }
}
