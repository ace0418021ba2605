package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.BatchCalls.Room;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces entries that have failed their checksum on this disk. They are committed, so any
 * replica's copy is the right one, and two replicas that are damaged in different places can mend
 * each other. Entries that compaction has taken out of the Raft log, here or on the peers, are not
 * the same bytes everywhere. The {@link RetainedDataCopier} replaces those.
 */
public final class DamageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DamageRepair.class);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(3);
  private static final long RETRY_NANOS = Nanos.seconds(1);

  /** Longer, since each try on a full disk fetches the entries again. */
  private static final long WAIT_FOR_SPACE_NANOS = Nanos.seconds(5);

  /** A reply of this length is {@link Compacted}. */
  private static final int COMPACTED_BYTES = 1;

  private static final Base NO_BASE = new Base(0, 0, 0);

  private record Request(long partitionId, long index) {}

  /** What a peer answers. */
  private sealed interface Reply {}

  private record NoReplica() implements Reply {}

  /** The entry that was asked for is in the peer's retained data. */
  private record Compacted() implements Reply {}

  /** Where a peer's log starts, and some of its committed entries. */
  private record PeerCopy(Base base, List<Entry> entries) implements Reply {}

  private final Loop loop;
  private final Store store;
  private final BatchCalls calls;
  private final LongFunction<@Nullable Replica> replicas;
  private final Consumer<NodeEvent> events;
  private final RetainedDataCopier copier;
  private final HoleFiller holes;
  private final SpareFiller spares;
  private final LogJoiner joiner;
  private final Set<Long> underWay = new HashSet<>();

  public DamageRepair(
      Loop loop,
      Store store,
      LoopLinks links,
      Directory directory,
      CopyMemory memory,
      LongFunction<@Nullable Replica> replicas,
      Consumer<NodeEvent> events) {
    this.loop = loop;
    this.store = store;
    this.calls = new BatchCalls(loop, links, memory);
    this.replicas = replicas;
    this.events = events;
    this.copier = new RetainedDataCopier(loop, store, links, calls, replicas);
    this.holes = new HoleFiller(loop, links, directory, copier);
    this.spares = new SpareFiller(loop, links, directory, copier);
    this.joiner = new LogJoiner(loop, links, calls, replicas);
    links.rpc().respond(Service.LOG_RANGE, LogRange.Question::decode, this::answerRange);
    calls.respond(
        Service.REPAIR,
        in -> new Request(in.getLong(), in.getLong()),
        (request, reply) -> serve(request.partitionId, request.index, reply));
  }

  private void answerRange(int from, LogRange.Question question, Consumer<ByteBuffer> reply) {
    Replica replica = replicas.apply(question.partitionId());
    spares.onAskedForRange(from, replica);
    holes.answer(from, replica, question, reply);
  }

  /** Called a few times a second for each replica. See {@link HoleFiller}, {@link SpareFiller}. */
  public void lookForHole(Replica replica) {
    holes.review(replica);
    spares.review(replica);
  }

  /** See {@link LogJoiner}. */
  public void join(LogJoin join, Consumer<Boolean> done) {
    joiner.join(join, done);
  }

  /** How many voters here are not whole. No partition counts on a learner or a deleted replica. */
  public int count() {

    long voters =
        underWay.stream().map(replicas::apply).filter(r -> r != null && r.raft().isVoter()).count();
    return (int) voters;
  }

  /**
   * A snapshot takes the follower's log, so its sender must have all that the follower gives up.
   */
  public boolean maySendSnapshot(Replica leader, Progress follower) {
    return !leader.lacksHistory()
        && !leader.log().lacksRetainedData()
        && holes.maySendSnapshot(leader)
        && !(follower.isVoter() && spares.mustFillASpareFirst(leader, follower));
  }

  /** Also copies the retained data, if the replica lacks it. */
  public void begin(Replica replica, long index) {
    if (!underWay.add(replica.partitionId())) {
      return;
    }
    if (replica.log().lacksRetainedData()) {
      LOG.info("partition {} is copying its compacted data from peers", replica.partitionId());
      copier.copy(replica, index, _ -> checkLater(replica, index));
      return;
    }
    LOG.warn(
        "partition {} is damaged on this disk at entry {}; asking peers",
        replica.partitionId(),
        index);
    events.accept(new NodeEvent(NodeEvent.Kind.DAMAGE_FOUND, replica.partitionId(), -1));
    if (index <= replica.log().baseIndex()) {
      rebuild(replica, index);
    } else {
      ask(replica, index, index, replica.reachableCopies());
    }
  }

  private void rebuild(Replica replica, long damaged) {
    copier.copy(
        replica,
        damaged,
        source -> {
          if (source >= 0) {
            events.accept(new NodeEvent(NodeEvent.Kind.REPAIRED, replica.partitionId(), source));
          }
          checkLater(replica, damaged);
        });
  }

  /** Asks for the entries from {@code index} on, to deal with the damage at {@code damaged}. */
  private void ask(Replica replica, long damaged, long index, List<Integer> peers) {
    if (peers.isEmpty() || replica.isDeleted()) {
      checkLater(replica, damaged);
      return;
    }
    call(
        peers.getFirst(),
        replica,
        index,
        (reply, room) -> {
          if (reply instanceof PeerCopy copy
              && !replica.isDeleted()
              && take(replica, damaged, peers, copy, room)) {
            return;
          }
          room.release();
          if (reply instanceof Compacted) {
            rebuild(replica, damaged);
          } else {
            ask(replica, damaged, damaged, peers.subList(1, peers.size()));
          }
        });
  }

  /** Asks a peer for its base, and its committed entries from {@code index} on. */
  private void call(int peer, Replica replica, long index, BiConsumer<@Nullable Reply, Room> done) {
    var request = ByteBuffer.allocate(16).putLong(replica.partitionId()).putLong(index).flip();
    calls.call(
        peer, Service.REPAIR, request, CHUNK_BYTES, REPLY_WITHIN_NANOS, DamageRepair::decode, done);
  }

  /** Returns whether the first of the peers has been of use. If so, this releases the room. */
  private boolean take(
      Replica replica, long damaged, List<Integer> peers, PeerCopy copy, Room room) {
    Base base = copy.base;
    List<Entry> entries = copy.entries;
    if (base.index() >= damaged && hasRetainedData(replica)) {
      room.release();
      rebuild(replica, damaged);
    } else if (base.index() >= damaged) {
      long needed = replica.log().startAt(base, entries);
      room.release();
      if (needed == 0) {
        checkLater(replica, damaged);
      } else if (entries.isEmpty()) {
        return false;
      } else {
        ask(replica, damaged, needed, peers);
      }
    } else if (entries.isEmpty() || !isOfThisLog(entries.getFirst(), replica)) {
      return false;
    } else {
      // Until the copies are written, every read reports the damage again.
      replica
          .log()
          .repair(
              entries,
              isWritten -> {
                room.release();
                if (!isWritten) {
                  loop.schedule(WAIT_FOR_SPACE_NANOS, () -> checkFrom(replica, damaged));
                  return;
                }
                events.accept(
                    new NodeEvent(
                        NodeEvent.Kind.REPAIRED, replica.partitionId(), peers.getFirst()));
                checkFrom(
                    replica,
                    entries.stream().takeWhile(entry -> isOfThisLog(entry, replica)).toList().size()
                        + entries.getFirst().index());
              });
    }
    return true;
  }

  /** A peer may have the entry from a history that was given up, and then its term differs. */
  private static boolean isOfThisLog(Entry entry, Replica replica) {
    return holdsCommitted(replica, entry.index())
        && replica.log().termAt(entry.index()) == entry.term();
  }

  private void checkLater(Replica replica, long index) {
    loop.schedule(RETRY_NANOS, () -> checkFrom(replica, index));
  }

  /** If the damage goes on, the read reports it, and the next repair begins. */
  private void checkFrom(Replica replica, long index) {
    underWay.remove(replica.partitionId());
    // The partition may have left this node and come back meanwhile, as another replica.
    Replica present = replicas.apply(replica.partitionId());
    if (present != null && present.log().lacksRetainedData()) {
      begin(present, present.log().baseIndex());
    } else if (holdsCommitted(replica, index) && !replica.log().isCached(index)) {
      replica.log().readFromIndex(index, 1, Priority.BACKGROUND, _ -> {});
    }
  }

  /**
   * Answers a peer's request with the committed entries from {@code wanted} on. They may begin
   * later than that, or there may be none.
   */
  private void serve(long partitionId, long wanted, Consumer<ByteBuffer> reply) {
    Replica replica = replicas.apply(partitionId);
    // A log from before a recovery may differ from the caller's, even if it has yet to hear of
    // that.
    if (replica == null
        || replica.isFenced()
        || !replica.mayCommit()
        || (replica.lacksHistory() && wanted <= replica.log().baseIndex())) {
      serveSetAside(replica, wanted, reply, () -> reply.accept(ByteBuffer.allocate(0)));
      return;
    }
    if (wanted <= replica.log().baseIndex() && hasRetainedData(replica)) {
      reply.accept(ByteBuffer.allocate(COMPACTED_BYTES));
      return;
    }
    // The caller gives up what lies before this base, so a spare must not name its own.
    Base base = replica.lacksHistory() ? NO_BASE : replica.log().base();
    long index = Math.max(wanted, base.index() + 1);
    Consumer<List<Entry>> send = entries -> reply.accept(encode(base, index, entries));
    if (index == wanted && !holdsCommitted(replica, index)) {
      serveSetAside(replica, wanted, reply, () -> send.accept(List.of()));
    } else if (!holdsCommitted(replica, index)) {
      send.accept(List.of());
    } else {
      replica
          .log()
          .readFromIndex(
              index,
              CHUNK_BYTES,
              Priority.BACKGROUND,
              read ->
                  send.accept(read instanceof Read.Entries found ? found.entries() : List.of()));
    }
  }

  /**
   * A replica that a recovery has set aside whole may have the only good copy of the survivor's
   * entries. It has no later ones, though a rival's may look so: its terms can be used again.
   */
  private void serveSetAside(
      @Nullable Replica replica, long index, Consumer<ByteBuffer> reply, Runnable otherwise) {
    Assignment assignment = replica == null ? null : replica.assignment();
    if (assignment == null || index > assignment.recovery().lastIndex()) {
      otherwise.run();
      return;
    }
    long lastIndex = assignment.recovery().lastIndex();
    store.readSetAside(
        assignment.partitionId(),
        index,
        CHUNK_BYTES,
        found -> {
          List<Entry> entries =
              found.stream().filter(each -> each.term() > 0 && each.index() <= lastIndex).toList();
          if (!entries.isEmpty()) {
            reply.accept(encode(NO_BASE, index, entries));
          } else if (index <= assignment.recovery().commitIndex()
              && assignment.recovery().savedOffset() > 0) {
            offerCompacted(assignment, reply, otherwise);
          } else {
            otherwise.run();
          }
        });
  }

  /** Retained data has no terms. If the survivor's last saved message is there, so are the rest. */
  private void offerCompacted(
      Assignment assignment, Consumer<ByteBuffer> reply, Runnable otherwise) {
    store.readSetAsideAt(
        assignment.partitionId(),
        assignment.recovery().version(),
        assignment.recovery().savedOffset() - 1,
        1,
        found -> {
          if (!found.entries().isEmpty() && found.entries().getFirst().term() == 0) {
            reply.accept(ByteBuffer.allocate(COMPACTED_BYTES));
          } else {
            otherwise.run();
          }
        });
  }

  private static boolean hasRetainedData(Replica replica) {
    return replica.log().startOffset() < replica.log().base().offset();
  }

  private static boolean holdsCommitted(Replica replica, long index) {
    return !replica.isDeleted()
        && index > replica.log().baseIndex()
        && index <= replica.log().commitIndex();
  }

  /** The entries are copies, since they are written later. */
  private static Reply decode(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return new NoReplica();
    } else if (in.remaining() == COMPACTED_BYTES) {
      in.get();
      return new Compacted();
    }
    var base = new Base(RaftCodec.natural(in), RaftCodec.natural(in), RaftCodec.natural(in));
    long first = RaftCodec.natural(in);
    var copy = ByteBuffer.allocate(in.remaining()).put(in).flip();
    return new PeerCopy(base, RaftCodec.entries(first, copy));
  }

  private static ByteBuffer encode(Base base, long first, List<Entry> entries) {
    var out = ByteBuffer.allocate(32 + RaftCodec.encodedBytes(entries));
    out.putLong(base.index()).putLong(base.term()).putLong(base.offset()).putLong(first);
    return RaftCodec.encode(entries, out).flip();
  }
}
