package dev.keelson.cluster.placement;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Rebalance.Move;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The topics of groups, of transactions and of MQTT have five replicas where the nodes and racks
 * allow, as the controller has, and otherwise three. Every client depends on them, whatever its
 * streams. With five, no two nodes can stall them, even two that fail together, which no spare can
 * make up for. See journal/no-shared-fate.md.
 */
public final class CoordinatorReplicas {
  private static final List<String> TOPICS = List.of(Topic.GROUPS, Topic.TRANSACTIONS, Topic.MQTT);

  private CoordinatorReplicas() {}

  /**
   * The replicas that a topic is made with. Only nodes that are up count, or five might have no
   * majority. {@link #plan} adds the others later.
   */
  public static OptionalInt forNew(NewTopic topic, Metadata metadata, IntPredicate isUp) {
    return topic.replicas() == NewTopic.DEFAULT_REPLICAS
            && topic.settings().internal()
            && TOPICS.contains(topic.name())
        ? wanted(metadata, isUp)
        : OptionalInt.empty();
  }

  /** Three or five, for the active nodes that count. Empty if there is no such rule yet. */
  private static OptionalInt wanted(Metadata metadata, IntPredicate counts) {
    List<Integer> active =
        Placer.active(metadata).stream().map(Node::id).filter(counts::test).toList();
    if (metadata.isMigrating() || active.size() < ControllerReplicas.FEWEST) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        ControllerReplicas.suitFive(active, new Racks(metadata.nodes()))
            ? ControllerReplicas.MOST
            : ControllerReplicas.FEWEST);
  }

  /** Whether the controller sets the number of this partition's replicas. */
  static boolean isResizable(Placement placement, Metadata metadata) {
    Topic topic = metadata.topicOf(placement.partitionId());
    return !placement.pinned()
        && topic != null
        && topic.settings().internal()
        && TOPICS.stream().anyMatch(topic.name()::startsWith); // A displaced topic has a suffix.
  }

  /**
   * The moves that add or drop replicas, and that can be made now. {@link Rebalance} later puts the
   * partitions on copysets.
   */
  public static List<Move> plan(Metadata metadata, IntPredicate isUp, IntPredicate keepsUp) {
    int count = wanted(metadata, _ -> true).orElse(0);
    var moves = new ArrayList<Move>();
    var added = new Int2IntCounterMap(0);
    for (Placement now : count == 0 ? List.<Placement>of() : ofOtherSize(count, metadata)) {
      List<Integer> current = now.replicas();
      List<Integer> candidates =
          Placer.active(metadata).stream()
              .map(Node::id)
              .filter(id -> current.contains(id) ? isUp.test(id) : keepsUp.test(id))
              .sorted(
                  Comparator.comparing((Integer id) -> !current.contains(id))
                      .thenComparing(id -> !keepsUp.test(id))
                      .thenComparingInt(current::indexOf)
                      .thenComparingInt(id -> metadata.partitionsOn(id) + added.get(id)))
              .toList();
      long up = current.stream().filter(isUp::test).count();
      boolean canEndItsMove = now.isMoving() && up == current.size();
      if (candidates.size() >= count && up > current.size() / 2 && !canEndItsMove) {
        List<Integer> to = new Racks(metadata.nodes()).spread(candidates, count);
        to.stream().filter(id -> !current.contains(id)).forEach(added::incrementAndGet);
        moves.add(new Move(now, to));
      }
    }
    return moves;
  }

  private static List<Placement> ofOtherSize(int count, Metadata metadata) {
    return TOPICS.stream()
        .flatMap(
            name ->
                Stream.concat(
                    Stream.ofNullable(metadata.topic(name)), metadata.displacedFrom(name).stream()))
        .flatMap(topic -> topic.partitionIds().stream())
        .map(metadata::placement)
        .filter(Objects::nonNull)
        .filter(each -> each.slots().size() != count && isResizable(each, metadata))
        .toList();
  }
}
