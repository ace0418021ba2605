package dev.keelson.group;

import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Protocol;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Decides who may join a group, and under what member ID. */
final class JoinValidator {
  private static final int MAX_PROTOCOLS = 32;

  /** From this version a new member can be told its ID first, and asked to come back with it. */
  private static final int TWO_STEP_VERSION = 4;

  private static final int SKIP_ASSIGNMENT_VERSION = 9;

  private JoinValidator() {}

  static void join(
      Group group,
      Envelope envelope,
      JoinGroupRequestData request,
      GroupReply<? super JoinGroupResponseData> reply) {
    String instance = request.groupInstanceId();
    boolean nameless = request.memberId().isEmpty();
    // The nonce is the same each time a request is forwarded, so a retry adds no second member.
    String memberId =
        nameless
            ? envelope.caller().clientId() + "-" + HexFormat.of().toHexDigits(envelope.nonce())
            : request.memberId();
    // A member ID that is offered to a new member names the generation in which it was
    // offered, so offers need not be stored or expired. A member that was given partitions and
    // then removed has an ID of an earlier generation, and so cannot rejoin with it.
    String offerSuffix = "-g" + group.summary().generation();
    GroupMember known = group.members().inSlot(Membership.slot(memberId, instance));
    Membership applicant =
        new Membership(
            memberId,
            instance,
            envelope.caller(),
            request.sessionTimeoutMs(),
            envelope.version() == 0 ? request.sessionTimeoutMs() : request.rebalanceTimeoutMs(),
            protocolsOf(request),
            known == null ? ClassicGroup.NO_BYTES : known.membership().assignment(),
            known == null ? null : known.membership().consumer());
    boolean recognised =
        known == null
            ? instance == null && memberId.endsWith(offerSuffix)
            : known.membership().memberId().equals(memberId);
    Errors error =
        nameless || recognised
            ? validate(group, applicant, request.protocolType())
            : group.members().whyNotFound(instance);
    // In a consumer-protocol group the generation changes too often for an offer to last.
    boolean twoSteps = envelope.version() >= TWO_STEP_VERSION && group instanceof ClassicGroup;
    if (error != Errors.NONE) {
      reply.refuse(error);
    } else if (nameless && instance == null && twoSteps) {
      reply.answer(
          new JoinGroupResponseData()
              .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
              .setMemberId(memberId + offerSuffix));
    } else {
      group.join(applicant, request.protocolType(), inVersion(envelope.version(), reply));
    }
  }

  /**
   * Before KIP-814, the only way to keep a leader from assigning was not to tell it that it leads.
   */
  private static GroupReply<? super JoinGroupResponseData> inVersion(
      short version, GroupReply<? super JoinGroupResponseData> reply) {
    if (version >= SKIP_ASSIGNMENT_VERSION) {
      return reply;
    }
    return GroupReply.<JoinGroupResponseData>to(
        response ->
            reply.answer(
                response.skipAssignment()
                    ? response.setSkipAssignment(false).setLeader("").setMembers(List.of())
                    : response),
        error -> new JoinGroupResponseData().setErrorCode(error.code()));
  }

  private static List<Protocol> protocolsOf(JoinGroupRequestData request) {
    return request.protocols().stream()
        .map(protocol -> new Protocol(protocol.name(), ByteBuffer.wrap(protocol.metadata())))
        .toList();
  }

  private static Errors validate(Group group, Membership applicant, String type) {
    if (applicant.sessionMillis() < GroupLimits.MIN_SESSION_MILLIS
        || applicant.sessionMillis() > GroupLimits.MAX_SESSION_MILLIS) {
      return Errors.INVALID_SESSION_TIMEOUT;
    }
    if (isOversized(applicant) || type.length() > GroupLimits.NAME_CHARS) {
      return Errors.INVALID_REQUEST;
    }
    if (type.isEmpty()
        || !(group.isEmpty() || type.equals(group.summary().protocolType()))
        || !group.members().sharesProtocolWith(applicant)) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    boolean hasSlot =
        group.members().inSlot(applicant.slot()) != null
            || group.members().all().size() < GroupLimits.MEMBERS_PER_GROUP;
    return hasSlot && group.members().hasRoomFor(applicant)
        ? Errors.NONE
        : Errors.GROUP_MAX_SIZE_REACHED;
  }

  private static boolean isOversized(Membership applicant) {
    List<Protocol> protocols = applicant.protocols();
    return applicant.memberId().length() > GroupLimits.NAME_CHARS
        || (applicant.instance() != null && applicant.instance().length() > GroupLimits.NAME_CHARS)
        || protocols.size() > MAX_PROTOCOLS
        || protocols.stream()
            .anyMatch(protocol -> protocol.name().length() > GroupLimits.NAME_CHARS)
        || protocols.stream().mapToLong(p -> p.metadata().remaining()).sum()
            > GroupLimits.MEMBER_BYTES;
  }
}
