package dev.keelson.cluster.archive;

import dev.keelson.archive.BackupView;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.Sealed;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The backup as any node finds it in the bucket. */
public final class StoredBackup implements BackupView {
  private static final long PATIENCE_NANOS = Nanos.seconds(8);

  private static final String COMMIT = "commit-";

  private record Commit(String folder, String name, Consumer<Boolean> isSettled) {}

  private final Loop loop;
  private final Cluster cluster;
  private final Archive archive;
  private final BucketClient client;
  private final long startedNanos;
  private long storedVersion;
  private boolean isLooking;
  private final List<Commit> undated = new ArrayList<>();
  private boolean isDating;

  public StoredBackup(Loop loop, Cluster cluster, Archive archive) {
    this.loop = loop;
    this.cluster = cluster;
    this.archive = archive;
    client = archive.client();
    startedNanos = loop.nanos();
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

  /** A failing bucket is awaited for as long as the deleted stream could be restored. */
  @Override
  public void keepCommit(long partitionId, String transaction, Consumer<Boolean> isSettled) {
    long patienceNanos =
        2 * Math.max(client.settings().graceNanos(), client.settings().intervalNanos());
    if (!client.isTrusted()) {
      isSettled.accept(
          client.isDistrustedFor(patienceNanos)
              && loop.loops().nanos() - startedNanos > patienceNanos);
      return;
    }
    Consumer<Boolean> reply = loop.loops().replyHere(isSettled);
    loop.execute(
        () -> {
          undated.add(new Commit(client.folderOf(partitionId), COMMIT + transaction, reply));
          dateCommits();
        });
  }

  /** A version that is made now is above those of all cuts so far, and of none to come. */
  private void dateCommits() {
    if (isDating || undated.isEmpty()) {
      return;
    }
    isDating = true;
    List<Commit> commits = List.copyOf(undated);
    undated.clear();
    ValueFamily<Long> family = ValueFamily.KEPT_COMMITS;
    cluster.submit(
        Actor.KEELSON,
        new Command.PutValue(
            family.key(ValueFamily.ONLY), family.encode(loop.random().nextLong()), false),
        result -> {
          isDating = false;
          for (Commit commit : commits) {
            if (result instanceof CommandResult.Decided) {
              store(commit, cluster.metadata().version());
            } else {
              commit.isSettled.accept(false);
            }
          }
          dateCommits();
        });
  }

  /** A new coordinator sends its markers again, and a cut may have had the first ones. */
  private void store(Commit commit, long version) {
    client.call(
        bucket -> {
          if (!bucket.has(commit.folder, commit.name)) {
            bucket.put(commit.folder + RestorePoint.NONE_YET, List.of());
            Sealed.put(bucket, commit.folder + commit.name, new Encoder().number(version).end());
          }
          client.requireMarker(bucket);
          return true;
        },
        isStored -> commit.isSettled.accept(isStored != null));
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
