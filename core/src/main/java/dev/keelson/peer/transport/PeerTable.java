package dev.keelson.peer.transport;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes as this node knows them: their addresses, and the links that are up. It opens and
 * closes nothing; {@link LinkManager} does, and records the outcome here.
 */
public final class PeerTable {
  /** Time enough to elect leaders for all the partitions of a node that has failed. */
  private static final long ELECTION_NANOS = Nanos.millis(600);

  private final Loop loop;
  private final int self;
  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final Map<Integer, Address> addresses = new HashMap<>();
  private List<Integer> up = List.of();

  public PeerTable(Loop loop, int self) {
    this.loop = loop;
    this.self = self;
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
    return link(node) != null;
  }

  /** The nodes whose links are up, in ascending order. */
  public List<Integer> up() {
    return up;
  }

  /** The nodes to which a link is up or wanted. */
  public Set<Integer> nodes() {
    return peers.keySet();
  }

  /** Whether some service wants a permanent link to the node. */
  public boolean isKept(int node) {
    return peer(node).isKept();
  }

  /** Whether the kept links that are down are at least as many as this node and its live links. */
  public boolean isInMinority() {
    int balance = 1;
    for (Peer peer : peers.values()) {
      balance += peer.link() != null ? 1 : peer.isKept() ? -1 : 0;
    }
    return balance <= 0;
  }

  /** How the node introduced itself on its present link; null if the link is down. */
  public @Nullable Hello helloOf(int node) {
    Link link = link(node);
    return link == null ? null : link.hello();
  }

  /** What the node's last heartbeat said of its disk; null if the link is down. */
  public @Nullable DiskReport diskOf(int node) {
    Link link = link(node);
    return link == null ? null : link.lastHeartbeat().disk();
  }

  /** The highest term in which the node can vote, by its last heartbeat; -1 if the link is down. */
  public long ceilingOf(int node) {
    Link link = link(node);
    return link == null ? -1 : link.lastHeartbeat().ceiling();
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
            || peer.roundTrips().hasUnansweredSince(loop.nanos() - Link.SUSPICIOUS_NANOS);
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
      Lane.requireSerial();
      peer = new Peer(loop, node);
      peers.put(node, peer);
    }
    return peer;
  }

  @Nullable Link link(int node) {
    Peer peer = peers.get(node);
    return peer == null ? null : peer.link();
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
    up = all().stream().filter(each -> each.link() != null).map(Peer::node).sorted().toList();
  }
}
