package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * If a recovery lacked the groups' topic and another was made, a merge adopts the first under a
 * {@linkplain Topic#displacedName displaced name}. Each coordinator then reads its own part of that
 * topic, once, and takes the offsets that its groups lack.
 */
public final class OffsetImport {
  private static final long RETRY_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Partitions partitions;
  private final LeaderHandle leadership;
  private final OffsetStore offsets;
  private final Set<Long> begun = new HashSet<>();

  public OffsetImport(
      Loop loop, Partitions partitions, LeaderHandle leadership, OffsetStore offsets) {
    this.loop = loop;
    this.partitions = partitions;
    this.leadership = leadership;
    this.offsets = offsets;
  }

  /** Call this once the coordinator's state is loaded, and after each change of the metadata. */
  public void startIfDue() {
    Metadata metadata = offsets.cluster().metadata();
    if (!(metadata.topicOf(leadership.partitionId()) instanceof Topic own)) {
      return;
    }
    for (int n = 1; metadata.topic(own.displacedName(n)) instanceof Topic displaced; n++) {
      long source = displaced.partitionId(own.partitionIds().indexOf(leadership.partitionId()));
      if (displaced.settings().internal()
          && begun.add(source)
          && offsets.state().table().offset(doneKey(source)) == null) {
        read(source, 0, new GroupRecordTable(GroupLimits.MAX_PARTITION_BYTES));
      }
    }
  }

  private void read(long source, long from, GroupRecordTable found) {
    partitions.read(
        source,
        from,
        GroupStateLog.PIECE_BYTES,
        0,
        result -> {
          if (leadership.isOver()) {
            return;
          }
          switch (result) {
            case ReadResult.Batches read when !read.batches().isEmpty() -> {
              for (ByteBuffer batch : read.batches()) {
                RecordReader.forEachValue(batch, value -> GroupRecordFormat.decode(value, found));
              }
              long next = RecordBatches.offsetAfter(read.batches().getLast());
              loop.schedule(0, () -> read(source, next, found));
            }
            case ReadResult.Batches read when from >= read.endOffset() -> take(source, from, found);
            case ReadResult.OutOfRange range ->
                loop.schedule(0, () -> read(source, range.startOffset(), found));
            case ReadResult.Batches _, ReadResult.Unavailable _ ->
                loop.schedule(RETRY_NANOS, () -> read(source, from, found));
          }
        });
  }

  /** The other topic's times are by another clock, so the offsets count as committed now. */
  private void take(long source, long endOffset, GroupRecordTable found) {
    long nowMillis = offsets.state().nowMillis();
    for (var next = found.after(null); next != null; next = found.after(next.getKey())) {
      if (next.getValue() instanceof Offset offset) {
        offsets.putIfAbsent(next.getKey(), offset.committedAt(nowMillis));
      }
    }
    var end = new Offset(source, endOffset, -1, "", nowMillis, 0, Long.MAX_VALUE);
    offsets.state().put(doneKey(source), end);
  }

  /** A second import would bring back offsets that have been deleted. No group has this name. */
  private static GroupRecordKey doneKey(long source) {
    return OffsetStore.spareKey("", source);
  }
}
