package dev.keelson.peer.transport;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.peer.transport.FrameBuilder.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages and calls to other nodes, and hands out those that arrive.
 *
 * <p>Code that receives messages, requests or replies supplies a decoder and a handler. The decoder
 * reads and validates all that the handler will rely on, and changes no state. If it throws, the
 * input is malformed, and the link is closed. If the handler throws, that is a bug, and the node
 * stops. What is decoded may share the bytes that it came in, which are valid until the handler,
 * and any task that it posts to a lane, has returned.
 *
 * <p>Handlers are serial code, except those of services that are {@link #handleInLane}. A lane may
 * {@link #compose}, call, reply, and ask for the path and the credit, all on a link that is up.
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

  /** One for each lane, and last that of serial code. */
  private final List<PendingCalls> calls = new ArrayList<>();

  private final Set<Service> handledInLane = EnumSet.noneOf(Service.class);
  private final Map<Service, Receiver<ByteBuffer>> receivers = new EnumMap<>(Service.class);
  private final Map<Service, Responder<ByteBuffer>> responders = new EnumMap<>(Service.class);
  private final Loop loop;
  private final PeerTable table;
  private final Dialer dialer;
  private final Relays relays;

  PeerRpc(Loop loop, PeerTable table, Dialer dialer) {
    this.loop = loop;
    this.table = table;
    this.dialer = dialer;
    while (calls.size() <= loop.lanes().count()) {
      calls.add(new PendingCalls(calls.size()));
    }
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

  /**
   * Has a service's messages and requests handled in the lane of the link that they come by. They
   * may then overtake those of other services. A request that comes through a relay is still
   * serial.
   */
  public void handleInLane(Service service) {
    handledInLane.add(service);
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
    return table.peer(node).add(Kind.MESSAGE, service, 0, length);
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
    Lane.requireSerial();
    if (node != table.self()
        && Relays.RELAYED.contains(service)
        && pathTo(node) instanceof Relays.Route route) {
      relays.call(route, node, service, request, timeoutNanos, decoder, done);
      return;
    }
    int id = calls.getLast().add(node, loop.nanos() + timeoutNanos, decoder, done);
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
   * As {@link #call} with no copy, for a lane: the caller fills in {@code length} bytes. The link
   * must be up. {@code done} runs in that lane, or as serial code if the call fails.
   */
  public <T> ByteBuffer composeCall(
      Lane lane,
      int node,
      Service service,
      int length,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    int id = calls.get(lane.index()).add(node, loop.nanos() + timeoutNanos, decoder, done);
    return table.peer(node).add(Kind.CALL, service, id, length);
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

  private static void add(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    peer.add(kind, service, call, bytes.remaining()).put(bytes.duplicate());
  }

  /** Drops what has not been sent to the peer, and fails the calls that it has not answered. */
  void abandon(Peer peer) {
    peer.discardUnsent();
    calls.forEach(pending -> pending.failTo(peer.node()));
  }

  void expireCalls(long nowNanos) {
    calls.forEach(pending -> pending.expire(nowNanos));
  }

  private void answerLater(int call, @Nullable ByteBuffer reply) {
    loop.atCycleEnd(() -> calls.getLast().answer(call, reply));
  }

  /** Called in the peer's lane. */
  void deliver(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    Link link = Objects.requireNonNull(peer.link());
    if (kind == Kind.REPLY && PendingCalls.callerOf(call) < loop.lanes().count()) {
      loop.lanes()
          .get(PendingCalls.callerOf(call))
          .post(new Delivery(peer, link, kind, service, call, bytes));
    } else if (kind != Kind.REPLY && handledInLane.contains(service)) {
      handle(peer, link, kind, service, call, bytes);
    } else {
      Lane.serially(new Delivery(peer, link, kind, service, call, copyOf(bytes)));
    }
  }

  /** A message on its way to another lane, or to serial code. Its link may go down meanwhile. */
  private final class Delivery implements Runnable {
    private final Peer peer;
    private final Link link;
    private final Kind kind;
    private final Service service;
    private final int call;
    private final ByteBuffer bytes;

    Delivery(Peer peer, Link link, Kind kind, Service service, int call, ByteBuffer bytes) {
      this.peer = peer;
      this.link = link;
      this.kind = kind;
      this.service = service;
      this.call = call;
      this.bytes = bytes;
    }

    @Override
    public void run() {
      try {
        if (link.equals(peer.link())) {
          handle(peer, link, kind, service, call, bytes);
        }
      } catch (MalformedException e) {
        link.closeFor(e);
      }
    }
  }

  private void handle(
      Peer peer, Link link, Kind kind, Service service, int call, ByteBuffer bytes) {
    switch (kind) {
      case MESSAGE -> receivers.getOrDefault(service, (_, _) -> {}).received(peer.node(), bytes);
      case REPLY ->
          calls.get(Math.min(PendingCalls.callerOf(call), calls.size() - 1)).answer(call, bytes);
      case CALL -> respond(peer.node(), service, bytes, replyOn(peer, link, service, call));
    }
  }

  private static Consumer<ByteBuffer> replyOn(Peer peer, Link link, Service service, int call) {
    return answer -> {
      if (link.equals(peer.link())) {
        add(peer, Kind.REPLY, service, call, answer);
      }
    };
  }

  private void respond(int from, Service service, ByteBuffer request, Consumer<ByteBuffer> reply) {
    responders.getOrDefault(service, (_, _, _) -> {}).called(from, request, reply);
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }
}
