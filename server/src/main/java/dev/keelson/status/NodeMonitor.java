package dev.keelson.status;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.MergeReport;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.NodeEvent.Kind;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.health.Trial;
import dev.keelson.security.CertificateWatcher;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.status.history.NodeHistory;
import dev.keelson.status.streams.ReplicaCounts;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns this node's statistics and timeline, and builds its {@link NodeStatus} on demand. While
 * nobody asks for the status, the monitor only counts and logs events.
 */
public final class NodeMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);

  /**
   * A report is reused for this long, so that many readers cause only one walk over the replicas.
   */
  private static final long FRESH_NANOS = Nanos.millis(200);

  /**
   * With many replicas a report is reused for longer, so that the walks take only a few percent of
   * the loop's time.
   */
  private static final long FRESH_NANOS_PER_REPLICA = Nanos.micros(20);

  private static final long FAILURE_DETECTION_NANOS = Nanos.seconds(10);

  /** A shard that is stuck must not keep an operator from seeing the rest. */
  private static final long WAIT_FOR_SHARDS_NANOS = Nanos.millis(500);

  private final Loop loop;
  private final Store store;
  private final Partitions partitions;
  private final ReplicaManager replicaManager;
  private final Cluster cluster;
  private final PublishStats publishes = new PublishStats();
  private final FsyncStats syncs = new FsyncStats();
  private final NodeHistory history = new NodeHistory();
  private final Timeline timeline;
  private final FaultyRules faultyRules;
  private final Map<Kind, Integer> unlogged = new EnumMap<>(Kind.class);
  private final TreeMap<Integer, Long> neighbourSeenNanos = new TreeMap<>();
  private final List<Runnable> awaitingFresh = new ArrayList<>();
  private Kind diskState = Kind.DISK_RECOVERED;
  private long secondBeganNanos;

  private ReplicaManager.Description description = ReplicaManager.Description.NONE;
  private ReplicaCounts counts;
  private boolean hasCounted;
  private boolean isAsking;
  private @Nullable NodeReport report;
  private long staleAtNanos;
  private Loop.Timer deadline = () -> {};
  private @Nullable CertificateWatcher certificates;
  private boolean hasUsers;
  private @Nullable Long mqttRules;
  private Supplier<List<Notice>> notices = List::of;

  public NodeMonitor(
      Loop loop,
      Store store,
      Partitions partitions,
      ReplicaManager replicaManager,
      Cluster cluster) {
    this.loop = loop;
    this.store = store;
    this.partitions = partitions;
    this.replicaManager = replicaManager;
    this.cluster = cluster;
    counts = new ReplicaCounts(cluster);
    faultyRules = new FaultyRules(loop);
    timeline = new Timeline(cluster.self());
    timeline.add(Kind.STARTED, -1, loop.nanos());
    secondBeganNanos = loop.nanos();
    store.onSync(durationNanos -> syncs.record(durationNanos, loop.nanos()));
    replicaManager.onEvent(this::note);
    loop.every(Nanos.seconds(1), this::endSecond);
  }

  /** The Kafka and HTTP listeners report the outcome of each published batch here. */
  public void published(Outcome outcome, int messages, int bytes, long latencyNanos) {
    publishes.record(outcome, messages, bytes, latencyNanos);
  }

  /** Adds a secured node's certificate to its status. */
  public void reportOn(CertificateWatcher certificates) {
    this.certificates = certificates;
  }

  /** Says that clients sign in here, which they can only once the controller has answered. */
  public void expectUsers() {
    hasUsers = true;
  }

  /** Adds what the node's other parts have to say to the cluster's status. */
  public void reportNotices(Supplier<List<Notice>> notices) {
    this.notices = notices;
  }

  /** Has the cluster's status say so if another node's rules have a different digest. */
  public void reportMqttRules(long digest) {
    mqttRules = digest;
  }

  public NodeStatus status() {
    return report().status();
  }

  /**
   * Why clients should not be sent to this node, or null if it is ready. A node with a slow or full
   * disk is still ready, because it forwards publishes to the leaders.
   */
  public @Nullable String whyNotReady() {
    String outOfTouch = whyOutOfTouch();
    if (outOfTouch == null && hasUsers && !cluster.hasAllRevocations()) {
      return "This node lets no user in until it has reached the controller.";
    }
    Sickness sickness = replicaManager.sickness();
    return outOfTouch == null && sickness != null
        ? "This node " + sickness.words() + "."
        : outOfTouch;
  }

  /** Why this node cannot speak for the cluster, or null. A sick node can: it is only late. */
  @Nullable String whyOutOfTouch() {
    if (replicaManager.disk().fitness() == DiskReport.Fitness.LEAVING) {
      return "This node is shutting down.";
    }
    if (cluster.isEmptyNode()) {
      return "This node has not yet joined a cluster: it is empty, and waits for a member to answer."
          + " If the cluster is new, found it with `keelson init`.";
    }
    if (cluster.isRestoring()) {
      return "The cluster is being restored. If `keelson init --restore` has ended, run it again.";
    }
    if (Migration.isGathering(cluster.metadata())) {
      return "This node is being upgraded: " + Migration.progress(cluster) + ".";
    }
    if (partitions.isCutOff()) {
      return "This node can reach too few of its peers.";
    }
    return cluster.isReady() ? null : "This node has not yet joined the cluster and caught up.";
  }

  /**
   * Runs {@code reader} once the cached report is fresh, at once or in a later cycle. The reader
   * can then call {@link #status}, which otherwise gives the replicas as they last were.
   */
  public void whenFresh(Runnable reader) {
    if (report != null && loop.nanos() < staleAtNanos) {
      reader.run();
      return;
    }
    awaitingFresh.add(reader);
    if (awaitingFresh.size() == 1) {
      deadline = loop.schedule(WAIT_FOR_SHARDS_NANOS, this::runReaders);
    }
    if (!isAsking) {
      isAsking = true;
      replicaManager.describeReplicas(
          described -> {
            var counted = new ReplicaCounts(cluster);
            Slices.drain(
                loop,
                described.replicas().iterator(),
                counted::add,
                () -> {
                  counts = counted;
                  hasCounted = true;
                  isAsking = false;
                  description = described;
                  runReaders();
                });
          });
    }
  }

  /** Whether {@link #replicas} is old, because a shard has not answered in time. */
  boolean isOverdue() {
    return isAsking;
  }

  /** Has the next reader wait for a new report. */
  void outdate() {
    staleAtNanos = loop.nanos();
  }

  private void runReaders() {
    deadline.cancel();
    refresh();
    List<Runnable> readers = List.copyOf(awaitingFresh);
    awaitingFresh.clear();
    readers.forEach(Runnable::run);
  }

  NodeReport report() {
    return report == null ? refresh() : report;
  }

  private List<Notice> allNotices() {
    var all = new ArrayList<>(notices.get());
    if (isAsking && !hasCounted) {
      // It would otherwise seem to hold nothing, and could be removed.
      all.add(
          new Notice(
              false, "node %d has yet to count its replicas".formatted(cluster.self()), true));
    }
    String migration = Migration.progress(cluster);
    if (migration != null) {
      all.add(new Notice(true, migration));
    }
    List<MergeReport> merges = MergeReport.allIn(cluster.metadata());
    if (!merges.isEmpty()) {
      all.add(Notice.ofMerges(merges));
    }
    List<String> paused = PausedCleanup.streamsIn(cluster.metadata());
    if (!paused.isEmpty()) {
      all.add(
          new Notice(
              false,
              "since a recovery, retention and compaction are paused in %s: check the settings with 'keelson stream describe', and run 'keelson recover --resume-cleanup'"
                  .formatted(Words.list(paused, "and"))));
    } else if (PausedCleanup.isOn(cluster.metadata())) {
      all.add(
          new Notice(
              false,
              "since a recovery, the offsets of deleted streams are kept: start the nodes that can return, and run 'keelson recover --resume-cleanup'"));
    }
    if (publishes.areMostSlow()) {
      // It names no node, so that many nodes' notices are shown as one.
      all.add(
          new Notice(
              true,
              "most publishes through at least one node wait over %d ms"
                  .formatted(PublishStats.SLOW_MILLIS)));
    }
    if (replicaManager.keepsMovesWaiting()) {
      all.add(
          new Notice(
              true,
              "replicas wait to move to node %d, which has no room for their producers"
                  .formatted(cluster.self())));
    }
    Trial trial = replicaManager.disk().trial();
    if (trial != null && !replicaManager.disk().standsBy()) {
      String state =
          trial.handBacks() > 0
              ? "gets its partitions back a few at a time"
              : "waits for a trial before it leads again";
      all.add(new Notice(false, "node %d has been sick, and %s".formatted(cluster.self(), state)));
    }
    if (replicaManager.isKeptOutByNoise()) {
      all.add(
          new Notice(
              false,
              "node %d gets its partitions back once its fsyncs stall no more often than its peers'"
                  .formatted(cluster.self())));
    }
    for (int peer : replicaManager.unsteadyPeers()) {
      all.add(
          new Notice(
              false,
              "node %d dropped out soon after it got its partitions back, and now waits longer for them"
                  .formatted(peer)));
    }
    return all;
  }

  private NodeReport refresh() {
    NodeStatus status = summarize();
    List<Notice> all = allNotices();
    if (status.leadsController()) {
      all.addAll(HeldDeletions.notices(new Unheard(loop, cluster)));
      all.addAll(faultyRules.notices(cluster.metadata()));
    }
    report =
        new NodeReport(
            status,
            publishes.lastSecond(),
            describeDivergence(),
            all,
            publishes.usualLongestWaitMillis(),
            status.waiting().awaiting() > 0 ? cluster.recoveries().doubtedStart() : "",
            mqttRules,
            cluster.linkedNodes(),
            null);
    staleAtNanos =
        loop.nanos() + Math.max(FRESH_NANOS, replicas().size() * FRESH_NANOS_PER_REPLICA);
    return report;
  }

  public List<ReplicaStatus> replicas() {
    return description.replicas();
  }

  Set<Integer> nodesDown() {
    return cluster.metadata().nodes().stream()
        .map(Node::id)
        .filter(node -> !cluster.isUp(node))
        .collect(Collectors.toSet());
  }

  /**
   * Counts the partitions whose replicas are all down. No replica is left to report such a
   * partition, so the controller's leader counts them; on any other node this is 0.
   */
  public long offlinePartitions() {
    Set<Integer> down = status().leadsController() ? nodesDown() : Set.of();
    return down.isEmpty()
        ? 0
        : cluster.metadata().shapes().entrySet().stream()
            .filter(
                shape -> shape.getKey().allSlots().stream().allMatch(s -> down.contains(s.node())))
            .mapToLong(Map.Entry::getValue)
            .sum();
  }

  public int divergedReplicas() {
    return description.divergences().size();
  }

  private String describeDivergence() {
    List<ReplicaManager.Divergence> all = description.divergences();
    if (!cluster.rivals().isEmpty()) {
      return ("a rival recovery has left %s with another history: run 'keelson recover --overrule'"
              + " at a node of the side that is to go on")
          .formatted(Words.nodes(cluster.rivals()));
    } else if (all.isEmpty()) {
      return "";
    }
    String others = all.size() == 1 ? "" : " (and of %,d more)".formatted(all.size() - 1);
    return "the replicas of %s%s disagree on what is saved: node %d differs from the leader, node %d"
        .formatted(
            nameOf(all.getFirst().partitionId()), others, cluster.self(), all.getFirst().leader());
  }

  private String nameOf(long partitionId) {
    Topic topic = cluster.metadata().ownerOf(partitionId);
    if (topic != null) {
      return "partition " + topic.numberOf(partitionId) + " of " + topic.label();
    }
    return partitionId == Cluster.CONTROLLER_PARTITION ? "the controller" : "a deleted stream";
  }

  /**
   * The supplier does the work, so call it off the loop. The audit is empty unless this node leads
   * the controller.
   */
  public Supplier<RackAudit> rackAudit() {
    var racks = new Racks(cluster.metadata().nodes());
    Map<Placement, Integer> all =
        status().leadsController() ? cluster.metadata().shapes() : Map.of();
    return () -> RackAudit.of(racks, all);
  }

  public Room room() {
    return Room.of(cluster.metadata());
  }

  public PublishStats publishes() {
    return publishes;
  }

  public DurationHistogram syncs() {
    return syncs.sinceStart();
  }

  public Timeline timeline() {
    return timeline;
  }

  ByteBuffer encodeHistory(int seconds) {
    return history.encode(seconds, loop.nanos());
  }

  private void endSecond() {
    publishes.endSecond(Math.max(1, loop.nanos() - secondBeganNanos));
    syncs.endSecond();
    noteDisk();
    Traffic traffic = publishes.traffic();
    history.add(
        secondBeganNanos,
        new NodeHistory.Sample(
            disk().latencyMillis(),
            diskState == Kind.DISK_SLOW,
            traffic.p99Millis(),
            traffic.messagesPerSecond()));
    secondBeganNanos = loop.nanos();
    noteLostNeighbours();
    if (!unlogged.isEmpty()) {
      var line = new StringJoiner(", ");
      unlogged.forEach((kind, count) -> line.add(Event.nameOf(kind) + "=" + count));
      LOG.info("Partitions, in the last second: {}", line);
      unlogged.clear();
    }
  }

  /**
   * Notes each former gossip neighbour that is now believed to be down. A node also stops being a
   * neighbour when another takes its place, and a failure takes a while to be confirmed, so a
   * former neighbour is watched for {@link #FAILURE_DETECTION_NANOS}.
   */
  private void noteLostNeighbours() {
    cluster.neighbours().forEach(node -> neighbourSeenNanos.put(node, loop.nanos()));
    for (var seen = neighbourSeenNanos.entrySet().iterator(); seen.hasNext(); ) {
      var neighbour = seen.next();
      long goneNanos = loop.nanos() - neighbour.getValue();
      if (goneNanos > 0 && !cluster.isUp(neighbour.getKey())) {
        LOG.warn("Lost contact with node {}", neighbour.getKey());
        timeline.add(Kind.LOST_CONTACT, neighbour.getKey(), neighbour.getValue());
        seen.remove();
      } else if (goneNanos > FAILURE_DETECTION_NANOS) {
        seen.remove();
      }
    }
  }

  /**
   * Adds an event to the timeline. The controller's partition is left out, as it is from all counts
   * of partitions, except for damage and conflicts.
   */
  private void note(NodeEvent event) {
    Kind kind = event.kind();
    boolean damage = kind == Kind.DAMAGE_FOUND || kind == Kind.REPAIRED;
    boolean conflict = kind == Kind.CONFLICT || kind == Kind.DIVERGED;
    if (event.partitionId() != Cluster.CONTROLLER_PARTITION || damage || conflict) {
      noteDisk();
      timeline.add(kind, event.node(), loop.nanos());
      unlogged.merge(kind, 1, Integer::sum);
    }
  }

  /**
   * Notes a change in the disk's state. Runs each second, and also before each partition event, so
   * that the timeline never shows a hand-off before the slow disk that caused it.
   */
  private void noteDisk() {
    Kind now =
        switch (replicaManager.disk().shownFitness()) {
          case SLOW -> Kind.DISK_SLOW;
          case FULL -> Kind.DISK_FULL;
          case FIT, RECOVERING ->
              diskState == Kind.SICK || diskState == Kind.WELL_AGAIN
                  ? Kind.WELL_AGAIN
                  : Kind.DISK_RECOVERED;
          case SICK -> Kind.SICK;
          case LEAVING -> diskState;
        };
    if (now != diskState) {
      diskState = now;
      timeline.add(now, -1, loop.nanos());
      if (now == Kind.DISK_FULL) {
        LOG.warn(
            "With {} free, this disk is down to its reserve and takes no more messages. It resumes"
                + " at a quarter more than the reserve: shorten retention, or delete streams.",
            Words.size(store.freeBytes()));
      }
    }
  }

  private NodeStatus summarize() {
    return new NodeStatus(
        cluster.self(),
        disk(),
        counts.leads(),
        counts.follows(),
        counts.leaderless(),
        counts.underReplicated() + description.damaged(),
        description.waiting(),
        counts.leadsController(),
        counts.backlogByFollower(),
        counts.withSpare(),
        counts.tallyByNode(),
        publishes.traffic(),
        timeline.events(loop.nanos()),
        certificate(),
        replicaManager.sickness());
  }

  private NodeStatus.@Nullable Certificate certificate() {
    if (certificates == null) {
      return null;
    }
    long expiryMillis = certificates.expiry().toEpochMilli();
    return new NodeStatus.Certificate(
        expiryMillis, expiryMillis - loop.wallMillis(), certificates.isRefusing());
  }

  private NodeStatus.Disk disk() {
    long pendingNanos = store.oldestPendingWriteNanos();
    long syncNanos = Math.max(syncs.typicalNanos(), syncs.runningNanos(pendingNanos, loop.nanos()));
    return new NodeStatus.Disk(
        replicaManager.disk().shownFitness(),
        millis(syncNanos),
        millis(pendingNanos),
        store.freeBytes(),
        counts.storedBytes(),
        counts.copiedBytes());
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e4) / 100.0;
  }
}
