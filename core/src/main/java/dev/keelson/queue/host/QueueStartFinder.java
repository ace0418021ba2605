package dev.keelson.queue.host;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.queue.Queues;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One call of {@link Queues#findStart}. If no leader says where the queue begins, its other
 * replicas do. What any of them knows to be saved is older than the group, and it has all that
 * precedes that, so no job is skipped.
 */
final class QueueStartFinder {
  private static final long PATIENCE_NANOS = Nanos.seconds(10);
  private static final long AGAIN_NANOS = Nanos.millis(50);

  /** A batch is unpacked on the caller's loop, so only this far. */
  private static final int MAX_SCANNED_BYTES = 1 << 20;

  private final Loop loop;
  private final Partitions partitions;
  private final NodeCalls nodes;
  private final long partitionId;
  private final long fromMillis;
  private final Consumer<OptionalLong> done;
  private final long deadlineNanos;

  /** The nodes that have answered, or are being asked. */
  private final Set<Integer> asked = new HashSet<>();

  private long savedOffset;

  QueueStartFinder(
      Loop loop,
      Partitions partitions,
      NodeCalls nodes,
      long partitionId,
      long fromMillis,
      Consumer<OptionalLong> done) {
    this.loop = loop;
    this.partitions = partitions;
    this.nodes = nodes;
    this.partitionId = partitionId;
    this.fromMillis = fromMillis;
    this.done = done;
    deadlineNanos = loop.nanos() + PATIENCE_NANOS;
  }

  void askLeader() {
    if (fromMillis >= 0) {
      partitions.findByTime(partitionId, fromMillis, this::onBatchFound);
      return;
    }
    partitions.findExtent(
        partitionId,
        extent ->
            onAnswer(
                extent == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(
                        fromMillis == Queues.LATEST ? extent.endOffset() : extent.startOffset())));
  }

  private void onBatchFound(OptionalLong found) {
    if (found.isEmpty()) {
      onAnswer(found);
      return;
    }
    long offset = found.getAsLong();
    partitions.read(
        partitionId,
        offset,
        1,
        0,
        Isolation.STORED,
        result ->
            done.accept(
                OptionalLong.of(
                    result instanceof ReadResult.Batches read
                            && !read.batches().isEmpty()
                            && RecordBatches.view(read.batches().getFirst()).maxTimestamp()
                                >= fromMillis
                        ? Math.max(offset, firstInTime(read.batches().getFirst()))
                        : offset)));
  }

  /** No record before the answer is in time. */
  private long firstInTime(ByteBuffer batch) {
    long offset = -1;
    try (RecordReader records = RecordReader.ofStored(batch)) {
      for (long bytes = 0;
          bytes < MAX_SCANNED_BYTES && records.next();
          bytes += records.recordBytes()) {
        offset = records.offset();
        if (records.timeMillis() >= fromMillis) {
          break;
        }
      }
    } catch (IOException _) {
      // What was read of it still holds.
    }
    return offset;
  }

  private void onAnswer(OptionalLong found) {
    if (found.isPresent()) {
      done.accept(found);
    } else if (loop.nanos() >= deadlineNanos) {
      done.accept(savedOffset == 0 ? found : OptionalLong.of(savedOffset));
    } else {
      askReplicas();
      loop.schedule(AGAIN_NANOS, this::askLeader);
    }
  }

  private void askReplicas() {
    Placement placement = nodes.cluster().metadata().placement(partitionId);
    if (placement == null || fromMillis == Queues.EARLIEST) {
      return;
    }
    for (int node : placement.replicas()) {
      if (asked.add(node)) {
        nodes.ask(
            node,
            partitionId,
            new QueueRequest.HowFarSaved(fromMillis),
            reply -> {
              if (reply instanceof QueueReply.SavedBelow(long offset)) {
                savedOffset = Math.max(savedOffset, offset);
              } else {
                asked.remove(node);
              }
            });
      }
    }
  }
}
