package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Pace;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.Rebuild;
import dev.keelson.store.Rebuild.Piece;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the retained data of compacted partitions from their other replicas, for a replica that
 * has been given a snapshot or has found damage. It needs no leader. A shard's copies take turns, a
 * piece at a time, at the {@link Pace} at which the node receives.
 *
 * <p>The survivor of a recovery may find that no replica has what it needs. It then salvages: it
 * copies what is sound in its own log, and asks for the rest out of the files that peers set aside.
 */
final class RetainedDataCopier {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedDataCopier.class);
  private static final int PIECE_BYTES = 128 << 10;
  private static final int MAX_PIECES_UNDER_WAY = 4;

  /** A commit may be waiting for the copy, so a peer whose disk has stopped is soon passed over. */
  private static final long FIRST_TIMEOUT_NANOS = Nanos.millis(400);

  private static final long LONGEST_TIMEOUT_NANOS = Nanos.seconds(3);
  private static final long RETRY_NANOS = Nanos.millis(200);
  private static final long THROTTLED_NANOS = Nanos.millis(2);
  private static final long UNKNOWN_HISTORY = -1;

  /** Some seconds, in which a peer that has just returned can set its log aside. */
  private static final int ROUNDS_BEFORE_PASSING_OVER = 20;

  /** What a peer is asked to read. The ordinal is sent. */
  private enum Source {
    REPLICA,
    SET_ASIDE,
    /** A record that compaction has taken from the files may be passed over. */
    SET_ASIDE_AS_COMPACTED
  }

  private record Request(long partitionId, long history, long offset, Source source) {}

  /** One rebuild. It stays with a peer for as long as that peer brings it further. */
  private static final class Copy {
    final Replica replica;
    final Rebuild rebuild;
    final IntConsumer done;
    int source;
    int failures;
    boolean salvages;

    List<Integer> peers = List.of();

    /** Since the last piece that the copy took from its own log. */
    int failuresOfThesePeers;

    int expectedBytes = PIECE_BYTES;
    long timeoutNanos = FIRST_TIMEOUT_NANOS;

    Copy(Replica replica, Rebuild rebuild, int source, IntConsumer done) {
      this.replica = replica;
      this.rebuild = rebuild;
      this.done = done;
      this.source = source;
    }
  }

  private final Loop loop;
  private final Store store;
  private final LoopLinks links;
  private final BatchCalls calls;
  private final LongFunction<@Nullable Replica> replicas;
  private final Pace pace;
  private final ArrayDeque<Copy> waiting = new ArrayDeque<>();
  private int underWay;
  private boolean throttled;

  RetainedDataCopier(
      Loop loop,
      Store store,
      LoopLinks links,
      BatchCalls calls,
      LongFunction<@Nullable Replica> replicas) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    this.calls = calls;
    this.replicas = replicas;
    this.pace = loop.loops().headroom().receiving;
    calls.respond(
        Service.RETAINED_DATA,
        in ->
            new Request(
                in.getLong(), in.getLong(), RaftCodec.natural(in), Source.values()[in.get()]),
        this::serve);
  }

  /** {@code done} is given the node that sent the last piece, or -1 if the copy was given up. */
  void copy(Replica replica, long damagedIndex, IntConsumer done) {
    Rebuild rebuild =
        replica.isDeleted()
            ? null
            : store.rebuild(replica.partitionId(), damagedIndex, BatchFilter.INSTANCE);
    if (rebuild == null) {
      done.accept(-1);
    } else {
      enqueue(new Copy(replica, rebuild, replica.leaderNode(), done));
    }
  }

  /** As {@link #copy}, for the messages between {@code fromOffset} and the start of the log. */
  void refill(Replica replica, int source, long fromOffset, long expectedBytes, IntConsumer done) {
    Rebuild rebuild =
        store.refill(replica.partitionId(), fromOffset, expectedBytes, BatchFilter.INSTANCE);
    if (rebuild == null) {
      done.accept(-1);
    } else {
      enqueue(new Copy(replica, rebuild, source, done));
    }
  }

  private void enqueue(Copy copy) {
    waiting.addLast(copy);
    drain();
  }

  private void drain() {
    while (!waiting.isEmpty() && underWay < MAX_PIECES_UNDER_WAY && !throttled) {
      if (pace.delayNanos(loop.nanos()) == 0) {
        ask(waiting.removeFirst());
      } else {
        throttled = true;
        loop.schedule(
            THROTTLED_NANOS,
            () -> {
              throttled = false;
              drain();
            });
      }
    }
  }

  private void ask(Copy copy) {
    Replica replica = copy.replica;
    long history = historyOf(replica);
    if (copy.rebuild.isOver()) {
      copy.done.accept(copy.rebuild.succeeded() ? copy.source : -1);
    } else if (copy.rebuild.isStale()) {
      copy.rebuild.abandon();
      copy.done.accept(-1);
    } else if (history == UNKNOWN_HISTORY
        || !replica.reachableCopies().contains(copy.source)
        || hasBetterSource(copy)) {
      tryAnotherPeer(copy);
    } else {
      underWay++;
      if (copy.salvages) {
        calls.takeRoom(Partitions.MAX_BATCH_BYTES, room -> salvage(copy, history, room));
      } else {
        call(copy, history, null);
      }
    }
  }

  private void salvage(Copy copy, long history, BatchCalls.Room room) {
    long offset = copy.rebuild.nextOffset();
    copy.replica
        .log()
        .readPiece(
            offset,
            PIECE_BYTES,
            own -> {
              if (!own.payloads().isEmpty()) {
                copy.failuresOfThesePeers = 0;
                onReply(copy, offset, own, room::release);
              } else {
                room.release();
                call(copy, history, own.marks());
              }
            });
  }

  /** With the marks of the log that it salvages, it asks for the files that were set aside. */
  @SuppressWarnings("EnumOrdinal") // See Source.
  private void call(Copy copy, long history, @Nullable CleanerMarks salvaged) {
    long offset = copy.rebuild.nextOffset();
    var request = ByteBuffer.allocate(25).putLong(copy.replica.partitionId());
    boolean isOnNoDisk = copy.failuresOfThesePeers > ROUNDS_BEFORE_PASSING_OVER * copy.peers.size();
    Source files = isOnNoDisk ? Source.SET_ASIDE_AS_COMPACTED : Source.SET_ASIDE;
    Source source = salvaged == null ? Source.REPLICA : files;
    request.putLong(history).putLong(offset).put((byte) source.ordinal());
    calls.call(
        copy.source,
        Service.RETAINED_DATA,
        request.flip(),
        copy.expectedBytes,
        copy.timeoutNanos,
        RetainedDataCopier::decode,
        (reply, room) -> {
          Piece piece = reply == null ? null : reply.orElse(null);
          // A file that was compacted less far may have a value whose tombstone is gone here.
          boolean fits =
              piece == null || salvaged == null || salvaged.join(piece.marks()).areSafe();
          if (piece != null && fits && source == Source.SET_ASIDE_AS_COMPACTED) {
            warnIfPassedOver(copy, piece);
          }
          onReply(copy, offset, fits ? piece : null, room::release);
        });
  }

  private static void warnIfPassedOver(Copy copy, Piece piece) {
    if (!piece.payloads().isEmpty() && !BatchFilter.isWhole(piece.payloads().getFirst())) {
      LOG.warn(
          "partition {} passes over a damaged message at offset {}, which node {} had compacted"
              + " away. Its key may have no value now, and a later one in STREAM.returned.",
          copy.replica.partitionId(),
          copy.rebuild.nextOffset(),
          copy.source);
    }
  }

  private void onReply(Copy copy, long offset, @Nullable Piece piece, Runnable releaseRoom) {
    Runnable next =
        () -> {
          releaseRoom.run();
          underWay--;
          if (copy.rebuild.isOver() || copy.rebuild.nextOffset() != offset) {
            copy.failures = 0;
            waiting.addLast(copy);
          } else {
            tryAnotherPeer(copy);
          }
          drain();
        };
    if (piece == null) {
      copy.expectedBytes = PIECE_BYTES; // So that the next call for a long one measures the link.
      next.run();
    } else {
      pace.spend(encodedBytes(piece), loop.nanos());
      copy.expectedBytes = Math.max(PIECE_BYTES, encodedBytes(piece));
      copy.rebuild.add(piece, releaseRoom, next);
    }
  }

  private void tryAnotherPeer(Copy copy) {
    List<Integer> peers = copy.replica.reachableCopies();
    if (!peers.isEmpty()) {
      copy.source = peers.get((peers.indexOf(copy.source) + 1) % peers.size());
    }
    boolean allHaveFailed = ++copy.failures >= peers.size();
    // The peers' replicas and their files take turns, a round of the peers each.
    copy.salvages = maySalvage(copy.replica) && copy.failures / Math.max(1, peers.size()) % 2 == 1;
    if (!peers.equals(copy.peers)) {
      copy.peers = peers;
      copy.failuresOfThesePeers = 0;
    }
    copy.failuresOfThesePeers++;
    if (allHaveFailed) {
      // They may all be slow.
      copy.timeoutNanos = Math.min(copy.timeoutNanos + FIRST_TIMEOUT_NANOS, LONGEST_TIMEOUT_NANOS);
    }
    loop.schedule(allHaveFailed ? RETRY_NANOS : 0, () -> enqueue(copy));
  }

  /** A recovery from below feature level 4 has no saved offset. */
  private static boolean maySalvage(Replica replica) {
    return recoveryOf(replica).savedOffset() > 0 && !replica.log().lacksRetainedData();
  }

  private static RecoveryPoint recoveryOf(Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment == null ? RecoveryPoint.NONE : assignment.recovery();
  }

  /** Whether the source's disk has stalled, while another peer's has not. */
  private boolean hasBetterSource(Copy copy) {
    List<Integer> peers = copy.replica.reachableCopies();
    return copy.failures < peers.size()
        && hasStalledDisk(copy.source)
        && !peers.stream().allMatch(this::hasStalledDisk);
  }

  private boolean hasStalledDisk(int peer) {
    DiskReport disk = links.diskOf(peer);
    return disk == null || disk.pendingNanos() > FIRST_TIMEOUT_NANOS;
  }

  /**
   * An operator's recovery can give the same offsets to other messages, and a piece has no terms
   * that would show it. So only replicas from after the same recovery copy from each other.
   */
  private static long historyOf(Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment == null
            || replica.isFenced()
            || replica.log().generation() < assignment.recovery().version()
        ? UNKNOWN_HISTORY
        : assignment.recovery().version();
  }

  private void serve(Request request, Consumer<ByteBuffer> reply) {
    Replica replica = replicas.apply(request.partitionId);
    if (replica == null || historyOf(replica) != request.history) {
      reply.accept(ByteBuffer.allocate(0));
    } else if (request.source != Source.REPLICA) {
      RecoveryPoint point = recoveryOf(replica);
      store.readSetAsideAt(
          request.partitionId,
          point.version(),
          request.offset,
          PIECE_BYTES,
          found -> reply.accept(encode(pieceOf(found, request, point.savedOffset()))));
    } else if (replica.lacksHistory()) {
      reply.accept(ByteBuffer.allocate(0)); // The caller would take its start for retention's.
    } else {
      replica.log().readPiece(request.offset, PIECE_BYTES, piece -> reply.accept(encode(piece)));
    }
  }

  /**
   * The batches from the offset on, as far as compaction has taken nothing from them. A record that
   * is missing may have been replaced only by one that the recovery gave up, so the survivor keeps
   * its own copy wherever it can read that.
   *
   * <p>If no disk has it, the survivor passes over it, an offset at a time. Its key has a later
   * value either way: in the stream, or among the messages that are returned.
   */
  private static Piece pieceOf(Store.SetAside found, Request request, long savedOffset) {
    long offset = request.offset;
    var payloads = new ArrayList<ByteBuffer>();
    long next = offset;
    for (Entry entry : found.entries()) {
      if (entry.records() > 0) {
        ByteBuffer payload = entry.payload();
        boolean mayPassOver = request.source == Source.SET_ASIDE_AS_COMPACTED && next == offset;
        if (mayPassOver && Payload.baseOffset(payload) > offset && offset < savedOffset) {
          payloads.add(BatchFilter.INSTANCE.placeholder(offset + 1));
          break;
        } else if (Payload.baseOffset(payload) != next
            || !(mayPassOver || BatchFilter.isWhole(payload))
            || next + Payload.records(payload) > savedOffset) {
          break;
        }
        payloads.add(payload);
        next += Payload.records(payload);
      }
    }
    return new Piece(
        offset, new CleanerMarks(Math.max(offset, found.cleanedOffset()), 0), payloads);
  }

  private static int encodedBytes(Piece piece) {
    return 24 + piece.payloads().stream().mapToInt(payload -> 4 + payload.remaining()).sum();
  }

  private static ByteBuffer encode(Piece piece) {
    var out = ByteBuffer.allocate(encodedBytes(piece)).putLong(piece.startOffset());
    out.putLong(piece.marks().cleanedOffset()).putLong(piece.marks().purgedOffset());
    piece.payloads().forEach(payload -> out.putInt(payload.remaining()).put(payload.duplicate()));
    return out.flip();
  }

  /** Empty if the peer has no such replica. The payloads are copies, as they are written later. */
  private static Optional<Piece> decode(ByteBuffer reply) {
    if (!reply.hasRemaining()) {
      return Optional.empty();
    }
    var in = ByteBuffer.allocate(reply.remaining()).put(reply).flip();
    long startOffset = RaftCodec.natural(in);
    var marks = new CleanerMarks(RaftCodec.natural(in), RaftCodec.natural(in));
    var payloads = new ArrayList<ByteBuffer>();
    while (in.hasRemaining()) {
      payloads.add(RaftCodec.sized(in));
      Payload.requireValid(payloads.getLast());
    }
    return Optional.of(new Piece(startOffset, marks, payloads));
  }
}
