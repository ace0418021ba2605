package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.store.Ages;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;

/**
 * A leader's word on how old its committed messages are. Without it, a follower would count their
 * retention from the day on which it copied them.
 *
 * @param member the follower's member id, which a recovery changes along with the log
 * @param ages by a clock that reads 0 as they are sent
 */
public record MessageAges(long partitionId, long member, Ages ages) {

  /** Goes with each probe, so the follower has saved the ages before it has the messages. */
  static void tell(LoopLinks links, StoredLog log, long follower) {
    Ages ages = log.ages().shiftedBy(-log.serviceMillis());
    if (ages.endOffset() > 0) {
      int bytes = 2 * Long.BYTES + ages.encodedBytes();
      ByteBuffer out = links.rpc().compose(nodeOf(follower), Service.MESSAGE_AGES, bytes);
      ages.encode(out.putLong(log.id()).putLong(follower));
    }
  }

  public static MessageAges decode(ByteBuffer in) {
    return new MessageAges(in.getLong(), in.getLong(), Ages.decode(in));
  }
}
