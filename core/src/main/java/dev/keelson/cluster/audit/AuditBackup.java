package dev.keelson.cluster.audit;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.archive.Chain;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.state.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps audit records in the backup while they move from the metadata to their topic, whose backup
 * may be older than the metadata's.
 */
public final class AuditBackup {
  /** Only a topic whose backup has long been failing, as the status says, is further behind. */
  private static final int MAX_RECORDS = 20_000;

  private final @Nullable Placement placement;

  public AuditBackup(Metadata metadata) {
    Topic topic = metadata.topic(AuditLog.TOPIC);
    placement = topic == null ? null : metadata.placement(topic.partitionId(0));
  }

  /** Blocks. Adds those records of the last stored snapshot that a restore would otherwise lack. */
  public Snapshot complete(Snapshot next, Snapshot last, BucketClient client, Bucket bucket)
      throws IOException {
    SortedMap<Long, Change> moved = recordsIn(last);
    moved.keySet().removeAll(recordsIn(next).keySet());
    if (moved.isEmpty() || placement == null) {
      return next;
    }
    var changes = new ArrayList<>(next.changes());
    long firstId = backedUpMillis(client, bucket) * AuditRecord.IDS_PER_MILLI;
    moved.tailMap(firstId).values().stream().limit(MAX_RECORDS).forEach(changes::add);
    return new Snapshot(
        next.version(),
        next.clusterId(),
        next.nextPartitionId(),
        next.receiptsForgottenUpTo(),
        changes);
  }

  private static SortedMap<Long, Change> recordsIn(Snapshot snapshot) {
    var records = new TreeMap<Long, Change>();
    for (Change change : snapshot.changes()) {
      if (change instanceof Change.ValuePut(String key, _) && ValueFamily.AUDIT.owns(key)) {
        records.put(RecentRecords.idOf(key), change);
      }
    }
    return records;
  }

  /** The topic's backup has every record from before this time. */
  private long backedUpMillis(BucketClient client, Bucket bucket) throws IOException {
    String folder = client.folderOf(requireNonNull(placement).partitionId());
    try {
      List<Chain.Copy> copies =
          RestorePoint.newestSince(placement.recovery(), bucket, folder)
              .map(found -> found.point().chain().copies())
              .orElse(List.of());
      List<ByteBuffer> batches =
          copies.isEmpty() ? List.of() : copies.getLast().read(bucket, folder);
      return batches.isEmpty() ? 0 : Payload.timeMillis(batches.getLast());
    } catch (Bucket.BadObjectException _) {
      return 0;
    }
  }
}
