package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.archive.Chain;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.archive.Stamp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Checks {@link Invariant#HEALTHY_BACKUP_RESTORES} each second. It reads the bucket itself, so that
 * may stall or refuse writes, but must not fail reads.
 */
final class BackupChecker {
  /** The promised minute, and the time that a new leader takes to look at its backlog. */
  private static final long MAX_BEHIND_NANOS = Nanos.seconds(62);

  private final Simulation cluster;
  private final SimBucket bucket;

  /** For each partition, the end of its saved messages at each time. */
  private final Map<Long, NavigableMap<Long, Long>> owed = new TreeMap<>();

  int checks;

  BackupChecker(Simulation cluster) {
    this.cluster = cluster;
    bucket = cluster.bucket();
    cluster.world.every(Nanos.seconds(1), this::checkIfHealthy);
  }

  void onSaved(long partitionId, long endOffset) {
    owed.computeIfAbsent(partitionId, _ -> new TreeMap<>()).put(cluster.nanos(), endOffset);
  }

  /** What was not due yet will never be uploaded. */
  void onUploadsOff(long partitionId) {
    owed.getOrDefault(partitionId, new TreeMap<>())
        .tailMap(cluster.nanos() - MAX_BEHIND_NANOS)
        .clear();
  }

  void onDeleted(long partitionId) {
    owed.remove(partitionId);
  }

  boolean isHealthy() {
    return cluster.nodes().stream().allMatch(SimNode::isRunning)
        && cluster.metadata().placements().stream()
            .allMatch(each -> cluster.currentLeaderOf(each.partitionId()) != null)
        && cluster.nodes().stream()
            .map(
                node ->
                    new ArchiveHealth(node.loop(), node.core().cluster(), node.core().archive()))
            .allMatch(health -> health.problem() == null && health.damage() == null);
  }

  private void checkIfHealthy() {
    if (cluster.nanos() < MAX_BEHIND_NANOS || !isHealthy()) {
      return;
    }
    checks++;
    var ends = new HashMap<Long, Long>();
    try {
      Backup backup = Backup.find(bucket, "sim://bucket");
      for (Topic topic : backup.metadata().topics()) {
        for (long id : topic.partitionIds()) {
          ends.put(
              id, restoredEndOf(Objects.requireNonNull(backup.metadata().placement(id)), backup));
        }
      }
    } catch (IOException e) {
      throw Invariant.HEALTHY_BACKUP_RESTORES.broken(String.valueOf(e.getMessage()));
    }
    owed.forEach(
        (id, saved) ->
            saved
                .headMap(cluster.nanos() - MAX_BEHIND_NANOS)
                .forEach(
                    (nanos, endOffset) -> {
                      if (ends.getOrDefault(id, 0L) < endOffset) {
                        throw Invariant.HEALTHY_BACKUP_RESTORES.broken(
                            "s%d would end at %d, and reached %d %d ms ago"
                                .formatted(
                                    id,
                                    ends.get(id),
                                    endOffset,
                                    Nanos.toMillis(cluster.nanos() - nanos)));
                      }
                    }));
  }

  private long restoredEndOf(Placement placement, Backup backup) throws IOException {
    long id = placement.partitionId();
    String folder = BucketClient.folderOf(backup.origin().folder(), id);
    Map<Long, Stamp> cut = Objects.requireNonNull(backup.transactions()).points();
    RestorePoint.Stored found =
        RestorePoint.toRestore(id, placement.recovery(), cut, bucket, folder).orElse(null);
    if (found == null) {
      return 0;
    } else if (!found.fits(cut.get(id))) {
      throw new IOException("the cut's point is missing in " + folder);
    }
    RestorePoint point = found.point();
    for (Chain.Copy copy : point.chain().copies()) {
      bucket.get(folder + copy.name(), 0, 1).close();
    }
    long offset = point.startOffset();
    for (String key : bucket.keysOf(id)) {
      ObjectName name = SimBucket.nameIn(key);
      offset = name.firstOffset() <= offset ? Math.max(offset, name.endOffset()) : offset;
    }
    if (offset < point.chain().startOffset()) {
      throw new IOException("no object in " + folder + " has offset " + offset);
    }
    return point.endOffset();
  }
}
