package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Migrates a log that has a <i>hole</i>: it starts later than its partition does. At feature level
 * 1 each replica expired its own segments, so one may lack messages that the others keep.
 *
 * <p>Once every replica has caught up as far as the end of the hole, this one copies what the
 * fullest has. What all of them lack is gone, and the leader commits the new start.
 */
final class HoleFiller {
  private static final long PAUSE_NANOS = Nanos.seconds(1);

  /** Where a peer's log starts, and where its partition starts and ends as far as it knows. */
  private record Range(long logStartOffset, long startOffset, long endOffset) {}

  private final Loop loop;
  private final LoopLinks links;
  private final RetainedDataCopier copier;
  private final Set<Replica> underWay = new HashSet<>();
  private int copies;

  HoleFiller(
      Loop loop,
      LoopLinks links,
      LongFunction<@Nullable Replica> replicas,
      RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.copier = copier;
    links
        .rpc()
        .respond(
            Service.LOG_RANGE,
            HoleFiller::decodeQuestion,
            (_, partitionId, reply) -> reply.accept(rangeOf(replicas.apply(partitionId))));
  }

  /** How many replicas are copying. */
  int count() {
    return copies;
  }

  void review(Replica replica) {
    if (hasHole(replica) && replica.assignment() != null && underWay.add(replica)) {
      var peers = Arrays.stream(replica.nodes()).distinct().filter(node -> node != links.self());
      ask(replica, replica.member(), peers.boxed().toList(), new TreeMap<>());
    }
  }

  private static boolean hasHole(Replica replica) {
    return replica.log().startOffset() > replica.state().startOffset()
        && !replica.log().lacksRetainedData()
        && !replica.isDeleted()
        && !replica.isFenced();
  }

  /** Asks the peers in turn. After a recovery, which changes the member, it starts again. */
  private void ask(Replica replica, long member, List<Integer> peers, Map<Integer, Range> ranges) {
    if (!hasHole(replica) || replica.member() != member) {
      pause(replica);
    } else if (ranges.size() == peers.size()) {
      fill(replica, ranges);
    } else {
      int peer = peers.get(ranges.size());
      links
          .rpc()
          .call(
              peer,
              Service.LOG_RANGE,
              ByteBuffer.allocate(Long.BYTES).putLong(0, replica.partitionId()),
              PAUSE_NANOS,
              HoleFiller::decodeRange,
              reply -> {
                Range range = reply == null ? null : reply.orElse(null);
                long holeEnd = replica.log().startOffset();
                // A peer may know of a committed start that this replica has yet to apply.
                if (range == null || range.endOffset < holeEnd || range.startOffset >= holeEnd) {
                  pause(replica);
                } else {
                  ranges.put(peer, range);
                  ask(replica, member, peers, ranges);
                }
              });
    }
  }

  private void fill(Replica replica, Map<Integer, Range> ranges) {
    long lowestOffset = replica.log().startOffset();
    int fullest = links.self();
    for (var peer : ranges.entrySet()) {
      if (peer.getValue().logStartOffset < lowestOffset) {
        lowestOffset = peer.getValue().logStartOffset;
        fullest = peer.getKey();
      }
    }
    if (fullest != links.self()) {
      copies++;
      copier.refill(
          replica,
          fullest,
          lowestOffset,
          _ -> {
            copies--;
            pause(replica);
          });
      return;
    }
    if (replica.raft().isAccepting()
        && replica.raft().isEstablished()
        && !replica.raft().isStalled()) {
      var trim = new PartitionCommand.Trim(lowestOffset);
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, trim.encode());
    }
    pause(replica);
  }

  private void pause(Replica replica) {
    loop.schedule(PAUSE_NANOS, () -> underWay.remove(replica));
  }

  private static long decodeQuestion(ByteBuffer in) {
    long partitionId = in.getLong();
    in.position(in.limit()); // A leader of 0.3.0 may add its log's base.
    return partitionId;
  }

  private static ByteBuffer rangeOf(@Nullable Replica replica) {
    var out = ByteBuffer.allocate(3 * Long.BYTES);
    if (replica != null && !replica.isFenced() && !replica.log().lacksRetainedData()) {
      out.putLong(replica.log().startOffset());
      out.putLong(replica.state().startOffset()).putLong(replica.state().endOffset());
    }
    return out.flip();
  }

  private static Optional<Range> decodeRange(ByteBuffer in) {
    return in.hasRemaining()
        ? Optional.of(
            new Range(RaftCodec.natural(in), RaftCodec.natural(in), RaftCodec.natural(in)))
        : Optional.empty();
  }
}
