package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.archive.Origin;
import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.archive.Archive;
import org.jspecify.annotations.Nullable;

/** What one node has to tell the operator about the archive. */
public record ArchiveHealth(Loop loop, Cluster cluster, @Nullable Archive archive) {
  /** Damage is known only while someone tries to read it, so it is shown for a while after. */
  static final long DAMAGE_SHOWN_NANOS = Nanos.seconds(600);

  /** A single failed request is soon made good, and is not worth a degraded status. */
  static final int RETRIES_BEFORE_REPORT = 5;

  private static final String UNCHECKED = "it has yet to see there the backup of all that it leads";

  /** Why this node does not archive as it should, or null. */
  public @Nullable String problem() {
    if (archive == null) {
      String url = BucketWatch.urlIn(cluster.metadata());
      return url == null ? null : "it was started without --archive " + url;
    }
    BucketClient client = archive.client();
    BucketClient.Trouble failure = client.lastFailure();
    long lateNanos = client.settings().maxBehindNanos();
    boolean isLate = Nanos.millis(behindMillis()) > lateNanos;
    if (failure != null
        && (client.isDistrustedFor(RETRIES_BEFORE_REPORT * client.settings().retryNanos())
            || (isLate && loop.nanos() - failure.atNanos() < lateNanos))) {
      return failure.what();
    }
    if (client.isAbandoned()) {
      return "the controller does not keep the metadata there up to date. Give every node the same --archive";
    }
    if (isLate) {
      return Nanos.millis(archive.knownBehindMillis()) > lateNanos
          ? "its uploads have yet to catch up"
          : UNCHECKED;
    }
    return client.isHanging() ? "it does not answer" : null;
  }

  /** Whether the bucket may well be up to date, as it usually is just after a change of leader. */
  public boolean isOnlyUnchecked() {
    return UNCHECKED.equals(problem());
  }

  public long behindMillis() {
    return archive == null ? 0 : archive.behindMillis();
  }

  /** Whether it has yet to look for the messages that a recovery gave up. */
  public boolean isSearching() {
    return archive != null && archive.isSearching();
  }

  /** The backup that some of this node's partitions still need, or null. */
  public @Nullable Origin neededBackup() {
    RestoredFrom parent = inheritingPartitions() == 0 ? null : RestoredFrom.in(cluster.metadata());
    return parent == null ? null : parent.origins().getFirst();
  }

  public int inheritingPartitions() {
    return archive == null ? 0 : archive.inheritingPartitions();
  }

  /** Names an object that has lately been found missing or damaged, or is null. */
  public @Nullable String damage() {
    BucketClient.Trouble damage = archive == null ? null : archive.client().lastDamage();
    return damage == null || loop.nanos() - damage.atNanos() > DAMAGE_SHOWN_NANOS
        ? null
        : damage.what();
  }
}
