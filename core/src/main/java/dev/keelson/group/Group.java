package dev.keelson.group;

import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import java.util.Set;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A group of either type: a {@code ClassicGroup} or a {@code ConsumerGroup}. Both serve members
 * that speak the classic protocol, so that an application can change protocol one process at a
 * time.
 */
interface Group {
  GroupMembers members();

  Summary summary();

  /**
   * An empty group has no members and no timers, so all of its state is in the table and this
   * object can be dropped.
   */
  default boolean isEmpty() {
    return summary().phase() == Phase.EMPTY;
  }

  /** Adds or updates a classic member that {@code JoinValidator} has accepted. */
  void join(
      Membership applicant, String protocolType, GroupReply<? super JoinGroupResponseData> reply);

  void sync(SyncGroupRequestData request, GroupReply<? super SyncGroupResponseData> reply);

  Errors heartbeat(String memberId, @Nullable String instance, int generation);

  /** Removes a member, whichever protocol it speaks. */
  void remove(GroupMember member);

  /** Whether a member may commit. Non-members commit for an empty group without asking here. */
  Errors mayCommit(OffsetCommitRequestData request, short version);

  Set<String> subscribedTopics();

  DescribedGroup describe();

  /** Acts on whatever has run out of time, and sets the members' alarm for the next deadline. */
  void tick();
}
