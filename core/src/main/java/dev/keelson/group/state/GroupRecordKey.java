package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.partition.Transaction;

/**
 * Names a {@link GroupRecord}. Keys sort by group and then by kind.
 *
 * @param transaction of a pending offset
 */
public record GroupRecordKey(
    String group, Kind kind, String name, int partition, Transaction transaction)
    implements Comparable<GroupRecordKey> {
  /** It sorts before all others. */
  static final Transaction NO_TRANSACTION = new Transaction(Long.MIN_VALUE, 0);

  GroupRecordKey(String group, Kind kind, String name, int partition) {
    this(group, kind, name, partition, NO_TRANSACTION);
  }

  public static GroupRecordKey summary(String group) {
    return new GroupRecordKey(group, Kind.SUMMARY, "", 0);
  }

  public static GroupRecordKey membership(String group, String slot) {
    return new GroupRecordKey(group, Kind.MEMBERSHIP, slot, 0);
  }

  public static GroupRecordKey offset(String group, String topic, int partition) {
    return new GroupRecordKey(group, Kind.OFFSET, topic, partition);
  }

  /** Sorts after the group's other records, and before all its offsets. */
  public static GroupRecordKey beforeOffsets(String group) {
    return offset(group, "", Integer.MIN_VALUE);
  }

  /** The key that this offset has until the transaction ends. */
  public GroupRecordKey pendingIn(Transaction open) {
    return new GroupRecordKey(group, Kind.PENDING, name, partition, open);
  }

  /** The key that this pending offset gets if its transaction commits. */
  public GroupRecordKey committed() {
    return offset(group, name, partition);
  }

  int weightBytes() {
    return 2 * (group.length() + name.length());
  }

  @Override
  public int compareTo(GroupRecordKey other) {
    int order = group.compareTo(other.group);
    order = order != 0 ? order : kind.compareTo(other.kind);
    order = order != 0 ? order : name.compareTo(other.name);
    order = order != 0 ? order : Integer.compare(partition, other.partition);
    return order != 0 ? order : transaction.compareTo(other.transaction);
  }
}
