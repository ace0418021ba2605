package dev.keelson.group.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a group's durable state. A record replaces the previous one with the same {@link
 * GroupRecordKey}, so writing it again does no harm. Retries and compaction both rely on that.
 */
public sealed interface GroupRecord {
  /** What a record costs in a table besides its strings, roughly. */
  int OVERHEAD_BYTES = 160;

  /** The memory to charge for it. */
  int weightBytes();

  /** The ordinal is stored. */
  enum Kind {
    SUMMARY,
    MEMBERSHIP,
    OFFSET,
    /** An offset that counts only if its transaction commits. */
    PENDING
  }

  /** The protocol by which a group rebalances. The ordinal is stored. */
  enum GroupType {
    CLASSIC("classic"),
    /** KIP-848, in which the coordinator assigns the partitions. */
    CONSUMER("consumer"),
    /** KIP-932, whose members take jobs from queues. */
    SHARE("share");

    public final String kafkaName;

    GroupType(String kafkaName) {
      this.kafkaName = kafkaName;
    }
  }

  /** Where a group is in the cycle of a rebalance. The ordinal is stored. */
  enum Phase {
    EMPTY("Empty"),
    /** Waiting for every member to join. */
    JOINING("PreparingRebalance"),
    /** Waiting for the leader's assignment. */
    SYNCING("CompletingRebalance"),
    STABLE("Stable"),
    /** In the consumer protocol: some member does not yet hold what it should. */
    RECONCILING("Reconciling");

    public final String kafkaName;

    Phase(String kafkaName) {
      this.kafkaName = kafkaName;
    }
  }

  /**
   * The group as a whole.
   *
   * @param generation in the consumer protocol, the latest epoch that any member has been given
   * @param protocol the name of the assignor
   * @param leaderSlot the {@link Membership#slot} of the member that assigns the partitions
   * @param sinceMillis when the phase began, by {@link GroupStateLog#nowMillis}
   */
  record Summary(
      GroupType type,
      Phase phase,
      int generation,
      String protocolType,
      String protocol,
      String leaderSlot,
      long sinceMillis)
      implements GroupRecord {

    public static Summary ofNewGroup(long nowMillis) {
      return new Summary(GroupType.CLASSIC, Phase.EMPTY, 0, "", "", "", nowMillis);
    }

    public static Summary ofConsumers(Phase phase, int epoch, String assignor, long nowMillis) {
      return new Summary(GroupType.CONSUMER, phase, epoch, "consumer", assignor, "", nowMillis);
    }

    public static Summary ofSharers(Phase phase, int epoch, long nowMillis) {
      return new Summary(GroupType.SHARE, phase, epoch, "share", "simple", "", nowMillis);
    }

    public Summary entering(Phase next, long nowMillis) {
      return new Summary(type, next, generation, protocolType, protocol, leaderSlot, nowMillis);
    }

    /** For an empty group of either type, which its first member joins by the classic protocol. */
    public Summary asClassic(String newProtocolType) {
      return new Summary(
          GroupType.CLASSIC, phase, generation, newProtocolType, "", "", sinceMillis);
    }

    @Override
    public int weightBytes() {
      return OVERHEAD_BYTES + 2 * (protocolType.length() + protocol.length() + leaderSlot.length());
    }
  }

  /** A way of assigning partitions that a member offers, with its subscription. */
  record Protocol(String name, ByteBuffer metadata) {}

  /**
   * One member. Its buffers wrap whole arrays, which never change.
   *
   * @param instance the name under which a static member outlives its process
   * @param protocols in order of preference. Empty unless the member speaks the classic protocol.
   * @param assignment what the leader of a classic group gave it
   * @param consumer present in a consumer-protocol group. A classic group's members may have it
   *     too, just before and just after a change of protocol.
   */
  record Membership(
      String memberId,
      @Nullable String instance,
      Caller caller,
      int sessionMillis,
      int rebalanceMillis,
      List<Protocol> protocols,
      ByteBuffer assignment,
      @Nullable ConsumerState consumer)
      implements GroupRecord {

    /**
     * The key under which a member is stored in its group. For a static member it is the instance
     * ID, which outlasts its member IDs, so that one write replaces the old member with the
     * restarted one.
     */
    public static String slot(String memberId, @Nullable String instance) {
      return instance == null ? "m" + memberId : "i" + instance;
    }

    public String slot() {
      return slot(memberId, instance);
    }

    public Membership withAssignment(ByteBuffer given) {
      return new Membership(
          memberId, instance, caller, sessionMillis, rebalanceMillis, protocols, given, null);
    }

    public Membership withRebalanceMillis(int millis) {
      return new Membership(
          memberId, instance, caller, sessionMillis, millis, protocols, assignment, consumer);
    }

    public Membership with(ConsumerState next) {
      return new Membership(
          memberId, instance, caller, sessionMillis, rebalanceMillis, protocols, assignment, next);
    }

    public boolean isClassic() {
      return !protocols.isEmpty();
    }

    public @Nullable ByteBuffer metadataFor(String protocol) {
      for (Protocol offered : protocols) {
        if (offered.name().equals(protocol)) {
          return offered.metadata();
        }
      }
      return null;
    }

    @Override
    public int weightBytes() {
      int bytes = 4 * OVERHEAD_BYTES + 2 * memberId.length() + assignment.remaining();
      bytes += 2 * (caller.clientId().length() + caller.user().length());
      bytes += consumer == null ? 0 : consumer.weightBytes();
      for (Protocol protocol : protocols) {
        bytes += OVERHEAD_BYTES + 2 * protocol.name().length() + protocol.metadata().remaining();
      }
      return bytes;
    }
  }

  /**
   * A committed offset.
   *
   * @param partitionId tells the partition from that of a later topic with the same name
   * @param connection stands for the connection on which it was committed
   * @param retentionMillis for how long it is kept, which an old client's commit can raise
   */
  record Offset(
      long partitionId,
      long offset,
      int leaderEpoch,
      String metadata,
      long commitMillis,
      int connection,
      long retentionMillis)
      implements GroupRecord {
    Offset committedAt(long millis) {
      return new Offset(
          partitionId, offset, leaderEpoch, metadata, millis, connection, retentionMillis);
    }

    /** Whether it has a number that no consumer comes to, and that makes its whole page wider. */
    boolean isOutsize() {
      return offset < -1
          || offset >= 1L << 47
          || leaderEpoch < -1
          || leaderEpoch > Short.MAX_VALUE
          || retentionMillis != GroupLimits.OFFSET_RETENTION_MILLIS;
    }

    /** Only for the metadata. Its page is charged for the rest. */
    @Override
    public int weightBytes() {
      return metadata.isEmpty() ? 0 : Subscription.STRING_BYTES + 2 * metadata.length();
    }
  }
}
