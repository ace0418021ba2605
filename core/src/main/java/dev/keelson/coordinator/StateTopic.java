package dev.keelson.coordinator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.partition.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The internal topic that holds the state of one kind of coordinator. It is created on first use.
 * Any loop may call, unless a method says otherwise.
 */
public final class StateTopic {
  /** Short segments are compacted soon, so that a new leader has little to load. */
  public static final TopicSettings COMPACTED =
      new TopicSettings(-1, -1, Partitions.MAX_BATCH_BYTES, true)
          .with(
              List.of(
                  SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
                  SettingEdit.set(TopicSetting.SEGMENT_BYTES, 2 << 20),
                  SettingEdit.set(TopicSetting.DELETE_RETENTION_MS, 600_000)));

  private static final int MAX_WAITING = 10_000;

  private final Cluster cluster;
  private final String name;
  private final TopicSettings settings;
  private final IntSupplier partitionsIfNew;
  private final List<Runnable> awaitingCreation = new ArrayList<>();

  public StateTopic(
      Cluster cluster, String name, TopicSettings settings, IntSupplier partitionsIfNew) {
    this.cluster = cluster;
    this.name = name;
    this.settings = settings;
    this.partitionsIfNew = partitionsIfNew;
  }

  /**
   * Creates the topic if need be, and calls back whether or not that worked. Only for the control
   * loop.
   */
  public void prepare(Runnable done) {
    if (cluster.metadata().topic(name) != null || awaitingCreation.size() >= MAX_WAITING) {
      done.run();
      return;
    }
    awaitingCreation.add(done);
    if (awaitingCreation.size() == 1) {
      var topic =
          new NewTopic(name, partitionsIfNew.getAsInt(), NewTopic.DEFAULT_REPLICAS, settings);
      cluster.submit(
          Actor.KEELSON,
          new Command.CreateTopics(List.of(topic)),
          _ -> {
            List<Runnable> waiting = List.copyOf(awaitingCreation);
            awaitingCreation.clear();
            waiting.forEach(Runnable::run);
          });
    }
  }

  /** There are none before {@link #prepare} has worked, or if a stream has the topic's name. */
  public List<Long> partitionIds() {
    Topic topic = cluster.metadata().topic(name);
    return topic == null || !topic.settings().internal() ? List.of() : topic.partitionIds();
  }

  /** The partition of a key with this hash, or -1 while there is none. */
  public long partitionOf(long hash) {
    List<Long> all = partitionIds();
    return all.isEmpty() ? -1 : all.get(Math.floorMod(hash, all.size()));
  }

  /** Where requests are best sent: to the coordinator, or else here, to be forwarded. */
  public @Nullable Node nodeFor(long partitionId) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    return leader == null
        ? null
        : cluster.metadata().node(cluster.isUp(leader.node()) ? leader.node() : cluster.self());
  }

  /**
   * Among how many partitions a node's memory for this topic is divided. A node may come to lead
   * every partition of which it has a replica. A partition goes by the most crowded of its nodes,
   * so its room does not change with its leader.
   *
   * <p>Five replicas leave the room that three would have, if those were spread evenly. A node then
   * leads more than it has room for only if most others cannot lead, and the excess comes out of
   * the memory that it lends to clients.
   */
  public static int sharersOf(long partitionId, Metadata metadata) {
    Topic topic = metadata.topicOf(partitionId);
    List<List<Integer>> all =
        topic == null
            ? List.of()
            : topic.partitionIds().stream().map(id -> nodesOf(id, metadata)).toList();
    Map<Integer, Long> held =
        all.stream().flatMap(List::stream).collect(groupingBy(node -> node, counting()));
    if (all.stream().anyMatch(nodes -> nodes.size() > Placer.USUAL_REPLICAS)) {
      return Math.ceilDiv(Placer.USUAL_REPLICAS * all.size(), held.size());
    }
    return nodesOf(partitionId, metadata).stream()
        .mapToInt(node -> held.getOrDefault(node, 1L).intValue())
        .max()
        .orElse(1);
  }

  private static List<Integer> nodesOf(long partitionId, Metadata metadata) {
    Placement placement = metadata.placement(partitionId);
    return placement == null ? List.of() : placement.replicas();
  }
}
