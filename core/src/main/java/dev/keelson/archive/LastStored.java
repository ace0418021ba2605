package dev.keelson.archive;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the bucket has gone back to an earlier state, as when a replica that lags has taken
 * its place. The last key that this node had stored before that is then missing. So it is looked
 * for now and then, and a last time once there is a newer one. A false alarm, from an object that
 * was rightly deleted, costs only a check of the node's partitions. Every method blocks.
 */
public final class LastStored {
  private final Bucket bucket;
  private final Runnable onLoss;
  private final AtomicReference<@Nullable String> key = new AtomicReference<>();

  LastStored(Bucket bucket, Runnable onLoss) {
    this.bucket = bucket;
    this.onLoss = onLoss;
  }

  /** Takes the key that has just been stored. */
  public void replaceWith(String newKey) throws IOException {
    String before = key.getAndSet(newKey);
    try {
      if (before != null && !bucket.canRead(before)) {
        onLoss.run();
      }
    } catch (IOException e) {
      key.set(before);
      throw e;
    }
  }

  void check() throws IOException {
    String last = key.get();
    if (last != null && !bucket.canRead(last)) {
      key.compareAndSet(last, null);
      onLoss.run();
    }
  }
}
