package dev.keelson.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cluster.Change.Copysets;
import dev.keelson.cluster.Change.Receipt;
import dev.keelson.stream.Assignment.Seat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the controller has decided, up to some version. It changes in place, on the loop; the
 * records that it hands out never change. Looking up a topic or a stream allocates nothing.
 */
public final class Metadata {
  private static final int MAX_RECEIPT_BYTES = 128 << 10;

  /** One that is forgotten, and is then started with its old folder, joins as a new node would. */
  static final int MAX_REMOVED_NODES = 4_096;

  private final long clusterId;
  private long version;
  private long nextStream;
  private long sizeBytes;
  private long lastRecoveryVersion;

  private final TreeMap<Integer, Node> nodes = new TreeMap<>();
  private final LinkedHashMap<Integer, Node> removedNodes = new LinkedHashMap<>();
  private final Map<String, Topic> topicsByName = new LinkedHashMap<>();
  private final Map<UUID, Topic> topicsById = new HashMap<>();
  private final Long2ObjectHashMap<Topic> topicsByStream = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Placement> placements = new Long2ObjectHashMap<>();
  private final Int2IntCounterMap replicasByNode = new Int2IntCounterMap(0);
  private final TreeMap<String, ByteBuffer> values = new TreeMap<>();
  private final Map<Integer, Copysets> copysets = new TreeMap<>();

  private final LinkedHashMap<Long, Receipt> receipts = new LinkedHashMap<>();
  private final Remnants remnants = new Remnants();
  private int receiptBytes;
  private long receiptsForgottenUpTo;

  Metadata(long clusterId, long nextStream, long receiptsForgottenUpTo) {
    this.clusterId = clusterId;
    this.nextStream = nextStream;
    this.receiptsForgottenUpTo = receiptsForgottenUpTo;
  }

  /** 0 until this node belongs to a cluster. */
  public long clusterId() {
    return clusterId;
  }

  /** Grows with every change, though not always by one. */
  public long version() {
    return version;
  }

  /** In order of id, without those that have been removed. */
  public Collection<Node> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public @Nullable Node node(int id) {
    return nodes.get(id);
  }

  /** In order of creation. */
  public Collection<Topic> topics() {
    return Collections.unmodifiableCollection(topicsByName.values());
  }

  public @Nullable Topic topic(String name) {
    return topicsByName.get(name);
  }

  public @Nullable Topic topic(UUID id) {
    return topicsById.get(id);
  }

  /** Null for a stream that does not exist, and for the controller's. */
  public @Nullable Topic topicOf(long stream) {
    return topicsByStream.get(stream);
  }

  public @Nullable Placement placement(long stream) {
    return placements.get(stream);
  }

  /** Of every stream, the controller's first. The list is made for each call. */
  public List<Placement> placements() {
    var all = new ArrayList<Placement>(placements.size());
    Placement controller = placements.get(Cluster.CONTROLLER_STREAM);
    if (controller != null) {
      all.add(controller);
    }
    for (Topic topic : topicsByName.values()) {
      for (long stream : topic.streams()) {
        all.add(placements.get(stream));
      }
    }
    return all;
  }

  /** Without the controller's. */
  public int streamCount() {
    return topicsByStream.size();
  }

  /** How many streams have a replica on the node, counting the controller's and those leaving. */
  public int streamsOn(int node) {
    return replicasByNode.get(node);
  }

  /** A read-only view of the value, or null. */
  public @Nullable ByteBuffer value(String key) {
    ByteBuffer value = values.get(key);
    return value == null ? null : value.asReadOnlyBuffer();
  }

  /** Read-only views of the values whose keys start with {@code prefix}. */
  public SortedMap<String, ByteBuffer> values(String prefix) {
    var found = new TreeMap<String, ByteBuffer>();
    for (var entry : values.tailMap(prefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      }
      found.put(entry.getKey(), entry.getValue().asReadOnlyBuffer());
    }
    return found;
  }

  @Nullable Node removedNode(int id) {
    return removedNodes.get(id);
  }

  @Nullable Copysets copysets(int replicas) {
    return copysets.get(replicas);
  }

  Remnants remnants() {
    return remnants;
  }

  @Nullable Receipt receipt(long request) {
    return receipts.get(request);
  }

  /** Requests that were decided at this version or before may have no receipt any more. */
  long receiptsForgottenUpTo() {
    return receiptsForgottenUpTo;
  }

  /** The version at which a stream was last recovered, or 0. */
  long lastRecoveryVersion() {
    return lastRecoveryVersion;
  }

  long nextStream() {
    return nextStream;
  }

  /** False for a stream so new that this copy has not heard of it. */
  public boolean isDeleted(long stream) {
    return stream < nextStream && !placements.containsKey(stream);
  }

  /** How many streams have ever been deleted. */
  public long deletedStreams() {
    return nextStream - placements.size();
  }

  /** About what the topics and values take up in a snapshot. */
  long sizeBytes() {
    return sizeBytes + remnants.sizeBytes();
  }

  static long sizeBytesOfTopic(String name) {
    return 48L + name.length();
  }

  static long sizeBytesOfStream(int replicas) {
    return 16 + 16L * replicas;
  }

  static long sizeBytesOfValue(String key, ByteBuffer value) {
    return 8L + key.getBytes(UTF_8).length + value.remaining();
  }

  void apply(long newVersion, List<Change> changes) {
    version = newVersion;
    changes.forEach(this::apply);
  }

  /** The changes that lead from nothing to this version. */
  List<Change> asChanges() {
    var changes = new ArrayList<Change>(copysets.values());
    nodes.values().forEach(node -> changes.add(new Change.NodePut(node)));
    removedNodes.values().forEach(node -> changes.add(new Change.NodePut(node)));
    placements().forEach(placement -> changes.add(new Change.Placed(placement)));
    topicsByName.values().forEach(topic -> changes.add(new Change.TopicPut(topic)));
    values.forEach((key, value) -> changes.add(new Change.ValuePut(key, value)));
    changes.addAll(receipts.values());
    changes.addAll(remnants.all());
    return changes;
  }

  private void apply(Change change) {
    switch (change) {
      case Change.NodePut(Node node) -> put(node);
      case Change.TopicPut(Topic topic) -> put(topic);
      case Change.TopicDeleted(UUID id) -> delete(id);
      case Change.Placed(Placement placement) -> put(placement);
      case Change.ValuePut(String key, ByteBuffer value) -> {
        delete(key);
        values.put(key, value);
        sizeBytes += sizeBytesOfValue(key, value);
      }
      case Change.ValueDeleted(String key) -> delete(key);
      case Copysets table -> copysets.put(table.replicas(), table);
      case Receipt receipt -> put(receipt);
      case Change.Remnant remnant -> remnants.add(remnant);
      case Change.Saved(int node, long savedVersion) -> remnants.saved(node, savedVersion);
    }
  }

  private void put(Node node) {
    nodes.remove(node.id());
    removedNodes.remove(node.id());
    (node.state() == Node.State.REMOVED ? removedNodes : nodes).put(node.id(), node);
    if (node.state() == Node.State.REMOVED) {
      remnants.saved(node.id(), version); // The operator says that it is gone for good.
    }
    if (removedNodes.size() > MAX_REMOVED_NODES) {
      removedNodes.pollFirstEntry();
    }
  }

  private void put(Topic topic) {
    if (topicsByName.put(topic.name(), topic) == null) {
      sizeBytes += sizeBytesOfTopic(topic.name());
    }
    topicsById.put(topic.id(), topic);
    for (long stream : topic.streams()) {
      topicsByStream.put(stream, topic);
    }
  }

  private void put(Placement placement) {
    count(placements.put(placement.stream(), placement), -1);
    count(placement, 1);
    nextStream = Math.max(nextStream, placement.stream() + 1);
    lastRecoveryVersion = Math.max(lastRecoveryVersion, placement.recovery().version());
  }

  private void put(Receipt receipt) {
    receipts.put(receipt.request(), receipt);
    receiptBytes += sizeBytesOf(receipt);
    while (receiptBytes > MAX_RECEIPT_BYTES && !receipts.isEmpty()) {
      Receipt oldest = receipts.pollFirstEntry().getValue();
      receiptBytes -= sizeBytesOf(oldest);
      receiptsForgottenUpTo = oldest.version();
    }
  }

  private static int sizeBytesOf(Receipt receipt) {
    return 16 + receipt.verdicts().size();
  }

  private void delete(UUID id) {
    Topic topic = topicsById.remove(id);
    if (topic != null) {
      topicsByName.remove(topic.name());
      sizeBytes -= sizeBytesOfTopic(topic.name());
      for (long stream : topic.streams()) {
        topicsByStream.remove(stream);
        Placement placement = placements.remove(stream);
        count(placement, -1);
        remnants.deleted(topic.name(), version, placement);
      }
    }
  }

  private void delete(String key) {
    ByteBuffer value = values.remove(key);
    if (value != null) {
      sizeBytes -= sizeBytesOfValue(key, value);
    }
  }

  private void count(@Nullable Placement placement, int sign) {
    if (placement != null) {
      sizeBytes += sign * sizeBytesOfStream(placement.seats().size());
      for (Seat seat : placement.holders()) {
        replicasByNode.addAndGet(seat.node(), sign);
      }
    }
  }
}
