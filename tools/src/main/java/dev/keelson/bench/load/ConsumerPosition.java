package dev.keelson.bench.load;

import dev.keelson.bench.audit.AckedOffsets;
import dev.keelson.bench.audit.Audit;
import dev.keelson.bench.audit.Payloads;
import dev.keelson.bench.audit.RecentAcks;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Findings.Violation;
import dev.keelson.bench.result.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One consumer's position in one stream. Every message read is audited, and also timed if the
 * consumer is live.
 */
final class ConsumerPosition {
  private final Measurements measurements;
  private final Target target;
  private final Uuid topicId;
  private final int exposure;
  private final boolean live;
  private final Audit audit;
  private final Payloads payloads;
  private KnownLeader leader;
  private long highWatermark = -1;
  private int batchEpoch = -1;

  /**
   * Where the last message read ends. The position is further on if it has skipped expired ones.
   */
  private long readEndOffset;

  private int validatedEpoch;
  private int leaderChanges;
  private boolean countsLeaderChanges;

  ConsumerPosition(ClientLoop loop, Target target, RecentAcks recentAcks, boolean live) {
    this.measurements = loop.measurements();
    this.target = target;
    this.topicId = Uuid.fromString(target.topicId());
    this.exposure = loop.job().exposure(target);
    this.live = live;
    this.payloads = loop.payloads();
    this.audit = new Audit(target, payloads, recentAcks, measurements.findings());
    this.leader = target.leader();
    this.validatedEpoch = leader.epoch();
  }

  /**
   * Call this for only one of a stream's consumers, or each change would be counted several times.
   */
  void countLeaderChanges() {
    countsLeaderChanges = true;
  }

  void read(MemoryRecords records, long newHighWatermark) {
    highWatermark = newHighWatermark;
    long askedOffset = offset();
    for (var batch : records.batches()) {
      // The protocol lets an answer start before the offset that was asked for.
      if (batch.lastOffset() < askedOffset && offset() == askedOffset) {
        continue;
      }
      if (!batch.isValid()) {
        String where = "%s: the batch at offset %d".formatted(target.topic(), offset());
        measurements.findings().report(Violation.CORRUPT, 1, where + " fails its checksum");
      }
      for (var record : batch) {
        ByteBuffer message = record.value();
        if (audit.read(record.offset(), message) && live) {
          delivered(payloads.dueNanos(message), batch.partitionLeaderEpoch());
        }
        batchEpoch = Math.max(batchEpoch, batch.partitionLeaderEpoch());
        readEndOffset = offset();
      }
    }
  }

  private void delivered(long dueNanos, int epoch) {
    Slice slice = measurements.slice(exposure, dueNanos);
    slice.deliveries().record(measurements.nowNanos() - dueNanos);
    if (countsLeaderChanges && batchEpoch >= 0 && epoch > batchEpoch) {
      // Behind a backlog, the message was due long before the change, perhaps in the warm-up.
      long seenNanos = measurements.nowNanos();
      measurements.slice(exposure, seenNanos).countLeaderChanges(epoch - batchEpoch);
      leaderChanges += measurements.isMeasured(seenNanos) ? epoch - batchEpoch : 0;
    }
  }

  /**
   * How many messages are known to exist, from acknowledgments or the high watermark, and are
   * unread.
   */
  long unread(List<AckedOffsets> acked) {
    long end = acked.stream().mapToLong(AckedOffsets::highestOffset).max().orElse(-1) + 1;
    // MQTT's acknowledgments have no offsets, but each of their messages takes one.
    end =
        Math.max(end, target().startOffset() + acked.stream().mapToLong(AckedOffsets::count).sum());
    return Math.max(0, Math.max(end, highWatermark) - offset());
  }

  void startsAt(long offset) {
    audit.startsAt(offset, measurements.nowNanos());
  }

  void endsAt(long offset) {
    audit.endsAt(offset);
  }

  void finishAudit(List<AckedOffsets> acked) {
    if (unread(acked) == 0) {
      audit.endsAt(offset());
    }
    audit.finish(acked);
  }

  long offset() {
    return audit.nextOffset();
  }

  Target target() {
    return target;
  }

  Uuid topicId() {
    return topicId;
  }

  KnownLeader leader() {
    return leader;
  }

  void updateLeader(KnownLeader found) {
    if (found.epoch() >= leader.epoch()) {
      leader = found;
    }
  }

  /**
   * The epoch of the last batch read, if the position has not been validated with the present
   * leader; or else -1.
   */
  int epochToValidate() {
    return validatedEpoch < leader.epoch() ? batchEpoch : -1;
  }

  void validated(int leaderEpoch, long epochEndOffset) {
    validatedEpoch = leaderEpoch;
    if (epochEndOffset < readEndOffset) {
      String what =
          "%s: epoch %d ends at %d, but was read up to %d"
              .formatted(target.topic(), batchEpoch, epochEndOffset, readEndOffset);
      measurements.findings().report(Violation.LOST, readEndOffset - epochEndOffset, what);
    }
  }

  int leaderChanges() {
    return leaderChanges;
  }
}
