package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls to a node that this one cannot reach, through a third node that reaches both. Raft
 * needs no such help, but a publish or a read must get to the leader from whichever node took it.
 *
 * <p>A route names one link of the third node, and ends with that link. So a route is as orderly as
 * a link: its calls arrive in order, and none arrives behind one that was lost.
 *
 * <p>The control loop finds routes, and relays for others. Any loop may {@link #call} by a route.
 */
final class Relays {
  /** Opens ways to other nodes. It belongs to the control loop. */
  interface Dialer {
    /** Whether the link is up. If it is not, it is opened for next time. */
    boolean reach(int node);

    /** Dials once, and gives up as soon as this node has any link. */
    void tryWhileAlone(int node);

    /** Looks for a route to a node whose link is down, if none is known. */
    void seekRoute(int node);

    void onRouteFailed(int node, Route route);
  }

  /** No route is sought sooner, since the direct link may simply still be opening. */
  private static final long SEARCH_AFTER_NANOS = Nanos.millis(200);

  private static final long SEARCH_GAP_NANOS = Nanos.millis(100);
  private static final long SEARCH_TIMEOUT_NANOS = Nanos.seconds(1);
  private static final int ASKED_AT_ONCE = 8;
  private static final int TRIED_WHILE_ALONE = 128;

  /** Shorter than a node stays wanted once it has been dialled, so that some always are. */
  private static final long DIAL_GAP_WHILE_ALONE_NANOS = Nanos.seconds(5);

  /**
   * A node that has had no link may just have started first, and would burden those that follow. So
   * it searches for this long before it dials others.
   */
  private static final long FIRST_DIAL_WHILE_ALONE_NANOS = Nanos.seconds(1);

  private static final long NO_LINK = 0;

  /**
   * The services that may be relayed. Their callers keep order through {@link PeerRpc#pathTo}, or
   * need no order.
   */
  static final Set<Service> RELAYED =
      EnumSet.of(
          Service.FORWARD,
          Service.READ,
          Service.FIND_BY_TIME,
          Service.TRIM,
          Service.KEY_SEARCH,
          Service.CONTROLLER,
          Service.GROUPS,
          Service.MQTT,
          Service.QUEUES,
          Service.TRANSACTIONS,
          Service.VOUCH,
          Service.RETURNED,
          Service.PROBE,
          Service.CLEANUP_BARRIER);

  private static final List<Service> SERVICES = List.of(Service.values());

  /** The third node, and the session of its link to the target. */
  record Route(int via, long session) implements PeerRpc.Path {}

  private static final class Search {
    @Nullable Route route;
    long askAtNanos;
    int rounds;
  }

  private record Relayed(
      int target, long session, Service service, long timeoutNanos, ByteBuffer request) {
    static final int HEADER_BYTES = 21;

    ByteBuffer encode() {
      var out = ByteBuffer.allocate(HEADER_BYTES + request.remaining());
      out.putInt(target).putLong(session).put((byte) service.ordinal()).putLong(timeoutNanos);
      return out.put(request.duplicate()).flip();
    }

    static Relayed decode(ByteBuffer in) {
      return new Relayed(in.getInt(), in.getLong(), SERVICES.get(in.get()), in.getLong(), in);
    }
  }

  private final Loop loop;
  private final PeerTable table;
  private final Dialer dialer;
  private final PeerRpc rpc;
  private final Map<Integer, Search> searches = new HashMap<>();

  private long dialWhileAloneAtNanos = Long.MAX_VALUE;

  Relays(Loop loop, PeerTable table, Dialer dialer, PeerRpc rpc) {
    this.loop = loop;
    this.table = table;
    this.dialer = dialer;
    this.rpc = rpc;
    rpc.respond(Service.FIND_ROUTE, ByteBuffer::getInt, (_, target, reply) -> offer(target, reply));
    rpc.respond(Service.RELAY, Relayed::decode, (_, call, reply) -> relay(call, reply));
  }

  /** Starts or continues the search for a route to a node whose link is down. */
  void seek(int target) {
    Search search = searches.get(target);
    if (search == null) {
      search = new Search();
      search.askAtNanos = loop.nanos() + SEARCH_AFTER_NANOS;
      searches.put(target, search);
    }
    if (dialWhileAloneAtNanos == Long.MAX_VALUE) {
      dialWhileAloneAtNanos = loop.nanos() + FIRST_DIAL_WHILE_ALONE_NANOS;
    }
    if (search.route != null && !table.isUp(search.route.via)) {
      search.route = null;
    }
    if (search.route == null && loop.nanos() >= search.askAtNanos) {
      search.askAtNanos = loop.nanos() + SEARCH_GAP_NANOS;
      ask(target, search);
    }
  }

  /** The routes that have been found, by their targets. */
  Map<Integer, Route> routes() {
    var found = new HashMap<Integer, Route>();
    searches.forEach((target, search) -> found.compute(target, (_, _) -> search.route));
    return found;
  }

  void onFailed(int target, Route route) {
    Search search = searches.get(target);
    if (search != null && route.equals(search.route)) {
      search.route = null;
    }
  }

  void onLinkUp(int node) {
    dialWhileAloneAtNanos = 0;
    forget(node);
  }

  /** The node has a link again, or is no longer wanted. */
  void forget(int target) {
    searches.remove(target);
  }

  private List<Integer> someOf(List<Integer> nodes, int most) {
    var shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, loop.random());
    return shuffled.subList(0, Math.min(shuffled.size(), most));
  }

  /**
   * If no linked node reaches the target, others may. They are tried in rounds 4, 8, 16 and so on.
   */
  private boolean shouldDialOthers(Search search) {
    if (!table.up().isEmpty()) {
      return ++search.rounds > 2 && Integer.bitCount(search.rounds) == 1;
    } else if (loop.nanos() < dialWhileAloneAtNanos) {
      return false;
    }
    dialWhileAloneAtNanos = loop.nanos() + DIAL_GAP_WHILE_ALONE_NANOS;
    return true;
  }

  private void ask(int target, Search search) {
    if (shouldDialOthers(search)) {
      var others = new ArrayList<>(table.known());
      others.removeIf(node -> table.isUp(node) || table.isKept(node));
      someOf(others, ASKED_AT_ONCE).forEach(dialer::reach);
      if (table.up().isEmpty()) {
        someOf(others, TRIED_WHILE_ALONE).forEach(dialer::tryWhileAlone);
      }
    }
    for (int via : someOf(table.up(), ASKED_AT_ONCE)) {
      rpc.call(
          via,
          Service.FIND_ROUTE,
          ByteBuffer.allocate(Integer.BYTES).putInt(0, target),
          SEARCH_TIMEOUT_NANOS,
          ByteBuffer::getLong,
          session -> {
            if (search.route == null && session != null && session != NO_LINK) {
              search.route = new Route(via, session);
            }
          });
    }
  }

  /** As {@link PeerRpc#call}. */
  static <T> void call(
      PeerRpc rpc,
      Route route,
      int target,
      Service service,
      ByteBuffer request,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    rpc.<List<T>>call(
        route.via,
        Service.RELAY,
        new Relayed(target, route.session, service, timeoutNanos, request).encode(),
        timeoutNanos,
        in -> in.get() == 0 ? List.of() : List.of(decoder.apply(in.slice())),
        reply -> done.accept(reply == null || reply.isEmpty() ? null : reply.getFirst()));
  }

  private void offer(int target, Consumer<ByteBuffer> reply) {
    Link link = table.knows(target) && dialer.reach(target) ? table.link(target) : null;
    reply.accept(
        ByteBuffer.allocate(Long.BYTES).putLong(0, link == null ? NO_LINK : link.session()));
  }

  private void relay(Relayed call, Consumer<ByteBuffer> reply) {
    Link link = table.link(call.target);
    if (link == null || link.session() != call.session) {
      reply.accept(ByteBuffer.allocate(1));
      return;
    }
    rpc.call(
        call.target,
        call.service,
        call.request,
        call.timeoutNanos,
        answer -> ByteBuffer.allocate(1 + answer.remaining()).put((byte) 1).put(answer).flip(),
        answer -> reply.accept(answer == null ? ByteBuffer.allocate(1) : answer));
  }
}
