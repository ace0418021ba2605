package dev.keelson.partition.produce;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.produce.ProducerRoom.Purpose;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Room for the producers that a replica brings when it moves to another node. Its leader asks that
 * node first, and the move waits until the node has set the room aside. This is one shard's part,
 * for both ends.
 */
public final class MovingProducers {
  // How long a leader goes by an answer.
  private static final long NO_NANOS = Nanos.millis(500);
  private static final long YES_NANOS = Nanos.seconds(10);

  /** An answer that comes later is lost, so this is far more than a round trip on a slow link. */
  private static final long TIMEOUT_NANOS = Nanos.seconds(5);

  private record Newcomer(long partitionId, long member) {}

  private record Request(Newcomer newcomer, long producers, boolean isRepair) {
    ByteBuffer encode() {
      var out = ByteBuffer.allocate(3 * Long.BYTES + 1);
      out.putLong(newcomer.partitionId).putLong(newcomer.member).putLong(producers);
      return out.put((byte) (isRepair ? 1 : 0)).flip();
    }

    static Request decode(ByteBuffer in) {
      var newcomer = new Newcomer(in.getLong(), in.getLong());
      long producers = Math.min(RaftCodec.natural(in), Integer.MAX_VALUE);
      return new Request(newcomer, producers, in.get() != 0);
    }
  }

  private record Answer(boolean hasRoom, long untilNanos) {}

  private final Loop loop;
  private final LoopLinks links;
  private final ProducerRoom room;
  private final LongFunction<@Nullable Replica> byPartition;

  /** To the leaders here. One that has yet to come counts as a no. */
  private final Map<Newcomer, Answer> answers = new HashMap<>();

  /** For the newcomers here. */
  private final Map<Replica, Long> reserved = new LinkedHashMap<>();

  MovingProducers(
      Loop loop, LoopLinks links, ProducerRoom room, LongFunction<@Nullable Replica> byPartition) {
    this.loop = loop;
    this.links = links;
    this.room = room;
    this.byPartition = byPartition;
    links.rpc().respond(Service.MOVING_PRODUCERS, Request::decode, this::respond);
  }

  /**
   * Whether the leader may add this member. If not, it must ask again.
   *
   * @param isRepair whether the partition lacks a replica until the member has joined
   */
  public boolean fitOn(Replica leader, long member, boolean isRepair) {
    int node = nodeOf(member);
    int producers = leader.state().producers().count();
    if (producers == 0) {
      return true;
    }
    var newcomer = new Newcomer(leader.partitionId(), member);
    if (links.isUp(node) && !answers.containsKey(newcomer)) {
      answers.put(newcomer, new Answer(false, loop.nanos() + TIMEOUT_NANOS));
      links
          .rpc()
          .call(
              node,
              Service.MOVING_PRODUCERS,
              new Request(newcomer, producers, isRepair).encode(),
              TIMEOUT_NANOS,
              in -> in.get() != 0,
              hasRoom -> note(newcomer, Boolean.TRUE.equals(hasRoom)));
    }
    Answer answer = answers.get(newcomer);
    return answer != null && answer.hasRoom && answers.remove(newcomer, answer);
  }

  private void note(Newcomer newcomer, boolean hasRoom) {
    answers.put(newcomer, new Answer(hasRoom, loop.nanos() + (hasRoom ? YES_NANOS : NO_NANOS)));
  }

  private void respond(int from, Request request, Consumer<ByteBuffer> reply) {
    Replica replica = byPartition.apply(request.newcomer.partitionId);
    if (replica != null
        && replica.member() == request.newcomer.member
        && !reserved.containsKey(replica)) {
      // What the replica holds from an earlier try is counted already, and will be replaced.
      long more = Math.max(0, request.producers - replica.state().producers().count());
      Purpose purpose =
          RememberedProducers.isSpareOn(links.self(), replica)
              ? Purpose.SPARE
              : request.isRepair ? Purpose.REPAIR : Purpose.MOVE;
      if (more == 0 || room.reserve(more, purpose, loop.nanos())) {
        reserved.put(replica, more);
      }
    }
    boolean hasRoom = replica != null && reserved.containsKey(replica);
    reply.accept(ByteBuffer.allocate(1).put(0, (byte) (hasRoom ? 1 : 0)));
  }

  void tick() {
    if (!answers.isEmpty()) {
      answers.values().removeIf(answer -> loop.nanos() >= answer.untilNanos);
    }
  }

  boolean holdsRoom() {
    return !reserved.isEmpty();
  }

  /** The shard has counted its producers, and so all those of a newcomer that has its vote. */
  void onCounted() {
    for (var each = reserved.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      Replica replica = entry.getKey();
      if (replica.isDeleted() || replica.raft().membership().voters().contains(replica.member())) {
        room.release(entry.getValue());
        each.remove();
      }
    }
  }
}
