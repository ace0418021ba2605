package dev.keelson.partition.replica;

import static dev.keelson.partition.replica.RaftCodec.natural;

import dev.keelson.partition.ReplicaManager.Versions;
import dev.keelson.peer.DurableMark;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Raft;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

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
    Membership membership,
    Context context) {
  /**
   * What shows whether a report can be taken together with others: see {@link LogReports}.
   *
   * @param meetings how many runs of its peers the asker had met when it asked
   * @param metadataVersion the sender's, if it shuts out a third replica. A clone of the sender may
   *     then have gone on with one witness, and only the metadata would tell the sender so.
   * @param runs the last runs of the partition's other nodes that the sender has met
   */
  public record Context(long meetings, long metadataVersion, List<DurableMark> runs) {

    /** Of a replica's report to itself. It takes no bytes, and fits any other report. */
    static final Context NONE = new Context(Long.MAX_VALUE, Long.MAX_VALUE, List.of());

    private int encodedBytes() {
      return equals(NONE) ? 0 : 2 * Long.BYTES + runs.size() * DurableMark.BYTES;
    }

    private void encode(ByteBuffer out) {
      if (!equals(NONE)) {
        out.putLong(meetings).putLong(metadataVersion);
        runs.forEach(run -> run.encode(out));
      }
    }

    private static Context decode(ByteBuffer in) {
      if (!in.hasRemaining()) {
        return NONE;
      }
      var context = new Context(natural(in), in.getLong(), new ArrayList<>());
      while (in.hasRemaining()) {
        context.runs.add(DurableMark.decode(in));
      }
      return context;
    }
  }

  /** The last entry of a log. The greater one is the more up to date (thesis 3.6.1). */
  public record End(long term, long index) {
    boolean isBefore(End other) {
      return term != other.term ? term < other.term : index < other.index;
    }
  }

  static LogReport ofNoLog(long partitionId, Versions versions, Context context) {
    return new LogReport(
        partitionId,
        false,
        true,
        Raft.NOBODY,
        versions.recovery(),
        versions.assignment(),
        0,
        new End(0, 0),
        Membership.NONE,
        context);
  }

  boolean hasLog() {
    return member != Raft.NOBODY;
  }

  int encodedBytes() {
    return 2 + 7 * Long.BYTES + membership.encodedBytes() + context.encodedBytes();
  }

  void encode(ByteBuffer out) {
    out.putLong(partitionId).put((byte) (asks ? 1 : 0)).put((byte) (inDoubt ? 1 : 0));
    out.putLong(member).putLong(recoveryVersion).putLong(assignmentVersion).putLong(term);
    membership.encode(out.putLong(end.term).putLong(end.index));
    context.encode(out);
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
        Membership.decode(in),
        Context.decode(in));
  }
}
