package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.state.LogDigest;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;

/**
 * The digest of a leader's log up to {@code index}. A follower compares its own as it commits that
 * entry. See journal/one-term-twice.md.
 *
 * @param member the follower's member id, which a recovery changes along with the log
 * @param term the leader's
 */
public record LeadersDigest(
    long partitionId, long member, long term, long index, LogDigest digest) {

  /** Goes with each probe: a follower's log can differ only by what it had before one. */
  static void tell(LoopLinks links, StoredLog log, long term, LogDigest digest, long follower) {

    ByteBuffer out = links.rpc().compose(nodeOf(follower), Service.LOG_DIGEST, 6 * Long.BYTES);
    out.putLong(log.id()).putLong(follower).putLong(term);
    out.putLong(log.lastIndex()).putLong(digest.sinceIndex()).putLong(digest.sum());
  }

  public static LeadersDigest decode(ByteBuffer in) {
    return new LeadersDigest(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        new LogDigest(in.getLong(), in.getLong()));
  }
}
