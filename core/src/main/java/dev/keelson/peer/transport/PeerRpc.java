package dev.keelson.peer.transport;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.peer.transport.FrameBuilder.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects a cycle's messages into one frame for each node, and hands out those that arrive.
 *
 * <p>Code that receives messages, requests or replies supplies a decoder and a handler. The decoder
 * reads and validates all that the handler will rely on, and changes no state. If it throws, the
 * input is malformed, and the link is closed. If the handler throws, that is a bug, and the node
 * stops. What is decoded may share the bytes that it came in, which are valid until the handler has
 * returned and the loop's lanes are empty.
 *
 * <p>A lane may {@link #compose}, reply to a call, and ask for the path and the credit of a link
 * that is up.
 */
public final class PeerRpc {
  /** A link, or a route through a third node. */
  public sealed interface Path permits Direct, Relays.Route {}

  private record Direct(Link link) implements Path {}

  /** Takes one-way messages. */
  public interface Receiver<T> {
    void received(int from, T message);
  }

  /** Answers calls, at once or later. */
  public interface Responder<T> {
    void called(int from, T request, Consumer<ByteBuffer> reply);
  }

  private static final int MAX_WAITING_BYTES = 4 << 20;

  private final PendingCalls calls = new PendingCalls();
  private final Map<Service, Receiver<ByteBuffer>> receivers = new EnumMap<>(Service.class);
  private final Map<Service, Responder<ByteBuffer>> responders = new EnumMap<>(Service.class);
  private final Loop loop;
  private final PeerTable table;
  private final Dialer dialer;
  private final Relays relays;
  private final List<Peer> dueForFlush = new ArrayList<>();
  private final Runnable flush = this::flush;
  private Runnable beforeFlush = () -> {};
  private boolean flushScheduled;

  PeerRpc(Loop loop, PeerTable table, Dialer dialer) {
    this.loop = loop;
    this.table = table;
    this.dialer = dialer;
    loop.lanes().afterEachRound(this::sendFrames);
    relays = new Relays(loop, table, dialer, this);
  }

  public <T> void receive(Service service, Function<ByteBuffer, T> decoder, Receiver<T> receiver) {
    receivers.put(
        service,
        (from, bytes) -> receiver.received(from, MalformedException.decode(decoder, bytes)));
  }

  public <T> void respond(
      Service service, Function<ByteBuffer, T> decoder, Responder<T> responder) {
    responders.put(service, decoding(decoder, responder));
  }

  static <T> Responder<ByteBuffer> decoding(
      Function<ByteBuffer, T> decoder, Responder<T> responder) {
    return (from, bytes, reply) ->
        responder.called(from, MalformedException.decode(decoder, bytes), reply);
  }

  /**
   * Copies a message into this cycle's frame for {@code node}. If the link is down it is opened,
   * and a bounded number of bytes wait for it, briefly.
   */
  public void send(int node, Service service, ByteBuffer message) {
    if (canQueue(node, message)) {
      add(table.peer(node), Kind.MESSAGE, service, 0, message);
    }
  }

  /**
   * As {@link #send} with no copy: the caller fills in {@code length} bytes. The link must be up.
   */
  public ByteBuffer compose(int node, Service service, int length) {
    return add(table.peer(node), Kind.MESSAGE, service, 0, length);
  }

  /**
   * Sends a request, to this node itself or through a third node if need be. {@code done} is called
   * once, later: with the decoded reply, or with null if that was malformed, the link failed or the
   * time ran out.
   */
  public <T> void call(
      int node,
      Service service,
      ByteBuffer request,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    if (node != table.self()
        && Relays.RELAYED.contains(service)
        && pathTo(node) instanceof Relays.Route route) {
      relays.call(route, node, service, request, timeoutNanos, decoder, done);
      return;
    }
    int id = calls.add(node, loop.nanos() + timeoutNanos, decoder, done);
    if (node == table.self()) {
      ByteBuffer copy = copyOf(request);
      loop.atCycleEnd(() -> respond(node, service, copy, reply -> answerLater(id, copyOf(reply))));
    } else if (canQueue(node, request)) {
      add(table.peer(node), Kind.CALL, service, id, request);
    } else {
      answerLater(id, null);
    }
  }

  /**
   * The way that a call to another node would take now, or null if there is none yet; a relay is
   * then looked for. Calls keep their order for as long as the paths that they take are equal.
   */
  public @Nullable Path pathTo(int node) {
    Link open = Lane.current() == null ? null : table.link(node);
    if (open != null) {
      return new Direct(open);
    }
    Lane.requireSerial();
    Link link = dialer.reach(node) ? table.link(node) : null;
    return link != null ? new Direct(link) : relays.routeTo(node);
  }

  /** Whether a route has turned up for calls that are waiting for the node's link. */
  boolean hasFoundRouteTo(int node) {
    return relays.isSought(node) && relays.routeTo(node) != null;
  }

  /** The node has a link again, or is no longer wanted. */
  void forgetRouteTo(int node) {
    relays.forget(node);
  }

  private boolean canQueue(int node, ByteBuffer message) {
    Lane.requireSerial();
    return node != table.self()
        && (dialer.reach(node)
            || table.peer(node).unsentBytes() + message.remaining() <= MAX_WAITING_BYTES);
  }

  /** How many more bytes of log entries a node will take. The last entry sent may exceed this. */
  public long creditBytes(int node) {
    return table.isUp(node) ? table.peer(node).creditBytes() : 0;
  }

  /** The bytes for a node that its socket has not taken yet. */
  public long queuedBytes(int node) {
    Link link = table.link(node);
    return link == null ? 0 : link.queuedBytes();
  }

  /** Runs {@code task} before each flush, so that what it sends shares the frames. */
  public void beforeFlush(Runnable task) {
    beforeFlush = task;
  }

  public void flushSoon() {
    Lane.requireSerial();
    if (!flushScheduled) {
      flushScheduled = true;
      loop.atCycleEnd(flush);
    }
  }

  void flushSoon(Peer peer) {
    if (peer.markFlushDue()) {
      dueForFlush.add(peer);
      flushSoon();
    }
  }

  /** Starts a message. The caller puts exactly {@code length} bytes into the buffer returned. */
  private ByteBuffer add(Peer peer, Kind kind, Service service, int call, int length) {
    Lane lane = Lane.current();
    if (lane != null) {
      FrameBuilder builder = peer.builderOf(lane);
      if (builder.sizeBytes() == 0) {
        lane.handOver(
            () -> {
              peer.takeFrom(lane);
              flushSoon(peer);
            });
      }
      return builder.add(kind, service, call, length);
    }
    peer.sendIfFull();
    flushSoon(peer);
    return peer.add(kind, service, call, length);
  }

  private void add(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    add(peer, kind, service, call, bytes.remaining()).put(bytes.duplicate());
  }

  private void flush() {
    loop.lanes().drain();
    beforeFlush.run();
    flushScheduled = false;
    sendFrames();
  }

  private void sendFrames() {
    for (Peer peer : dueForFlush) {
      peer.flush();
    }
    dueForFlush.clear();
  }

  /** Drops what has not been sent to the peer, and fails the calls that it has not answered. */
  void abandon(Peer peer) {
    peer.discardUnsent();
    calls.failTo(peer.node());
  }

  void expireCalls(long nowNanos) {
    calls.expire(nowNanos);
  }

  private void answerLater(int call, @Nullable ByteBuffer reply) {
    loop.atCycleEnd(() -> calls.answer(call, reply));
  }

  void deliver(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    switch (kind) {
      case MESSAGE -> receivers.getOrDefault(service, (_, _) -> {}).received(peer.node(), bytes);
      case REPLY -> calls.answer(call, bytes);
      case CALL -> {
        Link link = peer.link();
        Consumer<ByteBuffer> reply =
            answer -> {
              if (link != null && link.equals(peer.link())) {
                add(peer, Kind.REPLY, service, call, answer);
              }
            };
        respond(peer.node(), service, bytes, reply);
      }
    }
  }

  private void respond(int from, Service service, ByteBuffer request, Consumer<ByteBuffer> reply) {
    responders.getOrDefault(service, (_, _, _) -> {}).called(from, request, reply);
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }
}
