package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.HandshakeMessage.Request;
import dev.keelson.peer.transport.PeerRpc.Responder;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One request and one answer on a connection of their own, for a node that has no links yet or
 * needs none. Unlike a link, a waiting request needs no heartbeats, so a thousand starting nodes
 * can wait on one seed. The caller closes the connection.
 */
public final class BootstrapRpc {
  /** Long, because giving up on a node that is merely busy only makes it do the same work again. */
  public static final long TIMEOUT_NANOS = Nanos.seconds(10);

  private static final int MAX_CALLERS = 2_048;

  private final Loop loop;
  private final Network network;
  private final MalformedWarnings warnings;
  private final int self;
  private final SequencedMap<FrameChannel, Loop.Timer> callers = new LinkedHashMap<>();
  private Responder<ByteBuffer> responder = (_, _, _) -> {};
  private @Nullable Long clusterId;

  public BootstrapRpc(Loop loop, Network network, int self) {
    this.loop = loop;
    this.network = network;
    this.warnings = new MalformedWarnings(loop);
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
    exchange(address, new Request(clusterId, self, request), TIMEOUT_NANOS, decoder, done);
  }

  /**
   * Sets the handler of requests. The caller's disk has not been checked for a rollback, so nothing
   * that it says may count as a vote or an acknowledgment.
   */
  public <T> void respond(Function<ByteBuffer, T> decoder, Responder<T> newResponder) {
    responder = PeerRpc.decoding(decoder, newResponder);
  }

  /**
   * Sends a hello with no session. {@code done} gets the other node's hello, or null if none came.
   */
  public void exchangeHellos(
      Address address, Hello hello, long timeoutNanos, Consumer<@Nullable Hello> done) {
    this.<Hello>exchange(
        address, hello, timeoutNanos, frame -> (Hello) HandshakeMessage.decode(frame), done);
  }

  private <T> void exchange(
      Address address,
      HandshakeMessage message,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    FrameChannel channel = FrameChannel.dial(network, address, warnings);
    Runnable fail =
        () -> {
          channel.close();
          done.accept(null);
        };
    Loop.Timer timeout = loop.schedule(timeoutNanos, fail);
    channel.readWith(
        decoder,
        answer -> {
          timeout.cancel();
          channel.close();
          loop.atCycleEnd(() -> done.accept(answer));
        },
        () -> {
          timeout.cancel();
          fail.run();
        });
    channel.send(message.encode());
  }

  /** Keeps a caller's connection until it hangs up, or its own timeout must have passed. */
  void hold(FrameChannel caller) {
    if (callers.size() == MAX_CALLERS) {
      release(callers.firstEntry().getKey());
    }
    callers.put(caller, loop.schedule(TIMEOUT_NANOS, () -> release(caller)));
    caller.readNothing(() -> release(caller), () -> release(caller));
  }

  /** Answers a request from a node of this cluster, and closes the connection of any other. */
  void answer(FrameChannel caller, Request request) {
    hold(caller);
    if (clusterId != null && clusterId == request.clusterId()) {
      responder.called(request.node(), request.body(), caller::send);
    } else {
      release(caller);
    }
  }

  /** This node now belongs to a cluster. Answers the callers that have been waiting for that. */
  public void onBootstrapped(long id, Hello hello) {
    clusterId = id;
    ByteBuffer frame = hello.encode();
    List.copyOf(callers.keySet()).forEach(caller -> caller.send(frame));
  }

  private void release(FrameChannel caller) {
    Loop.Timer timeout = callers.remove(caller);
    if (timeout != null) {
      timeout.cancel();
    }
    caller.close();
  }
}
