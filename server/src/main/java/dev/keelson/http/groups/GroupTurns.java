package dev.keelson.http.groups;

import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a few requests about groups or clients run at once. Each may hold many members and offsets,
 * and no budget of bytes covers those.
 */
public final class GroupTurns {
  private static final int MAX_REQUESTS = 4;
  private static final int MAX_WAITING_REQUESTS = 64;

  private final Loop loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int running;

  public GroupTurns(Loop loop) {
    this.loop = loop;
  }

  public Consumer<Exchange> inTurn(Consumer<Exchange> handler) {
    return exchange -> {
      if (waiting.size() >= MAX_WAITING_REQUESTS) {
        throw Problem.unavailable("Too many requests of this kind are waiting.");
      }
      waiting.add(
          () -> {
            exchange.whenAnswered(() -> loop.schedule(0, this::endTurn));
            exchange.resume(() -> handler.accept(exchange));
          });
      startWaiting();
    };
  }

  private void endTurn() {
    running--;
    startWaiting();
  }

  private void startWaiting() {
    while (running < MAX_REQUESTS && !waiting.isEmpty()) {
      running++;
      waiting.remove().run();
    }
  }
}
