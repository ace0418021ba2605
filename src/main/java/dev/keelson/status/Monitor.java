package dev.keelson.status;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionEvent;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.store.Store;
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

/** Watches this node. While nobody asks, it only counts, and logs what has happened. */
public final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  /** However many ask, the replicas are walked no more often than this. */
  private static final long FRESH_NANOS = Nanos.millis(200);

  /** On a crowded node the gap is longer, so that the walks take a few percent of the time. */
  private static final long FRESH_NANOS_PER_REPLICA = Nanos.micros(20);

  private static final long BELIEF_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final Store store;
  private final Partitions partitions;
  private final ReplicaManager replicaManager;
  private final Cluster cluster;
  private final Publishes publishes = new Publishes();
  private final SyncTimes syncs = new SyncTimes();
  private final Timeline timeline;
  private final Map<PartitionEvent.Kind, Integer> unlogged =
      new EnumMap<>(PartitionEvent.Kind.class);
  private final TreeMap<Integer, Long> neighbourSeenNanos = new TreeMap<>();
  private final List<Runnable> awaitingFresh = new ArrayList<>();
  private Event.OfNode diskState = Event.OfNode.DISK_RECOVERED;
  private long secondBeganNanos;

  private List<ReplicaStatus> replicas = List.of();
  private @Nullable NodeReport report;
  private long staleAtNanos;

  public Monitor(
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
    timeline = new Timeline(cluster.self());
    timeline.add(Event.OfNode.STARTED, -1, loop.nanos());
    secondBeganNanos = loop.nanos();
    store.onSync(durationNanos -> syncs.record(durationNanos, loop.nanos()));
    replicaManager.onEvent(this::note);
    loop.every(Nanos.seconds(1), this::endSecond);
  }

  /** Each door reports here what became of each batch. */
  public void published(Outcome outcome, int messages, int bytes, long latencyNanos) {
    publishes.record(outcome, messages, bytes, latencyNanos);
  }

  public NodeStatus status() {
    return report().status();
  }

  /** Null if clients may be sent here. A slow or full disk is no reason not to: it forwards. */
  public @Nullable String whyNotReady() {
    if (replicaManager.disk().fitness() == DiskReport.Fitness.LEAVING) {
      return "This node is shutting down.";
    }
    if (partitions.isCutOff()) {
      return "This node can reach none of its peers.";
    }
    return cluster.isReady() ? null : "This node has not yet joined the cluster and caught up.";
  }

  /** Runs {@code reader}, at once or soon, at a moment when reading the status is little work. */
  public void whenFresh(Runnable reader) {
    if (report != null && loop.nanos() < staleAtNanos) {
      reader.run();
      return;
    }
    awaitingFresh.add(reader);
    if (awaitingFresh.size() == 1) {
      replicaManager.describeReplicas(
          described -> {
            refresh(described);
            List<Runnable> readers = List.copyOf(awaitingFresh);
            awaitingFresh.clear();
            readers.forEach(Runnable::run);
          });
    }
  }

  NodeReport report() {
    return report == null || loop.nanos() >= staleAtNanos
        ? refresh(replicaManager.replicas())
        : report;
  }

  private NodeReport refresh(List<ReplicaStatus> described) {
    replicas = described;
    report = new NodeReport(summarize(), publishes.lastSecond(), describeDivergence());
    staleAtNanos = loop.nanos() + Math.max(FRESH_NANOS, replicas.size() * FRESH_NANOS_PER_REPLICA);
    return report;
  }

  public List<ReplicaStatus> replicas() {
    report();
    return replicas;
  }

  Set<Integer> nodesDown() {
    return cluster.metadata().nodes().stream()
        .map(Node::id)
        .filter(node -> !cluster.isUp(node))
        .collect(Collectors.toSet());
  }

  /** No replica of such a stream is left to say that it has no leader, so the controller does. */
  public long offlineStreams() {
    Set<Integer> down = status().leadsController() ? nodesDown() : Set.of();
    return down.isEmpty()
        ? 0
        : cluster.metadata().placements().stream()
            .filter(
                placement -> placement.allSlots().stream().allMatch(s -> down.contains(s.node())))
            .count();
  }

  public int divergedStreams() {
    return replicaManager.divergences().size();
  }

  private String describeDivergence() {
    List<ReplicaManager.Divergence> all = replicaManager.divergences();
    if (all.isEmpty()) {
      return "";
    }
    String others = all.size() == 1 ? "" : " (and of %,d more)".formatted(all.size() - 1);
    return "the replicas of %s%s disagree on what is saved: node %d differs from the leader, node %d"
        .formatted(
            nameOf(all.getFirst().partitionId()), others, cluster.self(), all.getFirst().leader());
  }

  private String nameOf(long partitionId) {
    for (Topic topic : cluster.metadata().topics()) {
      int partition = topic.partitionIds().indexOf(partitionId);
      if (partition >= 0) {
        return "partition " + partition + " of " + topic.name();
      }
    }
    return partitionId == Cluster.CONTROLLER_PARTITION ? "the controller" : "a deleted stream";
  }

  /** To be finished off the loop. It is empty unless this node leads the controller. */
  public Supplier<RackAudit> rackAudit() {
    var racks = new Racks(cluster.metadata().nodes());
    List<Placement> all = status().leadsController() ? cluster.metadata().placements() : List.of();
    return () -> RackAudit.of(racks, all);
  }

  public Publishes publishes() {
    return publishes;
  }

  public Latencies syncs() {
    return syncs.sinceStart();
  }

  public Timeline timeline() {
    return timeline;
  }

  private void endSecond() {
    publishes.endSecond(Math.max(1, loop.nanos() - secondBeganNanos));
    secondBeganNanos = loop.nanos();
    syncs.endSecond();
    noteDisk();
    noteLostNeighbours();
    if (!unlogged.isEmpty()) {
      var line = new StringJoiner(", ");
      unlogged.forEach((kind, count) -> line.add(Event.nameOf(kind) + "=" + count));
      LOG.info("Streams, in the last second: {}", line);
      unlogged.clear();
    }
  }

  /** A neighbour may also just have been replaced, and its death takes a while to be believed. */
  private void noteLostNeighbours() {
    cluster.neighbours().forEach(node -> neighbourSeenNanos.put(node, loop.nanos()));
    for (var seen = neighbourSeenNanos.entrySet().iterator(); seen.hasNext(); ) {
      var neighbour = seen.next();
      long goneNanos = loop.nanos() - neighbour.getValue();
      if (goneNanos > 0 && !cluster.isUp(neighbour.getKey())) {
        LOG.warn("Lost contact with node {}", neighbour.getKey());
        timeline.add(Event.OfNode.LOST_CONTACT, neighbour.getKey(), neighbour.getValue());
        seen.remove();
      } else if (goneNanos > BELIEF_NANOS) {
        seen.remove();
      }
    }
  }

  /** The controller's stream is in no count of streams, but damage to it matters like any other. */
  private void note(PartitionEvent event) {
    PartitionEvent.Kind kind = event.kind();
    boolean damage =
        kind == PartitionEvent.Kind.DAMAGE_FOUND || kind == PartitionEvent.Kind.REPAIRED;
    boolean conflict = kind == PartitionEvent.Kind.CONFLICT || kind == PartitionEvent.Kind.DIVERGED;
    if (event.partitionId() != Cluster.CONTROLLER_PARTITION || damage || conflict) {
      noteDisk();
      timeline.add(kind, event.node(), loop.nanos());
      unlogged.merge(kind, 1, Integer::sum);
    }
  }

  /** Also before each event, so that a cause is never shown after its effect. */
  private void noteDisk() {
    Event.OfNode now =
        switch (replicaManager.disk().fitness()) {
          case SLOW -> Event.OfNode.DISK_SLOW;
          case FULL -> Event.OfNode.DISK_FULL;
          case FIT, RECOVERING -> Event.OfNode.DISK_RECOVERED;
          case LEAVING -> diskState;
        };
    if (now != diskState) {
      diskState = now;
      timeline.add(now, -1, loop.nanos());
      if (now == Event.OfNode.DISK_FULL) {
        LOG.warn(
            "With {} free, this disk is down to its reserve and takes no more messages. It resumes"
                + " at a quarter more than the reserve: shorten retention, or delete streams.",
            Words.size(store.freeBytes()));
      }
    }
  }

  private NodeStatus summarize() {
    int leads = 0;
    int follows = 0;
    int leaderless = 0;
    int underReplicated = replicaManager.damagedReplicas();
    boolean leadsController = false;
    var lag = new TreeMap<Integer, Long>();
    for (ReplicaStatus replica : replicas) {
      boolean leading = replica.leader() == cluster.self();
      if (replica.partitionId() == Cluster.CONTROLLER_PARTITION) {
        leadsController = leading;
        underReplicated += leading && isBeingRebuilt(replica) ? 1 : 0;
      } else if (leading) {
        leads++;
        underReplicated += isUnderReplicated(replica) ? 1 : 0;
        replica.followers().forEach(peer -> lag.merge(peer.node(), peer.lagEntries(), Long::sum));
      } else {
        follows++;
        leaderless += replica.leader() < 0 ? 1 : 0;
      }
    }
    return new NodeStatus(
        cluster.self(),
        disk(),
        leads,
        follows,
        leaderless,
        underReplicated,
        replicaManager.holdups(),
        leadsController,
        lag,
        publishes.traffic(),
        timeline.events(loop.nanos()));
  }

  private NodeStatus.Disk disk() {
    long pendingNanos = store.oldestPendingWriteNanos();
    long syncNanos = Math.max(syncs.typicalNanos(), syncs.runningNanos(pendingNanos, loop.nanos()));
    return new NodeStatus.Disk(
        replicaManager.disk().fitness(),
        millis(syncNanos),
        millis(pendingNanos),
        store.freeBytes());
  }

  /** Whether it lacks a voter, though no node that is down would tell an operator so. */
  private boolean isBeingRebuilt(ReplicaStatus led) {
    return isUnderReplicated(led) && led.followers().stream().allMatch(f -> cluster.isUp(f.node()));
  }

  private boolean isUnderReplicated(ReplicaStatus led) {
    int voters = 1;
    for (ReplicaStatus.Follower follower : led.followers()) {
      voters += follower.up() && follower.voter() ? 1 : 0;
    }
    Placement placement = cluster.metadata().placement(led.partitionId());
    return placement != null && voters < placement.slots().size();
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e4) / 100.0;
  }
}
