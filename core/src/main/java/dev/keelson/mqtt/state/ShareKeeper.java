package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.door.Subscriptions;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.mqtt.position.SharePosition;
import dev.keelson.mqtt.position.Since;
import dev.keelson.record.ChangeLog;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The shared subscriptions of one partition, for one leadership. As in a consumer group, the
 * members that are connected divide the streams' partitions among them, and report how far they
 * have got. A partition goes to another member once its reader has let go of it, or is silent.
 */
final class ShareKeeper {
  static final int RECORD_KIND = 2;

  private static final long LEASE_MILLIS = 10_000;

  /** A member's time is renewed in steps of this much, so that an idle one writes seldom. */
  private static final long RENEWAL_MILLIS = 60_000;

  private static final int OVERHEAD_BYTES = 2_000;
  private static final int ENTRY_BYTES = 200;
  private static final int MAX_ENDED_AT_ONCE = 1_024;
  private static final int MAX_SEARCHES = 64;

  private static final class Share {
    // These are saved.
    final Map<Long, Long> endMillisByMember = new TreeMap<>();
    final Map<Long, Long> offsetByPartition = new TreeMap<>();
    Since since = new Since(0, Since.UNKNOWN, Since.UNKNOWN);

    final Set<Long> searching = new HashSet<>();
    final Map<Long, Long> foundByPartition = new HashMap<>();
    final NavigableMap<Long, Long> heardMillisByMember = new TreeMap<>();
    final Map<Long, Long> readerByPartition = new HashMap<>();
    final NavigableMap<Long, Long> namedMillisByPartition = new TreeMap<>();

    /** Dealt to a member that does not follow them, and so left to any that does. */
    final Set<Long> unwanted = new HashSet<>();

    long chargedBytes;
  }

  private final StateClock clock;
  private final ChangeLog log;
  private final StateRoom room;
  private final StartSearch starts;
  private final NavigableMap<SessionName, Share> shares = new TreeMap<>();
  private @Nullable SessionName sweptTo;

  ShareKeeper(StateClock clock, ChangeLog log, StateRoom room, StartSearch starts) {
    this.starts = starts;
    this.clock = clock;
    this.log = log;
    this.room = room;
  }

  void replay(Decoder key, @Nullable Decoder value) {
    clock.onLoaded(value == null ? 0 : value.number());
    load(SessionName.read(key), value);
  }

  /** Takes a shared subscription of a {@link DisplacedState}, and moves it to this clock. */
  void adopt(Decoder key, Decoder value) {
    SessionName name = SessionName.read(key);
    if (!shares.containsKey(name)) {
      long shiftMillis = clock.millis() - value.number();
      load(name, value);
      Share share = requireNonNull(shares.get(name));
      share.endMillisByMember.replaceAll((_, endMillis) -> endMillis + shiftMillis);
      save(name, share);
    }
  }

  private void load(SessionName name, @Nullable Decoder value) {
    Share share = shares.computeIfAbsent(name, _ -> new Share());
    long nextPartitionId = value == null ? 0 : value.number();
    for (Map<Long, Long> saved : List.of(share.endMillisByMember, share.offsetByPartition)) {
      saved.clear();
      if (value != null) {
        value
            .list(() -> Map.entry(value.number(), value.number()))
            .forEach(each -> saved.put(each.getKey(), each.getValue()));
      }
    }
    var untimed = new Since(nextPartitionId, Since.UNKNOWN, Since.UNKNOWN);
    share.since = value == null ? untimed : value.tagged(1, () -> Since.read(value), untimed);
    recount(name, share);
  }

  StateReply report(StateRequest.Report report) {
    SessionName name = report.name();
    Share share = shares.getOrDefault(name, new Share());
    long member = report.member();
    boolean isNew = !share.endMillisByMember.containsKey(member);
    long moreBytes =
        ENTRY_BYTES
            * (1L
                + Math.max(
                    0, report.progress().positions().size() - share.offsetByPartition.size()));
    if (isNew
        && !(report.isConnected()
            && room.allows(name.user(), moreBytes, shares.containsKey(name)))) {
      return StateReply.Plain.NO_ROOM;
    }
    boolean isCreation = shares.put(name, share) == null;
    if (isCreation) {
      Since now = starts.now();
      share.since = new Since(report.nextPartitionId(), now.millis(), now.version());
    }
    int placed = share.offsetByPartition.size();
    var positions = new ArrayList<SharePosition>();
    for (SharePosition each : report.progress().positions()) {
      Long offset =
          share.offsetByPartition.computeIfAbsent(
              each.partitionId(), _ -> startOf(share, each, isCreation));
      if (offset != null) {
        positions.add(each);
      }
    }
    boolean hasChanged = note(share, member, positions) || share.offsetByPartition.size() > placed;
    long endMillis = clock.millis() + report.expirySeconds() * 1_000;
    if (!report.isConnected()) {
      share.heardMillisByMember.remove(member);
      share.endMillisByMember.put(member, endMillis);
      hasChanged = true;
    } else {
      share.heardMillisByMember.put(member, clock.millis());
      if (share.endMillisByMember.getOrDefault(member, 0L) < endMillis + LEASE_MILLIS) {
        share.endMillisByMember.put(member, endMillis + LEASE_MILLIS + RENEWAL_MILLIS);
        hasChanged = true;
      }
    }
    if (dropAbsent(share) || hasChanged) {
      save(name, share);
    }
    return new StateReply.Assigned(
        report.isConnected() ? assign(share, member, positions) : List.of(), share.since);
  }

  /**
   * Where the share begins in a partition that is new to it, or null until that has been found. A
   * member's proposal can be too late, since its own subscription may be newer than the share.
   */
  private @Nullable Long startOf(Share share, SharePosition proposed, boolean isCreation) {
    long id = proposed.partitionId();
    if (proposed.isProgress()) {
      return proposed.offset();
    } else if (share.since.precedes(id)) {
      return 0L;
    } else if (isCreation) {
      return proposed.offset();
    }
    Long found = share.foundByPartition.remove(id);
    if (found != null) {
      return Math.min(found, proposed.offset());
    }
    if (share.searching.size() < MAX_SEARCHES && share.searching.add(id)) {
      starts.find(
          id,
          share.since,
          start -> {
            share.searching.remove(id);
            start.ifPresent(offset -> share.foundByPartition.put(id, offset));
          });
    }
    return null;
  }

  /** Returns whether an offset has moved. */
  private static boolean note(Share share, long member, List<SharePosition> positions) {
    boolean hasMoved = false;
    for (SharePosition each : positions) {
      long partitionId = each.partitionId();
      if (each.isInUse()) {
        share.readerByPartition.putIfAbsent(partitionId, member);
      } else {
        share.readerByPartition.remove(partitionId, member);
      }
      if (each.isProgress()
          && requireNonNull(share.offsetByPartition.get(partitionId)) < each.offset()) {
        share.offsetByPartition.put(partitionId, each.offset());
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  /**
   * Deals out the partitions that any member has named lately. A member cannot name one that has
   * been down since it connected, so their own lists may differ.
   */
  private List<SharePosition> assign(Share share, long member, List<SharePosition> positions) {
    long nowMillis = clock.millis();
    Set<Long> own = positions.stream().map(SharePosition::partitionId).collect(Collectors.toSet());
    own.forEach(partitionId -> share.namedMillisByPartition.put(partitionId, nowMillis));
    share.namedMillisByPartition.values().removeIf(named -> named + LEASE_MILLIS < nowMillis);
    List<Long> all = List.copyOf(share.namedMillisByPartition.keySet());
    int rank = share.heardMillisByMember.headMap(member).size();
    var assigned = new ArrayList<SharePosition>();
    share.unwanted.retainAll(share.namedMillisByPartition.keySet());
    for (int i = 0; i < all.size(); i++) {
      long partitionId = all.get(i);
      boolean isDealt = i % share.heardMillisByMember.size() == rank;
      if (isDealt && own.contains(partitionId)) {
        share.unwanted.remove(partitionId);
      } else if (isDealt) {
        share.unwanted.add(partitionId);
      }
      if (!own.contains(partitionId) || !(isDealt || share.unwanted.contains(partitionId))) {
        continue;
      }
      Long reader = share.readerByPartition.get(partitionId);
      if (reader == null || reader == member || !share.heardMillisByMember.containsKey(reader)) {
        share.readerByPartition.put(partitionId, member);
        assigned.add(
            new SharePosition(
                partitionId, requireNonNull(share.offsetByPartition.get(partitionId)), true, true));
      }
    }
    return assigned;
  }

  /** Looks at one shared subscription, for those whose members have all gone without a word. */
  void tick() {
    Map.Entry<SessionName, Share> next =
        sweptTo == null ? shares.firstEntry() : shares.higherEntry(sweptTo);
    sweptTo = next == null ? null : next.getKey();
    if (next != null && dropAbsent(next.getValue())) {
      save(next.getKey(), next.getValue());
    }
  }

  void show(Loop loop, KeptSessions.Visitor visitor) {
    Slices.forEach(
        loop,
        shares.keySet(),
        name -> {
          Share share = shares.get(name);
          if (share != null) {
            visitor.visit(
                new KeptSessions.Kept(
                    name,
                    0,
                    share.heardMillisByMember.size(),
                    0,
                    () -> Subscriptions.of(List.of(name.clientId()), share.offsetByPartition)));
          }
        },
        () -> visitor.end(true));
  }

  /** Ends some or all of the user's shared subscriptions. */
  void endThoseOf(String user) {
    for (SessionName name :
        shares.keySet().stream()
            .filter(each -> each.user().equals(user))
            .limit(MAX_ENDED_AT_ONCE)
            .toList()) {
      Share share = requireNonNull(shares.get(name));
      share.endMillisByMember.clear();
      save(name, share);
    }
  }

  /** Returns whether that must be saved. */
  private boolean dropAbsent(Share share) {
    share.heardMillisByMember.values().removeIf(heard -> heard + LEASE_MILLIS < clock.millis());
    return share.endMillisByMember.values().removeIf(end -> end <= clock.millis());
  }

  private void save(SessionName name, Share share) {
    var out = new Encoder().number(clock.millis()).number(share.since.nextPartitionId());
    for (Map<Long, Long> saved : List.of(share.endMillisByMember, share.offsetByPartition)) {
      out.list(
          saved.entrySet(),
          each -> out.number(each.getKey().longValue()).number(each.getValue().longValue()));
    }
    out.ignorable(1, share.since, null, each -> each.write(out));
    log.add(
        name.write(new Encoder().number(RECORD_KIND)).toArray(),
        share.endMillisByMember.isEmpty() ? null : out.end().toArray());
    recount(name, share);
  }

  /** A shared subscription ends with its last member. */
  private void recount(SessionName name, Share share) {
    boolean hasEnded = share.endMillisByMember.isEmpty();
    long bytes =
        hasEnded
            ? 0
            : OVERHEAD_BYTES
                + (long) ENTRY_BYTES
                    * (share.endMillisByMember.size() + share.offsetByPartition.size());
    room.charge(name.user(), bytes - share.chargedBytes);
    share.chargedBytes = bytes;
    if (hasEnded) {
      shares.remove(name);
    }
  }
}
