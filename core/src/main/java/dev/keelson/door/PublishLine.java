package dev.keelson.door;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * One loop's connections that have a publish at hand while the node is congested. They are resumed
 * first come, first served. Few get here, since a congested shard does not read from publishers.
 */
public final class PublishLine {
  private static final long RETRY_NANOS = Nanos.millis(1);
  private static final int TURNS_PER_RETRY = 512;

  private final Loop loop;
  private final Partitions partitions;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean isResuming;
  private boolean willRetry;
  private volatile int length;

  PublishLine(Loop loop, Partitions partitions) {
    this.loop = loop;
    this.partitions = partitions;
  }

  /** Any loop may ask. */
  public int length() {
    return length;
  }

  /** Whether a publish must wait. One whose turn has come waits only for more congestion. */
  public boolean isClosed() {
    return (length > 0 && !isResuming) || partitions.isCongested();
  }

  /** Runs {@code resume} in its turn, and never at once. */
  public void join(Runnable resume) {
    waiting.add(resume);
    retryLater();
  }

  public void leave(Runnable resume) {
    waiting.remove(resume);
    length = waiting.size();
  }

  private void retryLater() {
    length = waiting.size();
    if (length > 0 && !willRetry) {
      willRetry = true;
      loop.schedule(RETRY_NANOS, this::retry);
    }
  }

  private void retry() {
    willRetry = false;
    isResuming = true;
    for (int i = 0; i < TURNS_PER_RETRY && !waiting.isEmpty() && !partitions.isCongested(); i++) {
      waiting.removeFirst().run();
    }
    isResuming = false;
    retryLater();
  }
}
