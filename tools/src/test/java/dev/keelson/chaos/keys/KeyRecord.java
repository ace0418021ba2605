package dev.keelson.chaos.keys;

import dev.keelson.chaos.Loss;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * All that one stream's writers and readers sent and were told. A message is known by its
 * timestamp, which no other has, since that is all that a tombstone shows.
 */
final class KeyRecord {
  enum Certainty {
    CERTAIN,
    UNCERTAIN,
    AMBIGUOUS
  }

  record Place(int partition, long offset) {}

  /**
   * @param place null if no acknowledgment came
   * @param isStray whether the writer named the partition, and did not leave that to the key
   */
  record Write(
      String key,
      long timestamp,
      boolean isTombstone,
      boolean isStray,
      long sentNanos,
      long answeredNanos,
      @Nullable Place place) {}

  /** A message in an answer. It is intact if its key and value are those of its timestamp. */
  record Found(long timestamp, Place place, boolean isTombstone, boolean isIntact) {}

  /** The calls for one question, from the first one's start to the last one's answer. */
  sealed interface Read {
    String key();

    List<Found> found();

    long askedNanos();

    long answeredNanos();
  }

  /**
   * @param found the message, and then the others. If the key is absent, its tombstone or nothing.
   * @param mostPartitions the stream had no more at the time
   */
  record Latest(
      String key,
      List<Found> found,
      boolean isAbsent,
      Certainty certainty,
      int mostPartitions,
      long askedNanos,
      long answeredNanos)
      implements Read {}

  /**
   * @param newsNanos for a reader that began at the end, when its first answer came; else 0
   * @param wholeNanos when the last call began, if its answer was complete; else 0
   */
  record History(
      String key,
      List<Found> found,
      long fromMillis,
      long toMillis,
      long newsNanos,
      long wholeNanos,
      boolean wasRewound,
      long askedNanos,
      long answeredNanos)
      implements Read {}

  final String stream;
  final boolean isCompacted;
  final List<Loss> losses;
  final Collection<Write> writes = new ConcurrentLinkedQueue<>();
  final Collection<Read> reads = new ConcurrentLinkedQueue<>();

  KeyRecord(String stream, boolean isCompacted, List<Loss> losses) {
    this.stream = stream;
    this.isCompacted = isCompacted;
    this.losses = losses;
  }

  KeyRecord copy() {
    var copy = new KeyRecord(stream, isCompacted, losses);
    copy.writes.addAll(writes);
    copy.reads.addAll(reads);
    return copy;
  }

  /** A message that is below the offset which the operator was told is not lost. */
  boolean mayHaveLost(Place place, long sentNanos, long answeredNanos) {
    var partition = new TopicPartition(stream, place.partition());
    for (Loss loss : losses) {
      long ifUntold = loss.kind() == Loss.Kind.RESTORE ? 0 : Long.MAX_VALUE;
      if (loss.covers(sentNanos, answeredNanos)
          && place.offset() >= loss.safeBelow().getOrDefault(partition, ifUntold)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a recovery or a restore may have undone what was done at these times. */
  boolean mayHaveLost(long sentNanos, long answeredNanos) {
    return losses.stream()
        .anyMatch(loss -> loss.touches(stream) && loss.covers(sentNanos, answeredNanos));
  }
}
