package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Looks for the first message of a Kafka client's new epoch among the client's last batches. After
 * any failure a client raises its epoch, and numbers its unanswered messages from 0 again, though
 * they may be saved. A message with the same content and timestamp can also be a new one. So such a
 * batch is neither stored nor acknowledged: its answer is {@link Outcome.Used}.
 */
final class RenumberingComparison extends Comparison {
  private final ArrayDeque<Long> offsets = new ArrayDeque<>();
  private final Runnable ifNew;

  private RenumberingComparison(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Runnable ifNew) {
    super(scans, replica, publish, trail, new Outcome.Used(trail.next()));
    this.ifNew = ifNew;
    trail.latest().forEach(batch -> offsets.add(batch.offset()));
  }

  /** Answers the publish, or runs {@code ifNew} in a later turn. */
  static void start(
      LogScans scans,
      Replica replica,
      PendingProduce publish,
      ProducerTrail trail,
      Runnable ifNew) {
    new RenumberingComparison(scans, replica, publish, trail, ifNew).readNext();
  }

  private void readNext() {
    cursor = offsets.remove();
    scans.request(this);
  }

  @Override
  void compare(List<ByteBuffer> payloads) {
    if (!payloads.isEmpty() && hasFirstMessage(payloads.getFirst())) {
      answer(new Outcome.Used(trail.next()));
    } else if (offsets.isEmpty()) {
      ifNew.run();
    } else {
      readNext();
    }
  }

  private boolean hasFirstMessage(ByteBuffer stored) {
    if (!Payload.isOf(key, stored)) {
      return false; // Compaction has removed the batch.
    }
    try (var sent = RecordReader.ofStored(Payload.batch(publish.payload()));
        var records = RecordReader.ofStored(Payload.batch(stored))) {
      if (!sent.next()) {
        return false;
      }
      long digest = sent.contentDigest();
      while (records.next()) {
        scans.charge(records.recordBytes());
        if (records.ownTimeMillis() == sent.ownTimeMillis() && records.contentDigest() == digest) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return true; // Records that cannot be read may be equal.
    }
  }
}
