package dev.keelson.group;

import dev.keelson.group.Fact.Kind;
import java.util.Comparator;

/** Names a {@link Fact}. Keys sort by group and then by kind. */
record Key(String group, Kind kind, String name, int partition) implements Comparable<Key> {
  private static final Comparator<Key> ORDER =
      Comparator.comparing(Key::group)
          .thenComparing(Key::kind)
          .thenComparing(Key::name)
          .thenComparingInt(Key::partition);

  static Key summary(String group) {
    return new Key(group, Kind.SUMMARY, "", 0);
  }

  static Key membership(String group, String slot) {
    return new Key(group, Kind.MEMBERSHIP, slot, 0);
  }

  static Key offset(String group, String topic, int partition) {
    return new Key(group, Kind.OFFSET, topic, partition);
  }

  @Override
  public int compareTo(Key other) {
    return ORDER.compare(this, other);
  }
}
