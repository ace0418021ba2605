package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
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
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Empties the folders of deleted streams' partitions. The node that leads the controller lists the
 * folders once in each period of grace, and empties those that it had found deleted the last time.
 *
 * <p>A restore writes its seeds, and then checks that the stream is still on record. This class
 * deletes the record, and then looks for seeds. So if the two race, one of them gives way.
 */
public final class DeletedPartitions {
  private static final Pattern FOLDER = Pattern.compile("([1-8]\\d{18}|[1-9]\\d{0,17})/");

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final BucketClient client;
  private Set<Long> foundDeleted = new TreeSet<>();

  /** See {@link DeletedStreams#uncopiedIn}. These are from before the round's listing. */
  private List<Long> marked = List.of();

  private long deletedPartitions;
  private final ServiceClock clock;

  /** When each seed was first seen in a folder that is due. */
  private final Map<Long, Map<String, Long>> seedsSeenMillis = new HashMap<>();

  public DeletedPartitions(Loop loop, Cluster cluster, Partitions partitions, BucketClient client) {
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    this.client = client;
    clock = new ServiceClock(loop, 0);
    cluster.onChange(this::noteRestores);
    awaitNextRound();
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
    if (client.mayDelete() && partitions.leadership(Cluster.CONTROLLER_PARTITION) != null) {
      marked = DeletedStreams.uncopiedIn(cluster.metadata());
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
            unmarkAllBut(
                deleted.stream()
                    .filter(Predicate.not(Set.copyOf(due)::contains))
                    .collect(Collectors.toSet()));
            forget(due);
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

  private void unmarkAllBut(Set<Long> inTheirGrace) {
    for (long id : marked) {
      if (!inTheirGrace.contains(id)) {
        DeletedStreams.unmark(cluster, id);
      }
    }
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
  private void forget(ArrayDeque<Long> due) {
    if (due.isEmpty()) {
      awaitNextRound();
      return;
    }
    Set<Long> partitionIds = new HashSet<>(due);
    client.call(
        bucket -> {
          new MetadataFolder(bucket, client.clusterFolder()).forgetDeleted(partitionIds);
          return due;
        },
        forgotten -> empty(forgotten == null ? new ArrayDeque<>() : forgotten));
  }

  /** A stream that is restored, and then deleted again, has its whole period of grace again. */
  private void noteRestores() {
    long deleted = cluster.metadata().deletedPartitions();
    if (deleted != deletedPartitions) {
      deletedPartitions = deleted;
      foundDeleted.removeIf(partitionId -> cluster.metadata().placement(partitionId) != null);
    }
  }

  private void empty(ArrayDeque<Long> due) {
    if (due.isEmpty() || !client.mayDelete()) {
      awaitNextRound();
      return;
    }
    long partitionId = due.getFirst();
    client.call(
        bucket -> RestorePoint.seedsIn(bucket, client.folderOf(partitionId)),
        seeds -> {
          if (seeds == null || mayBeRestoring(partitionId, seeds)) {
            due.removeFirst();
            empty(due);
          } else {
            emptyFirst(due);
          }
        });
  }

  private boolean mayBeRestoring(long partitionId, List<String> seeds) {
    Map<String, Long> seen = seedsSeenMillis.computeIfAbsent(partitionId, _ -> new HashMap<>());
    seeds.forEach(seed -> seen.putIfAbsent(seed, clock.millis()));
    long settledMillis = clock.millis() - 2 * Nanos.toMillis(client.settings().intervalNanos());
    return seen.values().stream().anyMatch(millis -> millis > settledMillis);
  }

  private void emptyFirst(ArrayDeque<Long> due) {
    String folder = client.folderOf(due.getFirst());
    client.call(
        bucket -> bucket.list(folder, "").stream().filter(name -> !name.endsWith("/")).toList(),
        names -> {
          if (names == null
              || names.isEmpty()
              || !client.mayDelete()
              || !foundDeleted.contains(due.getFirst())) {
            due.removeFirst();
            empty(due);
          } else {
            client.delete(folder, names, _ -> emptyFirst(due));
          }
        });
  }
}
