package dev.keelson.cluster;

import dev.keelson.cluster.Change.Copysets;
import dev.keelson.cluster.Change.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The next delta while it is being decided: the committed metadata, seen through its changes. */
final class Draft {
  /** Keeps a delta well within one batch, and short work for each node that applies it. */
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
  private final Map<Long, Receipt> receipts = new HashMap<>();
  private final Int2IntCounterMap addedStreamsByNode = new Int2IntCounterMap(0);
  private long nextStream;
  private long addedBytes;
  private boolean changesNodes;
  private boolean deletesTopics;
  private boolean movesStreams;

  Draft(Metadata committed, long version) {
    this.committed = committed;
    this.version = version;
    nextStream = committed.nextStream();
  }

  Metadata committed() {
    return committed;
  }

  long version() {
    return version;
  }

  /** The first version that shows all that has been decided so far. */
  long versionSoFar() {
    return changes.isEmpty() ? committed.version() : version;
  }

  List<Change> changes() {
    return changes;
  }

  boolean isLarge() {
    return addedBytes > LARGE_BYTES;
  }

  /** No less than the size of the metadata with these changes. */
  long sizeBytes() {
    return committed.sizeBytes() + addedBytes;
  }

  boolean changesNodes() {
    return changesNodes;
  }

  boolean deletesTopics() {
    return deletesTopics;
  }

  /** Whether it does anything to nodes or placements but add streams. */
  boolean upsetsLayouts() {
    return changesNodes || deletesTopics || movesStreams;
  }

  /** A stream has been put on other nodes than its layout chose. */
  void upsetLayouts() {
    movesStreams = true;
  }

  /** A node in any state, even removed. */
  @Nullable Node node(int id) {
    Node node = nodes.getOrDefault(id, committed.node(id));
    return node != null ? node : committed.removedNode(id);
  }

  @Nullable Topic topic(String name) {
    return topicsByName.getOrDefault(name, committed.topic(name));
  }

  @Nullable Topic topic(UUID id) {
    return topicsById.getOrDefault(id, committed.topic(id));
  }

  @Nullable Placement placement(long stream) {
    Topic topic = committed.topicOf(stream);
    boolean deleted = topic != null && topic(topic.id()) == null;
    return deleted ? null : placements.getOrDefault(stream, committed.placement(stream));
  }

  /** As {@link Metadata#streamsOn}. The streams of topics that this draft deletes still count. */
  int streamsOn(int node) {
    return committed.streamsOn(node) + addedStreamsByNode.get(node);
  }

  boolean hasValue(String key) {
    return values.getOrDefault(key, committed.value(key)) != null;
  }

  @Nullable Copysets copysets(int replicas) {
    return copysets.getOrDefault(replicas, committed.copysets(replicas));
  }

  @Nullable Receipt receipt(long request) {
    return receipts.getOrDefault(request, committed.receipt(request));
  }

  long nextStream() {
    return nextStream;
  }

  void add(Change change) {
    changes.add(change);
    switch (change) {
      case Change.NodePut(Node node) -> {
        nodes.put(node.id(), node);
        changesNodes = true;
      }
      case Change.TopicPut(Topic topic) -> {
        topicsByName.put(topic.name(), topic);
        topicsById.put(topic.id(), topic);
        addedBytes += Metadata.sizeBytesOfTopic(topic.name()) + 4L * topic.partitions();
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
        Placement before = placement(placement.stream());
        if (before != null) {
          before.holders().forEach(seat -> addedStreamsByNode.decrementAndGet(seat.node()));
        }
        placement.holders().forEach(seat -> addedStreamsByNode.incrementAndGet(seat.node()));
        placements.put(placement.stream(), placement);
        movesStreams |= placement.stream() < nextStream;
        nextStream = Math.max(nextStream, placement.stream() + 1);
        addedBytes += Metadata.sizeBytesOfStream(placement.seats().size());
      }
      case Change.ValuePut(String key, ByteBuffer value) -> {
        values.put(key, value);
        addedBytes += Metadata.sizeBytesOfValue(key, value);
      }
      case Change.ValueDeleted(String key) -> values.put(key, null);
      case Copysets table -> copysets.put(table.replicas(), table);
      case Receipt receipt -> {
        receipts.put(receipt.request(), receipt);
        addedBytes += receipt.verdicts().size();
      }
      case Change.Remnant _, Change.Saved _ -> {} // A name is free only once that has committed.
    }
  }
}
