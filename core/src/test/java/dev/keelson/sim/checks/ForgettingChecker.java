package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.RECENT_PRODUCER_IS_KEPT;

import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Which of one partition's producers its committed entries have forgotten, and when. */
final class ForgettingChecker {
  /** A batch that was saved before its producer began again. */
  private record Earlier(Publish publish, long offset, long forgottenNanos) {}

  private record End(long producer, int nextSequence) {}

  /** The batches of each producer that is remembered. */
  private final Map<Long, List<WrittenEntry>> remembered = new HashMap<>();

  private final Set<End> ends = new HashSet<>();
  private final Set<Long> forgotten = new HashSet<>();
  private final Set<Long> toldToBeginAgain = new HashSet<>();
  private final Map<Long, Long> forgottenNanos = new HashMap<>();
  private final List<Earlier> earlier = new ArrayList<>();

  void wrote(long producer, WrittenEntry entry) {
    remembered.computeIfAbsent(producer, _ -> new ArrayList<>()).add(entry);
    forgotten.remove(producer);
    toldToBeginAgain.remove(producer);
    Publish publish = Objects.requireNonNull(entry.publish);
    ends.add(new End(producer, Objects.requireNonNull(publish.sequence).first() + publish.records));
  }

  /** A recovery has taken back the producer's last batch. */
  void givenUp(long producer) {
    remembered.computeIfPresent(
        producer,
        (_, batches) -> {
          batches.removeLast();
          return batches.isEmpty() ? null : batches;
        });
  }

  void forgetAllBut(int kept, WrittenEntry command) {
    List<WrittenEntry> oldest =
        remembered.values().stream()
            .map(List::getLast)
            .sorted(Comparator.comparingLong(entry -> entry.endOffset))
            .limit(Math.max(0, remembered.size() - kept))
            .toList();
    oldest.forEach(entry -> forget(entry, command));
  }

  void forgetOne(long producer, WrittenEntry command) {
    List<WrittenEntry> batches = remembered.get(producer);
    if (batches != null) {
      forget(batches.getLast(), command);
    }
  }

  private void forget(WrittenEntry entry, WrittenEntry command) {
    Publish last = Objects.requireNonNull(entry.publish);
    if (command.writtenNanos - entry.writtenNanos < keptNanos(last)) {
      throw RECENT_PRODUCER_IS_KEPT.broken("%s forgets %s".formatted(command, entry));
    }
    remembered.remove(producerOf(last));
    forgotten.add(producerOf(last));
    forgottenNanos.put(producerOf(last), last.simulation.nanos());
  }

  private static long keptNanos(Publish publish) {
    return publish.simulation.setup.keepProducersNanos;
  }

  void toldToBeginAgain(long producer) {
    toldToBeginAgain.add(producer);
  }

  /** Until it has been told that it is forgotten, a producer may still go on where it was. */
  boolean mayGoOn(long producer) {
    return !toldToBeginAgain.contains(producer);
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

  /** Whether one of the producer's batches ends just before that number, in any of its lives. */
  boolean hasExpected(long producer, int sequence) {
    return ends.contains(new End(producer, sequence));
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
