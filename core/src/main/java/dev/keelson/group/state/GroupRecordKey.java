package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import java.util.Comparator;

/** Names a {@link GroupRecord}. Keys sort by group and then by kind. */
public record GroupRecordKey(String group, Kind kind, String name, int partition)
    implements Comparable<GroupRecordKey> {
  private static final Comparator<GroupRecordKey> ORDER =
      Comparator.comparing(GroupRecordKey::group)
          .thenComparing(GroupRecordKey::kind)
          .thenComparing(GroupRecordKey::name)
          .thenComparingInt(GroupRecordKey::partition);

  public static GroupRecordKey summary(String group) {
    return new GroupRecordKey(group, Kind.SUMMARY, "", 0);
  }

  public static GroupRecordKey membership(String group, String slot) {
    return new GroupRecordKey(group, Kind.MEMBERSHIP, slot, 0);
  }

  public static GroupRecordKey offset(String group, String topic, int partition) {
    return new GroupRecordKey(group, Kind.OFFSET, topic, partition);
  }

  @Override
  public int compareTo(GroupRecordKey other) {
    return ORDER.compare(this, other);
  }
}
