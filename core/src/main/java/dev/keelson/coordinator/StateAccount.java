package dev.keelson.coordinator;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The heap that a node's rooms for state share, since their full sizes add up to more than replicas
 * and producers leave. A room may grow only into what is free, and nothing that it holds is taken
 * from it. Only for the control loop.
 *
 * <p>A node may come to lead any partition of which it has a replica. So leaders tell their
 * followers how much they hold, and followers tell their leaders how much is free.
 */
public final class StateAccount {
  private static final int FIRST_WIRE_VERSION = 8;
  private static final int ROUNDS_BETWEEN_REPEATS = 20;

  /** Reports are rounded to this, so that they seldom change. */
  private static final long GRAIN_BYTES = 32 << 10;

  private record Held(long partitionId, long bytes) {}

  /** Its {@code freeBytes} is {@code Long.MAX_VALUE} if the node narrows no room. */
  private record Report(long freeBytes, List<Held> led) {
    ByteBuffer encode() {
      var out = new Encoder().number(freeBytes);
      return out.list(led, held -> out.bits(held.partitionId).number(held.bytes)).end().written();
    }

    static Report decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      return in.end(new Report(in.number(), in.list(() -> new Held(in.bits(), in.number()))));
    }
  }

  private final Peers peers;
  private final PeerRpc rpc;
  private final Cluster cluster;
  private final List<SharedRoom> rooms;
  private final Map<Long, Long> bytesByPartition = new HashMap<>();
  private final Map<Integer, Long> freeBytesByPeer = new HashMap<>();
  private Report sent = new Report(Long.MAX_VALUE, List.of());
  private long rounds;

  public StateAccount(Peers peers, Cluster cluster, List<SharedRoom> rooms) {
    this.peers = peers;
    this.rpc = peers.rpc();
    this.cluster = cluster;
    this.rooms = rooms;
    rpc.receive(Service.STATE_ACCOUNT, Report::decode, this::receive);
  }

  private void receive(int from, Report report) {
    freeBytesByPeer.put(from, report.freeBytes);
    report.led.forEach(held -> bytesByPartition.put(held.partitionId, held.bytes));
  }

  /**
   * The heap that new replicas and producers must leave. It lets each room grow by a third, so that
   * a crowd of producers does not stop the groups and sessions that there are.
   */
  public long keptBytes() {
    return rooms.stream().mapToLong(room -> room.claimBytes(heldBytes(room) * 4 / 3)).sum();
  }

  /** Sets the rooms' limits, given the heap that all other state leaves. Call it often. */
  public void divide(long bytes) {
    long freeBytes =
        bytes - rooms.stream().mapToLong(room -> room.claimBytes(heldBytes(room))).sum();
    var led = new ArrayList<Held>();
    var partners = new TreeSet<Integer>();
    for (SharedRoom room : rooms) {
      List<Long> partitionIds = room.partitionIds().get();
      room.parts()
          .get()
          .forEach(
              (partitionId, part) -> {
                long leastBytes = leastFreeBytes(replicasOf(partitionId), freeBytes);
                part.allow((double) leastBytes / (double) room.peakBytes());
                if (partitionIds.contains(partitionId)) {
                  led.add(new Held(partitionId, rounded(part.usedBytes())));
                }
              });
      partitionIds.stream().filter(this::isHere).map(this::replicasOf).forEach(partners::addAll);
    }
    led.forEach(held -> bytesByPartition.put(held.partitionId, held.bytes));
    boolean isAmple = rooms.stream().allMatch(room -> freeBytes >= room.peakBytes());
    tell(partners, new Report(isAmple ? Long.MAX_VALUE : rounded(freeBytes), led));
  }

  private long leastFreeBytes(List<Integer> nodes, long ownBytes) {
    return nodes.stream()
        .filter(peers::isUp)
        .mapToLong(node -> freeBytesByPeer.getOrDefault(node, ownBytes))
        .reduce(ownBytes, Math::min);
  }

  private void tell(Set<Integer> nodes, Report report) {
    if (++rounds % ROUNDS_BETWEEN_REPEATS == 0 || !report.equals(sent)) {
      sent = report;
      for (int node : nodes) {
        if (node != cluster.self()
            && peers.isUp(node)
            && peers.wireVersionWith(node) >= FIRST_WIRE_VERSION) {
          rpc.send(node, Service.STATE_ACCOUNT, report.encode());
        }
      }
    }
  }

  /** What the room would hold if this node led all that it can. */
  private long heldBytes(SharedRoom room) {
    Map<Long, RoomPart> parts = room.parts().get();
    return room.usedBytes()
        + room.partitionIds().get().stream()
            .filter(partitionId -> !parts.containsKey(partitionId) && isHere(partitionId))
            .mapToLong(partitionId -> bytesByPartition.getOrDefault(partitionId, 0L))
            .sum();
  }

  private boolean isHere(long partitionId) {
    return replicasOf(partitionId).contains(cluster.self());
  }

  private List<Integer> replicasOf(long partitionId) {
    Placement placement = partitionId < 0 ? null : cluster.metadata().placement(partitionId);
    return placement == null ? List.of() : placement.replicas();
  }

  private static long rounded(long bytes) {
    return Math.max(0, bytes - bytes % GRAIN_BYTES);
  }
}
