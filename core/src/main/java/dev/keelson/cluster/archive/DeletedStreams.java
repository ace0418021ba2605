package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Records each stream in the bucket as it was at its deletion. The node that leads the controller
 * does so. The others remember it for a while, in case they come to lead, or are asked to restore
 * it. For what they all miss, {@link MetadataBackup} records the stream as its last snapshot had
 * it.
 */
final class DeletedStreams {
  private static final int INTERVALS_REMEMBERED = 4;
  private static final int STREAMS_PER_JOB = 256;

  /** Bounds the memory of deletions that are older than those intervals. */
  private static final int CHANGES_REMEMBERED = 20_000;

  private record Deletion(Snapshot stream, long atNanos) {
    int changes() {
      return stream.changes().size();
    }
  }

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final BucketClient client;
  private final ArrayDeque<Deletion> unrecorded = new ArrayDeque<>();
  private long unrecordedChanges;
  private boolean isBusy;

  DeletedStreams(Loop loop, Cluster cluster, Partitions partitions, Archive archive) {
    this.cluster = cluster;
    this.loop = loop;
    this.partitions = partitions;
    client = archive.client();
    cluster.onDeletion(
        stream ->
            MetadataFolder.topicsIn(stream)
                .flatMap(
                    topic -> topic.partitionIds().stream().filter(archive::isInheriting).limit(1))
                .forEach(id -> loop.execute(() -> markAsUncopied(id))));
    cluster.onDeletion(stream -> remember(new Deletion(stream, loop.nanos())));
    cluster.onChange(this::record);
    loop.every(
        client.settings().retryNanos(),
        () -> {
          record();
          unmarkOnceCopied(archive);
        });
  }

  /** Those that the bucket may not know of yet, and whose grace cannot have ended. */
  List<Snapshot> recent() {
    return unrecorded.stream().filter(this::isWellWithinGrace).map(Deletion::stream).toList();
  }

  private boolean isWellWithinGrace(Deletion deletion) {
    return loop.nanos() - deletion.atNanos < client.settings().graceNanos() / 2;
  }

  /** A record that a new leader wrote after the grace would bring back an empty stream. */
  private boolean isTooOld(Deletion deletion) {
    return loop.nanos() - deletion.atNanos
            > INTERVALS_REMEMBERED * client.settings().intervalNanos()
        && (!isWellWithinGrace(deletion) || unrecordedChanges > CHANGES_REMEMBERED);
  }

  private void remember(Deletion deletion) {
    unrecorded.add(deletion);
    unrecordedChanges += deletion.changes();
  }

  private void forgetOldest() {
    unrecordedChanges -= unrecorded.removeFirst().changes();
  }

  /** {@link DeletedPartitions} removes the mark when the stream's grace is over. */
  private void markAsUncopied(long partitionId) {
    ValueFamily<Boolean> marks = ValueFamily.DELETED_UNCOPIED;
    cluster.submit(
        Actor.KEELSON,
        new Command.PutValue(marks.key(partitionId), marks.encode(true), true),
        result -> {
          if (!(result instanceof CommandResult.Decided)) {
            loop.schedule(client.settings().retryNanos(), () -> markAsUncopied(partitionId));
          }
        });
  }

  /** A mark names a partition that was uncopied, so its removal is right however late it comes. */
  private void unmarkOnceCopied(Archive archive) {
    for (long id : uncopiedIn(cluster.metadata())) {
      if (cluster.metadata().placement(id) != null) {
        archive.whenCopied(id, () -> loop.execute(() -> unmark(cluster, id)));
      }
    }
  }

  static void unmark(Cluster cluster, long partitionId) {
    cluster.submit(
        Actor.KEELSON,
        new Command.DeleteValue(ValueFamily.DELETED_UNCOPIED.key(partitionId)),
        _ -> {});
  }

  /** Partitions that were deleted before their history was copied: a few for each such stream. */
  static List<Long> uncopiedIn(Metadata metadata) {
    return ValueFamily.DELETED_UNCOPIED.names(metadata).stream().map(Long::valueOf).toList();
  }

  private void record() {
    if (isBusy) {
      return;
    }
    while (!unrecorded.isEmpty() && isTooOld(unrecorded.getFirst())) {
      forgetOldest();
    }
    if (unrecorded.isEmpty()
        || !client.isTrusted()
        || partitions.leadership(Cluster.CONTROLLER_PARTITION) == null) {
      return;
    }
    List<Deletion> some = unrecorded.stream().limit(STREAMS_PER_JOB).toList();
    isBusy = true;
    client.call(
        bucket -> {
          for (Deletion deletion : some) {
            new MetadataFolder(bucket, client.clusterFolder()).keepDeleted(deletion.stream);
          }
          client.requireMarker(bucket);
          return some;
        },
        recorded -> {
          isBusy = false;
          if (recorded != null) {
            recorded.forEach(_ -> forgetOldest());
            record();
          }
        });
  }
}
