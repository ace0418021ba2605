package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.recovery.MovedNodes;
import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.identity.DuplicateIds;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Addresses are spread by the controller, which cannot be elected until its replicas have found
 * each other and their other peers. So a node that is not where the metadata says calls the seeds,
 * which note its address. If it has a replica of the controller, it also links to them, and asks
 * them where the nodes that it misses are. It belongs to the control loop.
 */
final class AddressFinder implements MovedNodes {
  private static final long CALL_NANOS = Nanos.seconds(1);
  private static final int MAX_SOUGHT_AT_ONCE = 32;

  /** Each end of a link first tries the other's old address, and the caller then dials again. */
  private static final long SEEK_NANOS = 4 * DuplicateIds.PROBE_TIMEOUT_NANOS;

  private static final long SEEK_POLL_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final Peers peers;
  private final Cluster cluster;
  private final Address own;
  private final Backoff pauses;
  private final Set<Integer> seeds = new TreeSet<>();

  AddressFinder(Loop loop, Peers peers, Cluster cluster, Address own) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    this.own = own;
    pauses = new Backoff(loop, Nanos.millis(250), Nanos.seconds(2));
    peers
        .rpc()
        .respond(
            Service.ADDRESSES,
            AddressFinder::decodeNodes,
            (_, nodes, reply) -> {
              var out = new Encoder();
              reply.accept(out.list(hintsOn(nodes), at -> at.write(out)).end().written());
            });
  }

  /** Goes on until the controller has registered this node's address. */
  void start() {
    Node registered = cluster.metadata().node(peers.self());
    if (registered != null && !registered.peer().equals(own)) {
      peers.seeds().forEach(seed -> peers.duplicateIds().lookAt(seed, this::ask));
      lookAt(hintsOn(missing()));
      loop.schedule(pauses.nextNanos(), this::start);
    } else if (!seeds.isEmpty()) {
      seeds.clear();
      peers.keep(Service.ADDRESSES, seeds);
    }
  }

  @Override
  public List<Address> newAddresses() {
    var addresses = new ArrayList<Address>();
    for (Node node : cluster.metadata().nodes()) {
      Address now =
          node.id() == peers.self() ? own : peers.duplicateIds().lastCalledFrom(node.id());
      if (now != null && !now.equals(node.peer())) {
        addresses.add(now);
      }
    }
    return addresses;
  }

  @Override
  public void callSeeds() {
    lookAt(peers.seeds());
  }

  @Override
  public void seek(Set<Integer> nodes, List<Address> addresses, Runnable done) {
    peers.keep(Service.RECOVERY, nodes);
    lookAt(addresses);
    awaitLinks(nodes, loop.nanos() + SEEK_NANOS, done);
  }

  private void awaitLinks(Set<Integer> nodes, long deadlineNanos, Runnable done) {
    if (nodes.stream().allMatch(peers::isUp) || loop.nanos() >= deadlineNanos) {
      peers.keep(Service.RECOVERY, Set.of());
      done.run();
    } else {
      loop.schedule(SEEK_POLL_NANOS, () -> awaitLinks(nodes, deadlineNanos, done));
    }
  }

  private void ask(int seed) {
    List<Integer> missing = missing();
    if (missing.isEmpty() || cluster.isSyncedWithController()) {
      return;
    }
    if (seeds.add(seed)) {
      peers.keep(Service.ADDRESSES, seeds);
    }
    if (peers.isUp(seed)) {
      var out = new Encoder();
      peers
          .rpc()
          .call(
              seed,
              Service.ADDRESSES,
              out.list(missing, node -> out.number(node)).end().written(),
              CALL_NANOS,
              AddressFinder::decodeAddresses,
              found -> lookAt(found == null ? List.of() : found));
    }
  }

  private void lookAt(List<Address> addresses) {
    addresses.forEach(address -> peers.duplicateIds().lookAt(address, _ -> {}));
  }

  /** The nodes for which this node's replica of the controller waits, if it has one. */
  private List<Integer> missing() {
    Placement placement = cluster.metadata().placement(Cluster.CONTROLLER_PARTITION);
    List<Integer> replicas =
        placement == null
            ? List.of()
            : placement.allSlots().stream().map(slot -> slot.node()).toList();
    return Stream.concat(replicas.stream(), peers.recoveryFence().state().missing().stream())
        .distinct()
        .filter(
            node -> replicas.contains(peers.self()) && node != peers.self() && !peers.isUp(node))
        .limit(MAX_SOUGHT_AT_ONCE)
        .toList();
  }

  private List<Address> hintsOn(List<Integer> nodes) {
    return nodes.stream()
        .map(peers.duplicateIds()::lastCalledFrom)
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Integer> decodeNodes(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(in.list(in::integer));
  }

  private static List<Address> decodeAddresses(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(in.list(() -> Address.read(in)));
  }
}
