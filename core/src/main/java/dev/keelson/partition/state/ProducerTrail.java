package dev.keelson.partition.state;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Where in the log a producer's committed messages are, as far as memory says.
 *
 * @param next the producer's next sequence number
 * @param firstOffset that of its number 0, or -1 if that is not known
 * @param latest its last few batches, the newest first
 */
public record ProducerTrail(short epoch, int next, long firstOffset, List<Batch> latest) {
  /** {@code checksum} is its {@link Payload#checksumOfContent}, or 0 if that is not known. */
  public record Batch(int records, long offset, int checksum) {
    /** Whether the batch is known to have these keys, values and headers. */
    public boolean hasContentOf(ByteBuffer payload) {
      return checksum != 0
          && records == Payload.records(payload)
          && checksum == Payload.checksumOfContent(payload);
    }
  }

  /** The trail of a producer of which only the last batch is known. */
  public static ProducerTrail endingWith(ByteBuffer payload) {
    var last = new Batch(Payload.records(payload), Payload.baseOffset(payload), 0);
    int next = Payload.sequence(payload) + last.records;
    return new ProducerTrail(Payload.producerEpoch(payload), next, -1, List.of(last));
  }

  /** Whether the batch is known to be one of the latest, with no look at the log. */
  public boolean has(ByteBuffer payload) {
    int sequence = next;
    for (Batch batch : latest) {
      sequence -= batch.records;
      if (sequence == Payload.sequence(payload)) {
        return batch.hasContentOf(payload);
      }
    }
    return false;
  }

  /** The message's offset, or -1 if it is not in one of the latest batches. */
  public long offsetOf(int sequence) {
    long behind = ((long) next - sequence) & Integer.MAX_VALUE;
    for (Batch batch : latest) {
      behind -= batch.records;
      if (behind <= 0) {
        return batch.offset - behind;
      }
    }
    return -1;
  }

  /** The lowest offset that the message can have. Only for numbers that have not wrapped. */
  public long earliestOffsetOf(int sequence) {
    return Math.max(offsetOf(sequence), Math.max(firstOffset, 0) + sequence);
  }

  /** The highest offset that the message can have. Only for numbers that have not wrapped. */
  public long latestOffsetOf(int sequence) {
    long known = Math.max(offsetOf(sequence), sequence == 0 ? firstOffset : -1);
    if (known >= 0) {
      return known;
    }
    // A recovery may leave an empty batch, whose offset can be that of the message before it.
    long behind = (long) next - sequence - latest.stream().mapToLong(Batch::records).sum();
    return latest.getLast().offset() - behind + (latest.getLast().records() == 0 ? 1 : 0);
  }
}
