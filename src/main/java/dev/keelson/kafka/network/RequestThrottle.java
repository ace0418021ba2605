package dev.keelson.kafka.network;

import dev.keelson.loop.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many requests other than publishes and fetches start in one cycle. One that is
 * answered at once gives its memory back at once, so the budgets alone would let a flood of them
 * make a cycle last for seconds. Beyond the limit, connections take turns, one request each.
 * Publishes take turns too, from a connection whose last one was refused.
 */
public final class RequestThrottle {
  /** By {@link MeteredReader}'s weight: about 200 heartbeats. */
  private static final long CYCLE_BYTES = 256 << 10;

  static final long REFUSED_PUBLISH_BYTES = 1 << 10;

  private final Loop loop;
  private final Alarm nextCycle;
  private final SequencedSet<KafkaConnection> waiting = new LinkedHashSet<>();
  private @Nullable KafkaConnection called;
  private long cycleNanos;
  private long spentBytes;

  public RequestThrottle(Loop loop) {
    this.loop = loop;
    this.nextCycle = new Alarm(loop, this::callWaiting);
  }

  /** Whether the connection's next request may start. If not, the connection will be resumed. */
  boolean mayStart(KafkaConnection connection) {
    if (cycleNanos != loop.nanos()) {
      cycleNanos = loop.nanos();
      spentBytes = 0;
    }
    if (connection.equals(called) || (waiting.isEmpty() && spentBytes < CYCLE_BYTES)) {
      called = null;
      return true;
    }
    waiting.add(connection);
    nextCycle.ringBy(loop.nanos());
    return false;
  }

  void spend(long weightBytes) {
    spentBytes += weightBytes;
  }

  void forget(KafkaConnection connection) {
    waiting.remove(connection);
  }

  private void callWaiting() {
    cycleNanos = loop.nanos();
    spentBytes = 0;
    while (!waiting.isEmpty() && spentBytes < CYCLE_BYTES) {
      called = waiting.removeFirst();
      called.resume();
      called = null;
    }
    if (!waiting.isEmpty()) {
      nextCycle.ringBy(loop.nanos());
    }
  }
}
