package dev.keelson.cluster;

import dev.keelson.cluster.Audience.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Service;
import java.nio.ByteBuffer;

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
    peers.post().receive(Service.GOSSIP, this::received);
    peers
        .post()
        .respond(Service.GOSSIP, (_, call, reply) -> reply.accept(metadata.answerFetch(call)));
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

  private void received(int from, ByteBuffer message) {
    var in = new Decoder(message).format(Audience.FORMAT);
    switch (in.constant(KINDS)) {
      case SUBSCRIBE -> audience.subscribed(from, in.flag());
      case VERSION -> metadata.announced(from, in.number());
      case DELTA -> metadata.pushed(from, in.bytes());
      case LEADERS_DIGEST -> leaders.compare(from, in.bits());
      case LEADERS_WANTED -> leaders.sendAll(from);
      case ALL_LEADERS -> leaders.receivedAll(from, in);
      case NEW_LEADERS -> leaders.received(from, in);
      case HEALTH -> health.received(in);
    }
  }
}
