package dev.keelson.cluster.archive;

import dev.keelson.archive.BackupView;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.function.Consumer;

/** The backup as any node finds it in the bucket. */
public final class StoredBackup implements BackupView {
  private static final long PATIENCE_NANOS = Nanos.seconds(8);

  private final Loop loop;
  private final Cluster cluster;
  private final BucketClient client;
  private long storedVersion;
  private boolean isLooking;

  public StoredBackup(Loop loop, Cluster cluster, BucketClient client) {
    this.loop = loop;
    this.cluster = cluster;
    this.client = client;
  }

  @Override
  public long restorableMillis() {
    return 2 * Nanos.toMillis(client.settings().graceNanos());
  }

  @Override
  public void awaitAccounts(Consumer<Boolean> isStored) {
    if (BucketWatch.urlIn(cluster.metadata()) == null) {
      isStored.accept(true); // The first backup has yet to be made, and will have them.
    } else {
      await(cluster.metadata().accountsVersion(), loop.nanos(), isStored);
    }
  }

  private void await(long version, long beganNanos, Consumer<Boolean> isStored) {
    long waitedNanos = loop.nanos() - beganNanos;
    if (storedVersion >= version || waitedNanos >= PATIENCE_NANOS) {
      isStored.accept(storedVersion >= version);
    } else {
      look();
      long pauseNanos = Math.clamp(waitedNanos / 2, Nanos.millis(5), Nanos.millis(500));
      loop.schedule(pauseNanos, () -> await(version, beganNanos, isStored));
    }
  }

  private void look() {
    if (!isLooking && client.isTrusted()) {
      isLooking = true;
      client.call(
          bucket -> new MetadataFolder(bucket, client.clusterFolder()).newest(),
          newest -> {
            isLooking = false;
            if (newest != null) {
              storedVersion = newest.map(MetadataFolder.Mark::version).orElse(0L);
            }
          });
    }
  }
}
