package dev.keelson.mqtt.will;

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
public final class WillQueue<W> {
  private static final int SHARED_PLACES = 64;

  private final class Route {
    final String name;
    final Queue<W> waiting = new ArrayDeque<>(1);
    int underWay;

    /** After a failure it is 0, until the next tick. */
    int window = 1;

    Route(String name) {
      this.name = name;
    }
  }

  private final BiConsumer<W, Consumer<Boolean>> attempt;
  private final Map<String, Route> routes = new TreeMap<>();
  private final Set<W> queued = new HashSet<>();
  private int sharedInUse;

  /** {@code attempt} says, in a later task, whether the will is settled. */
  public WillQueue(BiConsumer<W, Consumer<Boolean>> attempt) {
    this.attempt = attempt;
  }

  /** Does nothing if the will is here already. */
  public void add(W will, String routeName) {
    if (queued.add(will)) {
      Route route = routes.computeIfAbsent(routeName, Route::new);
      route.waiting.add(will);
      startMore(route);
    }
  }

  public void tick() {
    for (Route route : List.copyOf(routes.values())) {
      route.window = Math.max(1, route.window);
      startMore(route);
    }
  }

  private void startMore(Route route) {
    while (!route.waiting.isEmpty()
        && route.underWay < route.window
        && (route.underWay == 0 || sharedInUse < SHARED_PLACES)) {
      W will = route.waiting.remove();
      sharedInUse += route.underWay++ == 0 ? 0 : 1;
      attempt.accept(will, isSettled -> onEnded(route, will, isSettled));
    }
  }

  private void onEnded(Route route, W will, boolean isSettled) {
    sharedInUse -= --route.underWay == 0 ? 0 : 1;
    route.window = isSettled ? Math.min(route.window + 1, SHARED_PLACES) : 0;
    if (isSettled) {
      queued.remove(will);
    } else {
      route.waiting.add(will);
    }
    startMore(route);
    if (route.underWay == 0 && route.waiting.isEmpty()) {
      routes.remove(route.name);
    }
  }
}
