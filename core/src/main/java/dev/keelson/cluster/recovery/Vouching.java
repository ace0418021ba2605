package dev.keelson.cluster.recovery;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Recoveries.Vouched;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes an operator's word for one start to its node. It needs no controller. */
final class Vouching {
  private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);
  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(5);

  /** Asking for a path drives the search for one through a third node. */
  private static final long FIND_ROUTE_NANOS = Nanos.seconds(2);

  private final Loop loop;
  private final Peers peers;

  Vouching(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    peers
        .rpc()
        .respond(
            Service.VOUCH,
            bytes -> {
              var in = new Decoder(bytes);
              return in.end(in.text());
            },
            (_, start, reply) ->
                reply.accept(new Encoder().constant(vouch(start)).end().written()));
  }

  /** It stays the same through clean restarts, since those cannot have lost anything. */
  String start() {
    return "%06x".formatted(peers.restartWait().continuity() & 0xffffff);
  }

  void vouch(int node, String start, Consumer<Vouched> done) {
    if (node == peers.self()) {
      done.accept(vouch(start));
    } else {
      send(node, start, loop.nanos() + FIND_ROUTE_NANOS, done);
    }
  }

  private void send(int node, String start, long latestNanos, Consumer<Vouched> done) {
    if (peers.rpc().pathTo(node) == null && loop.nanos() < latestNanos) {
      loop.schedule(Nanos.millis(50), () -> send(node, start, latestNanos, done));
      return;
    }
    peers
        .rpc()
        .call(
            node,
            Service.VOUCH,
            new Encoder().text(start).end().written(),
            CALL_TIMEOUT_NANOS,
            reply -> new Decoder(reply).constant(Vouched.values()),
            answer -> done.accept(requireNonNullElse(answer, Vouched.NO_ANSWER)));
  }

  private Vouched vouch(String start) {
    if (!start.isEmpty() && !start.equals(start())) {
      return Vouched.OTHER_START;
    }
    LOG.warn("An operator vouches that this node's data is as it last left it.");
    peers.vouch();
    return Vouched.DONE;
  }
}
