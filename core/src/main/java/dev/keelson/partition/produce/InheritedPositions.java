package dev.keelson.partition.produce;

import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where the producers of deleted partitions stood. A Kafka client keeps its sequence numbers when
 * its stream is made again, and a batch at such a position has had all its predecessors saved, so
 * the new partition can take it as its producer's first.
 *
 * <p>A node has the latest positions of its own replicas and its peers', in memory only. Without
 * one the client is told of a gap. This belongs to the control loop, and any loop may look.
 */
final class InheritedPositions {
  static final int MAX_KEPT = 10_000;

  /**
   * A producer's next batch.
   *
   * @param place see {@link dev.keelson.partition.ReplicaManager.Directory#placeOf}
   */
  record Position(long place, long key, short epoch, int sequence) {
    private static final int BYTES = 22;
  }

  private final Links links;
  private final Set<Position> known = ConcurrentHashMap.newKeySet();
  private final ArrayDeque<Position> oldestFirst = new ArrayDeque<>();

  InheritedPositions(Links links) {
    this.links = links;
    links
        .rpc()
        .receive(Service.INHERITED_POSITIONS, InheritedPositions::decode, (_, told) -> keep(told));
  }

  boolean contains(Position position) {
    return known.contains(position);
  }

  /** Keeps the positions, and tells the peers. */
  void spread(List<Position> positions) {
    keep(positions);
    var out = ByteBuffer.allocate(Position.BYTES * positions.size());
    for (Position each : positions) {
      out.putLong(each.place).putLong(each.key).putShort(each.epoch).putInt(each.sequence);
    }
    for (int peer : links.up()) {
      links.rpc().send(peer, Service.INHERITED_POSITIONS, out.clear());
    }
  }

  private void keep(List<Position> positions) {
    for (Position position : positions) {
      if (known.add(position)) {
        oldestFirst.addLast(position);
      }
      if (oldestFirst.size() > MAX_KEPT) {
        known.remove(oldestFirst.removeFirst());
      }
    }
  }

  private static List<Position> decode(ByteBuffer in) {
    var positions = new ArrayList<Position>();
    while (in.hasRemaining()) {
      positions.add(new Position(in.getLong(), in.getLong(), in.getShort(), in.getInt()));
    }
    return positions;
  }
}
