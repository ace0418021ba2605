package dev.keelson.peer.node;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Founding;
import dev.keelson.peer.Network;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.health.DiskHealth;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.identity.Bootstrap;
import dev.keelson.peer.identity.DuplicateIds;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.identity.RollbackDetector;
import dev.keelson.peer.identity.TermCeiling;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.FrameChannel;
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.Handshaker;
import dev.keelson.peer.transport.Heartbeat;
import dev.keelson.peer.transport.Link;
import dev.keelson.peer.transport.Peer;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of this node's links: it opens the ones that are wanted, and watches them. */
public final class Links implements Peers {
  /** The period of every timer that a node runs while idle, so that they share one wake-up. */
  public static final long TICK_NANOS = Nanos.millis(25);

  private static final Logger LOG = LoggerFactory.getLogger(Links.class);
  private static final int TICKS_PER_HEARTBEAT = 3;
  private static final int TICKS_PER_SAVE = 40;
  private static final int TICKS_PER_PROBE = 4;
  private static final long WAIT_FOR_LINK_NANOS = Nanos.seconds(2);
  private static final long MAX_CREDIT_BYTES = 8 << 20;

  public final Loop loop;
  public final RollbackDetector rollbackDetector;
  public final Bootstrap bootstrap;
  private final Network network;
  private final Store store;
  private final PeerSettings settings;
  private final RestartWait restartWait;
  private final PeerRpc rpc;
  private final TermCeiling ceiling;
  private final DiskHealth health;
  private final BootstrapRpc bootstrapRpc;
  private final RecoveryFence fence = new RecoveryFence();
  private final Handshaker handshakes;
  private final DuplicateIds duplicateIds;
  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final Map<Integer, Address> addresses = new HashMap<>();
  private final Set<Integer> stalled = new HashSet<>();
  private final List<Listener> listeners = new ArrayList<>();
  private Runnable onNewIncarnation = () -> {};
  private List<Integer> up = List.of();
  private boolean renewing;
  private boolean probeDue;
  private long lastTickNanos;
  private long ticks;

  /** Must be the first thing to write to the store. Nothing happens until the loop next runs. */
  public Links(Loop loop, Network network, Store store, PeerSettings settings) {
    this.loop = loop;
    this.network = network;
    this.store = store;
    this.settings = settings;
    rollbackDetector = new RollbackDetector(settings.node(), loop, store);
    restartWait = new RestartWait(loop, store, settings.restartWaitNanos());
    rpc = new PeerRpc(loop, store, this);
    rpc.respond(
        Service.PROBE, ByteBuffer::remaining, (_, _, reply) -> reply.accept(largeMessage()));
    ceiling = new TermCeiling(store, this::beat);
    health = new DiskHealth(loop, store, rollbackDetector.isFirstRun());
    handshakes = new Handshaker(loop, network, this);
    bootstrapRpc = new BootstrapRpc(loop, network, settings.node());
    duplicateIds = new DuplicateIds(this, settings);
    bootstrap =
        new Bootstrap(
            loop, bootstrapRpc, store, settings, to -> hello(HandshakeMessage.NO_SESSION, to));
    bootstrap.whenFounded(this::onFounded);
    ceiling.sawTerm(ceiling.bootTerm());
    rollbackDetector.recordBoot(this::start);
    lastTickNanos = loop.nanos();
    loop.every(TICK_NANOS, this::tick);
  }

  private void start() {
    network.listen(handshakes::accept);
    bootstrap.start();
  }

  private void onFounded(Founding founding) {
    restartWait.begin();
    duplicateIds.checkOwnId(founding);
    founding
        .founders()
        .forEach(founder -> addresses.putIfAbsent(founder.node(), founder.address()));
  }

  @Override
  public int self() {
    return settings.node();
  }

  @Override
  public int incarnation() {
    return store.incarnation();
  }

  public TermCeiling ceiling() {
    return ceiling;
  }

  public RestartWait restartWait() {
    return restartWait;
  }

  @Override
  public RecoveryFence recoveryFence() {
    return fence;
  }

  @Override
  public PeerRpc rpc() {
    return rpc;
  }

  public DiskHealth health() {
    return health;
  }

  @Override
  public void whenFounded(Consumer<Founding> callback) {
    bootstrap.whenFounded(callback);
  }

  @Override
  public List<Address> seeds() {
    return bootstrap.seeds();
  }

  @Override
  public BootstrapRpc bootstrapRpc() {
    return bootstrapRpc;
  }

  @Override
  public void locate(int node, Address address) {
    addresses.put(node, address);
  }

  public @Nullable Address addressOf(int node) {
    return addresses.get(node);
  }

  @Override
  public DuplicateIds duplicateIds() {
    return duplicateIds;
  }

  @Override
  public void keep(Service service, Set<Integer> nodes) {
    all().forEach(peer -> peer.keptFor.remove(service));
    for (int node : new TreeSet<>(nodes)) {
      if (node != self()) {
        peer(node).keptFor.add(service);
        open(peer(node));
      }
    }
  }

  /** Whether the link is up. If it is not, it is opened for next time. */
  public boolean reach(int node) {
    Peer peer = peer(node);
    peer.used(loop.nanos());
    open(peer);
    return peer.link != null;
  }

  @Override
  public boolean isUp(int node) {
    return link(node) != null;
  }

  @Override
  public List<Integer> up() {
    return up;
  }

  /** Whether this node, with those that it can reach, is no majority of its neighbourhood. */
  public boolean isInMinority() {
    int balance = 1;
    for (Peer peer : peers.values()) {
      balance += peer.link != null ? 1 : peer.keptFor.isEmpty() ? 0 : -1;
    }
    return balance <= 0;
  }

  @Override
  public @Nullable DiskReport diskOf(int node) {
    Link link = link(node);
    return node == self() ? health.report() : link == null ? null : link.latest().disk();
  }

  /** The incarnation of a node's disk, which may be this one's; null if its link is down. */
  public @Nullable Integer incarnationOf(int node) {
    Link link = link(node);
    return node == self() ? (Integer) incarnation() : link == null ? null : link.incarnation;
  }

  /** The highest term in which a node, which may be this one, can vote; -1 if it cannot now. */
  public long ceilingOf(int node) {
    if (node == self()) {
      return restartWait.hasWaitedForReachablePeers() && fence.allowsVotes() && !renewing
          ? ceiling.durable()
          : -1;
    }
    Link link = link(node);
    return link == null ? -1 : link.latest().ceiling();
  }

  @Override
  public long longestQueueBytes() {
    return all().stream().mapToLong(p -> p.link == null ? 0 : p.link.queuedBytes()).max().orElse(0);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void onNewIncarnation(Runnable listener) {
    onNewIncarnation = listener;
  }

  public Hello hello(long session, int to) {
    return new Hello(
        session,
        self(),
        to,
        incarnation(),
        rollbackDetector.boot(),
        settings.address(),
        bootstrap.seedsHash(),
        bootstrap.founding(),
        fence.lastRecoveryVersion(),
        rollbackDetector.marksOf(to));
  }

  public Heartbeat heartbeat(long sentBytes, long receivedBytes, boolean wanted) {
    return new Heartbeat(
        store.durablePosition(),
        sentBytes,
        receivedBytes + creditShareBytes(),
        ceilingOf(self()),
        ceiling.highestTerm(),
        health.report(),
        wanted);
  }

  /**
   * What each link may have on its way here. A quarter of the store is held back, so that a node
   * whose disk has stopped can go on leading until it has handed off.
   */
  public long creditShareBytes() {
    long spareBytes = store.roomBytes() - store.capacityBytes() / 4;
    return Math.clamp(spareBytes / Math.clamp(up.size(), 4, 16), 0, MAX_CREDIT_BYTES);
  }

  /** Whether a link to the sender may go ahead. Finds out here if this node's disk has lied. */
  public boolean admits(Hello hello) {
    if (!bootstrap.admits(hello) || hello.node() == self() || renewing) {
      return false;
    }
    if (hello.marks().stream().noneMatch(rollbackDetector::provesLoss)) {
      return true;
    }
    LOG.warn(
        "node {} remembers writes that this disk no longer has: rejoining every stream as a learner",
        hello.node());
    renewIncarnation();
    return false;
  }

  /** Drops every link, and goes on as a node that has promised nothing. The data is kept. */
  public void renewIncarnation() {
    if (renewing) {
      return;
    }
    renewing = true;
    handshakes.abandonAll();
    all().forEach(this::drop);
    store.renewIncarnation(
        () -> {
          renewing = false;
          restartWait.onNewIncarnation();
          onNewIncarnation.run();
        });
  }

  public void establish(Hello hello, FrameChannel control, FrameChannel data, Heartbeat first) {
    Peer peer = peer(hello.node());
    drop(peer);

    fence.linkUp(peer.node, hello.lastRecoveryVersion());
    addresses.put(peer.node, hello.address());
    peer.linked(new Link(this, peer, hello, control, data, first));
    listUp();
    stalled.remove(peer.node);
    rpc.forgetRouteTo(peer.node);
    rpc.flushSoon(peer);
    listeners.forEach(listener -> listener.up(peer.node));
  }

  public void drop(Peer peer) {
    if (peer.link != null) {
      peer.link.close();
      peer.link = null;
      fence.linkDown(peer.node);
      listUp();
      probeDue |= peer.isWanted(loop.nanos());
      rpc.abandon(peer);
      listeners.forEach(listener -> listener.down(peer.node));
    }
  }

  private void open(Peer peer) {
    if (peer.link == null && bootstrap.isFounded() && !renewing) {
      Address address = addresses.get(peer.node);
      if (address != null && !handshakes.isOpening(peer.node) && peer.takeTurnToDial(loop)) {
        handshakes.dial(peer.node, address);
      }
    }
  }

  private void tick() {
    long nowNanos = loop.nanos();
    long lateNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
    lastTickNanos = nowNanos;
    all().forEach(peer -> watch(peer, nowNanos, lateNanos));
    handshakes.expire();
    rpc.expireCalls(nowNanos);
    boolean fitnessChanged = health.assess(up.stream().map(this::diskOf).toList());
    if (++ticks % TICKS_PER_HEARTBEAT == 0 || lateNanos > TICK_NANOS || fitnessChanged) {
      beat();
    }
    if (probeDue && ticks % TICKS_PER_PROBE == 0) {
      probe();
    }
    if (ticks % TICKS_PER_SAVE == 0) {
      rollbackDetector.save();
    }
    restartWait.tick(TICK_NANOS + Math.min(lateNanos, TICK_NANOS), up, peers.keySet());
  }

  private void watch(Peer peer, long nowNanos, long lateNanos) {
    Link link = peer.link;
    boolean wanted = peer.isWanted(nowNanos);
    if (link != null) {
      link.excuse(lateNanos);
      if (link.hasFailed(nowNanos)) {
        LOG.info("node {} has gone silent", peer.node);

        drop(peer);
      } else if (link.hasStalled(nowNanos)) {
        LOG.warn(
            "One of the two connections from node {} has stalled, so its link counts as down. If that lasts, look for a firewall or an MTU that drops large packets.",
            peer.node);
        stalled.add(peer.node);
        drop(peer);
      } else if (!wanted && !link.latest().wanted()) {
        drop(peer);
      }
    } else if (peer.batch.sizeBytes() > 0
        && (nowNanos - peer.waitingSinceNanos > WAIT_FOR_LINK_NANOS
            || rpc.hasFoundRouteTo(peer.node))) {
      rpc.abandon(peer);
    } else if (wanted) {
      open(peer);
    } else {
      peers.remove(peer.node);
      rpc.forgetRouteTo(peer.node);
    }
  }

  /**
   * What has ended one link may ail the others too, unnoticed while they carry nothing large. A
   * large message each way finds that out on all of them at once, and not on one after another.
   */
  private void probe() {
    probeDue = false;
    for (int node : up) {
      rpc.call(
          node, Service.PROBE, largeMessage(), WAIT_FOR_LINK_NANOS, ByteBuffer::remaining, _ -> {});
    }
  }

  private static ByteBuffer largeMessage() {
    return ByteBuffer.allocate(Network.LARGE_FRAME_BYTES);
  }

  private void beat() {
    for (Peer peer : all()) {
      if (peer.link != null) {
        peer.link.beat(peer.isWanted(loop.nanos()));
      }
    }
  }

  private void listUp() {
    up = all().stream().filter(peer -> peer.link != null).map(peer -> peer.node).sorted().toList();
  }

  private List<Peer> all() {
    return List.copyOf(peers.values());
  }

  /** The other nodes whose addresses are known, in ascending order. */
  public List<Integer> known() {
    return addresses.keySet().stream().filter(this::knows).sorted().toList();
  }

  public boolean knows(int node) {
    return node != self() && addresses.containsKey(node);
  }

  /** Whether the last link to the node ended in a stall. */
  public boolean hasStalled(int node) {
    return stalled.contains(node);
  }

  public Peer peer(int node) {
    return peers.computeIfAbsent(node, Peer::new);
  }

  public @Nullable Link link(int node) {
    Peer peer = peers.get(node);
    return peer == null ? null : peer.link;
  }
}
