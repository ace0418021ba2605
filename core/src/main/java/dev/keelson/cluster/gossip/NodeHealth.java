package dev.keelson.cluster.gossip;

import dev.keelson.cluster.gossip.GossipPeers.Kind;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.Peers;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Which nodes are up, and how their disks are. A node suspects a neighbour whose link stays down,
 * and tells everyone. The suspect, if it hears of that, answers under a higher sequence number, as
 * in SWIM. A suspicion is believed only after time enough for an answer, so a node that was cut off
 * and suspects everybody misleads nobody. Only time in which this node was running counts.
 */
public final class NodeHealth {
  public static final long CHECK_NANOS = Nanos.millis(250);

  private static final long SUSPECT_AFTER_NANOS = Nanos.millis(500);
  private static final long BELIEVE_AFTER_NANOS = Nanos.millis(750);

  /** A swamped node's queue grows until its link is lost, and a new one takes many round trips. */
  private static final int ROUND_TRIPS_TO_RELINK = 32;

  /**
   * How long a new neighbour has before it is suspected. A first link may be slow to open, and a
   * joining node has no other link over which to refute a suspicion. Each suspicion that is
   * believed makes the node's neighbours open yet more links.
   */
  private static final long FIRST_CONTACT_NANOS = Nanos.seconds(5);

  /**
   * Machines that are switched on together start seconds apart, and a first link comes after that.
   */
  private static final long AFTER_START_NANOS = Nanos.seconds(8);

  /** The last machines of a large cluster may take this long to follow the first. */
  private static final long MASS_START_NANOS = Nanos.seconds(30);

  /**
   * A node that has refuted a suspicion is alive, though this node cannot reach it. It may die
   * later, so it is suspected again after this long.
   */
  private static final long SUSPECT_AGAIN_NANOS = Nanos.seconds(30);

  /** How long a node is taken to be full, after it has had no room for a client. */
  private static final long FULL_NANOS = Nanos.seconds(30);

  private static final long STALLED_WRITE_NANOS = Nanos.millis(500);

  /** So that a disk which stalls now and then does not tell every node of each stall. */
  private static final long STALL_LASTS_NANOS = Nanos.seconds(5);

  private static final long FLOOD_GAP_NANOS = Nanos.millis(10);
  private static final int MAX_NODES = 100_000;
  private static final Fitness[] FITNESSES = Fitness.values();

  /** What is known of one node. Only that node itself raises the sequence number. */
  record Status(
      long sequence,
      boolean suspected,
      Fitness fitness,
      boolean keepsMovesWaiting,
      boolean refusesClients,
      boolean isSlow,
      boolean hasStalled) {
    static final Status UNHEARD = new Status(0, false, Fitness.FIT, false, false, false, false);

    static Status read(Decoder in) {
      return in.end(
          new Status(
              in.number(),
              in.flag(),
              in.constant(FITNESSES),
              in.tagged(1, in::flag, false),
              in.tagged(2, in::flag, false),
              in.tagged(3, in::flag, false),
              in.tagged(4, in::flag, false)));
    }

    Status with(long newSequence, boolean isSuspected) {
      return new Status(
          newSequence, isSuspected, fitness, keepsMovesWaiting, refusesClients, isSlow, hasStalled);
    }

    boolean supersedes(Status other) {
      return sequence != other.sequence ? sequence > other.sequence : suspected && !other.suspected;
    }
  }

  private record AwakeClock(long checkedAtNanos, long awakeNanos) {}

  private final Loop loop;
  private final Peers peers;
  private final GossipPeers gossipPeers;
  private final MetadataCache cache;
  private final CoalescedTask flood;
  private final Map<Integer, Status> statuses = new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> suspectedSinceNanos = new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> suspectAtNanos = new HashMap<>();
  private final Map<Integer, Long> firstLinkedAtNanos = new HashMap<>();
  private final Set<Integer> everLinked = new TreeSet<>();
  private final Set<Integer> unsent = new TreeSet<>();
  private volatile AwakeClock awakeClock = new AwakeClock(0, 0);
  private long refusesClientsUntilNanos;
  private long stalledUntilNanos;

  NodeHealth(Loop loop, Peers peers, GossipPeers gossipPeers, MetadataCache cache) {
    this.loop = loop;
    this.peers = peers;
    this.gossipPeers = gossipPeers;
    this.cache = cache;
    flood = new CoalescedTask(loop, FLOOD_GAP_NANOS, this::flood);
    gossipPeers.onJoin(node -> gossipPeers.send(node, encode(statuses.keySet())));
  }

  /** Any loop may ask. */
  public boolean isUp(int id) {
    if (id == peers.self() || peers.isUp(id)) {
      return true;
    }
    Node node = cache.metadata().node(id);
    return node != null
        && node.state() != Node.State.AWAY
        && !isSuspectedFor(id, BELIEVE_AFTER_NANOS);
  }

  /** Unlike {@link #isUp}, this is false of a node that there has been no time to suspect. */
  public boolean isKnownToBeUp(int id) {
    boolean wouldBeSuspected =
        statuses.containsKey(id) || awakeNanos() > AFTER_START_NANOS + SUSPECT_AGAIN_NANOS;
    return id == peers.self()
        || peers.isUp(id)
        || (wouldBeSuspected && isUp(id) && !isSuspectedFor(id, 0));
  }

  /** Whether the node is down, or has yet to refute a suspicion. */
  public boolean isInDoubt(int id) {
    return !isUp(id) || (!peers.isUp(id) && isSuspectedFor(id, 0));
  }

  /**
   * Whether this node has lately restarted, and has had no sign of that one since. A node that
   * restarts is recovering at first, and so raises its sequence number.
   */
  public boolean mayYetStart(int id) {
    return awakeNanos() < MASS_START_NANOS
        && statusOf(peers.self()).sequence() > 0
        && statusOf(id).sequence() == 0
        && !everLinked.contains(id);
  }

  /** Whether both this node and that one have lately started, with data to recover. */
  public boolean hasJustStarted(int id) {
    return awakeNanos() < MASS_START_NANOS && fitnessOf(id) == Fitness.RECOVERING;
  }

  /** The nodes that are believed down and have been suspected this long, in ascending order. */
  public List<Integer> downFor(long nanos) {
    return suspectedSinceNanos.keySet().stream()
        .filter(node -> !isUp(node) && isSuspectedFor(node, nanos))
        .toList();
  }

  /** The nodes that have yet to refute a suspicion, and have no link here, in ascending order. */
  public List<Integer> suspected() {
    return suspectedSinceNanos.keySet().stream().filter(node -> !peers.isUp(node)).toList();
  }

  public Fitness fitnessOf(int node) {
    return statusOf(node).fitness();
  }

  /** Whether the node last said that its disk is slow or frozen, however many others are too. */
  public boolean isSlow(int node) {
    Status status = statusOf(node);
    return status.isSlow() || status.fitness() == Fitness.SLOW;
  }

  /**
   * Whether the disk is slow, and a write has lately taken half a second. Unlike {@link
   * #hasStalledWrite}, this needs no link to the node.
   */
  public boolean hasStalled(int node) {
    return statusOf(node).hasStalled();
  }

  /**
   * Whether new partitions may be placed on the node. A slow disk does not prevent that: slowness
   * passes, and meanwhile the partition layer moves leadership elsewhere.
   */
  public boolean canTakeReplicas(int node) {
    return isUp(node) && fitnessOf(node) != Fitness.FULL;
  }

  /** Whether a replica that is moved to the node can be expected to catch up. */
  public boolean keepsUp(int node) {
    return canTakeReplicas(node)
        && fitnessOf(node) != Fitness.SLOW
        && fitnessOf(node) != Fitness.SICK;
  }

  /** Unlike fitness, this compares with no other disk, so it can be false of most nodes at once. */
  public boolean canSaveSoon(int node) {
    return peers.diskOf(node) == null
        ? isUp(node) && !isSuspectedFor(node, 0)
        : !hasStalledWrite(node);
  }

  public boolean hasStalledWrite(int node) {
    DiskReport disk = peers.diskOf(node);
    return disk != null && disk.pendingNanos() >= STALLED_WRITE_NANOS;
  }

  /** Whether replicas are waiting to move to the node, for lack of room for their producers. */
  public boolean keepsMovesWaiting(int node) {
    return statusOf(node).keepsMovesWaiting();
  }

  /** Any loop may ask. */
  public boolean refusesClients(int node) {
    return statusOf(node).refusesClients();
  }

  public void noteRefusedClient() {
    refusesClientsUntilNanos = loop.nanos() + FULL_NANOS;
  }

  /** Whether the node is well, and has been for long enough to be made a preferred leader. */
  public boolean canBePreferred(int node) {
    return isUp(node) && fitnessOf(node) == Fitness.FIT;
  }

  /** Called every {@link #CHECK_NANOS}. It sends nothing unless something has changed. */
  public void check(DiskReport disk, boolean keepsMovesWaiting) {
    awakeClock = new AwakeClock(loop.nanos(), awakeNanos());
    Status own = statusOf(peers.self());

    if (disk.shownFitness() == Fitness.SLOW && disk.latencyNanos() >= STALLED_WRITE_NANOS) {
      stalledUntilNanos = loop.nanos() + STALL_LASTS_NANOS;
    }
    var now =
        new Status(
            own.sequence(),
            false,
            disk.fitness(),
            keepsMovesWaiting,
            loop.nanos() < refusesClientsUntilNanos,
            disk.isSlow(),
            loop.nanos() < stalledUntilNanos);
    if (!now.equals(own)) {
      put(peers.self(), now.with(own.sequence() + 1, false));
    }
    suspectAtNanos.keySet().retainAll(gossipPeers.chosen());
    firstLinkedAtNanos.keySet().retainAll(gossipPeers.chosen());
    boolean maySuspect = !isSwampedAtStart();
    for (int node : gossipPeers.chosen()) {
      if (peers.isUp(node)) {
        linkUp(node);
      } else if (maySuspect) {
        missing(node);
      }
    }
  }

  /** If most of its links are slow, this node's own queue may be what keeps the others down. */
  private boolean isSwampedAtStart() {
    List<Integer> up = peers.up();
    return awakeNanos() < 2 * AFTER_START_NANOS
        && 2 * up.stream().filter(node -> peers.roundTripNanos(node) > CHECK_NANOS).count()
            > up.size();
  }

  /**
   * Called when a link opens, and at each check while it is up. A node that is still opening its
   * other links may be too busy to keep its first, so only a link that has lasted shortens the time
   * that {@link #FIRST_CONTACT_NANOS} allows.
   */
  void linkUp(int node) {
    everLinked.add(node);
    long nowNanos = awakeNanos();
    long usualNanos =
        nowNanos
            + CHECK_NANOS
            + Math.clamp(
                ROUND_TRIPS_TO_RELINK * peers.roundTripNanos(node),
                SUSPECT_AFTER_NANOS,
                AFTER_START_NANOS);
    boolean isNew =
        nowNanos - firstLinkedAtNanos.computeIfAbsent(node, _ -> nowNanos) < SUSPECT_AFTER_NANOS;
    long graceNanos =
        Math.min(suspectAtNanos.getOrDefault(node, 0L), nowNanos + FIRST_CONTACT_NANOS);
    suspectAtNanos.put(node, isNew ? Math.max(usualNanos, graceNanos) : usualNanos);
  }

  static List<Map.Entry<Integer, Status>> decode(Decoder in) {
    return in.list(() -> Map.entry(in.integer(), Status.read(in)));
  }

  void received(List<Map.Entry<Integer, Status>> heard) {
    heard.forEach(each -> learn(each.getKey(), each.getValue()));
  }

  private void missing(int node) {
    long nowNanos = awakeNanos();
    long firstSuspicionNanos = Math.max(nowNanos + FIRST_CONTACT_NANOS, AFTER_START_NANOS);
    if (nowNanos >= suspectAtNanos.computeIfAbsent(node, _ -> firstSuspicionNanos)) {
      suspectAtNanos.put(node, nowNanos + SUSPECT_AGAIN_NANOS);
      Status known = statusOf(node);
      learn(node, known.with(known.sequence(), true));
    }
  }

  private void learn(int node, Status heard) {
    Status known = statusOf(node);
    if (node == peers.self()) {
      // Refutes a suspicion of this node, or overrides a status that it sent before it restarted.
      if (heard.sequence() >= known.sequence() && !heard.equals(known)) {
        put(node, known.with(heard.sequence() + 1, false));
      }
    } else if (heard.supersedes(known) && statuses.size() < MAX_NODES) {
      put(node, heard);
    }
  }

  private void put(int node, Status status) {
    statuses.put(node, status);
    if (status.suspected()) {
      suspectedSinceNanos.put(node, awakeNanos());
    } else {
      suspectedSinceNanos.remove(node);
    }
    unsent.add(node);
    flood.ask();
  }

  private Status statusOf(int node) {
    return statuses.getOrDefault(node, Status.UNHEARD);
  }

  private boolean isSuspectedFor(int node, long nanos) {
    Long sinceNanos = suspectedSinceNanos.get(node);
    return sinceNanos != null && awakeNanos() - sinceNanos >= nanos;
  }

  /**
   * A clock that stops while a check is overdue. The process was then paused, and a refutation may
   * be waiting unread.
   */
  private long awakeNanos() {
    AwakeClock last = awakeClock;
    return last.awakeNanos + Math.min(loop.nanos() - last.checkedAtNanos, CHECK_NANOS);
  }

  private void flood() {
    ByteBuffer message = encode(unsent);
    unsent.clear();
    gossipPeers.broadcastExcept(peers.self(), message);
  }

  private ByteBuffer encode(Collection<Integer> nodes) {
    Encoder out = GossipPeers.message(Kind.HEALTH).number(nodes.size());
    for (int node : nodes) {
      Status status = statusOf(node);
      out.number(node).number(status.sequence()).flag(status.suspected());
      out.constant(status.fitness())
          .ignorable(1, status.keepsMovesWaiting(), false, out::flag)
          .ignorable(2, status.refusesClients(), false, out::flag)
          .ignorable(3, status.isSlow(), false, out::flag)
          .ignorable(4, status.hasStalled(), false, out::flag)
          .end();
    }
    return out.end().written();
  }
}
