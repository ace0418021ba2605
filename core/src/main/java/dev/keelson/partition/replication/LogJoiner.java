package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Raft;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Carries out {@link LogJoin}s for one shard's replicas, and serves their donors' entries. */
final class LogJoiner {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(3);
  private static final long DISK_POLL_NANOS = Nanos.millis(5);

  private record Request(long partitionId, long donor, long afterIndex) {}

  /** Some of a donor's entries, under the term of its last entry, which has that index. */
  private record Chunk(AppendEntries append, long lastIndex) {}

  private final Loop loop;
  private final LoopLinks links;
  private final BatchCalls calls;
  private final LongFunction<@Nullable Replica> replicas;

  /** By partition, the latest caller of a join that is under way. */
  private final Map<Long, Consumer<Boolean>> underWay = new HashMap<>();

  LogJoiner(
      Loop loop, LoopLinks links, BatchCalls calls, LongFunction<@Nullable Replica> replicas) {
    this.loop = loop;
    this.links = links;
    this.calls = calls;
    this.replicas = replicas;
    calls.respond(
        Service.LOG_TO_JOIN,
        in -> new Request(in.getLong(), in.getLong(), RaftCodec.natural(in)),
        this::serve);
  }

  /** See {@link ReplicaRecovery#join}. */
  void join(LogJoin join, Consumer<Boolean> done) {
    Consumer<Boolean> earlier = underWay.put(join.partitionId(), done);
    if (earlier == null) {
      copy(join, 0, 0);
    } else {
      earlier.accept(false);
    }
  }

  private @Nullable Replica replicaOf(long partitionId, long member) {
    Replica replica = replicas.apply(partitionId);
    return replica == null || replica.isFenced() || replica.member() != member ? null : replica;
  }

  /** Null if the replica has gone, or has found a leader. */
  private @Nullable Replica receiverOf(LogJoin join) {
    Replica replica = replicaOf(join.partitionId(), join.receiver());
    return replica != null && replica.leaderNode() < 0 ? replica : null;
  }

  /** Goes on with the donor at that position, whose log is known to match up to the index. */
  private void copy(LogJoin join, int position, long matchedIndex) {
    Replica replica = receiverOf(join);
    if (replica == null || position == join.donors().size()) {
      end(join, true);
      return;
    } else if (links.health().report().isFull()) {
      end(join, false);
      return;
    }
    long donor = join.donors().get(position);
    var request = ByteBuffer.allocate(3 * Long.BYTES).putLong(join.partitionId()).putLong(donor);
    calls.call(
        nodeOf(donor),
        Service.LOG_TO_JOIN,
        request.putLong(Math.max(matchedIndex, replica.log().commitIndex())).flip(),
        CHUNK_BYTES,
        REPLY_WITHIN_NANOS,
        LogJoiner::decode,
        (reply, room) -> {
          Runnable next = reply == null ? () -> end(join, false) : take(join, position, reply);
          whenDurable(
              join,
              () -> {
                room.release();
                next.run();
              });
        });
  }

  /** Returns the next step. */
  private Runnable take(LogJoin join, int position, Optional<Chunk> reply) {
    Replica replica = receiverOf(join);
    Chunk chunk = reply.orElse(null);
    if (replica == null || chunk == null || chunk.append.entries().isEmpty()) {
      return () -> copy(join, position + 1, 0);
    }
    long lastCopied = chunk.append.entries().getLast().index();
    Raft.Copied copied = replica.raft().copyFromBetterLog(chunk.append, chunk.lastIndex);
    return switch (copied) {
      case ALL -> () -> copy(join, position, lastCopied);
      case NOT_YET -> () -> loop.schedule(DISK_POLL_NANOS, () -> copy(join, position, 0));
      case DOES_NOT_FIT -> () -> copy(join, position + 1, 0);
    };
  }

  private void whenDurable(LogJoin join, Runnable next) {
    Replica replica = receiverOf(join);
    if (replica == null || replica.log().durableIndex() >= replica.log().lastIndex()) {
      next.run();
    } else {
      loop.schedule(DISK_POLL_NANOS, () -> whenDurable(join, next));
    }
  }

  private void end(LogJoin join, boolean hasTakenAll) {
    Objects.requireNonNull(underWay.remove(join.partitionId())).accept(hasTakenAll);
  }

  private void serve(Request request, Consumer<ByteBuffer> reply) {
    Replica donor = replicaOf(request.partitionId, request.donor);
    if (donor == null) {
      reply.accept(ByteBuffer.allocate(0));
      return;
    }
    StoredLog log = donor.log();
    long index = Math.max(request.afterIndex, log.baseIndex()) + 1;
    List<Entry> cached =
        index > log.lastIndex() ? List.of() : donor.cached(index, log.lastIndex(), CHUNK_BYTES);
    if (!cached.isEmpty() || index > log.commitIndex()) {
      reply.accept(encode(request, cached));
    } else {
      log.readFromIndex(
          index,
          CHUNK_BYTES,
          Priority.URGENT,
          read ->
              reply.accept(
                  encode(request, read instanceof Read.Entries all ? all.entries() : List.of())));
    }
  }

  /** The reply is empty if the donor has no more to give. */
  private ByteBuffer encode(Request request, List<Entry> entries) {
    Replica donor = replicaOf(request.partitionId, request.donor);
    if (donor == null
        || entries.isEmpty()
        || entries.getFirst().index() <= donor.log().baseIndex()) {
      return ByteBuffer.allocate(0);
    }
    StoredLog log = donor.log();
    long prevIndex = entries.getFirst().index() - 1;
    var out = ByteBuffer.allocate(5 * Long.BYTES + RaftCodec.encodedBytes(entries));
    out.putLong(log.lastIndex()).putLong(log.termAt(log.lastIndex()));
    out.putLong(prevIndex).putLong(log.termAt(prevIndex)).putLong(log.commitIndex());
    return RaftCodec.encode(entries, out).flip();
  }

  private static Optional<Chunk> decode(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return Optional.empty();
    }
    long lastIndex = RaftCodec.natural(in);
    long lastTerm = RaftCodec.natural(in);
    long prevIndex = RaftCodec.natural(in);
    long prevTerm = RaftCodec.natural(in);
    long commitIndex = RaftCodec.natural(in);
    List<Entry> entries = RaftCodec.entries(prevIndex + 1, in);
    return Optional.of(
        new Chunk(
            new AppendEntries(lastTerm, prevIndex, prevTerm, commitIndex, false, entries),
            lastIndex));
  }
}
