package dev.keelson.cluster.archive;

import dev.keelson.archive.BackupView;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.Sealed;
import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.archive.Archive;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The backup as any node finds it in the bucket. */
public final class StoredBackup implements BackupView {
  private static final long PATIENCE_NANOS = Nanos.seconds(8);

  private static final String COMMIT = "commit-";

  private final Loop loop;
  private final Cluster cluster;
  private final BucketClient client;

  private long storedVersion;
  private boolean isLooking;

  public StoredBackup(Loop loop, Cluster cluster, Archive archive) {
    this.loop = loop;
    this.cluster = cluster;
    client = archive.client();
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

  @Override
  public void findCommit(long partitionId, String transaction, Consumer<Boolean> ifKnown) {
    if (!client.isTrusted() || client.isHanging()) {
      return;
    }
    client.call(
        bucket ->
            new MountedBackup(bucket, client.clusterFolder())
                .has(client.folderOf(partitionId), COMMIT + transaction),
        isKept -> {
          if (isKept != null) {
            ifKnown.accept(isKept);
          }
        });
  }

  /**
   * Blocks. Copies these transactions' commits up to a version of the metadata, and tells whether
   * there are any. The copies precede every cut of the new cluster.
   */
  static boolean copyCommits(
      List<Transaction.Open> open,
      long lastVersion,
      Bucket from,
      String fromFolder,
      Bucket to,
      String toFolder)
      throws IOException {
    boolean hasCopied = false;
    for (Transaction.Open each : open) {
      String name = COMMIT + each.transaction().toHex();
      if (from.has(fromFolder, name)
          && Sealed.get(from, fromFolder + name, in -> in.end(in.number())) <= lastVersion) {
        Sealed.put(to, toFolder + name, new Encoder().number(0).end());
        hasCopied = true;
      }
    }
    return hasCopied;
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
