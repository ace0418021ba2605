package dev.keelson.cluster;

import dev.keelson.cluster.Node.State;
import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Peers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controller of this node at each start, when it has no link, and whenever the metadata
 * has it wrong. It does so by a visit, to a seed if it knows no better, and opens no link. Its
 * neighbours then find it in the metadata, call it, and bring it up to date.
 */
final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
  private static final long WARNING_GAP_NANOS = Nanos.seconds(60);

  /** If no neighbour has called by then, the node may have been given up for lost meanwhile. */
  private static final long AWAIT_METADATA_NANOS = Nanos.seconds(25);

  /** A node that has been replaced is given no link, and so no metadata that would tell it. */
  private static final long ALONE_NANOS = Nanos.seconds(2);

  /** A whole cluster may hear of a new controller at once. */
  private static final long SPREAD_PER_NODE_NANOS = Nanos.millis(5);

  private final Loop loop;
  private final Peers peers;
  private final ClusterSettings settings;
  private final LocalCopy copy;
  private final Leaders leaders;
  private final Backoff pauses;
  private Loop.Timer nextVisit = () -> {};
  private @Nullable Address controller;
  private long firstAnsweredVersion = Long.MAX_VALUE;
  private long awaitedVersion;
  private long awaitUntilNanos;
  private long inTouchAtNanos;
  private long warnAtNanos;
  private boolean registering;
  private int turn;

  /** Counts visits. Only the failure of the latest leads to another. */
  private int visits;

  Registration(Loop loop, Peers peers, ClusterSettings settings, LocalCopy copy, Leaders leaders) {
    this.loop = loop;
    this.peers = peers;
    this.settings = settings;
    this.copy = copy;
    this.leaders = leaders;
    pauses = new Backoff(loop, Nanos.millis(20), Nanos.seconds(4));
    copy.onChange(_ -> followController());
    leaders.onChange(
        stream -> {
          if (stream == Cluster.CONTROLLER_STREAM) {
            followController();
          }
        });
  }

  boolean isCurrent() {
    Node known = copy.metadata().node(peers.self());
    return known != null && known.state() != State.AWAY && known.equals(self(known.state()));
  }

  /** An answer comes only from a confirmed leader, and counts once the metadata has its version. */
  boolean wasAnswered() {
    return copy.version() >= firstAnsweredVersion;
  }

  boolean isAfterFirstAnswer(long version) {
    return version > firstAnsweredVersion;
  }

  void check() {
    if (loop.nanos() >= warnAtNanos && isDismissed()) {
      warnAtNanos = loop.nanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "this node was removed from the cluster. Stop it, or start it with an empty folder.");
    }
    if (!peers.up().isEmpty() || copy.metadata().nodes().size() <= 1) {
      inTouchAtNanos = loop.nanos();
    }
    if (!registering && (copy.version() >= awaitedVersion || loop.nanos() >= awaitUntilNanos)) {
      turn = 0;
      pauses.reset();
      visit();
    }
  }

  private boolean isDismissed() {
    Node removed = copy.metadata().removedNode(peers.self());
    return removed != null && removed.incarnation() == peers.incarnation();
  }

  private boolean isNeeded() {
    boolean isAlone = loop.nanos() - inTouchAtNanos >= ALONE_NANOS;
    return !isDismissed() && (isAlone || !wasAnswered() || !isCurrent());
  }

  /** A visit to a node that has died would otherwise wait out its time. */
  private void followController() {
    Leader leader = leaders.announced(Cluster.CONTROLLER_STREAM);
    Address address = leader == null ? null : addressOf(leader.node());
    if (address != null && !address.equals(controller)) {
      controller = address;
      if (registering) {
        turn = 0;
        pauses.reset();
        visitAfter(loop.random().nextLong(SPREAD_PER_NODE_NANOS * copy.metadata().nodes().size()));
      }
    }
  }

  private void visitAfter(long delayNanos) {
    visits++;
    nextVisit.cancel();
    nextVisit = loop.schedule(delayNanos, this::visit);
  }

  private void visit() {
    registering = isNeeded();
    if (registering) {
      int thisVisit = ++visits;
      var request = new Encoder().number(Request.FORMAT);
      Node claim = self(State.ACTIVE);
      ChangeFormat.write(request, claim);
      List<Address> hosts = whomToVisit();
      peers
          .visits()
          .<Reply>ask(
              hosts.get(turn++ % hosts.size()),
              request.written(),
              Reply::decode,
              reply -> answered(thisVisit, claim, reply));
    }
  }

  private void answered(int visit, Node claim, @Nullable Reply reply) {
    if (reply instanceof Reply.Decided decided) {
      firstAnsweredVersion = Math.min(firstAnsweredVersion, decided.version());
      awaitedVersion = Math.max(awaitedVersion, decided.version());
      awaitUntilNanos = loop.nanos() + AWAIT_METADATA_NANOS;
      inTouchAtNanos = loop.nanos();
      registering = false;
      visits++;
      nextVisit.cancel();
    } else if (reply instanceof Reply.IdInUse(Address holder)
        // If it has drawn a new incarnation meanwhile, the other process may be this very one.
        && claim.incarnation() == peers.incarnation()) {
      peers.duplicateIds().giveWayTo(holder);
    } else if (visit == visits) {
      visitAfter(pauses.nextNanos());
    }
  }

  /** The seeds that a node was started with may all be gone, and so may the seats that it knows. */
  private List<Address> whomToVisit() {
    var hosts = new LinkedHashSet<Address>();
    if (controller != null) {
      hosts.add(controller);
    }
    hosts.addAll(peers.seeds());
    Placement seats = copy.metadata().placement(Cluster.CONTROLLER_STREAM);
    if (seats != null) {
      seats.replicas().stream().map(this::addressOf).filter(Objects::nonNull).forEach(hosts::add);
    }
    return List.copyOf(hosts);
  }

  private @Nullable Address addressOf(int id) {
    Node node = copy.metadata().node(id);
    return node == null ? null : id == peers.self() ? settings.peer() : node.peer();
  }

  private Node self(State state) {
    return new Node(
        peers.self(),
        settings.rack(),
        peers.incarnation(),
        settings.kafka(),
        settings.http(),
        settings.peer(),
        settings.maxReplicas(),
        state);
  }
}
