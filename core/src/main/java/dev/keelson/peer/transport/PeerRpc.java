package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.FrameBuilder.Kind;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends one loop's messages and calls to other nodes, and hands out those that arrive for it. Each
 * {@link Service} says which loop that is.
 *
 * <p>Code that receives messages, requests or replies supplies a decoder and a handler. The decoder
 * reads and validates all that the handler will rely on, and changes no state. If it throws, the
 * input is malformed, and the link is closed. If the handler throws, that is a bug, and the node
 * stops. What is decoded may share the bytes that it came in, which are valid until the handler
 * returns.
 */
public final class PeerRpc {
  /** A link, or a route through a third node. */
  public sealed interface Path permits Direct, Relays.Route {}

  /** A path may be remembered long after its link has gone, so it must not hold the link. */
  private record Direct(long session) implements Path {}

  /** Takes one-way messages. */
  public interface Receiver<T> {
    void received(int from, T message);
  }

  /** Answers calls, at once or later. */
  public interface Responder<T> {
    void called(int from, T request, Consumer<ByteBuffer> reply);
  }

  private static final Receiver<ByteBuffer> IGNORE = (_, _) -> {};
  private static final int MAX_WAITING_BYTES = 4 << 20;

  private static final long WAIT_FOR_LINK_NANOS = Nanos.seconds(2);

  private final PendingCalls calls;
  private final Int2ObjectHashMap<Outbox> outboxes = new Int2ObjectHashMap<>();
  private final Map<Service, Receiver<ByteBuffer>> receivers = new EnumMap<>(Service.class);
  private final Map<Service, Responder<ByteBuffer>> responders = new EnumMap<>(Service.class);
  private final Loop loop;
  private final int self;
  private final Relays.Dialer dialer;

  // The nodes to which a link, or a route, has been asked for since the last tick.
  private final IntHashSet dialled = new IntHashSet();
  private final IntHashSet sought = new IntHashSet();

  private Paths paths = Paths.NONE;

  PeerRpc(Loop loop, int self, Relays.Dialer dialer) {
    this.loop = loop;
    this.self = self;
    this.dialer = dialer;
    calls = new PendingCalls(loop.loops().indexOf(loop));
  }

  /** The ways to other nodes, as this loop last heard of them. */
  public Paths paths() {
    return paths;
  }

  /** Drops what was on its way over links that have ended, and sends what waited for new ones. */
  public void update(Paths next) {
    Paths before = paths;
    paths = next;
    if (next != before) {
      // In this order, what a failed call goes on to send cannot overtake what has waited.
      next.upExceptIn(before).forEach(this::sendWaiting);
      before.upExceptIn(next).forEach(this::abandon);
    }
  }

  private void sendWaiting(int node) {
    Outbox outbox = outboxes.remove(node);
    Link link = paths.link(node);
    if (outbox != null && link != null) {
      link.data().send(outbox.frame);
    }
  }

  /** Ends the calls that have run out of time, and those that have waited too long for a link. */
  public void tick() {
    dialled.clear();
    sought.clear();
    for (Outbox outbox : List.copyOf(outboxes.values())) {
      if (loop.nanos() - outbox.sinceNanos > WAIT_FOR_LINK_NANOS
          || (outbox.wantsRoute && pathTo(outbox.node) != null)) {
        abandon(outbox.node);
      }
    }
    calls.expire(loop.nanos());
    calls.tick(this::onAnswerMissed);
  }

  private void onAnswerMissed(int node) {
    Link link = paths.link(node);
    if (link != null) {
      link.onAnswerMissed();
    }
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
   * Copies a message into this turn's frame for {@code node}. If the link is down it is opened, and
   * a bounded number of bytes wait for it, briefly.
   */
  public void send(int node, Service service, ByteBuffer message) {
    if (canQueue(node, message)) {
      add(node, Kind.MESSAGE, service, 0, message);
    }
  }

  /**
   * As {@link #send} with no copy: the caller fills in {@code length} bytes. The link must be up.
   */
  public ByteBuffer compose(int node, Service service, int length) {
    return start(node, Kind.MESSAGE, service, 0, length);
  }

  /**
   * Sends a request, to this loop itself or through a third node if need be. {@code done} is called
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
    loop.requireCurrent();
    boolean mayRelay = node != self && Relays.RELAYED.contains(service);
    if (mayRelay && pathTo(node) instanceof Relays.Route route) {
      Consumer<@Nullable T> endsRouteOnFailure =
          answer -> {
            if (answer == null) {
              onControl(() -> dialer.onRouteFailed(node, route));
            }
            done.accept(answer);
          };
      Relays.call(this, route, node, service, request, timeoutNanos, decoder, endsRouteOnFailure);
      return;
    }
    int id = calls.add(node, loop.nanos() + timeoutNanos, decoder, done);
    if (node == self) {
      ByteBuffer copy = copyOf(request);
      loop.atCycleEnd(() -> respond(node, service, copy, reply -> answerLater(id, copyOf(reply))));
    } else if (canQueue(node, request)) {
      add(node, Kind.CALL, service, id, request);
      if (mayRelay && !paths.isUp(node)) {
        outboxOf(node).wantsRoute = true;
      }
    } else {
      answerLater(id, null);
    }
  }

  /**
   * As {@link #call} with no copy: the caller fills in {@code length} bytes. The link must be up.
   */
  public <T> ByteBuffer composeCall(
      int node,
      Service service,
      int length,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    int id = calls.add(node, loop.nanos() + timeoutNanos, decoder, done);
    return start(node, Kind.CALL, service, id, length);
  }

  /**
   * Runs {@code done} once the node has read all that this loop has sent it by the present path, or
   * that path has failed, or the time has run out.
   */
  public void afterArrival(int node, long timeoutNanos, Runnable done) {
    ByteBuffer empty = ByteBuffer.allocate(0);
    call(node, Service.PROBE, empty, timeoutNanos, ByteBuffer::remaining, _ -> done.run());
  }

  /**
   * The way that a call to another node would take now, or null if there is none yet; a relay is
   * then looked for. Calls keep their order for as long as the paths that they take are equal.
   */
  public @Nullable Path pathTo(int node) {
    Link link = reach(node);
    return link != null ? new Direct(link.session()) : routeTo(node);
  }

  private Relays.@Nullable Route routeTo(int node) {
    if (sought.add(node)) {
      onControl(() -> dialer.seekRoute(node));
    }
    return paths.route(node);
  }

  private @Nullable Link reach(int node) {
    Link link = paths.link(node);
    if (link != null) {
      link.used(loop.nanos());
    } else if (dialled.add(node)) {
      dial(node);
    }
    return link;
  }

  private void dial(int node) {
    onControl(() -> dialer.reach(node));
  }

  private void onControl(Runnable task) {
    loop.loops().control().execute(task);
  }

  private boolean canQueue(int node, ByteBuffer message) {
    return node != self
        && (reach(node) != null
            || outboxOf(node).frame.sizeBytes() + message.remaining() <= MAX_WAITING_BYTES);
  }

  /**
   * How many more bytes of log entries a node will take. The last entry sent may exceed this, and
   * other shards may find the same credit free.
   */
  public long creditBytes(int node) {
    Link link = paths.link(node);
    return link == null ? 0 : link.data().creditBytes();
  }

  /** The bytes for a node that its socket has not taken yet. */
  public long queuedBytes(int node) {
    Link link = paths.link(node);
    return link == null ? 0 : link.queuedBytes();
  }

  private void add(int node, Kind kind, Service service, int call, ByteBuffer bytes) {
    start(node, kind, service, call, bytes.remaining()).put(bytes.duplicate());
  }

  private ByteBuffer start(int node, Kind kind, Service service, int call, int length) {
    Link link = paths.link(node);
    return link == null
        ? outboxOf(node).frame.add(kind, service, call, length)
        : link.data().add(kind, service, call, length);
  }

  /** Drops what has not been sent to the node, and fails the calls that it has not answered. */
  private void abandon(int node) {
    outboxes.remove(node);
    calls.failTo(node);
  }

  private void answerLater(int call, @Nullable ByteBuffer reply) {
    loop.atCycleEnd(() -> calls.answer(call, reply));
  }

  /** Handles some of a frame's messages, unless this loop has heard that their link has ended. */
  void deliver(Link link, ByteBuffer frame, int from, int to) {
    int node = link.hello().node();
    // Most messages are Raft's, whose decoder neither keeps its buffer nor counts from 0.
    ByteBuffer cursor = frame.duplicate();
    Paths checked = null;
    for (int at = from;
        at < to && (checked == paths || isCurrent(link));
        at = FrameBuilder.next(frame, at)) {
      checked = paths;
      Service service = FrameBuilder.service(frame, at);
      int call = FrameBuilder.call(frame, at);
      int start = at + FrameBuilder.MESSAGE_HEADER_BYTES;
      int length = FrameBuilder.length(frame, at);
      ByteBuffer bytes =
          service == Service.RAFT
              ? cursor.limit(start + length).position(start)
              : frame.slice(start, length);
      switch (FrameBuilder.kind(frame, at)) {
        case MESSAGE -> receivers.getOrDefault(service, IGNORE).received(node, bytes);
        case REPLY -> calls.answer(call, bytes);
        case CALL -> respond(node, service, bytes, new Reply(link, service, call));
      }
    }
  }

  boolean isCurrent(Link link) {
    return link == paths.link(link.hello().node());
  }

  private void respond(int from, Service service, ByteBuffer request, Consumer<ByteBuffer> reply) {
    responders.getOrDefault(service, (_, _, _) -> {}).called(from, request, reply);
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }

  private Outbox outboxOf(int node) {
    Outbox outbox = outboxes.get(node);
    if (outbox == null) {
      outbox = new Outbox(node);
      outboxes.put(node, outbox);
    }
    return outbox;
  }

  /** Sends the answer to a call, if the link that the call came by is still up. */
  private final class Reply implements Consumer<ByteBuffer> {
    private final Link link;
    private final Service service;
    private final int call;

    Reply(Link link, Service service, int call) {
      this.link = link;
      this.service = service;
      this.call = call;
    }

    @Override
    public void accept(ByteBuffer answer) {
      if (isCurrent(link)) {
        add(link.hello().node(), Kind.REPLY, service, call, answer);
      }
    }
  }

  /** The messages that wait for a link to one node. */
  private final class Outbox {
    final int node;
    final long sinceNanos = loop.nanos();
    final FrameBuilder frame = new FrameBuilder();
    boolean wantsRoute;

    Outbox(int node) {
      this.node = node;
    }
  }
}
