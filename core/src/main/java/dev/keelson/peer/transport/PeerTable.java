package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.health.LinkWatch;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes as this node knows them: their addresses, and the links that are up. It opens and
 * closes nothing; {@link LinkManager} does, and records the outcome here. It belongs to the control
 * loop, but any loop may ask for the {@link #paths}.
 */
public final class PeerTable {
  /** Time enough to elect leaders for all the partitions of a node that has failed. */
  private static final long ELECTION_NANOS = Nanos.millis(600);

  private final Loop loop;
  private final int self;
  private final MajorityClock clock;
  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final Map<Integer, Address> addresses = new HashMap<>();
  private volatile Paths paths = Paths.NONE;

  public PeerTable(Loop loop, int self) {
    this.loop = loop;
    this.self = self;
    clock = new MajorityClock(loop);
  }

  public MajorityClock clock() {
    return clock;
  }

  public int self() {
    return self;
  }

  public void locate(int node, Address address) {
    addresses.put(node, address);
  }

  public void locateIfUnknown(int node, Address address) {
    addresses.putIfAbsent(node, address);
  }

  public @Nullable Address addressOf(int node) {
    return addresses.get(node);
  }

  public boolean isUp(int node) {
    return paths.isUp(node);
  }

  public long roundTripNanos(int node) {
    Link link = link(node);
    return link == null ? 0 : link.roundTripNanos();
  }

  /** The nodes whose links are up, in ascending order. */
  public List<Integer> up() {
    return paths.up();
  }

  /** The nodes to which a link is up or wanted. */
  public Set<Integer> nodes() {
    return peers.keySet();
  }

  /** Whether some service wants a permanent link to the node. */
  public boolean isKept(int node) {
    Peer peer = peers.get(node);
    return peer != null && peer.isKept();
  }

  /** Whether the kept links that are down are at least as many as this node and its live links. */
  public boolean isInMinority() {
    int balance = 1;
    for (Peer peer : peers.values()) {
      balance += peer.link() != null ? 1 : peer.isKept() ? -1 : 0;
    }
    return balance <= 0;
  }

  /** Takes in what the shards have heard on the node's link since the last tick, if it is up. */
  public void noteDurablePositionOf(int node) {
    Link link = link(node);
    if (link != null) {
      link.noteDurablePosition();
    }
  }

  /** How the node introduced itself on its present link; null if the link is down. */
  public @Nullable Hello helloOf(int node) {
    return paths.helloOf(node);
  }

  public Paths paths() {
    return paths;
  }

  void setRoutes(Map<Integer, Relays.Route> routes) {
    paths = paths.withRoutes(routes);
  }

  /**
   * Whether the node may just have failed, so that its partitions are about to elect other leaders:
   * its link has ended a moment ago, it is overdue, or it is heard from all the time but not since
   * {@code sinceNanos}.
   */
  public boolean mayJustHaveFailed(int node, long sinceNanos) {
    Peer peer = peers.get(node);
    if (peer == null || !peer.isKept()) {
      return false;
    }
    Link link = peer.link();
    return link == null
        ? loop.nanos() - peer.lostAtNanos() < ELECTION_NANOS
        : link.isOverdue(loop.nanos())
            || link.isBusyButUnheardSince(sinceNanos)
            || link.hasUnansweredPingSince(loop.nanos() - Link.SUSPICIOUS_NANOS);
  }

  /** The record of each link that is up or wanted, unless its heartbeats are sparse. */
  public List<LinkWatch> linkWatches() {
    return all().stream()
        .filter(peer -> peer.link() == null || !peer.link().pace().wasSparseLately(loop.nanos()))
        .map(Peer::watch)
        .toList();
  }

  /** The most bytes that wait for any one link's socket. */
  public long longestQueueBytes() {
    return all().stream().mapToLong(Peer::queuedBytes).max().orElse(0);
  }

  /** The other nodes whose addresses are known, in ascending order. */
  List<Integer> known() {
    return addresses.keySet().stream().filter(this::knows).sorted().toList();
  }

  boolean knows(int node) {
    return node != self && addresses.containsKey(node);
  }

  /** The node's entry, which is added if there is none. */
  Peer peer(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      loop.requireCurrent();
      peer = new Peer(loop, node);
      peers.put(node, peer);
    }
    return peer;
  }

  @Nullable Link link(int node) {
    return paths.link(node);
  }

  /** A copy, so that entries may come and go while the caller walks it. */
  List<Peer> all() {
    return List.copyOf(peers.values());
  }

  void remove(Peer peer) {
    peers.remove(peer.node());
  }

  /** Records that the peer's link has come up or, with null, gone down. */
  void setLink(Peer peer, @Nullable Link link) {
    peer.setLink(link);
    if (link == null) {
      clock.onLinkDown(peer.node());
    }
    List<Link> open =
        all().stream()
            .sorted(Comparator.comparingInt(Peer::node))
            .map(Peer::link)
            .filter(Objects::nonNull)
            .toList();
    paths = new Paths(open, paths.routes());
  }
}
