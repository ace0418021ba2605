package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.partition.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest record for each key in one partition, and what they weigh.
 *
 * <p>Each group is charged to its <i>owner</i>, the first user who has signed in and made it grow.
 * A user may hold four times what is left free, so nobody can take the last of the room.
 */
public final class GroupRecordTable {
  private static final int HELD_PER_FREE = 4;

  private record Open(String group, Transaction transaction) {}

  /** What one group takes. */
  private static final class Usage {
    static final Usage NONE = new Usage();

    long bytes;

    /** The part that counts for {@link GroupRoom#recordBytes}. */
    long recordBytes;

    /** The part of that for its offsets' metadata. */
    long metadataBytes;

    /** The part for the offsets of open transactions. */
    long pendingBytes;
  }

  /** What one user's groups take. */
  private static final class Holding {
    final String user;
    long bytes;
    long pendingBytes;
    int groups;

    Holding(String user) {
      this.user = user;
    }
  }

  /** All but the offsets. */
  private final NavigableMap<GroupRecordKey, GroupRecord> records = new TreeMap<>();

  private final OffsetPages offsets = new OffsetPages(this::chargeUnsaved);
  private final NavigableMap<String, Summary> summaries = new TreeMap<>();
  private final Set<String> shareGroups = new HashSet<>();
  private final OffsetPages pending =
      new OffsetPages((group, bytes) -> chargePending(group, bytes, 0));
  private final Map<Open, Integer> pendingCounts = new LinkedHashMap<>();
  private final Map<String, Usage> usageByGroup = new HashMap<>();
  private final Map<String, Holding> holdingsByUser = new HashMap<>();
  private final Map<String, Holding> holdingsByGroup = new HashMap<>();
  private String actingUser = "";
  private long refusals;
  private long latestMillis;

  // Any loop may read these three, for the table's weight and fullness.
  private volatile GroupRoom room;
  private final AtomicLong weightBytes = new AtomicLong();
  private volatile int groupCount;

  public GroupRecordTable(long limitBytes) {
    this.room = GroupRoom.of(limitBytes);
  }

  /** What it holds already stays, even if that is more. */
  public void resize(GroupRoom newRoom) {
    room = newRoom;
  }

  GroupRoom room() {
    return room;
  }

  /** Sets a record, or with null removes it. */
  public void apply(GroupRecordKey key, @Nullable GroupRecord record) {
    if (key.kind() == Kind.OFFSET) {
      applyOffset(key, (Offset) record);
      return;
    } else if (key.kind() == Kind.PENDING) {
      applyPending(key, (Offset) record);
      return;
    }
    int bytes = growthBytes(key, record);
    charge(key.group(), bytes, bytes, 0);
    if (record == null) {
      records.remove(key);
    } else {
      records.put(key, record);
    }
    if (record instanceof Summary summary) {
      latestMillis = Math.max(latestMillis, summary.sinceMillis());
      summaries.put(key.group(), summary);
      if (summary.type() == GroupRecord.GroupType.SHARE) {
        shareGroups.add(key.group());
      }
    } else if (key.kind() == Kind.SUMMARY) {
      summaries.remove(key.group());
      shareGroups.remove(key.group());
    }
    groupCount = summaries.size();
  }

  private void applyOffset(GroupRecordKey key, @Nullable Offset offset) {
    Offset before = offsets.get(key);
    chargeMetadata(key.group(), metadataBytes(offset) - metadataBytes(before));
    store(key, offset);
  }

  private void applyPending(GroupRecordKey key, @Nullable Offset offset) {
    Offset before = pending.get(key);
    int added = (offset == null ? 0 : 1) - (before == null ? 0 : 1);
    long wereOpen = pendingCounts.size();
    if (added != 0) {
      pendingCounts.merge(
          new Open(key.group(), key.transaction()),
          added,
          (count, more) -> count + more == 0 ? null : count + more);
    }
    int ofMetadata = metadataBytes(offset) - metadataBytes(before);
    long ofCount =
        (pendingCounts.size() - wereOpen)
            * (GroupRecord.OVERHEAD_BYTES + 2L * key.group().length());
    chargePending(key.group(), ofMetadata + ofCount, ofMetadata);
    store(key, offset);
  }

  private OffsetPages pagesOf(GroupRecordKey key) {
    return key.kind() == Kind.PENDING ? pending : offsets;
  }

  private void store(GroupRecordKey key, @Nullable Offset offset) {
    if (offset == null) {
      pagesOf(key).remove(key);
    } else {
      pagesOf(key).put(key, offset);
      latestMillis = Math.max(latestMillis, offset.commitMillis());
    }
  }

  void removeOffsets(String group) {
    chargeMetadata(group, -usageOf(group).metadataBytes);
    offsets.removeAll(group);
  }

  /** Counts memory that a group holds outside its records, or with a negative number frees it. */
  public void chargeUnsaved(String group, long bytes) {
    charge(group, bytes, 0, 0);
  }

  private void chargePending(String group, long bytes, long ofRecords) {
    usageByGroup.computeIfAbsent(group, _ -> new Usage()).pendingBytes += bytes;
    Holding holding = holdingsByGroup.get(group);
    if (holding != null) {
      holding.pendingBytes += bytes;
    }
    charge(group, bytes, ofRecords, 0);
  }

  private void chargeMetadata(String group, long bytes) {
    if (bytes != 0) {
      charge(group, bytes, bytes, bytes);
    }
  }

  private void charge(String group, long bytes, long ofRecords, long ofMetadata) {
    if (bytes > 0) {
      adopt(group, actingUser);
    }
    Usage usage = usageByGroup.computeIfAbsent(group, _ -> new Usage());
    usage.bytes += bytes;
    usage.recordBytes += ofRecords;
    usage.metadataBytes += ofMetadata;

    weightBytes.addAndGet(bytes);
    Holding holding = holdingsByGroup.get(group);
    if (holding != null) {
      holding.bytes += bytes;
    }
    if (usage.bytes == 0) {
      usageByGroup.remove(group);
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
      holding.bytes += usageOf(group).bytes;
      holding.pendingBytes += usageOf(group).pendingBytes;
      holdingsByGroup.put(group, holding);
    }
  }

  /** Empty if the group has no owner. */
  String ownerOf(String group) {
    Holding holding = holdingsByGroup.get(group);
    return holding == null ? "" : holding.user;
  }

  /** By how much {@link #apply} would change the weight. For an offset that is an estimate. */
  public int growthBytes(GroupRecordKey key, @Nullable GroupRecord record) {
    if (!(record instanceof Offset offset)) {
      return weightBytes(key, record) - weightBytes(key, records.get(key));
    }
    Offset before = offset(key);
    int bytes = metadataBytes(offset) - metadataBytes(before);
    boolean widens = before == null || (offset.isOutsize() && !before.isOutsize());
    return widens ? Math.max(0, bytes) + OffsetPage.LEAST_ROW_BYTES : bytes;
  }

  /**
   * Whether a change stays within the limits. A change that adds no bytes always fits, so that a
   * full partition still serves the groups that it has.
   */
  public boolean hasRoom(String group, long growthBytes) {
    return hasRoom(group, growthBytes, growthBytes);
  }

  /**
   * Whether a transaction may move an offset that its group has, however full the room is. Each
   * owner has a share of the reserve for that.
   */
  public boolean hasReserve(String group, long growthBytes) {
    Holding own = holdingsByGroup.get(group);
    long heldBytes = (own == null ? usageOf(group).pendingBytes : own.pendingBytes) + growthBytes;
    long freeBytes = room.partitionBytes() + room.reserveBytes() - usedBytes() - growthBytes;
    return heldBytes <= Math.min(room.reserveBytes(), HELD_PER_FREE * freeBytes);
  }

  /** As {@link #hasRoom(String, long)}, for what {@link #chargeUnsaved} counts. */
  public boolean hasRoomForUnsaved(String group, long growthBytes) {
    return hasRoom(group, growthBytes, 0);
  }

  private boolean hasRoom(String group, long growthBytes, long ofRecords) {
    if (growthBytes <= 0) {
      return true;
    }
    long freeBytes = room.partitionBytes() - usedBytes() - growthBytes;
    long freeGroups = room.groups() - summaries.size();
    Usage usage = usageOf(group);
    Holding own = holdingsByGroup.getOrDefault(group, holdingsByUser.get(actingUser));
    boolean isKnown = summaries.containsKey(group);
    // A narrowed room follows what is held, so an owner's share of it would stop its known groups.
    long sharedBytes = freeBytes + (isKnown ? room.fullBytes() - room.partitionBytes() : 0);
    boolean fits =
        freeBytes >= 0
            && usage.bytes + growthBytes <= room.groupBytes()
            && usage.recordBytes + ofRecords <= room.recordBytes()
            && (own == null ? 0 : own.bytes + growthBytes) <= HELD_PER_FREE * sharedBytes
            && (isKnown || (own == null ? 0 : own.groups) < HELD_PER_FREE * freeGroups);
    refusals += fits ? 0 : 1;
    return fits;
  }

  /** How often {@link #hasRoom} has said no. */
  public long refusals() {
    return refusals;
  }

  /** The share of the room for bytes or for groups that is in use, whichever is larger. */
  public double fullness() {
    return shareOf(room);
  }

  /** As {@link #fullness}, were the room not narrowed. A narrowed one always looks nearly full. */
  double shareOfFullRoom() {
    return shareOf(GroupRoom.of(room.fullBytes()));
  }

  private double shareOf(GroupRoom whole) {
    return Math.max(
        (double) usedBytes() / whole.partitionBytes(), (double) groupCount / whole.groups());
  }

  long usedBytes() {
    return weightBytes.get();
  }

  private Usage usageOf(String group) {
    return usageByGroup.getOrDefault(group, Usage.NONE);
  }

  /** The latest time in any record that it has held. */
  long latestMillis() {
    return latestMillis;
  }

  public long weightBytes() {
    return weightBytes.get();
  }

  /** The weight of a group's summary and members. */
  public long membersBytes(String group) {
    return usageOf(group).recordBytes - metadataBytes(group);
  }

  /** The weight of the metadata of a group's offsets. */
  public long metadataBytes(String group) {
    return usageOf(group).metadataBytes;
  }

  private static int metadataBytes(@Nullable Offset offset) {
    return offset == null ? 0 : offset.weightBytes();
  }

  /** Every group's summary, by name. */
  public NavigableMap<String, Summary> summaries() {
    return summaries;
  }

  /** A share group keeps its type until it is deleted. */
  public Set<String> shareGroups() {
    return shareGroups;
  }

  /** Visits each transaction that has pending offsets, once for each of its groups. */
  public void forEachOpenTransaction(BiConsumer<String, Transaction> visitor) {
    pendingCounts.keySet().forEach(open -> visitor.accept(open.group, open.transaction));
  }

  public boolean hasPending() {
    return !pendingCounts.isEmpty();
  }

  /** The group's pending offsets for this place and later ones, each found as it is needed. */
  public Stream<Map.Entry<GroupRecordKey, Offset>> pendingFrom(GroupRecordKey place) {
    return pending.allAfter(place.pendingIn(GroupRecordKey.NO_TRANSACTION));
  }

  /** Committed or pending, as the key says. */
  public @Nullable Offset offset(GroupRecordKey key) {
    return pagesOf(key).get(key);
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
    return offsetsAfter(GroupRecordKey.beforeOffsets(group)).map(Map.Entry::getKey).toList();
  }

  /** The later offsets of the key's group, each found as it is needed. */
  public Stream<Map.Entry<GroupRecordKey, Offset>> offsetsAfter(GroupRecordKey key) {
    return offsets.allAfter(key);
  }

  public int offsetCount(String group) {
    return offsets.sizeOf(group);
  }

  /** See {@link OffsetPages#misnamed}. */
  SortedMap<GroupRecordKey, Offset> misnamedOffsets(String group, Metadata metadata) {
    return offsets.misnamed(group, metadata);
  }

  /** The next record, or with null the first: a way to walk the table while it changes. */
  public Map.@Nullable Entry<GroupRecordKey, GroupRecord> after(@Nullable GroupRecordKey key) {
    var record = key == null ? records.firstEntry() : records.higherEntry(key);
    return earlier(earlier(record, offsets.after(key)), pending.after(key));
  }

  private static Map.@Nullable Entry<GroupRecordKey, GroupRecord> earlier(
      Map.@Nullable Entry<GroupRecordKey, GroupRecord> record,
      Map.@Nullable Entry<GroupRecordKey, Offset> offset) {
    return offset == null || (record != null && record.getKey().compareTo(offset.getKey()) < 0)
        ? record
        : Map.entry(offset.getKey(), offset.getValue());
  }

  private static int weightBytes(GroupRecordKey key, @Nullable GroupRecord record) {
    return record == null ? 0 : key.weightBytes() + record.weightBytes();
  }
}
