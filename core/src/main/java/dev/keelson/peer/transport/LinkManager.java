package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.Address;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.Network;
import dev.keelson.peer.PeerProgress;
import dev.keelson.peer.health.DiskHealth;
import dev.keelson.peer.health.HeartbeatPace;
import dev.keelson.peer.health.Lateness;
import dev.keelson.peer.health.SickNodeDetector;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the links that are wanted, sends heartbeats on them, and closes those that fail or fall
 * idle. It belongs to the control loop.
 */
public final class LinkManager implements Relays.Dialer {

  /** The node's identity, as far as it concerns links that are up. */
  public interface Identity {
    /** The highest term in which this node can vote, or -1 if it cannot vote now. */
    long votingCeiling();

    /** The highest term that this node knows of, in any partition. */
    long highestTerm();

    /** The metadata version of the latest recovery that this node knows of. */
    long lastRecoveryVersion();

    /** See {@link Heartbeat#heard}. */
    @Nullable List<Integer> heardSoFar();

    /** Called before anything is read from a new link. Returns who takes the peer's reports. */
    PeerProgress onLinkUp(Hello hello);
  }

  /** Hears of each link that comes up or goes down, after the transport has dealt with it. */
  public interface Listener {
    void up(int node);

    void down(int node);
  }

  /** How often {@link #sendHeartbeats} must be called. Peers rely on it to notice silence. */
  public static final long HEARTBEAT_NANOS = Link.HEARTBEAT_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);
  private static final long WAIT_FOR_LINK_NANOS = Nanos.seconds(2);
  private static final long MAX_CREDIT_BYTES = 32 << 20;

  /** A node is busy while its links together carry more than 20 MB/s. */
  private static final long BUSY_NANOS_PER_BYTE = 50;

  private static final long LONGEST_BUSY_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Store store;
  private final PeerTable table;
  private final HandshakePolicy policy;
  private final Identity identity;
  private final DiskHealth health;
  private final SickNodeDetector sickNode;
  private final Handshaker handshaker;
  private final PerLoop<PeerRpc> rpcs;
  private final PeerRpc rpc;
  private final Relays relays;
  private final Pinger pinger;
  private final Supplier<LinkRounds> newRounds;
  private final Runnable onLinksChanged;
  private int linksPlaced;
  private int offer;
  private boolean probeDue;
  private long busyUntilNanos;

  /** {@code onLinksChanged} must pass the table's new {@link Paths} on to every loop. */
  public LinkManager(
      Loop loop,
      Network network,
      Store store,
      PeerTable table,
      BootstrapRpc bootstrapRpc,
      HandshakePolicy policy,
      Identity identity,
      DiskHealth health,
      SickNodeDetector sickNode,
      long tickNanos,
      Supplier<LinkRounds> newRounds,
      Runnable onLinksChanged) {
    this.newRounds = newRounds;
    this.onLinksChanged = onLinksChanged;
    this.loop = loop;
    this.store = store;
    this.table = table;
    this.policy = policy;
    this.identity = identity;
    this.health = health;
    this.sickNode = sickNode;
    handshaker =
        new Handshaker(
            loop,
            network,
            table.self(),
            policy,
            bootstrapRpc,
            () -> firstHeartbeat(),
            this::establish);
    rpcs = loop.loops().each(owner -> new PeerRpc(owner, table.self(), this));
    rpc = rpcs.of(loop);
    relays = new Relays(loop, table, this, rpc);
    pinger = new Pinger(loop, table, rpcs, tickNanos);
    rpc.respond(
        Service.PROBE, ByteBuffer::remaining, (_, _, reply) -> reply.accept(largeMessage()));
  }

  /** Starts to accept connections from other nodes. */
  public void listen() {
    handshaker.listen();
  }

  public PeerRpc rpcOf(Loop owner) {
    return rpcs.of(owner);
  }

  /** Keeps links to these nodes, in place of the nodes that {@code service} named before. */
  public void keep(Service service, Set<Integer> nodes) {
    table.all().forEach(peer -> peer.stopKeepingFor(service));
    for (int node : new TreeSet<>(nodes)) {
      if (node != table.self()) {
        Peer peer = table.peer(node);
        peer.keepFor(service);
        open(peer);
      }
    }
  }

  @Override
  public boolean reach(int node) {
    Peer peer = table.peer(node);
    peer.used(loop.nanos());
    open(peer);
    return peer.link() != null;
  }

  @Override
  public void tryWhileAlone(int node) {
    if (!handshaker.isInTouch()) { // A swamped node has no link either.
      open(table.peer(node));
    }
  }

  @Override
  public void seekRoute(int node) {
    if (!table.isUp(node)) {
      relays.seek(node);
    }
  }

  @Override
  public void onRouteFailed(int node, Relays.Route route) {
    relays.onFailed(node, route);
  }

  public void close(int node) {
    if (table.isUp(node)) {
      drop(table.peer(node));
    }
  }

  /** Closes every link, including those that are still being opened. */
  public void closeAll() {
    handshaker.abandonAll();
    table.all().forEach(this::drop);
  }

  /**
   * Checks every link and handshake for a timeout.
   *
   * @param lateNanos how much later than planned this tick is, because the node was paused or busy
   */
  public void tick(long nowNanos, long lateNanos) {
    table.all().forEach(peer -> watch(peer, nowNanos, lateNanos));
    pinger.tick();
    handshaker.expire();
    table.setRoutes(relays.routes());
  }

  public void sendHeartbeats() {
    noteTraffic();
    offer =
        HeartbeatPace.offerFor((int) table.all().stream().filter(peer -> !peer.isKept()).count());
    for (Peer peer : table.all()) {
      Link link = peer.link();
      if (link != null && link.pace().isDue(offerTo(peer, link), loop.nanos())) {
        link.send(heartbeat(peer, link));
      }
    }
  }

  /** A node that may have missed a recovery learns of that from heartbeats. */
  private int offerTo(Peer peer, Link link) {
    return (offer == 0 || peer.isKept() || link.needsSignOfLife() || identity.heardSoFar() != null)
        ? 0
        : offer;
  }

  private void noteTraffic() {
    long bytes = 0;
    for (Peer peer : table.all()) {
      Link link = peer.link();
      bytes += link == null ? 0 : link.takeCarriedBytes();
    }
    long nowNanos = loop.nanos();
    long fromNanos = Math.max(busyUntilNanos, nowNanos - HEARTBEAT_NANOS);
    busyUntilNanos =
        Math.min(fromNanos + bytes * BUSY_NANOS_PER_BYTE, nowNanos + LONGEST_BUSY_NANOS);
    if (nowNanos < busyUntilNanos) {
      sickNode.onBusyLinks();
    }
  }

  /**
   * After a link that either end wanted has been lost, sends a large message each way on all the
   * others. A fault that drops large packets may affect those links too, and would go unnoticed
   * while they carry only small messages. The probe finds it on all links at once, rather than on
   * one after another.
   */
  public void probeIfDue() {
    if (!probeDue) {
      return;
    }
    probeDue = false;
    for (int node : table.up()) {
      rpc.call(
          node, Service.PROBE, largeMessage(), WAIT_FOR_LINK_NANOS, ByteBuffer::remaining, _ -> {});
    }
  }

  private static ByteBuffer largeMessage() {
    return ByteBuffer.allocate(Network.LARGE_FRAME_BYTES);
  }

  private void open(Peer peer) {
    if (peer.link() == null && policy.mayDial()) {
      Address address = table.addressOf(peer.node());
      if (address != null && handshaker.isOpening(peer.node())) {
        handshaker.abandonUnlessAt(peer.node(), address);
      }
      if (address != null && !handshaker.isOpening(peer.node()) && peer.tryStartDial()) {
        handshaker.dial(peer.node(), address);
      }
    }
  }

  private void establish(
      Hello hello, FrameChannel control, FrameChannel data, Heartbeat first, long roundTripNanos) {
    int node = hello.node();
    Peer peer = table.peer(node);
    if (table.up().isEmpty()) {
      peer.used(loop.nanos());
      handshaker.abandonDials(other -> !table.peer(other).isWanted(loop.nanos()));
    }
    drop(peer);
    PeerProgress progress = identity.onLinkUp(hello);
    table.locate(node, hello.address());
    var owner = new DataOwner();
    var link =
        new Link(
            loop,
            peer,
            hello,
            control,
            new DataConnection(nextReader(), data, owner),
            first,
            roundTripNanos,
            progress,
            table.clock(),
            newRounds.get());
    owner.link = link;
    table.setLink(peer, link);
    relays.onLinkUp(node);
    link.data().onCredit(first.creditLimit());
    onLinksChanged.run();
    link.startReading(() -> drop(peer));
  }

  /** Links are dealt out so that those made one after another seldom share a thread. */
  private ShardLoop nextReader() {
    List<ShardLoop> shards = loop.loops().shards();
    linksPlaced = (linksPlaced + 1) % shards.size();
    return shards.get(linksPlaced);
  }

  private void drop(Peer peer) {
    Link link = peer.link();
    if (link != null) {
      table.setLink(peer, null);
      probeDue |= peer.isWanted(loop.nanos()) || link.lastHeartbeat().wanted();
      link.close();
      onLinksChanged.run();
    }
  }

  private void watch(Peer peer, long nowNanos, long lateNanos) {
    int node = peer.node();
    Link link = peer.link();
    if (link != null) {
      link.tick();
    }
    boolean wanted = peer.isWanted(nowNanos);
    if (link != null) {
      link.discountPause(lateNanos);
      long judgedAtNanos = nowNanos - sickNode.extraPatienceNanos();
      if (link.hasFailed(judgedAtNanos)) {
        LOG.info("node {} has gone silent", node);
        if (link.mayBeUpAtThisEndOnly()) {
          handshaker.requireLargeFrameTrials(node);
        }
        drop(peer);
      } else if (link.hasStalled(
          judgedAtNanos - sickNode.waitAtBothEndsNanos(link.lastHeartbeat().lateness()))) {
        LOG.warn(
            "One of the two connections from node {} has stalled, so its link counts as down. If"
                + " that lasts, look for a firewall or an MTU that drops large packets.",
            node);
        handshaker.requireLargeFrameTrials(node);
        drop(peer);
      } else if (!wanted && link.mayClose()) {
        drop(peer);
      } else if (link.pace().isSparse() && offerTo(peer, link) == 0) {
        link.send(heartbeat(peer, link));
      }

    } else if (wanted) {
      open(peer);
    } else {
      table.remove(peer);
      relays.forget(node);
    }
  }

  private Heartbeat firstHeartbeat() {
    return new Heartbeat(
        store.durablePosition(),
        0,
        creditPerLinkBytes(),
        identity.votingCeiling(),
        identity.highestTerm(),
        health.report(),
        true,
        -1,
        -1,
        identity.lastRecoveryVersion(),
        identity.heardSoFar(),
        0,
        Lateness.NONE,
        0,
        0);
  }

  private Heartbeat heartbeat(Peer peer, Link link) {
    return new Heartbeat(
        store.durablePosition(),
        link.data().sentBytes(),
        link.data().grantCredit(),
        identity.votingCeiling(),
        identity.highestTerm(),
        health.report(),
        peer.isWanted(loop.nanos()),
        loop.nanos(),
        link.echoNanos(),
        identity.lastRecoveryVersion(),
        identity.heardSoFar(),
        loop.nanos() < busyUntilNanos ? table.up().size() : 0,
        sickNode.report(peer.watch(), link.takePackets()),
        offerTo(peer, link),
        table.clock().hasJumped() ? -loop.wallMillis() : loop.wallMillis());
  }

  /**
   * How many bytes each link may have in flight to this node. A quarter of the store's memory is
   * held back, so that a node whose disk has stopped can go on leading until it has transferred
   * leadership. Any loop may ask.
   */
  private long creditPerLinkBytes() {
    long spareBytes = store.roomBytes() - store.capacityBytes() / 4;
    return Math.clamp(spareBytes / Math.clamp(table.up().size(), 4, 16), 0, MAX_CREDIT_BYTES);
  }

  private final class DataOwner implements DataConnection.Owner {
    /** Set before anything is read. */
    private @Nullable Link link;

    @Override
    public long durablePosition() {
      return store.durablePosition();
    }

    @Override
    public long creditShareBytes() {
      return creditPerLinkBytes();
    }

    @Override
    public void onMessages(Loop handler, ByteBuffer frame, int from, int to) {
      rpcs.of(handler).deliver(Objects.requireNonNull(link), frame, from, to);
    }

    @Override
    public void beforeSend(FrameBuilder frame) {
      LinkRounds rounds = link == null ? null : link.rounds();
      if (rounds != null && rounds.hasNews()) {
        rounds.putNote(
            frame.add(FrameBuilder.Kind.MESSAGE, Service.ROUNDS, 0, LinkRounds.Note.BYTES));
      }
    }

    @Override
    public void onFrame() {
      Objects.requireNonNull(link).onHeard();
    }
  }
}
