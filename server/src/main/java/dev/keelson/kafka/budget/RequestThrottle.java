package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many requests, other than Produce and Fetch, start in one cycle of a loop. Each loop
 * has one. A request that is answered at once gives its memory back at once, so the memory budgets
 * alone would let a flood of them make a cycle last for seconds. Beyond the limit, connections take
 * turns, one request each. Produce requests are throttled too, on a connection whose last publish
 * was refused.
 */
public final class RequestThrottle {
  /** In the units in which {@code MeteredReader} weighs requests. It is about 200 heartbeats. */
  static final long CYCLE_BYTES = 256 << 10;

  public static final long REFUSED_PUBLISH_BYTES = 1 << 10;

  /** An answer is built as objects, which weigh several times what they are encoded in. */
  private static final int WEIGHT_PER_ANSWER_BYTE = 4;

  private final Loop loop;
  private final long limitBytes;
  private final BooleanSupplier anyonePublishes;
  private final Alarm nextCycle;
  private final SequencedSet<BudgetedConnection> waiting = new LinkedHashSet<>();
  private @Nullable BudgetedConnection resumed;
  private long cycleNanos;
  private long spentBytes;

  public RequestThrottle(Loop loop, BooleanSupplier anyonePublishes) {
    this.anyonePublishes = anyonePublishes;
    this.loop = loop;
    // All the shards may have their cycles on one thread, so they share one cycle's limit.
    this.limitBytes = CYCLE_BYTES / (loop instanceof ShardLoop ? loop.loops().shards().size() : 1);
    this.nextCycle = new Alarm(loop, this::resumeWaiting);
  }

  /** Whether the connection's next request may start. If not, the connection will be resumed. */
  public boolean mayStart(BudgetedConnection connection) {
    if (cycleNanos != loop.nanos()) {
      cycleNanos = loop.nanos();
      spentBytes = 0;
    }
    if (connection.equals(resumed) || (waiting.isEmpty() && spentBytes < limitBytes)) {
      resumed = null;
      return true;
    }
    waiting.add(connection);
    nextCycle.ringBy(loop.nanos());
    return false;
  }

  public void spend(long weightBytes) {
    spentBytes += weightBytes;
  }

  /**
   * A short request can have a long answer, as Metadata for all topics does. Shorter cycles cost
   * throughput, so this counts only while publishes would wait.
   */
  public void spendOnAnswer(int frameBytes) {
    if (anyonePublishes.getAsBoolean()) {
      spend((long) WEIGHT_PER_ANSWER_BYTE * frameBytes);
    }
  }

  public void forget(BudgetedConnection connection) {
    waiting.remove(connection);
  }

  private void resumeWaiting() {
    cycleNanos = loop.nanos();
    spentBytes = 0;
    while (!waiting.isEmpty() && spentBytes < limitBytes) {
      resumed = waiting.removeFirst();
      resumed.resume();
      resumed = null;
    }
    if (!waiting.isEmpty()) {
      nextCycle.ringBy(loop.nanos());
    }
  }
}
