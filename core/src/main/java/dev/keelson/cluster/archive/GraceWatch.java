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
import org.jspecify.annotations.Nullable;

/**
 * Counts the grace of each hidden stream, in this process's time in service. Every node does so,
 * since any may come to lead the controller. A restart thus lengthens a grace, and no wrong clock
 * shortens one.
 */
public final class GraceWatch implements Graces {
  private static final int LOOKUPS_AT_ONCE = 8;

  /** Once the bucket has failed for so many retries, what it lacks is overdue. */
  private static final int RETRIES_OF_PATIENCE = 10;

  /** One deletion of one stream. */
  private static final class Grace {
    final Topic topic;
    final long sinceMillis;

    /** Null until its room is wanted. */
    @Nullable Search search;

    Grace(Topic topic, long sinceMillis) {
      this.topic = topic;
      this.sinceMillis = sinceMillis;
    }
  }

  /** One look for all partitions of a stream. It goes on until it has found each. */
  private static final class Search {
    final long beganMillis;
    final long losses;
    int unsavedPartitions;
    long lastFoundMillis;

    Search(long beganMillis, long losses, int partitions) {
      this.beganMillis = beganMillis;
      this.losses = losses;
      unsavedPartitions = partitions;
    }
  }

  private record Lookup(Grace grace, Search search, long partitionId) {}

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
    Search known = currentSearchOf(grace);
    if (known != null) {
      return isSaved(hidden, known);
    }
    var search = new Search(clock.millis(), client.losses(), hidden.partitions());
    grace.search = search;
    hidden.partitionIds().forEach(id -> lookups.add(new Lookup(grace, search, id)));
    lookUp();
    return false;
  }

  /** What a search has found holds for one interval, and only until the bucket loses something. */
  private @Nullable Search currentSearchOf(Grace grace) {
    Search search = grace.search;
    return search == null
            || search.losses != client.losses()
            || (search.unsavedPartitions == 0
                && hasPassed(settings.intervalNanos(), search.lastFoundMillis))
        ? null
        : search;
  }

  private boolean isSaved(Topic hidden, Search search) {
    return search.unsavedPartitions == 0
        && client.isTrusted()
        && backup.hasStored(hidden.hiddenAt());
  }

  @Override
  public boolean isOverdue(Topic hidden) {
    Search search = currentSearchOf(graceOf(hidden));
    return search != null && !isSaved(hidden, search) && hasRunOutOfPatience(hidden, search);
  }

  private boolean hasRunOutOfPatience(Topic hidden, Search search) {
    long nanos = RETRIES_OF_PATIENCE * settings.retryNanos();
    boolean getsNoUploads =
        !hidden.settings().cleanupPolicy().isBackedUp()
            || client.isDistrustedFor(nanos)
            || client.isSilentFor(nanos);
    return hasPassed(getsNoUploads ? nanos : 2 * settings.intervalNanos(), search.beganMillis);
  }

  private void lookUp() {
    while (lookupsUnderWay < LOOKUPS_AT_ONCE && !lookups.isEmpty()) {
      Lookup next = lookups.removeFirst();
      Topic topic = next.grace.topic;
      Placement placement = cluster.metadata().placement(next.partitionId);
      if (placement != null
          && next.grace.equals(graces.get(topic.id()))
          && next.search.equals(next.grace.search)) {
        lookupsUnderWay++;
        String folder = client.folderOf(next.partitionId);
        client.call(
            bucket -> {
              RestorePoint point =
                  RestorePoint.newestSince(placement.recovery(), bucket, folder)
                      .map(RestorePoint.Stored::point)
                      .orElse(null);
              return point != null
                  && point.isFinalSince(topic.hiddenAt())
                  && point.hasItsMessagesIn(bucket, folder, next.partitionId);
            },
            isSaved -> onLookedUp(next, Boolean.TRUE.equals(isSaved)));
      }
    }
  }

  private void onLookedUp(Lookup lookup, boolean isSaved) {
    lookupsUnderWay--;
    if (isSaved) {
      lookup.search.unsavedPartitions--;
      lookup.search.lastFoundMillis = clock.millis();
    } else {
      loop.schedule(
          hasRunOutOfPatience(lookup.grace.topic, lookup.search)
              ? RETRIES_OF_PATIENCE * settings.retryNanos()
              : settings.retryNanos(),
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
