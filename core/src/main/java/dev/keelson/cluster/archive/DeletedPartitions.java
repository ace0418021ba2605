package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.RestorePoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Empties the folders of deleted streams' partitions. The node that leads the controller lists the
 * folders once in each period of grace, and empties those that it had found deleted the last time.
 * Those of {@linkplain ValueFamily#ERASED erased} partitions it empties at once.
 *
 * <p>A restore writes its seeds, and then checks that the stream is still on record. This class
 * deletes the record, and then looks for seeds. So if the two race, one of them gives way.
 */
public final class DeletedPartitions {
  /** Folders to empty, each for as long as it {@code isDue}. */
  private record Sweep(
      ArrayDeque<Long> left, LongPredicate isDue, LongConsumer onEmptied, Runnable done) {}

  private static final Pattern FOLDER = Pattern.compile("([1-8]\\d{18}|[1-9]\\d{0,17})/");

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final BucketClient client;
  private Set<Long> foundDeleted = new TreeSet<>();

  private final MetadataBackup backup;

  /** The erased partitions that are still marked so, and whose folders this node has emptied. */
  private final Set<Long> emptied = new HashSet<>();

  private boolean isErasing;

  private long deletedPartitions;
  private final ServiceClock clock;

  /** When each seed was first seen in a folder that is due. */
  private final Map<Long, Map<String, Long>> seedsSeenMillis = new HashMap<>();

  public DeletedPartitions(
      Loop loop,
      Cluster cluster,
      Partitions partitions,
      BucketClient client,
      MetadataBackup backup) {
    this.backup = backup;
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    this.client = client;
    clock = new ServiceClock(loop, 0);
    cluster.onChange(this::noteRestores);
    loop.every(client.settings().retryNanos(), this::erase);
    awaitNextRound();
  }

  /**
   * Whether the partition's mark may go. Until a snapshot with the mark is stored, the bucket may
   * get a record of its stream as one that can be restored.
   */
  boolean isEmptied(long partitionId) {
    return cluster.metadata().placement(partitionId) != null
        || (emptied.contains(partitionId) && hasStoredDeletions());
  }

  private boolean hasStoredDeletions() {
    return backup.hasStored(cluster.metadata().deletionsVersion());
  }

  private boolean mayDelete() {
    return client.mayDelete() && partitions.leadership(Cluster.CONTROLLER_PARTITION) != null;
  }

  /** The backup must first lose the stream, unless the bucket is too full to take a snapshot. */
  private void erase() {
    if (isErasing || !mayDelete() || (client.isTrusted() && !hasStoredDeletions())) {
      return;
    }
    var due = new TreeSet<Long>();
    ValueFamily.ERASED.names(cluster.metadata()).forEach(id -> due.add(Long.valueOf(id)));
    emptied.retainAll(due);
    due.removeIf(id -> emptied.contains(id) || !cluster.metadata().isGone(id));
    isErasing = true;
    forget(new Sweep(new ArrayDeque<>(due), this::isErased, emptied::add, () -> isErasing = false));
  }

  private boolean isErased(long partitionId) {
    return ValueFamily.ERASED.has(cluster.metadata(), partitionId)
        && cluster.metadata().isGone(partitionId);
  }

  private void awaitNextRound() {
    beginRoundAt(clock.millis() + Nanos.toMillis(client.settings().graceNanos()));
  }

  private void beginRoundAt(long serviceMillis) {
    loop.schedule(
        Nanos.millis(Math.max(1, serviceMillis - clock.millis())),
        () -> {
          if (clock.millis() < serviceMillis) {
            beginRoundAt(serviceMillis);
          } else {
            beginRound();
          }
        });
  }

  private void beginRound() {
    if (mayDelete()) {
      list("", new TreeSet<>());
    } else {
      awaitNextRound();
    }
  }

  private void list(String after, Set<Long> deleted) {
    client.call(
        bucket -> bucket.list(client.partitionsFolder(), after),
        names -> {
          if (names == null) {
            awaitNextRound();
          } else if (names.isEmpty()) {
            var due = new ArrayDeque<>(deleted.stream().filter(foundDeleted::contains).toList());
            foundDeleted = deleted;
            seedsSeenMillis.keySet().retainAll(deleted);
            forget(new Sweep(due, deleted::contains, _ -> {}, this::awaitNextRound));
          } else {
            names.stream()
                .map(FOLDER::matcher)
                .filter(Matcher::matches)
                .map(folder -> Long.valueOf(folder.group(1)))
                .filter(this::isDeleted)
                .forEach(deleted::add);
            list(names.getLast(), deleted);
          }
        });
  }

  /** A partition that this history has never known may be a rival's, or come back with a node. */
  private boolean isDeleted(long partitionId) {
    Metadata metadata = cluster.metadata();
    return metadata.isGone(partitionId)
        && (partitionId >= History.idOf(metadata)
            || History.lineageOf(metadata).stream()
                .map(history -> History.forkFrom(history, metadata))
                .anyMatch(fork -> fork != null && fork.has(History.placementFact(partitionId))));
  }

  /** A stream can be restored only while all its objects are there. */
  private void forget(Sweep sweep) {
    if (sweep.left.isEmpty()) {
      sweep.done.run();
      return;
    }
    Set<Long> partitionIds = new HashSet<>(sweep.left);
    client.call(
        bucket -> {
          new MetadataFolder(bucket, client.clusterFolder()).forgetDeleted(partitionIds);
          return true;
        },
        isForgotten -> {
          if (isForgotten == null) {
            sweep.done.run();
          } else {
            empty(sweep);
          }
        });
  }

  /** A stream that is restored, and then deleted again, has its whole period of grace again. */
  private void noteRestores() {
    long deleted = cluster.metadata().deletedPartitions();
    if (deleted != deletedPartitions) {
      deletedPartitions = deleted;
      foundDeleted.removeIf(partitionId -> cluster.metadata().placement(partitionId) != null);
    }
  }

  private void empty(Sweep sweep) {
    Long partitionId = sweep.left.poll();
    if (partitionId == null || !client.mayDelete()) {
      sweep.done.run();
    } else if (isErased(partitionId)) {
      empty(partitionId, sweep); // The controller refuses its restore.
    } else {
      client.call(
          bucket -> RestorePoint.seedsIn(bucket, client.folderOf(partitionId)),
          seeds -> {
            if (seeds == null || mayBeRestoring(partitionId, seeds)) {
              empty(sweep);
            } else {
              empty(partitionId, sweep);
            }
          });
    }
  }

  private boolean mayBeRestoring(long partitionId, List<String> seeds) {
    Map<String, Long> seen = seedsSeenMillis.computeIfAbsent(partitionId, _ -> new HashMap<>());
    seeds.forEach(seed -> seen.putIfAbsent(seed, clock.millis()));
    long settledMillis = clock.millis() - 2 * Nanos.toMillis(client.settings().intervalNanos());
    return seen.values().stream().anyMatch(millis -> millis > settledMillis);
  }

  private void empty(long partitionId, Sweep sweep) {
    String folder = client.folderOf(partitionId);
    client.call(
        bucket -> {
          List<String> names = bucket.list(folder, "");
          client.requireMarker(bucket); // An unmounted folder lists as empty.
          return names.stream().filter(name -> !name.endsWith("/")).toList();
        },
        names -> {
          if (names == null || !client.mayDelete() || !sweep.isDue.test(partitionId)) {
            empty(sweep);
          } else if (names.isEmpty()) {
            sweep.onEmptied.accept(partitionId);
            empty(sweep);
          } else {
            client.delete(folder, names, _ -> empty(partitionId, sweep));
          }
        });
  }
}
