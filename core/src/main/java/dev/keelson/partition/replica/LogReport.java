package dev.keelson.partition.replica;

import static dev.keelson.partition.replica.RaftCodec.natural;

import dev.keelson.partition.ReplicaManager.Versions;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Raft;
import java.nio.ByteBuffer;

/**
 * What replicas tell each other for a {@link LogComparison}.
 *
 * @param asks whether the sender wants the receiver's report in return
 * @param inDoubt whether the sender's own log may have gone back
 * @param recoveryVersion logs are comparable only if they follow the same recovery
 * @param end the sender's last entry that is durable there, or is known to be committed
 */
public record LogReport(
    long partitionId,
    boolean asks,
    boolean inDoubt,
    long member,
    long recoveryVersion,
    long assignmentVersion,
    long term,
    End end,
    Membership membership) {
  /** The last entry of a log. The greater one is the more up to date (thesis 3.6.1). */
  public record End(long term, long index) {
    boolean isBefore(End other) {
      return term != other.term ? term < other.term : index < other.index;
    }
  }

  static LogReport ofNoLog(long partitionId, Versions versions) {
    return new LogReport(
        partitionId,
        false,
        true,
        Raft.NOBODY,
        versions.recovery(),
        versions.assignment(),
        0,
        new End(0, 0),
        Membership.NONE);
  }

  int encodedBytes() {
    return 2 + 7 * Long.BYTES + membership.encodedBytes();
  }

  void encode(ByteBuffer out) {
    out.putLong(partitionId).put((byte) (asks ? 1 : 0)).put((byte) (inDoubt ? 1 : 0));
    out.putLong(member).putLong(recoveryVersion).putLong(assignmentVersion).putLong(term);
    membership.encode(out.putLong(end.term).putLong(end.index));
  }

  public static LogReport decode(ByteBuffer in) {
    return new LogReport(
        in.getLong(),
        in.get() != 0,
        in.get() != 0,
        in.getLong(),
        natural(in),
        natural(in),
        natural(in),
        new End(natural(in), natural(in)),
        Membership.decode(in));
  }
}
