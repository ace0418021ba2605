package dev.keelson.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keelson.cluster.metadata.Change.Copysets;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.Change.Receipt;
import dev.keelson.cluster.table.Census;
import dev.keelson.cluster.table.PartitionTable;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * What the controller has decided, up to some version. It changes in place, on the control loop;
 * the records that it hands out never change.
 *
 * <p>The shards may look up one node, topic or placement, read values, and ask what has been
 * deleted.
 *
 * <p>A {@linkplain Topic.Deletion hidden} topic is found only by the methods that say so. Its
 * partitions have placements like any others.
 */
public final class Metadata implements ValueFamily.Values {
  private static final int MAX_RECEIPT_BYTES = 128 << 10;

  /**
   * How many removed nodes are remembered. If an older one is started with its data folder, it
   * joins as a new node would.
   */
  public static final int MAX_REMOVED_NODES = 4_096;

  private static final int USED_NAME_HASHES = 1_024;

  private static final int SAMPLED_PARTITIONS = 4_096;

  private final long clusterId;
  private volatile long version;

  /** Rises only after the changes, so that a shard finds all that the version it reads has. */
  private volatile long appliedVersion;

  private volatile long contentVersion;
  private volatile long accountsVersion;
  private boolean hasPublished;
  private volatile long settingsVersion;
  private volatile long historiesVersion;
  private volatile long deletionsVersion;

  /** Whether the changes that are being applied will raise the {@link #deletionsVersion}. */
  private boolean hasDeletions;

  private volatile long nextPartitionId;
  private volatile long deletedPartitions;
  private long sizeBytes;
  private volatile long lastRecoveryVersion;

  private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
  private final LinkedHashMap<Integer, Node> removedNodes = new LinkedHashMap<>();
  private final Map<String, Topic> topicsInOrder = new LinkedHashMap<>();
  private final Map<String, Topic> topicsByName = new ConcurrentHashMap<>();
  private final Map<UUID, Topic> topicsById = new ConcurrentHashMap<>();
  private @Nullable List<Topic> topicList;
  private final Map<UUID, Topic> hiddenTopics = new LinkedHashMap<>();

  /** By name, a space and id. */
  private final NavigableMap<String, Topic> hiddenByName = new ConcurrentSkipListMap<>();

  private final Map<String, Topic> returnedTopics = new ConcurrentSkipListMap<>();
  private final LongHashSet nameHashes = new LongHashSet();
  private final PartitionTable<Topic> topicsByPartition = new PartitionTable<>();
  private final PartitionTable<Placement> placements = new PartitionTable<>();
  private final Census<List<?>> shapes = new Census<>();
  private final Int2IntCounterMap replicasByNode = new Int2IntCounterMap(0);
  private final Map<Integer, Integer> wantedSparesByNode = new TreeMap<>();
  private int spareCount;
  private final NavigableMap<String, ByteBuffer> values = new ConcurrentSkipListMap<>();
  private final Map<Integer, Copysets> copysets = new TreeMap<>();

  private final LinkedHashMap<Long, Receipt> receipts = new LinkedHashMap<>();
  private final PendingDeletions pendingDeletions = new PendingDeletions();
  private final NavigableMap<Long, Long> cleanupGrants = new TreeMap<>();
  private FeatureLevel featureLevel = new FeatureLevel(Feature.FIRST_LEVEL, Feature.FIRST_LEVEL, 0);
  private final Map<Integer, Change.Prepared> preparedNodes = new TreeMap<>();
  private int receiptBytes;
  private long receiptsForgottenUpTo;

  public Metadata(long clusterId, long nextPartitionId, long receiptsForgottenUpTo) {
    this.clusterId = clusterId;
    this.nextPartitionId = nextPartitionId;
    this.deletedPartitions = nextPartitionId;
    this.receiptsForgottenUpTo = receiptsForgottenUpTo;
  }

  /** 0 until this node belongs to a cluster. */
  public long clusterId() {
    return clusterId;
  }

  /** Grows with every change, though not always by one. */
  public long version() {
    return appliedVersion;
  }

  /**
   * Whether no change has begun since {@link #version} gave this number. If so, all that a shard
   * has looked up in between belongs to that one version.
   */
  public boolean isStillAt(long seenVersion) {
    return version == seenVersion;
  }

  /**
   * A key for what is worked out from the metadata. Unlike the {@link #version}, it need not change
   * with the {@link #cleanupGrants}, which do so several times a second. Nodes cannot compare it.
   */
  public long contentVersion() {
    return contentVersion;
  }

  /** As {@link #contentVersion}, for passwords, access rules, fleets and revocations alone. */
  public long accountsVersion() {
    return accountsVersion;
  }

  /** No stream's settings have changed after this version. It rises before they are seen to. */
  public long settingsVersion() {
    return settingsVersion;
  }

  /**
   * No partition has begun a new {@linkplain PartitionFate.Live#history history} after this
   * version. A key for what is remembered about the content of many partitions.
   */
  public long historiesVersion() {
    return historiesVersion;
  }

  /**
   * No stream has been deleted, hidden or restored from hiding after this version. It rises after
   * they are seen to.
   */
  public long deletionsVersion() {
    return deletionsVersion;
  }

  public FeatureLevel featureLevel() {
    return featureLevel;
  }

  /**
   * Whether this node may use the feature. Every other node can then read what it brings, even one
   * whose own copy of the metadata is still behind.
   */
  public boolean isOn(Feature feature) {
    return featureLevel.current() >= feature.level();
  }

  /** Whether the node has marked its data folder for the raise that is under way. */
  public boolean isPrepared(Node node) {
    Change.Prepared report = preparedNodes.get(node.id());
    return report != null && report.incarnation() == node.incarnation();
  }

  /** The ids of the nodes that a raise of the feature level is waiting for. */
  public List<Integer> unpreparedNodes() {
    return featureLevel.isRising()
        ? nodes.values().stream()
            .filter(node -> !isPrepared(node))
            .map(Node::id)
            .filter(id -> !(isMigrating() && ValueFamily.DEAD_NODES.has(this, id)))
            .toList()
        : List.of();
  }

  /** In order of id, without those that have been removed. */
  public Collection<Node> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public @Nullable Node node(int id) {
    return nodes.get(id);
  }

  /** In order of creation. The list never changes, and is made anew only after a topic has. */
  public List<Topic> topics() {
    if (topicList == null) {
      topicList = Collections.unmodifiableList(new ArrayList<>(topicsInOrder.values()));
    }
    return topicList;
  }

  /** The shards may walk this view. It may or may not show a change that is made meanwhile. */
  public Collection<Topic> topicsInAnyOrder() {
    return Collections.unmodifiableCollection(topicsByName.values());
  }

  /** In order of name. The shards may walk this view too. */
  public Collection<Topic> returnedTopics() {
    return Collections.unmodifiableCollection(returnedTopics.values());
  }

  boolean hasTopicWithNameHash(long hash) {
    return nameHashes.contains(hash);
  }

  public @Nullable Topic topic(String name) {
    return topicsByName.get(name);
  }

  public @Nullable Topic topic(UUID id) {
    return Topic.unlessHidden(topicsById.get(id));
  }

  public @Nullable Topic topicEvenIfHidden(UUID id) {
    return topicsById.get(id);
  }

  /** A view, in order of deletion. */
  public Collection<Topic> hiddenTopics() {
    return Collections.unmodifiableCollection(hiddenTopics.values());
  }

  /** The hidden topics that had this name, or all if it is null. The shards may walk this view. */
  public Collection<Topic> hiddenTopicsNamed(@Nullable String name) {
    return Collections.unmodifiableCollection(
        (name == null ? hiddenByName : hiddenByName.subMap(name + " ", name + "!")).values());
  }

  /** The {@link #topics}, and then the hidden ones. Each call builds a new list. */
  public List<Topic> allTopics() {
    return Stream.concat(topics().stream(), hiddenTopics.values().stream()).toList();
  }

  /**
   * Keelson's own topics that came back in merges, when another had been made under this name.
   * Their state still counts.
   */
  public List<Topic> displacedFrom(String name) {
    var found = new ArrayList<Topic>();
    Topic own = topic(name);
    for (int number = 1; own != null; number++) {
      Topic displaced = topic(own.displacedName(number));
      if (displaced == null) {
        break;
      } else if (displaced.settings().internal()) {
        found.add(displaced);
      }
    }
    return found;
  }

  /** Null for a partition that does not exist or is hidden, and for the controller's. */
  public @Nullable Topic topicOf(long partitionId) {
    return Topic.unlessHidden(topicsByPartition.get(partitionId));
  }

  /** As {@link #topicOf}, but also for a hidden partition. */
  public @Nullable Topic ownerOf(long partitionId) {
    return topicsByPartition.get(partitionId);
  }

  public boolean isHidden(long partitionId) {
    Topic owner = ownerOf(partitionId);
    return owner != null && owner.isHidden();
  }

  public @Nullable Placement placement(long partitionId) {
    return placements.get(partitionId);
  }

  /**
   * The placement of every partition, the controller partition first. Each call builds a new list.
   */
  public List<Placement> placements() {
    return placements.values();
  }

  /**
   * One partition of each shape, and how many have that shape. Partitions of one shape are on the
   * same nodes in the same order, so their number depends on the nodes alone.
   */
  public Map<Placement, Integer> shapes() {
    var counts = new LinkedHashMap<Placement, Integer>();
    shapes.forEachKind(
        (id, count) -> counts.put(Objects.requireNonNull(placements.get(id)), count));
    return counts;
  }

  /** The ids of the partitions whose {@linkplain #shapes shape} passes the test. */
  public List<Long> partitionsShaped(Predicate<Placement> test) {
    return shapes.idsOfKinds(id -> test.test(Objects.requireNonNull(placements.get(id))));
  }

  public int spareCount() {
    return spareCount;
  }

  public boolean hasSpares() {
    return spareCount > 0;
  }

  /** The nodes for which a spare is wanted, in ascending order. */
  public List<Integer> coveredNodes() {
    return List.copyOf(wantedSparesByNode.keySet());
  }

  public boolean isSampledWhole() {
    return placements.size() <= SAMPLED_PARTITIONS;
  }

  /**
   * All {@link #placements} of a small cluster. Of a large one some of each shape, and others at
   * each version. Most of that sample is for the partitions that have yet to leave a node.
   */
  public List<Placement> samplePlacements() {
    if (isSampledWhole()) {
      return placements();
    }
    long seed = Hash.of(version, 0);
    var ids = new TreeSet<>(shapes.sample(SAMPLED_PARTITIONS / 4, seed, _ -> true));
    ids.addAll(shapes.sample(SAMPLED_PARTITIONS / 2, seed, this::mustLeaveANode));
    return ids.stream().map(id -> Objects.requireNonNull(placements.get(id))).toList();
  }

  private boolean mustLeaveANode(long partitionId) {
    return Objects.requireNonNull(placements.get(partitionId)).replicas().stream()
        .map(this::node)
        .anyMatch(node -> node != null && node.state() != Node.State.ACTIVE);
  }

  /** The number of partitions, with the hidden ones but without the controller partition. */
  public int partitionCount() {
    return topicsByPartition.size();
  }

  /**
   * How many replicas the node has, including the controller partition's, spares, and those that
   * are being moved away.
   */
  public int partitionsOn(int node) {
    return replicasByNode.get(node);
  }

  @Override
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

  /**
   * A view of the values whose keys lie strictly between two others. It copies nothing, so the
   * buffers must be duplicated before they are read.
   */
  public NavigableMap<String, ByteBuffer> valuesBetween(String low, String high) {
    return Collections.unmodifiableNavigableMap(values.subMap(low, false, high, false));
  }

  /** Whether any key starts with {@code prefix}. */
  public boolean hasValues(String prefix) {
    String first = values.ceilingKey(prefix);
    return first != null && first.startsWith(prefix);
  }

  public @Nullable Node removedNode(int id) {
    return removedNodes.get(id);
  }

  /** The stored designs, one for each number of replicas that has been used. */
  public List<Copysets> copysets() {
    return List.copyOf(copysets.values());
  }

  public @Nullable Copysets copysets(int replicas) {
    return copysets.get(replicas);
  }

  public PendingDeletions pendingDeletions() {
    return pendingDeletions;
  }

  /**
   * The version of each open {@link Change.CleanupGranted}, by partition. No other partition has a
   * deletion by its settings under way.
   */
  public NavigableMap<Long, Long> cleanupGrants() {
    return Collections.unmodifiableNavigableMap(cleanupGrants);
  }

  /** For when it is not known which partitions have a deletion under way. */
  public Change cleanupGrantedToAll(long atVersion) {
    return new Change.CleanupGranted(
        atVersion, topics().stream().flatMap(topic -> topic.partitionIds().stream()).toList());
  }

  public @Nullable Receipt receipt(long request) {
    return receipts.get(request);
  }

  /** The receipts that are kept, the newest first. */
  public Collection<Receipt> newestReceipts() {
    return receipts.sequencedValues().reversed();
  }

  /** Requests that were decided at this version or before may have no receipt any more. */
  public long receiptsForgottenUpTo() {
    return receiptsForgottenUpTo;
  }

  /** The version at which a partition was last recovered, or 0. */
  public long lastRecoveryVersion() {
    return lastRecoveryVersion;
  }

  public long nextPartitionId() {
    return nextPartitionId;
  }

  /** The one answer to what has become of a stream's partition. Any loop may ask. */
  public PartitionFate fateOf(long partitionId) {
    Topic topic = topicOf(partitionId);
    Placement placement = placement(partitionId);
    if (topic != null && placement != null) {
      return new PartitionFate.Live(placement.recovery());
    }
    return isGone(partitionId) ? PartitionFate.Absent.GONE : PartitionFate.Absent.MAY_RETURN;
  }

  /**
   * Whether the partition's {@linkplain #fateOf fate} is {@code GONE}, so that what is remembered
   * about it may be dropped. While cleanup is paused, a merge may yet bring back a partition that a
   * recovery of the controller lacks, unless this history has had it and deleted it.
   */
  public boolean isGone(long partitionId) {
    if (!isDeleted(partitionId) || ValueFamily.RESTORING.has(this, ValueFamily.ONLY)) {
      return false;
    }
    Long firstNewId = ValueFamily.PAUSE.get(this, ValueFamily.ONLY);
    return firstNewId == null
        || partitionId >= firstNewId
        || ValueFamily.PAUSED_SETTINGS.has(this, partitionId);
  }

  /**
   * Whether no node is to have a replica. False for a partition so new that this copy has not heard
   * of it. The partition may still return: only {@link #isGone} lets state be dropped.
   */
  public boolean isDeleted(long partitionId) {
    return partitionId < nextPartitionId && !placements.contains(partitionId);
  }

  /** How many partitions have ever been deleted, with the ids that were skipped. */
  public long deletedPartitions() {
    return deletedPartitions;
  }

  /** Whether the cluster's folders are still being brought up to {@link Feature#BASE_LEVEL}. */
  public boolean isMigrating() {
    // A node that has just joined knows only the level at which its cluster was founded.
    return !nodes.isEmpty() && clusterId != 0 && featureLevel.current() < Feature.BASE_LEVEL;
  }

  /**
   * False only if no stream that is gone had this name. Names share {@link #USED_NAME_HASHES}
   * marks, and a recovery of the controller may have lost any stream.
   */
  public boolean mayHaveUsed(String name) {
    Placement controller = placements.get(ReplicaManager.CONTROLLER_PARTITION);
    return (controller != null && controller.recovery().version() > 0)
        || ValueFamily.USED_NAMES.has(this, "any")
        || ValueFamily.USED_NAMES.has(this, usedNameHash(name));
  }

  public static int usedNameHash(String name) {
    return usedNameHash(Hash.of(name));
  }

  public static int usedNameHash(long nameHash) {
    return Math.floorMod(nameHash, USED_NAME_HASHES);
  }

  /** About what the topics and values take up in a snapshot. */
  public long sizeBytes() {
    return sizeBytes + pendingDeletions.sizeBytes();
  }

  public static long sizeBytesOfTopic(String name, TopicSettings settings) {
    return 48L + name.length() + settings.sizeBytes();
  }

  public static long sizeBytesOfPartition(int replicas) {
    return 16 + 16L * replicas;
  }

  public static long sizeBytesOfValue(String key, ByteBuffer value) {
    return 8L + key.getBytes(UTF_8).length + value.remaining();
  }

  public void apply(long newVersion, List<Change> changes) {
    version = newVersion;
    changes.forEach(this::apply);
    publish(changes);
  }

  /** Only for metadata that nobody reads until {@code done} runs. */
  void applyInSlices(Loop loop, long newVersion, List<Change> changes, Runnable done) {
    version = newVersion;
    Slices.drain(
        loop,
        changes.iterator(),
        this::apply,
        () -> {
          publish(changes);
          done.run();
        });
  }

  private void publish(List<Change> applied) {
    deletedPartitions = nextPartitionId - placements.size();
    // A snapshot replaces other metadata, and has no change for what was deleted in between.
    if (!hasPublished || changesAValue(applied, ValueFamily::isOfAccounts)) {
      accountsVersion = version;
    }
    if (!applied.stream().allMatch(Metadata::isAboutGrants)) {
      contentVersion = version;
    }
    if (!hasPublished || hasDeletions) {
      deletionsVersion = version;
      hasDeletions = false;
    }
    hasPublished = true;
    appliedVersion = version;
  }

  private static boolean changesAValue(List<Change> changes, Predicate<String> byKey) {
    return changes.stream()
        .anyMatch(
            change ->
                (change instanceof Change.ValuePut put && byKey.test(put.key()))
                    || (change instanceof Change.ValueDeleted(String key) && byKey.test(key)));
  }

  private static boolean isAboutGrants(Change change) {
    return change instanceof Change.CleanupGranted || change instanceof Change.CleanupEnded;
  }

  /** The changes that turn empty metadata into this version: the content of a snapshot. */
  public List<Change> asChanges() {
    var changes = new ArrayList<Change>(copysets.values());
    changes.add(featureLevel);
    changes.addAll(preparedNodes.values());
    nodes.values().forEach(node -> changes.add(new Change.NodePut(node)));
    removedNodes.values().forEach(node -> changes.add(new Change.NodePut(node)));
    placements().forEach(placement -> changes.add(new Change.Placed(placement)));
    allTopics().forEach(topic -> changes.add(new Change.TopicPut(topic)));
    values.forEach((key, value) -> changes.add(new Change.ValuePut(key, value)));
    changes.addAll(receipts.values());
    changes.addAll(pendingDeletions.all());
    cleanupGrants.keySet().stream()
        .collect(groupingBy(cleanupGrants::get, TreeMap::new, toList()))
        .forEach((granted, ids) -> changes.add(new Change.CleanupGranted(granted, ids)));
    return changes;
  }

  private void apply(Change change) {
    switch (change) {
      case Change.NodePut(Node node) -> put(node);
      case Change.TopicPut(Topic topic) -> put(topic);
      case Change.TopicDeleted(UUID id) -> delete(id);
      case Change.Placed(Placement placement) -> put(placement);
      case Change.ValuePut(String key, ByteBuffer value) -> {
        ByteBuffer before = values.put(key, value);
        sizeBytes +=
            sizeBytesOfValue(key, value) - (before == null ? 0 : sizeBytesOfValue(key, before));
      }
      case Change.ValueDeleted(String key) -> delete(key);
      case Copysets table -> copysets.put(table.replicas(), table);
      case FeatureLevel level -> {
        featureLevel = level;
        preparedNodes.clear();
      }
      case Change.Prepared report -> preparedNodes.put(report.node(), report);
      case Receipt receipt -> put(receipt);
      case Change.PendingDeletion deletion -> pendingDeletions.add(deletion);
      case Change.Checkpointed(int node, long savedVersion) ->
          pendingDeletions.checkpointed(node, savedVersion);
      case Change.CleanupGranted(long granted, var partitionIds) ->
          partitionIds.stream()
              .filter(topicsByPartition::contains)
              .forEach(partitionId -> cleanupGrants.put(partitionId, granted));
      case Change.CleanupEnded(long granted, var partitionIds) ->
          partitionIds.forEach(partitionId -> cleanupGrants.remove(partitionId, granted));
    }
  }

  private void put(Node node) {
    removedNodes.remove(node.id());
    (node.state() == Node.State.REMOVED ? removedNodes : nodes).put(node.id(), node);
    if (node.state() == Node.State.REMOVED) {
      nodes.remove(node.id());
      // If the node may still be running, the controller adds these again.
      pendingDeletions.checkpointed(node.id(), version);
    }
    if (removedNodes.size() > MAX_REMOVED_NODES) {
      removedNodes.pollFirstEntry();
    }
  }

  private void put(Topic topic) {
    Topic earlier = topicsById.get(topic.id());
    // A snapshot does not say when the settings were made. A new stream has had no others.
    if (appliedVersion == 0 || earlier != null) {
      settingsVersion = version;
    }
    hasDeletions |= (earlier == null ? 0 : earlier.hiddenAt()) != topic.hiddenAt();
    // A shard that finds the topic goes on to look up its partitions, so those come first.
    for (long partitionId : topic.partitionIds()) {
      topicsByPartition.put(partitionId, topic);
    }
    topicsById.put(topic.id(), topic);
    sizeBytes += sizeBytesOf(topic) - (earlier == null ? 0 : sizeBytesOf(earlier));
    if (topic.isHidden()) {
      hiddenTopics.put(topic.id(), topic);
      hiddenByName.put(hiddenKeyOf(topic), topic);
      freeNameOf(topic);
      return;
    }
    forgetHidden(topic.id());
    topicsInOrder.put(topic.name(), topic);
    topicList = null;
    nameHashes.add(Hash.of(topic.name()));
    returnedTopics.compute(
        topic.name(), (_, _) -> topic.settings().returnedFrom() == null ? null : topic);
    topicsByName.put(topic.name(), topic);
  }

  private static String hiddenKeyOf(Topic topic) {
    return topic.name() + " " + topic.id();
  }

  private void forgetHidden(UUID id) {
    Topic hidden = hiddenTopics.remove(id);
    if (hidden != null) {
      hiddenByName.remove(hiddenKeyOf(hidden));
    }
  }

  private static long sizeBytesOf(Topic topic) {
    return sizeBytesOfTopic(topic.name(), topic.settings());
  }

  /** A hidden topic's name may be another's by now. */
  private void freeNameOf(Topic topic) {
    Topic named = topicsByName.get(topic.name());
    if (named != null && named.id().equals(topic.id())) {
      topicsByName.remove(topic.name());
      topicsInOrder.remove(topic.name());
      topicList = null;
      nameHashes.remove(Hash.of(topic.name()));
      returnedTopics.remove(topic.name());
    }
  }

  private void put(Placement placement) {
    Placement before = placements.get(placement.partitionId());
    if (placement.recovery().term() != (before == null ? 0 : before.recovery().term())) {
      historiesVersion = version;
    }
    count(placements.put(placement.partitionId(), placement), -1);
    count(placement, 1);
    nextPartitionId = Math.max(nextPartitionId, placement.partitionId() + 1);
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
    Change.Footprint footprint = receipt.footprint();
    return 16
        + receipt.verdicts().size()
        + (footprint == null ? 0 : 12 + 5 * footprint.targets().size());
  }

  private void delete(UUID id) {
    Topic topic = topicsById.remove(id);
    if (topic != null) {
      hasDeletions = true;
      forgetHidden(id);
      freeNameOf(topic);
      sizeBytes -= sizeBytesOf(topic);
      var seen = new HashSet<List<?>>();
      for (long partitionId : topic.partitionIds()) {
        topicsByPartition.remove(partitionId);
        cleanupGrants.remove(partitionId);
        Placement placement = Objects.requireNonNull(placements.remove(partitionId));
        count(placement, -1);
        if (!topic.isHidden() && seen.add(shapeOf(placement))) {
          pendingDeletions.deleted(topic.name(), version, placement);
        }
      }
    }
  }

  private void delete(String key) {
    ByteBuffer value = values.remove(key);
    if (value != null) {
      sizeBytes -= sizeBytesOfValue(key, value);
    }
  }

  /** All that placement looks at in a partition. Each that is moving has a shape of its own. */
  private static List<?> shapeOf(Placement placement) {
    if (placement.isMoving() || placement.partitionId() == ReplicaManager.CONTROLLER_PARTITION) {
      return List.of(placement.partitionId());
    } else if (!placement.spares().isEmpty()) {
      List<?> spares =
          placement.spares().stream()
              .map(spare -> List.of(spare.slot().node(), spare.forNode(), spare.isWanted()))
              .toList();
      return List.of(placement.replicas(), placement.origin(), placement.pinned(), spares);
    }
    return placement.pinned() || !placement.origin().isEmpty()
        ? List.of(placement.replicas(), placement.origin(), placement.pinned())
        : placement.replicas();
  }

  private void count(@Nullable Placement placement, int sign) {
    if (placement != null) {
      sizeBytes += sign * sizeBytesOfPartition(placement.slots().size());
      if (sign > 0) {
        shapes.add(shapeOf(placement), placement.partitionId());
      } else {
        shapes.remove(shapeOf(placement), placement.partitionId());
      }
      for (ReplicaSlot slot : placement.allSlots()) {
        replicasByNode.addAndGet(slot.node(), sign);
      }
      for (Spare spare : placement.spares()) {
        spareCount += sign;
        if (spare.isWanted()) {
          wantedSparesByNode.merge(
              spare.forNode(), sign, (had, more) -> had + more == 0 ? null : had + more);
        }
      }
    }
  }
}
