package dev.keelson.mqtt.state;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Decides when each will that is due is tried. Each route always has a place of its own, and earns
 * shared ones only by succeeding, so a partition that is down holds up no other's wills.
 */
final class WillQueue {
  private static final int SHARED_PLACES = 64;

  /** The will that one connection of a session has left. */
  record Entry(SessionName session, long connection) {}

  private static final class Route {
    final String name;
    final Queue<Entry> waiting = new ArrayDeque<>(1);
    int underWay;

    /** After a failure it is 0, until the next tick. */
    int window = 1;

    Route(String name) {
      this.name = name;
    }
  }

  private final BiConsumer<Entry, Consumer<Boolean>> attempt;
  private final Map<String, Route> routes = new TreeMap<>();
  private final Set<Long> connections = new HashSet<>();
  private int sharedInUse;

  /** {@code attempt} says, in a later task, whether the will is settled. */
  WillQueue(BiConsumer<Entry, Consumer<Boolean>> attempt) {
    this.attempt = attempt;
  }

  /** Does nothing if the will is here already. */
  void add(Entry will, String routeName) {
    if (connections.add(will.connection())) {
      Route route = routes.computeIfAbsent(routeName, Route::new);
      route.waiting.add(will);
      startMore(route);
    }
  }

  void tick() {
    for (Route route : List.copyOf(routes.values())) {
      route.window = Math.max(1, route.window);
      startMore(route);
    }
  }

  private void startMore(Route route) {
    while (!route.waiting.isEmpty()
        && route.underWay < route.window
        && (route.underWay == 0 || sharedInUse < SHARED_PLACES)) {
      Entry will = route.waiting.remove();
      sharedInUse += route.underWay++ == 0 ? 0 : 1;
      attempt.accept(will, isSettled -> onEnded(route, will, isSettled));
    }
  }

  private void onEnded(Route route, Entry will, boolean isSettled) {
    sharedInUse -= --route.underWay == 0 ? 0 : 1;
    route.window = isSettled ? Math.min(route.window + 1, SHARED_PLACES) : 0;
    if (isSettled) {
      connections.remove(will.connection());
    } else {
      route.waiting.add(will);
    }
    startMore(route);
    if (route.underWay == 0 && route.waiting.isEmpty()) {
      routes.remove(route.name);
    }
  }
}
