package dev.keelson.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Node.State;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.placement.Rebalance.Move;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each node within the number of replicas that it has said it can run, counting those that
 * one delta adds. {@link Layout} aims at even load and knows nothing of these limits. Where it
 * chooses a node that is full, this class substitutes another.
 */
public final class Capacity {
  private final MetadataDelta delta;
  private final IntPredicate isAvailable;
  private final int usablePercent;
  private final int displaced;
  private final FreedRoom freed;

  /** Replicas that {@link #reserve} has promised, and that are not in the delta yet. */
  private final Int2IntCounterMap reserved = new Int2IntCounterMap(0);

  /** {@code isAvailable} tells which nodes to prefer as substitutes. */
  public Capacity(MetadataDelta delta, IntPredicate isAvailable) {
    this(delta, isAvailable, 100, 0, new FreedRoom());
  }

  /** New replicas may fill only that share of each node, beside this much more metadata. */
  public Capacity(
      MetadataDelta delta,
      IntPredicate isAvailable,
      int usablePercent,
      long addedBytes,
      FreedRoom freed) {
    this.freed = freed;
    displaced = Room.replicasDisplacedBy(delta.sizeBytes() + addedBytes - freed.metadataBytes());
    this.usablePercent = usablePercent;
    this.delta = delta;
    this.isAvailable = isAvailable;
  }

  /**
   * Whether that many more partitions fit, beside the replicas that have yet to leave draining
   * nodes. A node holds at most one replica of a partition, however much room it has.
   */
  public boolean fitsNewPartitions(long count, int replicas) {
    long usable = 0;
    long spare = 0;
    for (Node node : nodes()) {
      if (node.state() == State.DRAINING) {
        spare -= partitionsOn(node.id());
      } else {
        usable += Math.min(count, roomOn(node.id()));
        spare += roomOn(node.id());
      }
    }
    return Math.min(usable, spare) >= count * replicas;
  }

  /** Whether the other active nodes could hold every replica, as spread as their racks allow. */
  public boolean canDoWithout(int id) {
    List<Node> others =
        nodes().stream().filter(node -> node.id() != id && node.state() == State.ACTIVE).toList();
    var racks = new Racks(others);
    long wanted = 0;
    long mostInARack = 0;
    for (var shape : delta.committed().shapes().entrySet()) {
      int replicas = ControllerReplicas.fewestFor(shape.getKey(), delta.committed());
      wanted += (long) shape.getValue() * replicas;
      mostInARack += (long) shape.getValue() * racks.mostInOneRack(replicas);
    }
    for (Node node : nodes()) {
      long added = (long) partitionsOn(node.id()) - delta.committed().partitionsOn(node.id());
      wanted += added;
      mostInARack += Math.max(0, added);
    }
    long room = 0;
    var roomByRack = new TreeMap<String, Long>();
    for (Node node : others) {
      long its = Math.min(node.maxReplicas() - displaced, delta.partitionCount());
      if (node.rack().isEmpty()) {
        room += its;
      } else {
        roomByRack.merge(node.rack(), its, Long::sum);
      }
    }
    for (long inRack : roomByRack.values()) {
      room += Math.min(inRack, mostInARack);
    }
    return room >= wanted;
  }

  /**
   * Takes room for a new partition, on those nodes or on substitutes. Null if there is none. The
   * rebuild of a node that is away may have filled its rack. That node is then the last resort, so
   * long as a majority are on others.
   */
  public @Nullable List<Integer> reserve(List<Integer> chosen) {
    List<Integer> nodes = withSubstitutes(chosen, this::hasRoomOn, State.ACTIVE::equals);
    if (nodes == null) {
      nodes = withSubstitutes(chosen, this::hasRoomOn, state -> state != State.DRAINING);
      nodes =
          nodes != null && 2 * nodes.stream().filter(isAvailable::test).count() > nodes.size()
              ? nodes
              : null;
    }
    if (nodes != null) {
      nodes.forEach(reserved::incrementAndGet);
    }
    return nodes;
  }

  /**
   * The move as it can be made now, or null if it must wait for room. Only a partition that has to
   * leave a node goes to a substitute. The controller partition is never held up.
   */
  public @Nullable Move fit(Move move) {
    Placement from = move.from();
    IntPredicate hasRoom = node -> from.slotOf(node) != null || roomOn(node) > 0;
    if (from.partitionId() == Cluster.CONTROLLER_PARTITION
        || move.to().stream().allMatch(hasRoom::test)) {
      return move;
    }
    boolean mustLeave = from.replicas().stream().anyMatch(id -> node(id).state() != State.ACTIVE);
    List<Integer> to = mustLeave ? withSubstitutes(move.to(), hasRoom, State.ACTIVE::equals) : null;
    return to == null ? null : new Move(from, to);
  }

  /**
   * Replaces each full node, or returns null if one has no substitute. A substitute never adds a
   * second replica to a rack: it is better to refuse the request.
   */
  private @Nullable List<Integer> withSubstitutes(
      List<Integer> chosen, IntPredicate hasRoom, Predicate<State> mayBeIn) {
    var result = new ArrayList<>(chosen);
    for (int i = 0; i < result.size(); i++) {
      if (hasRoom.test(result.get(i))) {
        continue;
      }
      String rack = node(result.get(i)).rack();
      List<String> racks = result.stream().map(id -> node(id).rack()).toList();
      Node substitute =
          nodes().stream()
              .filter(node -> mayBeIn.test(node.state()) && !result.contains(node.id()))
              .filter(node -> hasRoom.test(node.id()))
              .filter(node -> node.rack().equals(rack) || !racks.contains(node.rack()))
              .max(
                  Comparator.comparing((Node node) -> isAvailable.test(node.id()))
                      .thenComparingInt(node -> roomOn(node.id())))
              .orElse(null);
      if (substitute == null) {
        return null;
      }
      result.set(i, substitute.id());
    }
    return List.copyOf(result);
  }

  public boolean hasRoomOn(int id) {
    return roomOn(id) > 0;
  }

  private int roomOn(int id) {
    int usable = (int) ((long) node(id).maxReplicas() * usablePercent / 100);
    return Math.max(0, usable - displaced - partitionsOn(id) - reserved.get(id));
  }

  private int partitionsOn(int id) {
    return delta.partitionsOn(id) - freed.replicasOn(id);
  }

  private List<Node> nodes() {
    return delta.committed().nodes().stream()
        .map(node -> node(node.id()))
        .filter(node -> node.state() != State.REMOVED)
        .toList();
  }

  private Node node(int id) {
    return requireNonNull(delta.node(id));
  }
}
