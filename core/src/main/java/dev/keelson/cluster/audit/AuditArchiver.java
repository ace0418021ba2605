package dev.keelson.cluster.audit;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the oldest audit records from the metadata to the audit topic, while this node is the
 * controller. A record leaves the metadata only once the topic has saved it. A new controller
 * starts again from the oldest that is left, so the topic may have a record twice, but its first
 * copies are in order.
 */
public final class AuditArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(AuditArchiver.class);

  /** The metadata keeps up to this much. A cluster that never has more needs no topic. */
  private static final int KEPT_BYTES = 128 << 10;

  /** Well below {@link #KEPT_BYTES}, so the newest record, which has the last id, always stays. */
  private static final int BATCH_BYTES = 48 << 10;

  /** Beyond this, commands wait for the topic. */
  private static final int MAX_BYTES = 512 << 10;

  /**
   * Once the topic has saved nothing for this long, records are given up instead. The commands that
   * wait may be the very ones that would repair it, by making room or recovering it.
   */
  private static final long PATIENCE_NANOS = Nanos.seconds(15);

  private static final long RETRY_NANOS = Nanos.millis(200);
  private static final Duration RETENTION = Duration.ofDays(400);

  static final NewTopic TOPIC =
      new NewTopic(
          AuditLog.TOPIC,
          1,
          NewTopic.DEFAULT_REPLICAS,
          new TopicSettings(RETENTION.toMillis(), -1, Partitions.MAX_BATCH_BYTES, true));

  private final Loop loop;
  private final Partitions partitions;
  private final Runnable onProgress;
  private long savedId;
  private long unsavedBytes;
  private long progressNanos;
  private boolean publishing;

  /** {@code onProgress} asks for another call of {@link #contribute}. */
  public AuditArchiver(Loop loop, Partitions partitions, Runnable onProgress) {
    this.loop = loop;
    this.partitions = partitions;
    this.onProgress = onProgress;
    progressNanos = loop.nanos();
  }

  /** Whether commands that add records should wait, as of the last {@link #contribute}. */
  public boolean isBehind() {
    return unsavedBytes > MAX_BYTES;
  }

  /** Takes saved records out of the metadata, and sends the next ones to the topic. */
  public void contribute(MetadataDelta delta, AuditRecorder recorder, Consumer<NewTopic> create) {
    RecentRecords.all(delta.committed())
        .headMap(RecentRecords.keyOf(savedId + 1))
        .keySet()
        .forEach(key -> delta.add(new Change.ValueDeleted(key)));
    NavigableMap<String, ByteBuffer> unsaved = RecentRecords.after(savedId, delta.committed());
    unsavedBytes = unsaved.values().stream().mapToLong(ByteBuffer::remaining).sum();
    Topic topic = delta.committed().topic(AuditLog.TOPIC);
    if (unsavedBytes <= KEPT_BYTES) {
      progressNanos = loop.nanos();
    } else if (isBehind() && loop.nanos() - progressNanos > PATIENCE_NANOS) {
      giveUpOldest(unsaved, delta, recorder);
    } else if (topic == null) {
      create.accept(TOPIC);
    } else if (!publishing) {
      publishOldest(unsaved, topic.partitionId(0));
    }
  }

  /** A message's timestamp comes from its record's id, so that a search by time finds an id. */
  private void publishOldest(NavigableMap<String, ByteBuffer> unsaved, long partitionId) {
    var messages = new ArrayList<SimpleRecord>();
    long id = 0;
    int bytes = 0;
    for (Map.Entry<String, ByteBuffer> record : unsaved.entrySet()) {
      if (bytes >= BATCH_BYTES || record.getKey().equals(unsaved.lastKey())) {
        break;
      }
      id = RecentRecords.idOf(record.getKey());
      bytes += record.getValue().remaining();
      messages.add(
          new SimpleRecord(id / AuditRecord.IDS_PER_MILLI, null, record.getValue().duplicate()));
    }
    long lastId = id;
    publishing = true;
    partitions.publish(
        partitionId,
        Partitions.NO_PRODUCER,
        RecordBatches.build(messages.toArray(SimpleRecord[]::new)),
        outcome -> {
          boolean saved = outcome instanceof Outcome.Saved;
          loop.schedule(saved ? 0 : RETRY_NANOS, () -> published(saved, lastId));
        });
  }

  private void published(boolean saved, long lastId) {
    publishing = false;
    if (saved) {
      savedId = lastId;
      progressNanos = loop.nanos();
    }
    onProgress.run();
  }

  private void giveUpOldest(
      NavigableMap<String, ByteBuffer> unsaved, MetadataDelta delta, AuditRecorder recorder) {
    int count = 0;
    for (Map.Entry<String, ByteBuffer> record : unsaved.entrySet()) {
      if (unsavedBytes <= MAX_BYTES - KEPT_BYTES) {
        break;
      }
      delta.add(new Change.ValueDeleted(record.getKey()));
      unsavedBytes -= record.getValue().remaining();
      count++;
    }
    String details = count + " of the oldest records were given up, as this stream saved nothing";
    LOG.error("{}: {}", AuditLog.TOPIC, details);
    var item = new AuditRecord.Item(AuditLog.TOPIC, details, AuditRecord.Result.DONE);
    recorder.add(
        new AuditRecord(0, loop.wallMillis(), Actor.KEELSON, "LoseRecords", List.of(item)));
  }
}
