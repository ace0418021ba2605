package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Addresses are spread by the controller, which cannot be elected if its own replicas have moved.
 * So a replica of the controller that is not where the metadata says links to the seeds, which
 * learn its address from that, and asks them where the other replicas are. It belongs to the
 * control loop.
 */
final class AddressFinder {
  private static final long ROUND_NANOS = Nanos.seconds(1);
  private static final int WIRE_VERSION = 3;

  private final Loop loop;
  private final Peers peers;
  private final Cluster cluster;
  private final Address own;
  private final Set<Integer> seeds = new TreeSet<>();

  AddressFinder(Loop loop, Peers peers, Cluster cluster, Address own) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    this.own = own;
    peers
        .rpc()
        .respond(Service.ADDRESSES, ByteBuffer::remaining, (_, _, reply) -> reply.accept(answer()));
  }

  /** Goes on until the controller has registered this node's address. */
  void start() {
    Node registered = cluster.metadata().node(peers.self());
    if (registered != null
        && !registered.peer().equals(own)
        && controllerReplicas().contains(peers.self())) {
      peers.seeds().forEach(seed -> peers.duplicateIds().lookAt(seed, this::ask));
      loop.schedule(ROUND_NANOS, this::start);
    } else if (!seeds.isEmpty()) {
      seeds.clear();
      peers.keep(Service.ADDRESSES, seeds);
    }
  }

  private void ask(int seed) {
    if (!cluster.isSyncedWithController() && seeds.add(seed)) {
      peers.keep(Service.ADDRESSES, seeds);
    }
    if (peers.isUp(seed) && peers.wireVersionWith(seed) >= WIRE_VERSION) {
      peers
          .rpc()
          .call(
              seed,
              Service.ADDRESSES,
              ByteBuffer.allocate(0),
              ROUND_NANOS,
              AddressFinder::decode,
              found -> {
                if (found != null) {
                  found.forEach(address -> peers.duplicateIds().lookAt(address, _ -> {}));
                }
              });
    }
  }

  private List<Integer> controllerReplicas() {
    Placement placement = cluster.metadata().placement(Cluster.CONTROLLER_PARTITION);
    return placement == null
        ? List.of()
        : placement.allSlots().stream().map(slot -> slot.node()).toList();
  }

  /** The addresses of the controller's replicas that are linked to this node. */
  private ByteBuffer answer() {
    List<Address> known =
        controllerReplicas().stream()
            .filter(peers::isUp)
            .map(peers.duplicateIds()::addressOf)
            .filter(Objects::nonNull)
            .toList();
    var out = new Encoder();
    return out.list(known, address -> address.write(out)).end().written();
  }

  private static List<Address> decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(in.list(() -> Address.read(in)));
  }
}
