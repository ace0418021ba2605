package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.transport.HandshakeMessage.Question;
import dev.keelson.peer.transport.PeerRpc.Responder;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One question and one answer, on a connection of their own. Unlike a link, a visit costs nothing
 * while it waits, so a seed can have a thousand nodes waiting on it. The visitor hangs up.
 */
public final class BootstrapRpc {
  /** Long, because to give up on a node that is only busy is to ask it for the same work again. */
  public static final long PATIENCE_NANOS = Nanos.seconds(10);

  private static final int MAX_VISITORS = 2_048;

  private final Loop loop;
  private final Network network;
  private final int self;
  private final SequencedMap<FrameChannel, Loop.Timer> visitors = new LinkedHashMap<>();
  private Responder<ByteBuffer> responder = (_, _, _) -> {};
  private @Nullable Long clusterId;

  public BootstrapRpc(Loop loop, Network network, int self) {
    this.loop = loop;
    this.network = network;
    this.self = self;
  }

  /**
   * Asks the node at {@code address}, which must be of this node's cluster. {@code done} is called
   * once, later: with null if there was no answer, or none that {@code decoder} could read.
   */
  public <T> void ask(
      Address address,
      ByteBuffer request,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    if (clusterId == null) {
      throw new IllegalStateException("this node has no cluster yet");
    }
    pay(address, new Question(clusterId, self, request), PATIENCE_NANOS, decoder, done);
  }

  /**
   * A visitor's disk has not been checked against its marks, so it must be trusted with no vote.
   */
  public <T> void respond(Function<ByteBuffer, T> decoder, Responder<T> newResponder) {
    responder = PeerRpc.decoding(decoder, newResponder);
  }

  public <T> void pay(
      Address address,
      HandshakeMessage greeting,
      long patienceNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    FrameChannel channel = FrameChannel.dial(network, address);
    Runnable fail =
        () -> {
          channel.close();
          done.accept(null);
        };
    Loop.Timer patience = loop.schedule(patienceNanos, fail);
    channel.readWith(
        decoder,
        answer -> {
          patience.cancel();
          channel.close();
          loop.atCycleEnd(() -> done.accept(answer));
        },
        () -> {
          patience.cancel();
          fail.run();
        });
    channel.send(greeting.encode());
  }

  /** Keeps a caller's connection until it hangs up, or must have lost patience. */
  void admit(FrameChannel visitor) {
    if (visitors.size() == MAX_VISITORS) {
      dismiss(visitors.firstEntry().getKey());
    }
    visitors.put(visitor, loop.schedule(PATIENCE_NANOS, () -> dismiss(visitor)));
    visitor.readNothing(() -> dismiss(visitor), () -> dismiss(visitor));
  }

  void answer(FrameChannel visitor, Question question) {
    admit(visitor);
    if (clusterId != null && clusterId == question.clusterId()) {
      responder.called(question.node(), question.request(), visitor::send);
    } else {
      dismiss(visitor);
    }
  }

  /** Those who are here now have been waiting for this node to have a cluster. */
  public void founded(long id, HandshakeMessage news) {
    clusterId = id;
    ByteBuffer frame = news.encode();
    List.copyOf(visitors.keySet()).forEach(visitor -> visitor.send(frame));
  }

  private void dismiss(FrameChannel visitor) {
    Loop.Timer stay = visitors.remove(visitor);
    if (stay != null) {
      stay.cancel();
    }
    visitor.close();
  }
}
