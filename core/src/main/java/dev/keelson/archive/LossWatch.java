package dev.keelson.archive;

import dev.keelson.loop.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the bucket has gone back to an earlier state, as when a replica that lags has taken
 * its place. It looks for the last object that this node has stored: now and then, and a last time
 * once there is a newer one. A false alarm, from an object that was rightly deleted, costs only a
 * check of the node's partitions.
 */
public final class LossWatch {
  private static final int TICKS_PER_CHECK = 15;

  private final BucketClient client;
  private @Nullable String watchedKey;
  private @Nullable String missingKey;
  private int ticksSinceCheck;
  private boolean isBusy;

  private LossWatch(BucketClient client) {
    this.client = client;
  }

  public static void start(Loop loop, BucketClient client) {
    loop.every(client.settings().retryNanos(), new LossWatch(client)::tick);
  }

  private void tick() {
    String key = watchedKey;
    String newestKey = client.lastStoredKey();
    ticksSinceCheck = Math.min(ticksSinceCheck + 1, TICKS_PER_CHECK);
    if (key == null || key.equals(missingKey)) {
      watchedKey = newestKey;
    } else if (!isBusy
        && client.isTrusted()
        && (!key.equals(newestKey) || ticksSinceCheck == TICKS_PER_CHECK)) {
      isBusy = true;
      client.call(
          _ -> client.settings().bucket().canRead(key),
          isStored -> {
            isBusy = false;
            if (isStored == null) {
              return;
            }
            ticksSinceCheck = 0;
            watchedKey = newestKey;
            if (!isStored) {
              missingKey = key;
              client.noteLoss();
            }
          });
    }
  }
}
