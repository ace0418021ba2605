package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.RECENT_PRODUCER_IS_KEPT;

import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Which of one partition's producers its committed entries have forgotten, and when. */
final class ForgettingChecker {
  /** A batch that was saved before its producer began again. */
  private record Earlier(Publish publish, long offset, long forgottenNanos) {}

  /** The last batch of each producer that is remembered, the oldest first. */
  private final LinkedHashMap<Long, WrittenEntry> remembered = new LinkedHashMap<>();

  private final Set<Long> forgotten = new HashSet<>();
  private final Map<Long, Long> forgottenNanos = new HashMap<>();
  private final List<Earlier> earlier = new ArrayList<>();

  void wrote(long producer, WrittenEntry entry) {
    remembered.putLast(producer, entry);
    forgotten.remove(producer);
  }

  void forgetAllBut(int kept, WrittenEntry command) {
    while (remembered.size() > kept) {
      Map.Entry<Long, WrittenEntry> oldest = remembered.pollFirstEntry();
      Publish last = Objects.requireNonNull(oldest.getValue().publish);
      if (command.writtenNanos - oldest.getValue().writtenNanos < keptNanos(last)) {
        throw RECENT_PRODUCER_IS_KEPT.broken("%s forgets %s".formatted(command, oldest.getValue()));
      }
      forgotten.add(oldest.getKey());
      forgottenNanos.put(oldest.getKey(), last.simulation.nanos());
    }
  }

  private static long keptNanos(Publish publish) {
    return publish.simulation.setup.keepProducersNanos;
  }

  boolean isForgotten(long producer) {
    return forgotten.contains(producer);
  }

  /** The batch's producer was forgotten, and has begun again. */
  void isOver(Publish publish) {
    earlier.add(
        new Earlier(
            publish, publish.storedAt, forgottenNanos.getOrDefault(producerOf(publish), 0L)));
  }

  /**
   * A node forwards a batch again for up to half a minute, which only in a simulation is long
   * enough for its producer to be forgotten.
   */
  boolean wasStoredAndForgotten(Publish publish) {
    return earlier.stream()
        .anyMatch(one -> one.publish.equals(publish) && one.offset == publish.storedAt);
  }

  /** Whether the producer was forgotten before the request, and has written nothing since. */
  boolean wasUnknownThroughout(Publish request) {
    long producer = producerOf(request);
    return isForgotten(producer) && forgottenNanos.getOrDefault(producer, 0L) < request.sentNanos();
  }

  /** Whether the producer has been forgotten at any instant since the request was sent. */
  boolean wasForgottenDuring(Publish request) {
    long producer = producerOf(request);
    return request.wasForgotten
        || forgottenNanos.getOrDefault(producer, -1L) >= request.sentNanos();
  }

  /** Whether the request repeats a batch that was remembered when it was sent, and no longer is. */
  boolean repeatsEarlier(Publish request, long offset) {
    return earlier.stream()
        .anyMatch(
            one ->
                Objects.equals(one.publish.sequence, request.sequence)
                    && one.forgottenNanos >= request.sentNanos()
                    && (offset == -1 || offset == one.offset));
  }

  /** Whether a replica may have forgotten the batch, though its producer has gone on since. */
  boolean isOld(Publish stored) {
    return stored.simulation.nanos() - stored.sentNanos() >= keptNanos(stored);
  }

  private static long producerOf(Publish publish) {
    return Objects.requireNonNull(publish.sequence).producer();
  }
}
