package dev.keelson.partition.replication;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's log starts, and where its partition starts and ends as far as it knows. Only a
 * spare is told the size of the log's files, and others get 0.
 */
record LogRange(int node, long logStartOffset, long startOffset, long endOffset, long diskBytes) {
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(10);

  /** Asks for a range, once any messages below the offset have been set aside. */
  record Question(long partitionId, long setAsideBelow) {
    ByteBuffer encode() {
      var out = ByteBuffer.allocate(2 * Long.BYTES).putLong(partitionId);
      return (setAsideBelow > 0 ? out.putLong(setAsideBelow) : out).flip();
    }

    static Question decode(ByteBuffer in) {
      return new Question(in.getLong(), in.hasRemaining() ? in.getLong() : 0);
    }
  }

  /** About how much of this log the spare lacks. */
  long bytesBeyond(Replica spare) {
    return Math.max(0, diskBytes - spare.log().diskBytes());
  }

  /** Whether the spare's log is larger than what it would have to copy. */
  boolean isOutgrownBy(Replica spare) {
    return diskBytes > 0 && bytesBeyond(spare) < spare.log().diskBytes();
  }

  /** The answer is null if the peer is silent, or has no log that can be compared. */
  static void ask(LoopLinks links, int peer, Question question, Consumer<@Nullable LogRange> done) {
    links
        .rpc()
        .call(
            peer,
            Service.LOG_RANGE,
            question.encode(),
            REPLY_WITHIN_NANOS,
            in -> decode(peer, in),
            reply -> done.accept(reply == null ? null : reply.orElse(null)));
  }

  static ByteBuffer encode(Replica replica, boolean isForSpare) {
    var out = ByteBuffer.allocate(4 * Long.BYTES).putLong(replica.log().startOffset());
    out.putLong(replica.state().unarchivedOffset()).putLong(replica.state().endOffset());
    return (isForSpare ? out.putLong(replica.log().diskBytes()) : out).flip();
  }

  private static Optional<LogRange> decode(int node, ByteBuffer in) {
    return in.hasRemaining()
        ? Optional.of(
            new LogRange(
                node,
                RaftCodec.natural(in),
                RaftCodec.natural(in),
                RaftCodec.natural(in),
                in.hasRemaining() ? RaftCodec.natural(in) : 0))
        : Optional.empty();
  }
}
