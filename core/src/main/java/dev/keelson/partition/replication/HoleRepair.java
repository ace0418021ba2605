package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a <i>hole</i>: a log that starts later than its partition does. Release 0.2.0 left it to
 * each replica to expire its own segments, so one may lack messages that the others keep.
 *
 * <p>A leader with a hole copies it from a follower, and a follower from its leader. What every
 * replica has said that it lacks is gone, and the leader then commits the new start.
 */
final class HoleRepair {
  private static final Logger LOG = LoggerFactory.getLogger(HoleRepair.class);
  private static final int WIRE_VERSION = 3;
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(1);
  private static final long PAUSE_NANOS = Nanos.seconds(1);
  private static final long WARNING_GAP_NANOS = Nanos.seconds(60);

  /** Where a peer's log starts, and where its partition starts and ends as far as it knows. */
  private record Range(long logStartOffset, long startOffset, long endOffset) {}

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final RetainedDataCopier copier;
  private final Set<Long> underWay = new HashSet<>();
  private long warnAtNanos;

  HoleRepair(
      Loop loop,
      LoopLinks links,
      Directory directory,
      LongFunction<@Nullable Replica> replicas,
      RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.copier = copier;
    links
        .rpc()
        .<Long>respond(
            Service.LOG_RANGE,
            ByteBuffer::getLong,
            (_, partitionId, reply) -> reply.accept(encode(replicas.apply(partitionId))));
  }

  void review(Replica replica) {
    if (hasHole(replica)
        && replica.leaderNode() >= 0
        && !replica.raft().isElecting()
        && underWay.add(replica.partitionId())) {
      new Survey(replica).begin();
    }
  }

  private static boolean hasHole(Replica replica) {
    return replica.log().startOffset() > replica.state().startOffset()
        && !replica.log().lacksRetainedData()
        && !replica.isDeleted()
        && !replica.isFenced();
  }

  /** One question to each peer that might close the hole. */
  private final class Survey {
    private final Replica replica;
    private final long term;
    private final long member;
    private final long holeEndOffset;
    private long lowestOffset;
    private long copyFromOffset;
    private int source = -1;
    private int unfinished = 1;
    private boolean allHaveAnswered = true;

    Survey(Replica replica) {
      this.replica = replica;
      term = replica.raft().term();
      member = replica.member();
      holeEndOffset = replica.log().startOffset();
      lowestOffset = holeEndOffset;
    }

    void begin() {
      List<Integer> peers =
          replica.raft().isLeader()
              ? Arrays.stream(replica.nodes())
                  .distinct()
                  .filter(n -> n != links.self())
                  .boxed()
                  .toList()
              : List.of(replica.leaderNode());
      peers.forEach(this::ask);
      onFinished();
    }

    private void ask(int peer) {
      if (!links.isUp(peer) || links.wireVersionWith(peer) < WIRE_VERSION) {
        allHaveAnswered = false;
        return;
      }
      unfinished++;
      links
          .rpc()
          .call(
              peer,
              Service.LOG_RANGE,
              ByteBuffer.allocate(Long.BYTES).putLong(replica.partitionId()).flip(),
              REPLY_WITHIN_NANOS,
              HoleRepair::decode,
              reply -> heard(peer, reply == null ? null : reply.orElse(null)));
    }

    private void heard(int peer, @Nullable Range range) {
      if (range == null || range.endOffset < holeEndOffset) {
        allHaveAnswered = false;
      } else if (Math.max(range.logStartOffset, range.startOffset) < lowestOffset) {
        lowestOffset = Math.max(range.logStartOffset, range.startOffset);
        copyFromOffset = range.logStartOffset; // A copy begins with a whole batch.
        source = peer;
      }
      onFinished();
    }

    private void onFinished() {
      if (--unfinished > 0) {
        return;
      }
      if (!hasHole(replica) || replica.raft().term() != term || replica.member() != member) {
        end();
        return;
      }
      if (replica.raft().isAccepting()) {
        replica.setLowestHeldOffset(lowestOffset);
        if (allHaveAnswered
            && lowestOffset > replica.state().startOffset()
            && !replica.raft().isStalled()) {
          var trim = new PartitionCommand.Trim(lowestOffset);
          replica.raft().propose(Entry.Kind.COMMAND, 0, 0, trim.encode());
        }
      }
      if (source >= 0) {
        refill();
      } else {
        end();
      }
    }

    /** The copy is stored as retained data, which release 0.2.0 could not read. */
    private void refill() {
      if (directory.isOn(Feature.COMPACTION)) {
        LOG.info(
            "partition {} is copying older messages from node {}", replica.partitionId(), source);
        replica.log().allow(replica.state().cleanup());
        copier.refill(replica, copyFromOffset, source, _ -> end());
        return;
      }
      if (loop.nanos() >= warnAtNanos) {
        warnAtNanos = loop.nanos() + WARNING_GAP_NANOS;
        LOG.warn(
            "Partition {} lacks messages here that node {} has. They are copied after `keelson"
                + " feature raise`, so run that before any disk is replaced.",
            replica.partitionId(),
            source);
      }
      end();
    }

    private void end() {
      loop.schedule(PAUSE_NANOS, () -> underWay.remove(replica.partitionId()));
    }
  }

  private static ByteBuffer encode(@Nullable Replica replica) {
    if (replica == null || replica.isFenced() || replica.log().lacksRetainedData()) {
      return ByteBuffer.allocate(0);
    }
    var out = ByteBuffer.allocate(3 * Long.BYTES).putLong(replica.log().startOffset());
    return out.putLong(replica.state().startOffset()).putLong(replica.state().endOffset()).flip();
  }

  private static Optional<Range> decode(ByteBuffer in) {
    return in.hasRemaining()
        ? Optional.of(
            new Range(RaftCodec.natural(in), RaftCodec.natural(in), RaftCodec.natural(in)))
        : Optional.empty();
  }
}
