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

/**
 * The latest record for each key in one partition, and what they weigh.
 *
 * <p>Each group is charged to its <i>owner</i>, the first user who has signed in and made it grow.
 * A user may hold four times what is left free, so nobody can take the last of the room.
 */
public final class GroupRecordTable {
  private static final int HELD_PER_FREE = 4;

  /** What one user's groups take. */
  private static final class Holding {
    final String user;
    long bytes;
    int groups;

    Holding(String user) {
      this.user = user;
    }
  }

  private final NavigableMap<GroupRecordKey, GroupRecord> records = new TreeMap<>();
  private final NavigableMap<String, Summary> summaries = new TreeMap<>();
  private final Map<String, Integer> bytesByGroup = new HashMap<>();
  private final Map<String, Holding> holdingsByUser = new HashMap<>();
  private final Map<String, Holding> holdingsByGroup = new HashMap<>();
  private final long limitBytes;
  private String actingUser = "";
  private long refusals;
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
    if (bytes > 0) {
      adopt(group, actingUser);
    }
    weightBytes += bytes;
    Holding holding = holdingsByGroup.get(group);
    if (holding != null) {
      holding.bytes += bytes;
    }
    if (bytesByGroup.merge(group, bytes, Integer::sum) == 0) {
      bytesByGroup.remove(group);
      if (holding != null) {
        holdingsByGroup.remove(group);
        if (--holding.groups == 0) {
          holdingsByUser.remove(holding.user);
        }
      }
    }
  }

  /** Runs the handling of a user's request. {@code user} is empty if nobody has signed in. */
  public void actFor(String user, Runnable handling) {
    actingUser = user;
    handling.run();
    actingUser = "";
  }

  /** Gives a group an owner, unless it has one. */
  void adopt(String group, String user) {
    if (!user.isEmpty() && !holdingsByGroup.containsKey(group)) {
      Holding holding = holdingsByUser.computeIfAbsent(user, Holding::new);
      holding.groups++;
      holding.bytes += bytesByGroup.getOrDefault(group, 0);
      holdingsByGroup.put(group, holding);
    }
  }

  /** Empty if the group has no owner. */
  String ownerOf(String group) {
    Holding holding = holdingsByGroup.get(group);
    return holding == null ? "" : holding.user;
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
    if (growthBytes <= 0) {
      return true;
    }
    long freeBytes = limitBytes - weightBytes - growthBytes;
    int freeGroups = GroupLimits.GROUPS_PER_PARTITION - summaries.size();
    Holding own = holdingsByGroup.getOrDefault(group, holdingsByUser.get(actingUser));
    boolean fits =
        bytesByGroup.getOrDefault(group, 0) + growthBytes <= GroupLimits.groupBytes(limitBytes)
            && (own == null ? 0 : own.bytes + growthBytes) <= HELD_PER_FREE * freeBytes
            && (summaries.containsKey(group)
                || (own == null ? 0 : own.groups) < HELD_PER_FREE * freeGroups);
    refusals += fits ? 0 : 1;
    return fits;
  }

  /** How often {@link #hasRoom} has said no. */
  public long refusals() {
    return refusals;
  }

  /** The share of the room for bytes or for groups that is in use, whichever is larger. */
  public double fullness() {
    return Math.max(
        (double) weightBytes / limitBytes,
        (double) summaries.size() / GroupLimits.GROUPS_PER_PARTITION);
  }

  /** The latest time in any record that it has held. */
  long latestMillis() {
    return latestMillis;
  }

  public long weightBytes() {
    return weightBytes;
  }

  public long weightBytes(String group) {
    return bytesByGroup.getOrDefault(group, 0);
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
