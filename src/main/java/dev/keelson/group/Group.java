package dev.keelson.group;

import dev.keelson.group.Fact.Membership;
import dev.keelson.group.Fact.Phase;
import dev.keelson.group.Fact.Summary;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One group's cycle of rebalances, in Kafka's classic protocol: all members join, one of them
 * assigns the partitions, and all sync to learn their share.
 *
 * <p>A successor may load any prefix of the facts written here, so their order matters: the phase
 * is JOINING before the roster changes, and STABLE only after every assignment.
 */
final class Group {
  static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  /** Lets consumers that start together share the first rebalance. */
  private static final long GATHER_NANOS = Nanos.millis(300);

  final String id;
  final Roster roster;
  private final Loop loop;
  private final Ledger ledger;
  private Summary summary;
  private long phaseBeganNanos;
  private long gatherUntilNanos;

  Group(String id, Loop loop, Ledger ledger) {
    this.id = id;
    this.loop = loop;
    this.ledger = ledger;
    this.roster = new Roster(id, loop, ledger);
    this.summary =
        ledger.table().summaries().getOrDefault(id, Summary.ofNewGroup(ledger.nowMillis()));
    this.phaseBeganNanos = loop.nanos();
  }

  Summary summary() {
    return summary;
  }

  /** With no members and no timers, all there is to know of it is in the table. */
  boolean isEmpty() {
    return summary.phase() == Phase.EMPTY;
  }

  /** Takes in a member that {@link Admission} has passed, new or not. */
  void join(Membership applicant, String protocolType, Reply<? super JoinGroupResponseData> reply) {
    Member known = roster.inSlot(applicant.slot());
    boolean restarted = known != null && !known.fact.memberId().equals(applicant.memberId());
    boolean undisturbed = known != null && fitsGeneration(known.fact, applicant, restarted);
    if (known != null) {
      known.interrupt(
          restarted ? Errors.FENCED_INSTANCE_ID : Errors.REBALANCE_IN_PROGRESS, loop.nanos());
    }
    if (isEmpty()) {
      summary = summary.withProtocolType(protocolType);
      gatherUntilNanos = loop.nanos() + GATHER_NANOS;
    }
    if (!undisturbed) {
      beginRebalance();
    }
    Member member = roster.put(applicant);
    member.joining = reply;
    if (undisturbed) {
      member.answerJoin(joinResponse(member), loop.nanos());
    } else {
      advance();
    }
  }

  /**
   * Whether a member that joins again can be told the present generation: it has missed an answer,
   * or is static and has restarted with the same wishes. A stable group's leader otherwise joins
   * because it wants to assign again.
   */
  private boolean fitsGeneration(Membership known, Membership applicant, boolean restarted) {
    boolean unchanged = !restarted && known.protocols().equals(applicant.protocols());
    return switch (summary.phase()) {
      case EMPTY, JOINING -> false;
      case SYNCING -> unchanged;
      case STABLE ->
          restarted
              ? applicant.metadataFor(summary.protocol()) != null
                  && Set.copyOf(Roster.topicsOf(known))
                      .equals(Set.copyOf(Roster.topicsOf(applicant)))
              : unchanged && !leads(known);
    };
  }

  void sync(SyncGroupRequestData request, Reply<? super SyncGroupResponseData> reply) {
    Errors error = heartbeat(request.memberId(), request.groupInstanceId(), request.generationId());
    Member member = roster.find(request.memberId(), request.groupInstanceId());
    if (member == null || error != Errors.NONE) {
      reply.refuse(error);
    } else if (differs(request.protocolType(), summary.protocolType())
        || differs(request.protocolName(), summary.protocol())) {
      reply.refuse(Errors.INCONSISTENT_GROUP_PROTOCOL);
    } else {
      member.interrupt(Errors.REBALANCE_IN_PROGRESS, loop.nanos());
      member.syncing = reply;
      if (summary.phase() == Phase.STABLE) {
        member.answerSync(syncResponse(member), loop.nanos());
      } else if (leads(member.fact)) {
        assign(member, request);
      }
    }
  }

  private void assign(Member leader, SyncGroupRequestData request) {
    Map<String, ByteBuffer> shares = new HashMap<>();
    request.assignments().forEach(a -> shares.put(a.memberId(), ByteBuffer.wrap(a.assignment())));
    List<Membership> assigned =
        roster.all().stream()
            .map(m -> m.fact.withAssignment(shares.getOrDefault(m.fact.memberId(), NO_BYTES)))
            .toList();
    if (shares.values().stream().anyMatch(share -> share.remaining() > Limits.MEMBER_BYTES)
        || !ledger.table().hasRoom(id, assigned.stream().mapToLong(roster::growthBytes).sum())) {
      leader.interrupt(Errors.GROUP_MAX_SIZE_REACHED, loop.nanos());
      beginRebalance();
      return;
    }
    assigned.forEach(roster::put);
    enter(summary.entering(Phase.STABLE, ledger.nowMillis()));
    roster.all().forEach(member -> member.answerSync(syncResponse(member), loop.nanos()));
  }

  Errors heartbeat(String memberId, @Nullable String instance, int generation) {
    Errors error = recognise(memberId, instance, generation);
    return error == Errors.NONE && summary.phase() == Phase.JOINING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  /** A member may commit as it gives up its partitions, but not before it has been given any. */
  Errors mayCommit(String memberId, @Nullable String instance, int generation) {
    if (generation < 0 && isEmpty()) {
      return Errors.NONE;
    }
    Errors error = recognise(memberId, instance, generation);
    return error == Errors.NONE && summary.phase() == Phase.SYNCING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  private Errors recognise(String memberId, @Nullable String instance, int generation) {
    Member member = roster.find(memberId, instance);
    if (member == null) {
      return roster.whyNotFound(instance);
    }
    if (generation != summary.generation()) {
      return Errors.ILLEGAL_GENERATION;
    }
    member.heard(loop.nanos());
    return Errors.NONE;
  }

  /** An administrator removes a static member by its name alone. */
  Errors leave(String memberId, @Nullable String instance) {
    Member member =
        memberId.isEmpty()
            ? roster.inSlot(Membership.slot(memberId, instance))
            : roster.find(memberId, instance);
    if (member == null) {
      return roster.whyNotFound(instance);
    }
    evict(other -> other == member);
    advance();
    return Errors.NONE;
  }

  /** Acts on the sessions and phases that have run out of time. */
  void tick() {
    evict(member -> member.isExpired(loop.nanos()));
    if (summary.phase() == Phase.SYNCING && isOverdue()) {
      evict(member -> !member.isWaiting());
    }
    advance();
  }

  private void evict(Predicate<Member> unwanted) {
    for (Member member : roster.all().stream().filter(unwanted).toList()) {
      beginRebalance();
      roster.remove(member);
    }
  }

  private void beginRebalance() {
    if (summary.phase() != Phase.JOINING) {
      enter(summary.entering(Phase.JOINING, ledger.nowMillis()));
      roster.all().forEach(member -> member.interrupt(Errors.REBALANCE_IN_PROGRESS, loop.nanos()));
    }
  }

  /** Starts the next generation, if every member has joined or had its time. */
  private void advance() {
    if (summary.phase() != Phase.JOINING
        || (!roster.isEmpty() && loop.nanos() < gatherUntilNanos)
        || !(roster.all().stream().allMatch(Member::isWaiting) || isOverdue())) {
      return;
    }
    // A static member that is late keeps its place for as long as its session.
    evict(member -> !member.isWaiting() && member.fact.instance() == null);
    Member leader = roster.inSlot(summary.leaderSlot());
    if (leader == null || !leader.isWaiting()) {
      leader = roster.all().stream().filter(Member::isWaiting).findFirst().orElse(null);
    }
    if (leader != null) {
      enterNextGeneration(Phase.SYNCING, roster.favouriteProtocol(), leader.fact.slot());
      roster.all().forEach(member -> member.answerJoin(joinResponse(member), loop.nanos()));
    } else if (roster.isEmpty()) {
      enterNextGeneration(Phase.EMPTY, "", "");
    }
  }

  private boolean isOverdue() {
    long allowedMillis =
        roster.all().stream().mapToLong(member -> member.fact.rebalanceMillis()).max().orElse(0);
    return loop.nanos() - phaseBeganNanos > Nanos.millis(allowedMillis);
  }

  private void enterNextGeneration(Phase phase, String protocol, String leaderSlot) {
    int next = summary.generation() + 1;
    enter(
        new Summary(phase, next, summary.protocolType(), protocol, leaderSlot, ledger.nowMillis()));
  }

  private void enter(Summary next) {
    summary = next;
    phaseBeganNanos = loop.nanos();
    ledger.put(Key.summary(id), next);
  }

  private boolean leads(Membership member) {
    return member.slot().equals(summary.leaderSlot());
  }

  private JoinGroupResponseData joinResponse(Member member) {
    Member leader = roster.inSlot(summary.leaderSlot());
    // A static leader that returns to a stable group is not asked to assign again.
    boolean assigns = member == leader && summary.phase() == Phase.SYNCING;
    List<JoinGroupResponseMember> members = new ArrayList<>();
    for (Member other : assigns ? roster.all() : List.<Member>of()) {
      members.add(
          new JoinGroupResponseMember()
              .setMemberId(other.fact.memberId())
              .setGroupInstanceId(other.fact.instance())
              .setMetadata(subscriptionOf(other)));
    }
    return new JoinGroupResponseData()
        .setGenerationId(summary.generation())
        .setProtocolType(summary.protocolType())
        .setProtocolName(summary.protocol())
        .setLeader(leader == null || (member == leader && !assigns) ? "" : leader.fact.memberId())
        .setMemberId(member.fact.memberId())
        .setMembers(members);
  }

  private SyncGroupResponseData syncResponse(Member member) {
    return new SyncGroupResponseData()
        .setProtocolType(summary.protocolType())
        .setProtocolName(summary.protocol())
        .setAssignment(Utils.toArray(member.fact.assignment()));
  }

  DescribedGroup describe() {
    boolean stable = summary.phase() == Phase.STABLE;
    var described =
        new DescribedGroup()
            .setGroupId(id)
            .setGroupState(summary.phase().kafkaName)
            .setProtocolType(summary.protocolType())
            .setProtocolData(stable ? summary.protocol() : "");
    for (Member member : roster.all()) {
      var entry =
          new DescribedGroupMember()
              .setMemberId(member.fact.memberId())
              .setGroupInstanceId(member.fact.instance())
              .setClientId(member.fact.caller().clientId())
              .setClientHost(member.fact.caller().host());
      if (stable) {
        entry.setMemberMetadata(subscriptionOf(member));
        entry.setMemberAssignment(Utils.toArray(member.fact.assignment()));
      }
      described.members().add(entry);
    }
    return described;
  }

  private byte[] subscriptionOf(Member member) {
    ByteBuffer metadata = member.fact.metadataFor(summary.protocol());
    return Utils.toArray(metadata == null ? NO_BYTES : metadata);
  }

  private static boolean differs(@Nullable String claimed, String actual) {
    return claimed != null && !claimed.equals(actual);
  }
}
