package dev.keelson.bench.load;

import dev.keelson.bench.result.Findings.Violation;
import dev.keelson.bench.result.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** One consumer's place in one stream. All that it reads is audited, and if it is live, timed. */
final class Cursor {
  private final Tally tally;
  private final Target target;
  private final Uuid topicId;
  private final int exposure;
  private final boolean live;
  private final Audit audit;
  private KnownLeader route;
  private long highWatermark = -1;
  private int batchEpoch = -1;
  private int leaderChanges;
  private boolean countsLeaderChanges;

  Cursor(ClientLoop lane, Target target, boolean live) {
    this.tally = lane.tally();
    this.target = target;
    this.topicId = Uuid.fromString(target.topicId());
    this.exposure = lane.job().exposure(target);
    this.live = live;
    this.audit = new Audit(target, lane.payloads(), tally.findings());
    this.route = target.route();
  }

  /** Only one of a stream's consumers may, or each change would be counted several times. */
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
        tally.findings().report(Violation.CORRUPT, 1, where + " fails its checksum");
      }
      for (var record : batch) {
        ByteBuffer message = record.value();
        if (audit.read(record.offset(), message) && live) {
          delivered(Payloads.dueNanos(message), batch.partitionLeaderEpoch());
        }
      }
    }
  }

  private void delivered(long dueNanos, int epoch) {
    Slice slice = tally.slice(exposure, dueNanos);
    slice.deliveries().record(tally.nowNanos() - dueNanos);
    if (countsLeaderChanges && batchEpoch >= 0 && epoch > batchEpoch) {
      slice.countLeaderChanges(epoch - batchEpoch);
      leaderChanges += tally.isMeasured(dueNanos) ? epoch - batchEpoch : 0;
    }
    batchEpoch = Math.max(batchEpoch, epoch);
  }

  /** How many messages are known to exist, by receipts or by the node's word, and are unread. */
  long unread(List<AckedOffsets> receipts) {
    long end = receipts.stream().mapToLong(AckedOffsets::highestOffset).max().orElse(-1) + 1;
    return Math.max(0, Math.max(end, highWatermark) - offset());
  }

  void settle(List<AckedOffsets> receipts) {
    audit.settle(receipts);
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

  KnownLeader route() {
    return route;
  }

  void reroute(KnownLeader found) {
    if (found.epoch() >= route.epoch()) {
      route = found;
    }
  }

  int leaderChanges() {
    return leaderChanges;
  }
}
