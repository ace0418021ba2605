package dev.keelson.cluster.metadata;

import dev.keelson.cluster.metadata.Change.Copysets;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.Change.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that the controller is collecting for its next update. Lookups show the committed
 * metadata with these changes applied, so each request sees the effect of those before it.
 */
public final class MetadataDelta implements ValueFamily.Values {
  /** Keeps a delta well within one record batch, and quick for each node to apply. */
  private static final int LARGE_BYTES = 32 << 10;

  private final Metadata committed;
  private final long version;
  private final List<Change> changes = new ArrayList<>();

  // In these, a key that maps to null has been deleted.
  private final Map<String, @Nullable Topic> topicsByName = new HashMap<>();
  private final Map<UUID, @Nullable Topic> topicsById = new HashMap<>();
  private final Map<String, @Nullable ByteBuffer> values = new HashMap<>();

  private final Map<Integer, Node> nodes = new HashMap<>();
  private final Map<Long, Placement> placements = new HashMap<>();
  private final Map<Integer, Copysets> copysets = new HashMap<>();
  private final Map<Long, Receipt> receipts = new LinkedHashMap<>();
  private final Int2IntCounterMap addedPartitionsByNode = new Int2IntCounterMap(0);
  private FeatureLevel featureLevel;
  private long nextPartitionId;
  private long skippedPartitionIds;
  private long addedBytes;
  private boolean changesNodes;
  private boolean deletesTopics;
  private boolean movesPartitions;
  private boolean placesByHand;

  public MetadataDelta(Metadata committed, long version) {
    this.committed = committed;
    this.version = version;
    featureLevel = committed.featureLevel();
    nextPartitionId = committed.nextPartitionId();
  }

  public Metadata committed() {
    return committed;
  }

  public long version() {
    return version;
  }

  /** The first version that shows all that has been decided so far. */
  public long versionSoFar() {
    return changes.isEmpty() ? committed.version() : version;
  }

  public List<Change> changes() {
    return changes;
  }

  public boolean isLarge() {
    return addedBytes > LARGE_BYTES;
  }

  /** No less than the size of the metadata with these changes. */
  public long sizeBytes() {
    return committed.sizeBytes() + addedBytes;
  }

  /**
   * A node's room for replicas does not count. It changes with the node's load, and plans and
   * layouts do not depend on it: each move is fitted to the room as it starts.
   */
  public boolean changesNodes() {
    return changesNodes;
  }

  /** Whether a partition has been pinned, moved while pinned, or unpinned. */
  public boolean placesByHand() {
    return placesByHand;
  }

  public boolean deletesTopics() {
    return deletesTopics;
  }

  /**
   * Whether cached placement layouts are now stale. They keep track of new partitions that they
   * placed themselves, but not of any other change to nodes or placements.
   */
  public boolean invalidatesLayouts() {
    return changesNodes || deletesTopics || movesPartitions || placesByHand;
  }

  /** Records that a partition has been put on other nodes than its layout chose. */
  public void invalidateLayouts() {
    movesPartitions = true;
  }

  public FeatureLevel featureLevel() {
    return featureLevel;
  }

  /** In order of id, without those that have been removed. Each call builds a new list. */
  public List<Node> nodes() {
    var all = new TreeMap<>(nodes);
    committed.nodes().forEach(node -> all.putIfAbsent(node.id(), node));
    return all.values().stream().filter(node -> node.state() != Node.State.REMOVED).toList();
  }

  /** A node in any state, even removed. */
  public @Nullable Node node(int id) {
    Node node = nodes.getOrDefault(id, committed.node(id));
    return node != null ? node : committed.removedNode(id);
  }

  public @Nullable Topic topic(String name) {
    return topicsByName.getOrDefault(name, committed.topic(name));
  }

  public @Nullable Topic topic(UUID id) {
    return Topic.unlessHidden(topicEvenIfHidden(id));
  }

  public @Nullable Topic topicEvenIfHidden(UUID id) {
    return topicsById.getOrDefault(id, committed.topicEvenIfHidden(id));
  }

  public @Nullable Placement placement(long partitionId) {
    Topic topic = committed.ownerOf(partitionId);
    boolean deleted = topic != null && topicEvenIfHidden(topic.id()) == null;
    return deleted ? null : placements.getOrDefault(partitionId, committed.placement(partitionId));
  }

  /**
   * As {@link Metadata#partitionsOn}. The partitions of topics that this delta deletes still count.
   */
  public int partitionsOn(int node) {
    return committed.partitionsOn(node) + addedPartitionsByNode.get(node);
  }

  @Override
  public @Nullable ByteBuffer value(String key) {
    ByteBuffer value = values.getOrDefault(key, committed.value(key));
    return value == null ? null : value.asReadOnlyBuffer();
  }

  public boolean hasValue(String key) {
    return values.getOrDefault(key, committed.value(key)) != null;
  }

  public @Nullable Copysets copysets(int replicas) {
    return copysets.getOrDefault(replicas, committed.copysets(replicas));
  }

  public @Nullable Receipt receipt(long request) {
    return receipts.getOrDefault(request, committed.receipt(request));
  }

  /** The receipts that are kept of the commands that were decided after that version. */
  public List<Receipt> receiptsAfter(long earlier) {
    var found = new ArrayList<>(receipts.values());
    for (Receipt receipt : committed.newestReceipts()) {
      if (receipt.version() <= earlier) {
        break;
      }
      found.add(receipt);
    }
    return found;
  }

  public long nextPartitionId() {
    return nextPartitionId;
  }

  public void skipPartitionIdsBelow(long id) {
    skippedPartitionIds += Math.max(0, id - nextPartitionId);
    nextPartitionId = Math.max(nextPartitionId, id);
  }

  /** With the controller's, and those of the topics that this delta deletes. */
  public long partitionCount() {
    return nextPartitionId - skippedPartitionIds - committed.deletedPartitions();
  }

  public void add(Change change) {
    changes.add(change);
    switch (change) {
      case Change.NodePut(Node node) -> {
        Node known = node(node.id());
        nodes.put(node.id(), node);
        changesNodes |= known == null || !known.withMaxReplicas(node.maxReplicas()).equals(node);
      }
      case Change.TopicPut(Topic topic) -> {
        if (!topic.isHidden()) {
          topicsByName.put(topic.name(), topic);
        } else if (topic(topic.id()) != null) {
          topicsByName.put(topic.name(), null);
        }
        topicsById.put(topic.id(), topic);
        addedBytes +=
            Metadata.sizeBytesOfTopic(topic.name(), topic.settings()) + 4L * topic.partitions();
      }
      case Change.TopicDeleted(UUID id) -> {
        Topic topic = topic(id);
        if (topic != null) {
          topicsByName.put(topic.name(), null);
        }
        topicsById.put(id, null);
        deletesTopics = true;
      }
      case Change.Placed(Placement placement) -> {
        Placement before = placement(placement.partitionId());
        if (before != null) {
          before.allSlots().forEach(slot -> addedPartitionsByNode.decrementAndGet(slot.node()));
        }
        placement.allSlots().forEach(slot -> addedPartitionsByNode.incrementAndGet(slot.node()));
        placements.put(placement.partitionId(), placement);
        movesPartitions |= placement.partitionId() < nextPartitionId;
        placesByHand |= placement.pinned() || (before != null && before.pinned());
        nextPartitionId = Math.max(nextPartitionId, placement.partitionId() + 1);
        addedBytes += Metadata.sizeBytesOfPartition(placement.slots().size());
      }
      case Change.ValuePut(String key, ByteBuffer value) -> {
        values.put(key, value);
        addedBytes += Metadata.sizeBytesOfValue(key, value);
      }
      case Change.ValueDeleted(String key) -> values.put(key, null);
      case Copysets table -> copysets.put(table.replicas(), table);
      case FeatureLevel level -> featureLevel = level;
      case Change.Prepared _ -> {} // The level rises only once that has committed.
      case Receipt receipt -> {
        receipts.put(receipt.request(), receipt);
        addedBytes += receipt.verdicts().size();
      }
      case Change.CleanupGranted(_, var partitionIds) -> addedBytes += 4L * partitionIds.size();
      case Change.CleanupEnded(_, var partitionIds) -> addedBytes += 4L * partitionIds.size();
      case Change.PendingDeletion _,
          Change.Checkpointed _ -> {} // A name is free only once that has committed.
    }
  }
}
