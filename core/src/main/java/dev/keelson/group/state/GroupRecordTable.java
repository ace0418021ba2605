package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest record for each key in one partition, and what they weigh. */
public final class GroupRecordTable {
  private final NavigableMap<GroupRecordKey, GroupRecord> records = new TreeMap<>();
  private final NavigableMap<String, Summary> summaries = new TreeMap<>();
  private final Map<String, Integer> bytesByGroup = new HashMap<>();
  private final long limitBytes;
  private long weightBytes;
  private long latestMillis;

  public GroupRecordTable(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Sets a record, or with null removes it. */
  public void apply(GroupRecordKey key, @Nullable GroupRecord record) {
    charge(key.group(), growthBytes(key, record));
    if (record == null) {
      records.remove(key);
    } else {
      records.put(key, record);
    }
    if (record instanceof GroupRecord.Offset offset) {
      latestMillis = Math.max(latestMillis, offset.commitMillis());
    }
    if (record instanceof Summary summary) {
      latestMillis = Math.max(latestMillis, summary.sinceMillis());
      summaries.put(key.group(), summary);
    } else if (key.kind() == Kind.SUMMARY) {
      summaries.remove(key.group());
    }
  }

  /** Counts memory that a group holds outside its records, or with a negative number frees it. */
  public void chargeUnsaved(String group, long bytes) {
    charge(group, Math.toIntExact(bytes));
  }

  private void charge(String group, int bytes) {
    weightBytes += bytes;
    if (bytesByGroup.merge(group, bytes, Integer::sum) == 0) {
      bytesByGroup.remove(group);
    }
  }

  /** By how much {@link #apply} would change the weight. */
  public int growthBytes(GroupRecordKey key, @Nullable GroupRecord record) {
    return weightBytes(key, record) - weightBytes(key, records.get(key));
  }

  /**
   * Whether a change stays within the limits. A change that adds no bytes always fits, so that a
   * full partition still serves the groups that it has.
   */
  public boolean hasRoom(String group, long growthBytes) {
    return growthBytes <= 0
        || (bytesByGroup.getOrDefault(group, 0) + growthBytes <= GroupLimits.groupBytes(limitBytes)
            && weightBytes + growthBytes <= limitBytes
            && (summaries.containsKey(group)
                || summaries.size() < GroupLimits.GROUPS_PER_PARTITION));
  }

  /** The latest time in any record that it has held. */
  long latestMillis() {
    return latestMillis;
  }

  public long weightBytes() {
    return weightBytes;
  }

  /** Every group's summary, by name. */
  public NavigableMap<String, Summary> summaries() {
    return summaries;
  }

  public @Nullable Offset offset(GroupRecordKey key) {
    return (Offset) records.get(key);
  }

  public List<Membership> memberships(String group) {
    List<Membership> found = new ArrayList<>();
    records
        .subMap(GroupRecordKey.membership(group, ""), GroupRecordKey.offset(group, "", 0))
        .values()
        .forEach(record -> found.add((Membership) record));
    return found;
  }

  /** In order of topic and partition. */
  public List<GroupRecordKey> offsetKeys(String group) {
    return List.copyOf(
        records
            .subMap(GroupRecordKey.offset(group, "", 0), GroupRecordKey.summary(group + '\0'))
            .keySet());
  }

  /** A view of one group's records. */
  SortedMap<GroupRecordKey, GroupRecord> recordsOf(String group) {
    return records.subMap(GroupRecordKey.summary(group), GroupRecordKey.summary(group + '\0'));
  }

  /** The next record, or with null the first: a way to walk the table while it changes. */
  public Map.@Nullable Entry<GroupRecordKey, GroupRecord> after(@Nullable GroupRecordKey key) {
    return key == null ? records.firstEntry() : records.higherEntry(key);
  }

  private static int weightBytes(GroupRecordKey key, @Nullable GroupRecord record) {
    return record == null
        ? 0
        : 2 * (key.group().length() + key.name().length()) + record.weightBytes();
  }
}
