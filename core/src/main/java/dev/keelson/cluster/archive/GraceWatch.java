package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Graces;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.archive.RestorePoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Counts the grace of each hidden stream, in this process's time in service. Every node does so,
 * since any may come to lead the controller. A restart thus lengthens a grace, and no wrong clock
 * shortens one.
 */
public final class GraceWatch implements Graces {
  private static final int LOOKUPS_AT_ONCE = 8;

  /** Once the bucket has failed for so many retries, what it lacks is overdue. */
  private static final int RETRIES_OF_PATIENCE = 10;

  private static final long NEVER = -1;

  /** One deletion of one stream. */
  private static final class Grace {
    final Topic topic;
    final long sinceMillis;

    /** When its room was first wanted. */
    long wantedMillis = NEVER;

    int unsavedPartitions;

    Grace(Topic topic, long sinceMillis) {
      this.topic = topic;
      this.sinceMillis = sinceMillis;
    }
  }

  private record Lookup(Grace grace, long partitionId) {}

  private final Loop loop;
  private final Cluster cluster;
  private final BucketClient client;
  private final ArchiveSettings settings;
  private final MetadataBackup backup;
  private final DeletedPartitions folders;
  private final ServiceClock clock;
  private final ArrayDeque<Lookup> lookups = new ArrayDeque<>();
  private Map<UUID, Grace> graces = Map.of();
  private long notedVersion;
  private int lookupsUnderWay;

  public GraceWatch(
      Loop loop,
      Cluster cluster,
      BucketClient client,
      MetadataBackup backup,
      DeletedPartitions folders) {
    this.loop = loop;
    this.cluster = cluster;
    this.client = client;
    this.backup = backup;
    this.folders = folders;
    settings = client.settings();
    clock = new ServiceClock(loop, 0);
    loop.every(settings.retryNanos(), this::noteDeletions);
  }

  private void noteDeletions() {
    if (notedVersion != cluster.metadata().deletionsVersion()) {
      notedVersion = cluster.metadata().deletionsVersion();
      var present = new HashMap<UUID, Grace>();
      for (Topic topic : cluster.metadata().hiddenTopics()) {
        Grace known = graces.get(topic.id());
        boolean isSame = known != null && known.topic.hiddenAt() == topic.hiddenAt();
        present.put(topic.id(), isSame ? known : new Grace(topic, clock.millis()));
      }
      graces = present;
    }
  }

  private Grace graceOf(Topic hidden) {
    noteDeletions();
    return requireNonNull(graces.get(hidden.id()));
  }

  @Override
  public boolean isOver(Topic hidden) {
    return hasPassed(settings.graceNanos(), graceOf(hidden).sinceMillis);
  }

  private boolean hasPassed(long nanos, long sinceMillis) {
    return clock.millis() - sinceMillis >= Nanos.toMillis(nanos);
  }

  @Override
  public boolean isInBucket(Topic hidden) {
    Grace grace = graceOf(hidden);
    if (grace.wantedMillis == NEVER) {
      grace.wantedMillis = clock.millis();
      if (hidden.settings().cleanupPolicy().isBackedUp()) {
        grace.unsavedPartitions = hidden.partitions();
        hidden.partitionIds().forEach(id -> lookups.add(new Lookup(grace, id)));
        lookUp();
      }
    }
    return isSaved(grace);
  }

  private boolean isSaved(Grace grace) {
    return grace.unsavedPartitions == 0 && backup.hasStored(grace.topic.hiddenAt());
  }

  @Override
  public boolean isOverdue(Topic hidden) {
    Grace grace = graceOf(hidden);
    return grace.wantedMillis != NEVER && !isSaved(grace) && hasRunOutOfPatience(grace);
  }

  private boolean hasRunOutOfPatience(Grace grace) {
    long nanos = RETRIES_OF_PATIENCE * settings.retryNanos();
    boolean fails = client.isDistrustedFor(nanos) || client.isSilentFor(nanos);
    return hasPassed(fails ? nanos : 2 * settings.intervalNanos(), grace.wantedMillis);
  }

  private void lookUp() {
    while (lookupsUnderWay < LOOKUPS_AT_ONCE && !lookups.isEmpty()) {
      Lookup next = lookups.removeFirst();
      Topic topic = next.grace.topic;
      Placement placement = cluster.metadata().placement(next.partitionId);
      if (placement != null && next.grace.equals(graces.get(topic.id()))) {
        lookupsUnderWay++;
        String folder = client.folderOf(next.partitionId);
        client.call(
            bucket ->
                RestorePoint.newestSince(placement.recovery(), bucket, folder)
                    .filter(found -> found.point().isFinalSince(topic.hiddenAt()))
                    .isPresent(),
            isSaved -> onLookedUp(next, Boolean.TRUE.equals(isSaved)));
      }
    }
  }

  private void onLookedUp(Lookup lookup, boolean isSaved) {
    lookupsUnderWay--;
    if (isSaved) {
      lookup.grace.unsavedPartitions--;
    } else {
      loop.schedule(
          (hasRunOutOfPatience(lookup.grace) ? RETRIES_OF_PATIENCE : 1) * settings.retryNanos(),
          () -> {
            lookups.add(lookup);
            lookUp();
          });
    }
    lookUp();
  }

  @Override
  public boolean isEmptied(long partitionId) {
    return folders.isEmptied(partitionId);
  }
}
