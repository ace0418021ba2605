package dev.keelson.partition.replica;

import dev.keelson.partition.CleanupPolicy;
import java.nio.ByteBuffer;

/**
 * What a follower tells its leader when its copy has something to delete that the log does not yet
 * allow, or its disk is full. The leader answers in the same form, with the offsets that are
 * committed.
 *
 * @param term it counts only between a leader and a follower of this Raft term
 * @param retentionMillis the setting by which the sender found {@code startOffset}
 * @param deleteRetentionMillis the setting by which the sender found {@code purgeBelow}
 * @param compactBelow only in an answer, and sent only if it is above 0
 */
public record CleanupReport(
    long partitionId,
    long term,
    long retentionMillis,
    long deleteRetentionMillis,
    long startOffset,
    long purgeBelow,
    long compactBelow) {
  int encodedBytes() {
    return (compactBelow > 0 ? 7 : 6) * Long.BYTES;
  }

  boolean goesBy(CleanupPolicy policy) {
    return retentionMillis == policy.retentionMillis()
        && deleteRetentionMillis == policy.deleteRetentionMillis();
  }

  void encode(ByteBuffer out) {
    out.putLong(partitionId).putLong(term).putLong(retentionMillis).putLong(deleteRetentionMillis);
    out.putLong(startOffset).putLong(purgeBelow);
    if (compactBelow > 0) {
      out.putLong(compactBelow);
    }
  }

  public static CleanupReport decode(ByteBuffer in) {
    return new CleanupReport(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        RaftCodec.natural(in),
        RaftCodec.natural(in),
        in.hasRemaining() ? RaftCodec.natural(in) : 0);
  }
}
