package dev.keelson.peer.transport;

import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The ways to other nodes at one moment: the links that are up, and the routes through third nodes.
 * The control loop sends one to every loop whenever they change. Any loop may read it.
 */
public final class Paths {
  public static final Paths NONE = new Paths(List.of(), Map.of());

  private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();
  private final List<Integer> up;
  private final Map<Integer, Relays.Route> routes;

  /** The links are in ascending order of node. */
  Paths(List<Link> open, Map<Integer, Relays.Route> routes) {
    open.forEach(link -> links.put(link.hello().node(), link));
    up = open.stream().map(link -> link.hello().node()).toList();
    this.routes = routes;
  }

  @Nullable Link link(int node) {
    return links.get(node);
  }

  Relays.@Nullable Route route(int node) {
    Relays.Route route = routes.get(node);
    return route != null && isUp(route.via()) ? route : null;
  }

  Paths withRoutes(Map<Integer, Relays.Route> others) {
    return others.equals(routes) ? this : new Paths(up.stream().map(links::get).toList(), others);
  }

  Map<Integer, Relays.Route> routes() {
    return routes;
  }

  /** The nodes whose links are up, in ascending order. */
  public List<Integer> up() {
    return up;
  }

  public boolean isUp(int node) {
    return link(node) != null;
  }

  /** The nodes whose links are up here, and are not the same links in {@code other}. */
  public List<Integer> upExceptIn(Paths other) {
    return up.stream().filter(node -> link(node) != other.link(node)).toList();
  }

  /** Null if the link is down. */
  public @Nullable LinkRounds roundsWith(int node) {
    Link link = link(node);
    return link == null ? null : link.rounds();
  }

  /** How the node introduced itself on its link; null if the link is down. */
  public @Nullable Hello helloOf(int node) {
    Link link = link(node);
    return link == null ? null : link.hello();
  }

  /** What the node's last heartbeat said of its disk; null if the link is down. */
  public @Nullable DiskReport diskOf(int node) {
    Link link = link(node);
    return link == null ? null : link.lastHeartbeat().disk();
  }

  /** The highest term in which the node can vote, by its last heartbeat; -1 if the link is down. */
  public long ceilingOf(int node) {
    Link link = link(node);
    return link == null ? -1 : link.lastHeartbeat().ceiling();
  }
}
