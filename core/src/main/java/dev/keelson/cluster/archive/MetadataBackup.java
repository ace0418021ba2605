package dev.keelson.cluster.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.archive.MetadataFolder.Mark;
import dev.keelson.cluster.audit.AuditBackup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the metadata in the bucket. Three times in each interval, the node that leads the
 * controller has its copy confirmed, and then stores a snapshot, or notes that the last one is
 * still current. A change to the accounts is stored at once, since its answer waits for that. So is
 * a deletion, since room may be freed only afterwards.
 *
 * <p>After a recovery of the controller, the bucket may have the only copy of the last changes. So
 * its snapshot is first merged, like that of a returning node.
 */
public final class MetadataBackup {
  private static final int ROUNDS_PER_INTERVAL = 3;

  /** Many changes to the accounts cause uploads of 10 MB a second at most. */
  private static final long HURRIED_NANOS_PER_BYTE = 100;

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final Archive archive;
  private final BucketClient client;
  private final BiConsumer<Metadata, Consumer<Boolean>> merge;

  /** The last history that is known to have all that the bucket had. */
  private long mergedHistory;

  /** The last snapshot that this node has stored, while it leads. */
  private @Nullable Snapshot stored;

  /** How many of the bucket's losses came before this leader's last snapshot. */
  private long mendedLosses;

  private long storedContentVersion;
  private long confirmedMillis;
  private long dueAtNanos;
  private long hurryAtNanos;
  private boolean isBusy;
  private long ticks;
  private @Nullable LeaderHandle lastLeadership;

  private record Round(BooleanSupplier isConfirmed, long wallMillis, long nanos) {}

  private @Nullable Round round;

  public MetadataBackup(
      Loop loop,
      Cluster cluster,
      Partitions partitions,
      Archive archive,
      BiConsumer<Metadata, Consumer<Boolean>> merge) {
    this.merge = merge;
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    this.archive = archive;
    client = archive.client();
    loop.every(client.settings().retryNanos(), this::tick);
    hurryAtNanos = loop.nanos();
    cluster.onChange(this::storeIfUrgent);
    cluster.onChange(this::reportSeen); // The change may end a restore.
    partitions.onLeadership(
        leadership -> {
          if (leadership.partitionId() == Cluster.CONTROLLER_PARTITION) {
            tick();
          }
        });
  }

  private void tick() {
    ticks++;
    LeaderHandle leadership = partitions.leadership(Cluster.CONTROLLER_PARTITION);
    if (leadership == null || !leadership.equals(lastLeadership) || cluster.isRestoring()) {
      lastLeadership = leadership;
      stored = null;
      setMendedLosses(Archive.NOT_SEEN);
      round = null;
      dueAtNanos = loop.nanos();
      archive.setBacklogAge(Cluster.CONTROLLER_PARTITION, -1);
      return;
    }
    if (mayBeLost()) {
      dueAtNanos = Math.min(dueAtNanos, loop.nanos());
    }
    long lateNanos = loop.nanos() - dueAtNanos;
    boolean isLate = lateNanos > client.settings().intervalNanos();
    archive.setBacklogAge(Cluster.CONTROLLER_PARTITION, isLate ? Nanos.toMillis(lateNanos) : -1);
    if (lateNanos < 0 || !client.isTrusted()) {
      storeIfUrgent();
    } else if (mergedHistory != History.idOf(cluster.metadata())) {
      mergeStored();
    } else if (round == null) {
      round =
          new Round(
              isChanged() || mayBeLost() ? cluster.confirmMetadata() : leadsForARound(leadership),
              loop.wallMillis(),
              loop.nanos());
    } else if (!isBusy && round.isConfirmed.getAsBoolean()) {
      store();
    } else {
      storeIfUrgent();
    }
  }

  private void mergeStored() {
    if (isBusy) {
      return;
    }
    isBusy = true;
    long history = History.idOf(cluster.metadata());
    Consumer<Boolean> done =
        isMerged -> {
          isBusy = false;
          mergedHistory = isMerged ? history : mergedHistory;
        };
    client.call(
        bucket -> newestBefore(history, bucket),
        found -> {
          if (found != null
              && found.isPresent()
              && History.isYetToMerge(found.get().version(), cluster.metadata())) {
            merge.accept(found.get(), done);
          } else {
            done.accept(found != null);
          }
        });
  }

  /** Blocks. Empty if the newest snapshot is no older than the version, or is damaged. */
  private Optional<Metadata> newestBefore(long version, Bucket bucket) throws IOException {
    client.requireMarker(bucket);
    return newestUpTo(version - 1, new MetadataFolder(bucket, client.clusterFolder()))
        .map(Snapshot::toMetadata);
  }

  private void storeIfUrgent() {
    if (!isBusy
        && stored != null
        && Math.max(cluster.metadata().accountsVersion(), cluster.metadata().deletionsVersion())
            > stored.version()
        && client.isTrusted()
        && loop.nanos() >= hurryAtNanos) {
      hurryAtNanos = loop.nanos() + HURRIED_NANOS_PER_BYTE * cluster.metadata().sizeBytes();
      store();
    }
  }

  boolean hasStored(long contentVersion) {
    return stored != null && !mayBeLost() && storedContentVersion >= contentVersion;
  }

  private void setMendedLosses(long losses) {
    mendedLosses = losses;
    reportSeen();
  }

  private void reportSeen() {
    boolean isInCharge = lastLeadership != null && !cluster.isRestoring();
    archive.setSeenAfter(Cluster.CONTROLLER_PARTITION, isInCharge ? mendedLosses : null);
  }

  private boolean mayBeLost() {
    return mendedLosses != client.losses();
  }

  private boolean isChanged() {
    return stored == null || cluster.metadata().contentVersion() != storedContentVersion;
  }

  /**
   * An idle cluster sends only heartbeats. A leader that has had those from its majority for a
   * whole round, awake, had not been replaced when the round began.
   */
  private BooleanSupplier leadsForARound(LeaderHandle leadership) {
    long untilTick = ticks + roundNanos() / client.settings().retryNanos();
    return () -> ticks >= untilTick && !leadership.isOver() && !partitions.isCutOff();
  }

  private long roundNanos() {
    return client.settings().intervalNanos() / ROUNDS_PER_INTERVAL;
  }

  /**
   * Ends the round if that is confirmed. Otherwise the snapshot claims only the last one's time.
   */
  private void store() {
    Round confirmed = round != null && round.isConfirmed.getAsBoolean() ? round : null;
    if (confirmed != null) {
      confirmedMillis = confirmed.wallMillis;
      round = null;
    }
    var audit = new AuditBackup(cluster.metadata());
    Snapshot before = stored;
    long contentVersion = cluster.metadata().contentVersion();
    long losses = client.losses();
    boolean isNew = isChanged();
    LeaderHandle leadership = lastLeadership;
    Snapshot snapshot = before == null || isNew ? Snapshot.of(cluster.metadata()) : before;
    var mark = new Mark(snapshot.version(), confirmedMillis);
    isBusy = true;
    client.call(
        bucket -> {
          var folder = new MetadataFolder(bucket, client.clusterFolder());
          boolean isLost =
              folder
                  .newest()
                  .filter(newest -> before == null || newest.version() >= before.version())
                  .isEmpty();
          Snapshot whole =
              isNew || isLost
                  ? replace(folder, isLost ? null : before, snapshot, mark, audit)
                  : snapshot;
          // A new leader's snapshot may have the version of an older one, which is then listed
          // first.
          if (before == null || !(isNew || isLost)) {
            folder.confirm(mark);
          }
          return whole;
        },
        result -> {
          isBusy = false;
          if (result != null && Objects.equals(leadership, lastLeadership)) {
            stored = result;
            setMendedLosses(losses);
            storedContentVersion = contentVersion;
            dueAtNanos = confirmed == null ? dueAtNanos : confirmed.nanos + roundNanos();
            loop.schedule(Math.max(0, hurryAtNanos - loop.nanos()), this::storeIfUrgent);
          }
        });
  }

  private Snapshot replace(
      MetadataFolder folder,
      @Nullable Snapshot known,
      Snapshot snapshot,
      Mark mark,
      AuditBackup audit)
      throws IOException {
    Snapshot before =
        known != null ? known : newestUpTo(snapshot.version(), folder).orElse(snapshot);
    if (known == null) {
      folder.writeFirstCut(mark.wallMillis());
    }
    folder.keepDeleted(before, snapshot);
    Snapshot whole = audit.complete(snapshot, before, client, folder.bucket());
    folder.write(mark, whole);
    client.requireStored(folder.bucket(), folder.keyOf(mark));
    folder.deleteWellBefore(mark);
    return whole;
  }

  /** A damaged snapshot must not keep the next from being stored. */
  private static Optional<Snapshot> newestUpTo(long version, MetadataFolder folder)
      throws IOException {
    Optional<Mark> newest = folder.newest().filter(mark -> mark.version() <= version);
    try {
      return newest.isEmpty() ? Optional.empty() : Optional.of(folder.read(newest.get()));
    } catch (Bucket.BadObjectException _) {
      return Optional.empty();
    }
  }
}
