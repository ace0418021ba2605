package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.health.DiskHealth;
import dev.keelson.peer.health.Lateness;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the links that are wanted, sends heartbeats on them, and closes those that fail or fall
 * idle.
 */
public final class LinkManager {

  /** The node's identity, as far as it concerns links that are up. */
  public interface Identity {
    /** The highest term in which this node can vote, or -1 if it cannot vote now. */
    long votingCeiling();

    /** The highest term that this node knows of, in any partition. */
    long highestTerm();

    /** The metadata version of the latest recovery that this node knows of. */
    long lastRecoveryVersion();

    /** Called before anything is read from a new link. Returns who takes the peer's reports. */
    PeerProgress onLinkUp(Hello hello);

    void onLinkDown(int node);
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

  private final Loop loop;
  private final Store store;
  private final PeerTable table;
  private final HandshakePolicy policy;
  private final Identity identity;
  private final DiskHealth health;
  private final Handshaker handshaker;
  private final PeerRpc rpc;
  private final Pinger pinger;
  private final List<Listener> listeners = new ArrayList<>();
  private boolean probeDue;

  public LinkManager(
      Loop loop,
      Network network,
      Store store,
      PeerTable table,
      BootstrapRpc bootstrapRpc,
      HandshakePolicy policy,
      Identity identity,
      DiskHealth health,
      long tickNanos) {
    this.loop = loop;
    this.store = store;
    this.table = table;
    this.policy = policy;
    this.identity = identity;
    this.health = health;
    handshaker =
        new Handshaker(
            loop,
            network,
            table.self(),
            policy,
            bootstrapRpc,
            () -> firstHeartbeat(),
            this::establish);
    rpc = new PeerRpc(loop, table, this::reach);
    pinger = new Pinger(loop, table, rpc, tickNanos);
    rpc.respond(
        Service.PROBE, ByteBuffer::remaining, (_, _, reply) -> reply.accept(largeMessage()));
  }

  /** Starts to accept connections from other nodes. */
  public void listen() {
    handshaker.listen();
  }

  public Pinger pinger() {
    return pinger;
  }

  public PeerRpc rpc() {
    return rpc;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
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

  /** Whether the link is up. If it is not, it is opened for next time. */
  public boolean reach(int node) {
    Peer peer = table.peer(node);
    peer.used(loop.nanos());
    open(peer);
    return peer.link() != null;
  }

  /** Closes every link, including those that are still being opened. */
  public void closeAll() {
    handshaker.abandonAll();
    table.all().forEach(this::drop);
  }

  /**
   * Checks every link, handshake and call for a timeout.
   *
   * @param lateNanos how much later than planned this tick is, because the node was paused or busy
   */
  public void tick(long nowNanos, long lateNanos) {
    table.all().forEach(peer -> watch(peer, nowNanos, lateNanos));
    pinger.tick();
    handshaker.expire();
    rpc.expireCalls(nowNanos);
  }

  public void sendHeartbeats() {
    for (Peer peer : table.all()) {
      Link link = peer.link();
      if (link != null) {
        link.send(heartbeat(peer, link));
      }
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

  private void establish(Hello hello, FrameChannel control, FrameChannel data, Heartbeat first) {
    loop.lanes().drain();
    int node = hello.node();
    Peer peer = table.peer(node);
    drop(peer);

    PeerProgress progress = identity.onLinkUp(hello);
    table.locate(node, hello.address());
    table.setLink(
        peer,
        new Link(
            loop,
            peer.lane(),
            peer.silenceTimeout(),
            hello,
            control,
            data,
            first,
            new LinkOwner(peer),
            progress));
    rpc.forgetRouteTo(node);
    peer.flushSoon();
    listeners.forEach(listener -> listener.up(node));
  }

  private void drop(Peer peer) {
    if (peer.link() != null) {
      loop.lanes().drain(); // What came over the link counts as having come before its end.
    }
    Link link = peer.link();
    if (link != null) {
      link.close();
      table.setLink(peer, null);
      identity.onLinkDown(peer.node());
      probeDue |= peer.isWanted(loop.nanos()) || link.lastHeartbeat().wanted();
      rpc.abandon(peer);
      listeners.forEach(listener -> listener.down(peer.node()));
    }
  }

  private void watch(Peer peer, long nowNanos, long lateNanos) {
    int node = peer.node();
    Link link = peer.link();
    boolean wanted = peer.isWanted(nowNanos);
    if (link != null) {
      link.discountPause(lateNanos);
      if (link.hasFailed(nowNanos)) {
        LOG.info("node {} has gone silent", node);
        drop(peer);
      } else if (link.hasStalled(nowNanos)) {
        LOG.warn(
            "One of the two connections from node {} has stalled, so its link counts as down. If"
                + " that lasts, look for a firewall or an MTU that drops large packets.",
            node);
        handshaker.requireLargeFrameTrials(node);
        drop(peer);
      } else if (!wanted && link.mayClose()) {
        drop(peer);
      }
    } else if (peer.unsentBytes() > 0
        && (nowNanos - peer.unsentSinceNanos() > WAIT_FOR_LINK_NANOS
            || rpc.hasFoundRouteTo(node))) {
      rpc.abandon(peer);
    } else if (wanted) {
      open(peer);
    } else {
      table.remove(peer);
      rpc.forgetRouteTo(node);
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
        Lateness.UNKNOWN,
        -1,
        -1,
        identity.lastRecoveryVersion());
  }

  private Heartbeat heartbeat(Peer peer, Link link) {
    return new Heartbeat(
        store.durablePosition(),
        link.sentBytes(),
        link.finishedBytes() + creditPerLinkBytes(),
        identity.votingCeiling(),
        identity.highestTerm(),
        health.report(),
        peer.isWanted(loop.nanos()),
        pinger.judge(peer),
        loop.nanos(),
        link.echoNanos(),
        identity.lastRecoveryVersion());
  }

  /**
   * How many bytes each link may have in flight to this node. A quarter of the store's memory is
   * held back, so that a node whose disk has stopped can go on leading until it has transferred
   * leadership.
   */
  private long creditPerLinkBytes() {
    long spareBytes = store.roomBytes() - store.capacityBytes() / 4;
    return Math.clamp(spareBytes / Math.clamp(table.up().size(), 4, 16), 0, MAX_CREDIT_BYTES);
  }

  private final class LinkOwner implements Link.Owner {
    private final Peer peer;

    LinkOwner(Peer peer) {
      this.peer = peer;
    }

    @Override
    public long durablePosition() {
      return store.durablePosition();
    }

    @Override
    public long creditShareBytes() {
      return creditPerLinkBytes();
    }

    @Override
    public void onMessage(FrameBuilder.Kind kind, Service service, int call, ByteBuffer bytes) {
      rpc.deliver(peer, kind, service, call, bytes);
    }

    @Override
    public void onCreditOwed() {
      peer.flushSoon();
    }

    @Override
    public void onRoundTrip(long nanos) {
      peer.roundTrips().onHeartbeat(nanos, loop.nanos());
    }

    @Override
    public void onLargeFrame() {
      peer.roundTrips().excuseUnanswered();
    }

    @Override
    public void onBroken() {
      drop(peer);
    }
  }
}
