package dev.keelson.cluster;

import dev.keelson.cluster.Audience.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Service;
import dev.keelson.peer.Post;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/**
 * Carries three kinds of news between neighbours: metadata, leaders and health. Each is pushed when
 * it changes and compared when a link comes up. Links lose nothing while they are up, so no round
 * is ever repeated, and a quiet cluster sends no gossip at all.
 */
final class Gossip implements Peers.Listener {
  private static final Kind[] KINDS = Kind.values();

  final Audience audience;
  final Leaders leaders;
  final Health health;
  private final MetadataGossip metadata;

  Gossip(Loop loop, Peers peers, LocalCopy copy) {
    audience = new Audience(peers);
    metadata = new MetadataGossip(loop, peers, audience, copy);
    leaders = new Leaders(loop, audience, copy);
    health = new Health(loop, peers, audience, copy);
    peers.addListener(this);
    peers.post().receive(Service.GOSSIP, this::decode, (from, action) -> action.accept(from));
    peers
        .post()
        .respond(
            Service.GOSSIP,
            call -> new Decoder(call).format(Audience.FORMAT).number(),
            (_, version, reply) -> reply.accept(metadata.answerFetch(version)));
  }

  boolean hasCaughtUp() {
    return leaders.isInformed() && !metadata.isBehind();
  }

  boolean hasCaughtUpWith(int node) {
    return metadata.hasCaughtUpWith(node);
  }

  @Override
  public void up(int node) {
    health.linkUp(node);
    audience.up(node);
  }

  @Override
  public void down(int node) {
    audience.down(node);
    metadata.linkDown(node);
  }

  /** Reads the whole of a message, and returns what to do about it, given its sender. */
  private IntConsumer decode(ByteBuffer message) {
    var in = new Decoder(message).format(Audience.FORMAT);
    return switch (in.constant(KINDS)) {
      case SUBSCRIBE -> handle(in.flag(), audience::subscribed);
      case VERSION -> handle(in.number(), metadata::announced);
      case DELTA -> handle(metadata.decodePush(in.bytes()), metadata::pushed);
      case LEADERS_DIGEST -> handle(in.bits(), leaders::compare);
      case LEADERS_WANTED -> leaders::sendAll;
      case ALL_LEADERS -> handle(Leaders.decode(in), leaders::receivedAll);
      case NEW_LEADERS -> handle(Leaders.decode(in), leaders::received);
      case HEALTH -> handle(Health.decode(in), (_, news) -> health.received(news));
    };
  }

  private static <T> IntConsumer handle(T content, Post.Receiver<T> receiver) {
    return from -> receiver.received(from, content);
  }
}
