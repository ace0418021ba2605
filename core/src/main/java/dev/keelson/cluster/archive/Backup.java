package dev.keelson.cluster.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.Origin;
import dev.keelson.cluster.archive.MetadataFolder.Mark;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.placement.NameEnds;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's metadata, as a restore finds it in a bucket.
 *
 * @param currentUntilMillis see {@link RestoredFrom#metadataMillis}
 * @param transactions null if the operator has deleted the cuts, to have the newest messages anyway
 */
record Backup(
    Origin origin,
    Metadata metadata,
    long currentUntilMillis,
    @Nullable ConsistentCut transactions) {
  private static final Pattern CLUSTER_FOLDER = Pattern.compile("[0-9a-f]{16}/");

  /**
   * Blocks. The URL is a cluster's {@code --archive}, or its folder in there. Among several
   * clusters it passes over those that had ended before another was restored from them.
   */
  static Backup find(Bucket bucket, String url) throws IOException {
    var folders = new ArrayList<>(List.of(""));
    bucket.listAll("", "").stream().filter(CLUSTER_FOLDER.asMatchPredicate()).forEach(folders::add);
    var all = new ArrayList<Backup>();
    for (String name : folders) {
      var folder = new MetadataFolder(bucket, name);
      for (Mark newest : folder.newest().stream().toList()) {
        all.add(
            new Backup(
                new Origin(url, name),
                folder.read(newest).toMetadata(),
                folder.currentUntilMillis(newest),
                new MetadataFolder(new MountedBackup(bucket, name), name).newestCut()));
      }
    }
    List<Backup> latest =
        all.stream().filter(each -> all.stream().noneMatch(each::isSucceededBy)).toList();
    if (latest.isEmpty()) {
      throw new IOException(
          "it has no backup of a cluster. Give the URL that the old nodes had as --archive");
    } else if (latest.size() > 1) {
      throw new IOException(
          latest.stream()
              .map(
                  each ->
                      "%s (until %s)"
                          .formatted(each.origin, Instant.ofEpochMilli(each.currentUntilMillis)))
              .collect(
                  Collectors.joining(
                      ", ", "it has the backups of several clusters. Give one of these: ", "")));
    }
    return latest.getFirst();
  }

  private boolean isSucceededBy(Backup other) {
    RestoredFrom parent = RestoredFrom.in(other.metadata);
    return parent != null
        && parent.clusterId() == metadata.clusterId()
        && currentUntilMillis <= parent.metadataMillis();
  }

  /** What a cluster that is restored from this backup remembers of it. */
  RestoredFrom asParent(List<String> outsideCut) {
    RestoredFrom parent = RestoredFrom.in(metadata);
    var origins = new ArrayList<>(List.of(origin));
    origins.addAll(parent == null ? List.of() : parent.origins());
    return new RestoredFrom(
        metadata.clusterId(),
        origins,
        currentUntilMillis,
        transactions != null && ConsistentCuts.coordinatorsIn(metadata) > 0
            ? transactions.wallMillis()
            : 0,
        outsideCut);
  }

  /** The new cluster's values. It gives out no partition id that groups or positions may name. */
  SortedMap<String, ByteBuffer> values() {
    SortedMap<String, ByteBuffer> values = metadata.values("");
    values.keySet().removeIf(key -> !ValueFamily.isRestored(key));
    long claimed =
        Objects.requireNonNullElse(ValueFamily.CLAIMED_IDS.get(metadata, ValueFamily.ONLY), 0L);
    long unusedId = Math.max(claimed, metadata.nextPartitionId()) + (1L << 30);
    values.put(
        ValueFamily.CLAIMED_IDS.key(ValueFamily.ONLY), ValueFamily.CLAIMED_IDS.encode(unusedId));
    int lostEpochs =
        RecoveryPoint.EPOCH_GAP
            + NameEnds.lostEpochs(
                metadata, metadata.placement(ReplicaManager.CONTROLLER_PARTITION));
    values.put(
        ValueFamily.USED_NAMES.key("any"),
        ByteBuffer.allocate(Integer.BYTES).putInt(0, lostEpochs));
    return values;
  }
}
