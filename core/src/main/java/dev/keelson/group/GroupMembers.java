package dev.keelson.group;

import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Protocol;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.loop.Loop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The members of one group, with the protocols that they offer, and the alarm that enforces their
 * deadlines. Changes are written to the {@link GroupStateLog}. A group keeps this object when it
 * changes type.
 */
final class GroupMembers {
  private final String group;
  private final Loop loop;
  private final GroupStateLog state;
  private final Map<String, GroupMember> bySlot = new TreeMap<>();
  private final Runnable onAlarm;
  private Loop.@Nullable Timer alarm;
  private long alarmNanos;

  /**
   * Loads the members. Every session starts afresh, since this coordinator cannot know when the
   * previous one last heard from them.
   */
  GroupMembers(String group, Loop loop, GroupStateLog state, Runnable onAlarm) {
    this.onAlarm = onAlarm;
    this.group = group;
    this.loop = loop;
    this.state = state;
    for (Membership saved : state.table().memberships(group)) {
      bySlot.put(saved.slot(), new GroupMember(saved, nanos()));
    }
  }

  String group() {
    return group;
  }

  /**
   * The clock for sessions and rebalances. A member is not to blame for time in which its
   * coordinator could not hear it, or which has passed only by a jump of the clock.
   */
  long nanos() {
    return state.awakeNanos();
  }

  /** The group's summary, or that of a new group if there is none. */
  Summary savedSummary() {
    Summary saved = state.table().summaries().get(group);
    return saved != null ? saved : Summary.ofNewGroup(state.nowMillis());
  }

  /**
   * Has the alarm ring no later than {@code nanos}. A heartbeat does not move the alarm, so it
   * usually rings early, and is then set again.
   */
  void wakeBy(long nanos) {
    if (alarm == null || nanos < alarmNanos) {
      cancelAlarm();
      alarmNanos = nanos;
      alarm =
          loop.schedule(
              Math.max(0, nanos - nanos()),
              () -> {
                alarm = null;
                onAlarm.run();
              });
    }
  }

  void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel();
      alarm = null;
    }
  }

  Collection<GroupMember> all() {
    return bySlot.values();
  }

  boolean isEmpty() {
    return bySlot.isEmpty();
  }

  @Nullable GroupMember inSlot(String slot) {
    return bySlot.get(slot);
  }

  /** The member that a request names, or null: then {@link #whyNotFound} has the error. */
  @Nullable GroupMember find(String memberId, @Nullable String instance) {
    GroupMember member = bySlot.get(Membership.slot(memberId, instance));
    if (member == null && instance == null) {
      // Old versions of a request cannot carry a static member's instance ID.
      return all().stream()
          .filter(m -> m.membership().memberId().equals(memberId))
          .findAny()
          .orElse(null);
    }
    return member != null && member.membership().memberId().equals(memberId) ? member : null;
  }

  Errors whyNotFound(@Nullable String instance) {
    return instance != null && bySlot.containsKey(Membership.slot("", instance))
        ? Errors.FENCED_INSTANCE_ID
        : Errors.UNKNOWN_MEMBER_ID;
  }

  /** By how much {@link #put} would change the table's weight. */
  int growthBytes(Membership membership) {
    return state
        .table()
        .growthBytes(GroupRecordKey.membership(group, membership.slot()), membership);
  }

  boolean hasRoomFor(Membership membership) {
    return state.table().hasRoom(group, growthBytes(membership));
  }

  /** Adds a member, or updates the one in its slot. */
  GroupMember put(Membership membership) {
    GroupMember member = bySlot.get(membership.slot());
    if (member == null || !member.membership().equals(membership)) {
      state.put(GroupRecordKey.membership(group, membership.slot()), membership);
    }
    if (member == null) {
      member = new GroupMember(membership, nanos());
      bySlot.put(membership.slot(), member);
    }
    member.update(membership);
    return member;
  }

  void remove(GroupMember member) {
    bySlot.remove(member.membership().slot());
    state.put(GroupRecordKey.membership(group, member.membership().slot()), null);
    member.interrupt(Errors.UNKNOWN_MEMBER_ID, nanos());
  }

  /**
   * Whether some protocol would be common to all classic members, with {@code applicant} in its
   * slot.
   */
  boolean sharesProtocolWith(Membership applicant) {
    GroupMember replaced = bySlot.get(applicant.slot());
    List<GroupMember> others =
        all().stream().filter(m -> m != replaced && m.membership().isClassic()).toList();
    return applicant.protocols().stream()
        .anyMatch(protocol -> others.stream().allMatch(m -> offers(m, protocol.name())));
  }

  /** Of the protocols common to all, the first choice of the most members. */
  String selectProtocol() {
    Map<String, Integer> votes = new LinkedHashMap<>();
    for (Protocol protocol : all().iterator().next().membership().protocols()) {
      if (all().stream().allMatch(member -> offers(member, protocol.name()))) {
        votes.put(protocol.name(), 0);
      }
    }
    for (GroupMember member : all()) {
      member.membership().protocols().stream()
          .filter(protocol -> votes.containsKey(protocol.name()))
          .findFirst()
          .ifPresent(protocol -> votes.merge(protocol.name(), 1, Integer::sum));
    }
    return votes.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey();
  }

  private static boolean offers(GroupMember member, String protocol) {
    return member.membership().metadataFor(protocol) != null;
  }

  /** The weight of the members' records. */
  long savedBytes() {
    return all().stream().mapToLong(member -> member.membership().weightBytes()).sum();
  }
}
