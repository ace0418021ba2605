package dev.keelson.cluster.audit;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The audit log, as one node writes to it and reads it. */
public final class NodeAuditLog implements AuditLog {
  /** Longer than the election of a controller, so that the record usually outlives this disk. */
  private static final long PATIENCE_NANOS = Nanos.seconds(5);

  /** Shorter than the time for which a node waits for another to set a fault. */
  private static final long DISK_PATIENCE_NANOS = Nanos.seconds(4);

  /** About the most that one read decodes. */
  private static final int PAGE_BYTES = 64 << 10;

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final ReportQueue reports;

  public NodeAuditLog(Loop loop, Cluster cluster, Partitions partitions, Store store) {
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    reports = new ReportQueue(loop, cluster, store);
  }

  @Override
  public void report(Actor actor, String action, List<AuditRecord.Item> items) {
    reports.add(new AuditRecord(0, loop.wallMillis(), actor, action, items), () -> {});
  }

  @Override
  public void reportFirst(
      Actor actor, String action, List<AuditRecord.Item> items, Consumer<Boolean> isRecorded) {
    Consumer<Boolean> once = onlyOnce(isRecorded);
    var record = new AuditRecord(0, loop.wallMillis(), actor, action, items);
    ReportQueue.Report report = reports.add(record, () -> once.accept(true));
    if (report == null) {
      once.accept(false);
    } else {
      loop.schedule(PATIENCE_NANOS, () -> once.accept(report.isOnDisk()));
    }
  }

  @Override
  public void reportAtOnce(AuditRecord record, Consumer<Boolean> isRecorded) {
    Consumer<Boolean> once = onlyOnce(isRecorded);
    ReportQueue.Report report = reports.add(record, () -> once.accept(true));
    if (report == null) {
      once.accept(false);
    } else {
      reports.saveOnDisk(report, () -> once.accept(true));
      loop.schedule(DISK_PATIENCE_NANOS, () -> once.accept(false));
    }
  }

  private static Consumer<Boolean> onlyOnce(Consumer<Boolean> listener) {
    var isAnswered = new AtomicBoolean();
    return answer -> {
      if (!isAnswered.getAndSet(true)) {
        listener.accept(answer);
      }
    };
  }

  @Override
  public List<AuditRecord> newest(int limit) {
    return page(RecentRecords.all(cluster.metadata()).descendingMap().values(), limit).reversed();
  }

  /**
   * The recent records are taken first. Any that had left the metadata by then were saved in the
   * topic before that, so a later read of the topic to its true end leaves no gap between the two.
   * After a recovery, the topic may also have records that belong between two recent ones.
   */
  @Override
  public void readAfter(long id, int limit, Consumer<@Nullable List<AuditRecord>> done) {
    var all = RecentRecords.all(cluster.metadata());
    List<AuditRecord> recent = page(RecentRecords.after(id, cluster.metadata()).values(), limit);
    Topic topic = cluster.metadata().topic(TOPIC);
    boolean isRecent = !all.isEmpty() && RecentRecords.idOf(all.firstKey()) <= id;
    if (topic == null || (isRecent && History.idOf(cluster.metadata()) == 0)) {
      done.accept(recent);
    } else {
      new TopicRead(
              topic.partitionId(0),
              id,
              limit,
              older -> done.accept(older != null && older.isEmpty() ? recent : older))
          .start();
    }
  }

  private static List<AuditRecord> page(Collection<ByteBuffer> encoded, int limit) {
    var page = new ArrayList<AuditRecord>();
    int bytes = 0;
    for (ByteBuffer record : encoded) {
      if (page.size() == limit || bytes >= PAGE_BYTES) {
        break;
      }
      page.add(AuditRecord.decode(record.duplicate()));
      bytes += record.remaining();
    }
    return page;
  }

  /** Finds the first records in the topic that follow an id. */
  private final class TopicRead {
    private final long partitionId;
    private final int limit;
    private final Consumer<@Nullable List<AuditRecord>> done;
    private final List<AuditRecord> found = new ArrayList<>();
    private long lastId;
    private long endOffset;

    TopicRead(
        long partitionId, long afterId, int limit, Consumer<@Nullable List<AuditRecord>> done) {
      this.partitionId = partitionId;
      this.limit = limit;
      this.done = done;
      lastId = afterId;
    }

    void start() {
      partitions.findExtent(
          partitionId,
          extent -> {
            if (extent != null) {
              endOffset = extent.endOffset();
              partitions.findByTime(
                  partitionId,
                  lastId / AuditRecord.IDS_PER_MILLI,
                  offset -> offset.ifPresentOrElse(this::readFrom, () -> done.accept(null)));
            } else {
              done.accept(null);
            }
          });
    }

    private void readFrom(long offset) {
      if (!found.isEmpty() || offset >= endOffset) {
        done.accept(found);
        return;
      }
      partitions.read(
          partitionId,
          offset,
          PAGE_BYTES,
          0,
          result -> {
            if (result instanceof ReadResult.Batches read && !read.batches().isEmpty()) {
              long next = collect(read.batches());
              loop.schedule(0, () -> readFrom(next));
            } else {
              done.accept(null);
            }
          });
    }

    /** Passes over second copies, and returns the offset after the batches. */
    private long collect(List<ByteBuffer> batches) {
      for (ByteBuffer batch : batches) {
        RecordReader.forEachValue(
            batch,
            value -> {
              AuditRecord record = AuditRecord.decode(value);
              if (record.id() > lastId && found.size() < limit) {
                found.add(record);
                lastId = record.id();
              }
            });
      }
      return RecordBatches.offsetAfter(batches.getLast());
    }
  }
}
