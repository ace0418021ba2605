package dev.keelson.kafka.network;

import dev.keelson.loop.Nanos;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The changes that were lately refused because nothing dated them. sarama opens a new connection
 * for each attempt, so only the refusal can date its retry. It belongs to the control loop.
 */
final class RefusedChanges {
  private static final long RETRY_WITHIN_NANOS = Nanos.seconds(5);
  private static final int MAX_REMEMBERED = 4_096;

  /** By a hash of the client and the change. The oldest comes first. */
  private final SequencedMap<Long, Long> refusedNanos = new LinkedHashMap<>();

  void note(long change, long nowNanos) {
    refusedNanos.putLast(change, nowNanos);
    if (refusedNanos.size() > MAX_REMEMBERED) {
      refusedNanos.pollFirstEntry();
    }
  }

  /** When the attempt was refused of which a request that arrives now may be the retry. */
  OptionalLong refusalOf(long change, long nowNanos) {
    Long nanos = refusedNanos.get(change);
    return nanos == null || nowNanos - nanos > RETRY_WITHIN_NANOS
        ? OptionalLong.empty()
        : OptionalLong.of(nanos);
  }
}
