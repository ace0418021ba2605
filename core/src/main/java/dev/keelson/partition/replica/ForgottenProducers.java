package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.state.ForgottenBelow;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;

/**
 * A leader's word to a follower that may be far behind: committed entries forget these producers. A
 * node catches up on all its partitions in step, so without this it could hold at once producers
 * that the others held at different times.
 *
 * @param member the follower's member id, which a recovery changes along with the log
 */
public record ForgottenProducers(long partitionId, long term, long member, ForgottenBelow below) {

  /** Goes right behind a probe, which makes the sender known as the leader. */
  static void tell(LoopLinks links, Replica leader, long follower) {
    ForgottenBelow below = leader.state().producers().forgottenBelow();
    if (below.issued() > 0) {
      ByteBuffer out =
          links.rpc().compose(nodeOf(follower), Service.FORGOTTEN_PRODUCERS, 5 * Long.BYTES);
      out.putLong(leader.partitionId()).putLong(leader.raft().term());
      out.putLong(follower).putLong(below.issued()).putLong(below.selfNamed());
    }
  }

  public static ForgottenProducers decode(ByteBuffer in) {
    return new ForgottenProducers(in.getLong(), in.getLong(), in.getLong(), decodeOffsets(in));
  }

  private static ForgottenBelow decodeOffsets(ByteBuffer in) {
    return new ForgottenBelow(RaftCodec.natural(in), RaftCodec.natural(in));
  }

  /** Whether the replica follows the log that this is true of, and has yet to learn it there. */
  public boolean isNewsTo(Replica replica) {
    return !replica.isDeleted()
        && !replica.isFenced()
        && replica.member() == member
        && replica.raft().term() == term
        && below.exceeds(replica.state().producers().forgottenBelow());
  }
}
