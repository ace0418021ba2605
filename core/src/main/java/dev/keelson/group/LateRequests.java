package dev.keelson.group;

import dev.keelson.cluster.metadata.Hash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that was slow on its way to this coordinator from being carried out over a later
 * one. The coordinator counts the requests that may change something. A node that passes one on
 * gives a count that it had heard before it found the client still waiting, and the request is sent
 * back if its member has had a later one through another node. A request of no member, such as an
 * operator's, conflicts with all of its group's. The connections of one node are told apart only
 * for offsets, by {@link OffsetManager#isInDoubt}.
 *
 * <p>What a node sends through a relay counts as coming through yet another node.
 *
 * <p>Members and groups share a fixed number of places. A collision only costs a second attempt.
 */
final class LateRequests {
  /** The count for a request that may be older than this coordinator, and than what it missed. */
  static final long BEFORE_ALL = -1;

  private static final int PLACES = 1_024;

  /** What a request may change. */
  private record Subject(String group, List<String> members) {}

  // For each place: the latest request, its node, and the latest from any other node than that.
  private final long[] latest = new long[PLACES];
  private final long[] latestFrom = new long[PLACES];
  private final long[] latestFromOther = new long[PLACES];

  /** Never 0, which in an answer means that the request was admitted. */
  private long count = 1;

  /** {@code hasPast} if an earlier coordinator may have carried out a request. */
  LateRequests(boolean hasPast) {
    Arrays.fill(latest, hasPast ? 0 : BEFORE_ALL);
    Arrays.fill(latestFromOther, hasPast ? 0 : BEFORE_ALL);
  }

  long count() {
    return count;
  }

  /** Whether the request may be carried out. If so, it is counted. */
  boolean admit(Envelope envelope, int lastHop) {
    long from = (long) envelope.origin() << 32 | lastHop;
    Subject subject = subjectOf(envelope);
    if (subject == null) {
      return true;
    }
    int group = placeOf(subject.group(), "");
    List<Integer> members = new ArrayList<>(2);
    subject.members().forEach(id -> members.add(placeOf(subject.group(), id)));
    for (int place : members.isEmpty() ? List.of(group) : members) {
      if ((latestFrom[place] == from ? latestFromOther[place] : latest[place]) > envelope.seen()) {
        return false;
      }
    }
    count++;
    note(group, from);
    members.forEach(place -> note(place, from));
    return true;
  }

  private void note(int place, long from) {
    if (latestFrom[place] != from) {
      latestFromOther[place] = latest[place];
      latestFrom[place] = from;
    }
    latest[place] = count;
  }

  private static int placeOf(String group, String member) {
    return Math.floorMod(Hash.of(group.hashCode(), member.hashCode()), PLACES);
  }

  /** Null if the request changes nothing that a later one could have changed. */
  private static @Nullable Subject subjectOf(Envelope envelope) {
    return switch (envelope.request()) {
      case OffsetCommitRequestData commit ->
          subject(commit.groupId(), commit.memberId(), commit.groupInstanceId());
      case TxnOffsetCommitRequestData commit ->
          subject(commit.groupId(), commit.memberId(), commit.groupInstanceId());
      case JoinGroupRequestData join
          when !join.memberId().isEmpty() || join.groupInstanceId() != null ->
          subject(join.groupId(), join.memberId(), join.groupInstanceId());
      case ConsumerGroupHeartbeatRequestData beat
          when !envelope.isPlainHeartbeat() && !beat.memberId().isEmpty() ->
          subject(beat.groupId(), beat.memberId(), beat.instanceId());
      case LeaveGroupRequestData leave when leave.members().size() == 1 ->
          subject(
              leave.groupId(),
              leave.members().getFirst().memberId(),
              leave.members().getFirst().groupInstanceId());
      case LeaveGroupRequestData leave -> subject(leave.groupId(), leave.memberId(), null);
      case OffsetDeleteRequestData delete -> subject(delete.groupId(), "", null);
      case DeleteGroupsRequestData delete -> subject(delete.groupsNames().getFirst(), "", null);
      default -> null;
    };
  }

  private static Subject subject(String group, String memberId, @Nullable String instance) {
    var members = new ArrayList<String>(2);
    if (!memberId.isEmpty()) {
      members.add(memberId);
    }
    if (instance != null) {
      members.add(instance);
    }
    return new Subject(group, members);
  }
}
