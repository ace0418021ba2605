package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections that have a publish at hand while the node is congested. They are resumed
 * first come, first served. Few get here, since a congested shard does not read from publishers.
 */
public final class PublishLine {
  private static final long RETRY_NANOS = Nanos.millis(1);
  private static final int TURNS_PER_RETRY = 512;

  private final Loop loop;
  private final Partitions partitions;
  private final Alarm retry;
  private final SequencedSet<BudgetedConnection> waiting = new LinkedHashSet<>();
  private @Nullable BudgetedConnection resumed;
  private volatile int length;

  public PublishLine(Loop loop, Partitions partitions) {
    this.loop = loop;
    this.partitions = partitions;
    retry = new Alarm(loop, this::retry);
  }

  /** Any loop may ask. */
  public int length() {
    return length;
  }

  public boolean isClosed() {
    return length > 0 || partitions.isCongested();
  }

  /** Whether a publish may start now. If not, the connection will be resumed in its turn. */
  public boolean mayPublish(BudgetedConnection connection) {
    if (connection.equals(resumed) ? !partitions.isCongested() : !isClosed()) {
      return true;
    }
    waiting.add(connection);
    length = waiting.size();
    retry.ringBy(loop.nanos() + RETRY_NANOS);
    return false;
  }

  public void forget(BudgetedConnection connection) {
    waiting.remove(connection);
    length = waiting.size();
  }

  private void retry() {
    for (int i = 0; i < TURNS_PER_RETRY && !waiting.isEmpty() && !partitions.isCongested(); i++) {
      resumed = waiting.removeFirst();
      resumed.resume();
      resumed = null;
    }
    length = waiting.size();
    if (length > 0) {
      retry.ringBy(loop.nanos() + RETRY_NANOS);
    }
  }
}
