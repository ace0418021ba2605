package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.controller.ControllerReply;
import dev.keelson.cluster.controller.RecordedStart;
import dev.keelson.cluster.gossip.LeaderGossip;
import dev.keelson.cluster.metadata.ChangeFormat;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Node.State;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.node.Peers;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Release;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this node with the controller: at each start, when the node has no peer link, and
 * whenever the metadata describes it wrongly. The request is a bootstrap RPC, which opens no link,
 * and goes to a seed if the controller is unknown. The node's neighbours then find it in the
 * metadata, connect to it, and bring it up to date.
 */
final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
  private static final long WARNING_GAP_NANOS = Nanos.seconds(60);
  private static final long OWN_ADDRESS_POLL_NANOS = Nanos.millis(5);

  /**
   * How long to wait for the metadata that shows the registration. If no neighbour has brought it
   * by then, the node may have been marked away meanwhile, so it registers again.
   */
  private static final long AWAIT_METADATA_NANOS = Nanos.seconds(25);

  /**
   * A node with no link for this long registers again. If another process has taken its id, its
   * peers refuse it, so only the controller's reply can tell it so.
   */
  private static final long ALONE_NANOS = Nanos.seconds(2);

  /**
   * Jitter for each node in the cluster, since all of them may hear of a new controller at once.
   */
  private static final long SPREAD_PER_NODE_NANOS = Nanos.millis(5);

  private static final int ROOM_STEPS = 50;

  private final Loop loop;
  private final Peers peers;
  private final ClusterSettings settings;
  private final MetadataCache cache;
  private final LeaderGossip leaders;
  private final StartRecord startRecord;
  private final Backoff pauses;
  private Loop.Timer nextAttempt = () -> {};
  private @Nullable Address controller;
  private volatile long firstAnsweredVersion = Long.MAX_VALUE;
  private long awaitedVersion;
  private long awaitUntilNanos;
  private long inTouchAtNanos;
  private long warnAtNanos;
  private boolean registering;
  private int nextAddress;
  private int maxReplicas;

  /** Numbers the attempts. Only the failure of the latest one is retried. */
  private int attempts;

  Registration(
      Loop loop,
      Peers peers,
      ClusterSettings settings,
      MetadataCache cache,
      LeaderGossip leaders,
      StartRecord startRecord) {
    this.loop = loop;
    this.peers = peers;
    this.settings = settings;
    this.cache = cache;
    this.leaders = leaders;
    this.startRecord = startRecord;
    maxReplicas = settings.maxReplicas();
    pauses = new Backoff(loop, Nanos.millis(20), Nanos.seconds(4));
    cache.onChange(_ -> followController());
    leaders.onChange(
        partitionId -> {
          if (partitionId == Cluster.CONTROLLER_PARTITION) {
            followController();
          }
        });
  }

  /**
   * Whether clients and peers can find this node by the metadata. They do not need its release or
   * its room, so a node whose own have changed can serve while there is no controller.
   */
  boolean isCurrent() {
    Node known = cache.metadata().node(peers.self());
    return known != null
        && known.state() != State.AWAY
        && known.equals(self(known.release(), known.maxReplicas(), known.state()));
  }

  private boolean areReleaseAndRoomRegistered() {
    Node known = cache.metadata().node(peers.self());
    return known != null
        && known.release().equals(settings.release())
        && known.maxReplicas() == maxReplicas;
  }

  /** See {@link ClusterMember#setRoomForReplicas}. */
  void setRoomForReplicas(int replicas) {
    int most = settings.maxReplicas();
    int room = Math.min(replicas, most);
    // Each change is a command to the controller, and a node with all its room must say so.
    if (Math.abs(room - maxReplicas) > most / ROOM_STEPS || replicas > most + most / ROOM_STEPS) {
      maxReplicas = room;
    }
  }

  /**
   * Whether the metadata has reached the version in the controller's first reply. Only a confirmed
   * leader replies, so that version includes all that was committed before this process started.
   */
  boolean wasAnswered() {
    return cache.version() >= firstAnsweredVersion;
  }

  void check() {
    if (loop.nanos() >= warnAtNanos && isRemoved()) {
      warnAtNanos = loop.nanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "this node was removed from the cluster. Stop it, or start it with an empty folder.");
    }
    if (!peers.up().isEmpty() || cache.metadata().nodes().size() <= 1) {
      inTouchAtNanos = loop.nanos();
    }
    if (!registering && (cache.version() >= awaitedVersion || loop.nanos() >= awaitUntilNanos)) {
      nextAddress = 0;
      pauses.reset();
      register();
    }
  }

  private boolean isRemoved() {
    Node removed = cache.metadata().removedNode(peers.self());
    return removed != null && removed.incarnation() == peers.incarnation();
  }

  private boolean isNeeded() {
    boolean isAlone = loop.nanos() - inTouchAtNanos >= ALONE_NANOS;
    return !isRemoved()
        && (isAlone || !wasAnswered() || !isCurrent() || !areReleaseAndRoomRegistered());
  }

  /**
   * Retries soon when the controller changes. A request to a dead node would otherwise wait for its
   * timeout.
   */
  private void followController() {
    LeaderAndEpoch leader = leaders.announced(Cluster.CONTROLLER_PARTITION);
    Address address = leader == null ? null : addressOf(leader.node());
    if (address != null && !address.equals(controller)) {
      controller = address;
      if (registering) {
        nextAddress = 0;
        pauses.reset();
        registerAfter(
            loop.random().nextLong(SPREAD_PER_NODE_NANOS * cache.metadata().nodes().size()));
      }
    }
  }

  private void registerAfter(long delayNanos) {
    attempts++;
    nextAttempt.cancel();
    nextAttempt = loop.schedule(delayNanos, this::register);
  }

  private void register() {
    registering = isNeeded();
    boolean wantsRecord = startRecord.isMissing();
    if (registering && wantsRecord && peers.duplicateIds().isCheckingOwnAddress()) {
      // The controller cannot tell a clone that is about to give way from a node that has rebooted.
      registerAfter(OWN_ADDRESS_POLL_NANOS);
    } else if (registering) {
      int attempt = ++attempts;
      var request = new Encoder();
      Node claim = self(settings.release(), maxReplicas, State.ACTIVE);
      ChangeFormat.write(request, claim);
      if (wantsRecord) {
        long continuity = peers.restartWait().continuity();
        var start = new RecordedStart(peers.incarnation(), continuity, cache.version());
        request.ignorable(1, start, null, given -> given.write(request));
      }
      List<Address> hosts = addressesToTry();
      peers
          .bootstrapRpc()
          .<ControllerReply>ask(
              hosts.get(nextAddress++ % hosts.size()),
              request.end().written(),
              ControllerReply::decode,
              reply -> answered(attempt, claim, reply));
    }
  }

  private void answered(int attempt, Node claim, @Nullable ControllerReply reply) {
    if (reply instanceof ControllerReply.Decided decided) {
      firstAnsweredVersion = Math.min(firstAnsweredVersion, decided.version());
      awaitedVersion = Math.max(awaitedVersion, decided.version());
      awaitUntilNanos = loop.nanos() + AWAIT_METADATA_NANOS;
      inTouchAtNanos = loop.nanos();
      registering = false;
      attempts++;
      nextAttempt.cancel();
    } else if (reply instanceof ControllerReply.IdInUse(Address holder)
        // If this node has taken a new incarnation since it asked, the holder may be this very
        // process.
        && claim.incarnation() == peers.incarnation()) {
      peers.duplicateIds().giveWayTo(holder);
    } else if (reply instanceof ControllerReply.WrongLevel(int level)) {
      peers.compatibility().refuseFeatureLevel(level);
    } else if (reply instanceof ControllerReply.TooSmall(int neededReplicas)) {
      peers
          .compatibility()
          .refuse(
              "the cluster's metadata takes the memory of %,d replicas, and this node has room for %,d. Give it the --memory of the other nodes."
                  .formatted(neededReplicas, settings.maxReplicas()));
    } else if (attempt == attempts) {
      registerAfter(pauses.nextNanos());
    }
  }

  /**
   * The seeds that a node was started with may all be gone, and so may the controller replicas in
   * its metadata.
   */
  private List<Address> addressesToTry() {
    var hosts = new LinkedHashSet<Address>();
    if (controller != null) {
      hosts.add(controller);
    }
    hosts.addAll(peers.seeds());
    Placement placement = cache.metadata().placement(Cluster.CONTROLLER_PARTITION);
    if (placement != null) {
      placement.replicas().stream()
          .map(this::addressOf)
          .filter(Objects::nonNull)
          .forEach(hosts::add);
    }
    return List.copyOf(hosts);
  }

  private @Nullable Address addressOf(int id) {
    Node node = cache.metadata().node(id);
    return node == null ? null : id == peers.self() ? settings.peer() : node.peer();
  }

  private Node self(Release release, int room, State state) {
    return new Node(
        peers.self(),
        settings.rack(),
        peers.incarnation(),
        settings.kafka(),
        settings.http(),
        settings.peer(),
        room,
        release,
        state);
  }
}
