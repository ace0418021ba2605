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
import java.util.Comparator;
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
   * clusters only the operator can choose, since nothing tells a rehearsal from a real restore.
   */
  static Backup find(Bucket bucket, String url) throws IOException {
    List<Backup> all = allIn(bucket, url);
    if (all.isEmpty()) {
      throw new IOException(
          "it has no backup of a cluster. Give the URL that the old nodes had as --archive");
    } else if (all.size() > 1) {
      throw new IOException(
          all.stream()
              .sorted(Comparator.comparingLong(Backup::currentUntilMillis))
              .map(Backup::describe)
              .collect(
                  Collectors.joining(
                      ", ", "it has the backups of several clusters. Give one of these: ", "")));
    }
    return all.getFirst();
  }

  /** Blocks. */
  private static List<Backup> allIn(Bucket bucket, String url) throws IOException {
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
    return all;
  }

  private String describe() {
    RestoredFrom parent = RestoredFrom.in(metadata);
    return "%s (until %s%s)"
        .formatted(
            origin,
            Instant.ofEpochMilli(currentUntilMillis),
            parent == null ? "" : "; it was restored from %016x".formatted(parent.clusterId()));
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
