package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.RECENT_PRODUCER_IS_KEPT;
import static java.util.Objects.requireNonNull;

import dev.keelson.partition.state.ForgottenBelow;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.ProducerCommand;
import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Which of one partition's producers it may no longer know. That takes both a committed entry that
 * drops the producer from memory, and the end of its last batch's retention.
 */
final class ForgettingChecker {
  private record End(long producer, int nextSequence) {}

  private final PartitionHistory partition;
  private final Map<Long, List<WrittenEntry>> batches = new HashMap<>();
  private final Set<End> ends = new HashSet<>();
  private final Set<Long> dropped = new HashSet<>();
  private final Set<Long> toldToBeginAgain = new HashSet<>();

  /** When each producer last wrote after it may have been lost. */
  private final Map<Long, Long> returnedNanos = new HashMap<>();

  ForgettingChecker(PartitionHistory partition) {
    this.partition = partition;
  }

  void wrote(long producer, WrittenEntry entry) {
    Publish publish = requireNonNull(entry.publish);
    if (mayBeLost(producer)) {
      returnedNanos.put(producer, publish.simulation.nanos());
    }
    batches.computeIfAbsent(producer, _ -> new ArrayList<>()).add(entry);
    dropped.remove(producer);
    toldToBeginAgain.remove(producer);
    ends.add(new End(producer, requireNonNull(publish.sequence).first() + publish.records));
  }

  /** A recovery has taken back the producer's last batch. */
  void givenUp(long producer) {
    batches.computeIfPresent(
        producer,
        (_, written) -> {
          written.removeLast();
          return written.isEmpty() ? null : written;
        });
  }

  void committed(WrittenEntry entry, PartitionCommand command) {
    Stream<WrittenEntry> gone =
        switch (command) {
          case ProducerCommand.ForgetProducers(int kept) ->
              inMemory().sorted(Comparator.comparingLong(last -> -last.endOffset)).skip(kept);
          case ProducerCommand.ForgetIdle(ForgottenBelow below) ->
              inMemory()
                  .filter(
                      last -> last.endOffset <= below.of(requireNonNull(last.publish).isSelfNamed));
          case ProducerCommand.ForgetProducer(long key) ->
              inMemory().filter(last -> producerOf(last) == key);
          default -> Stream.empty();
        };
    for (WrittenEntry last : gone.toList()) {
      if (entry.writtenNanos - last.writtenNanos < keptNanos(requireNonNull(last.publish))) {
        throw RECENT_PRODUCER_IS_KEPT.broken("%s forgets %s".formatted(entry, last));
      }
      dropped.add(producerOf(last));
    }
  }

  /** The last batch of each producer that is in memory. */
  private Stream<WrittenEntry> inMemory() {
    return batches.values().stream()
        .map(List::getLast)
        .filter(last -> !isDropped(producerOf(last)));
  }

  private static long keptNanos(Publish publish) {
    return publish.simulation.setup.keepProducersNanos;
  }

  boolean isDropped(long producer) {
    return dropped.contains(producer) && batches.containsKey(producer);
  }

  boolean mayBeLost(long producer) {
    if (!isDropped(producer)) {
      return false;
    }
    WrittenEntry last = lastOf(producer);
    return LongStream.range(last.firstOffset(), last.endOffset).allMatch(this::mayBeGone);
  }

  /** Whether no replica can know the producer, in memory or in its log. */
  boolean isLost(long producer) {
    return isDropped(producer)
        && lastOf(producer).endOffset <= partition.lastCommitted().startOffset;
  }

  /** Whether retention or compaction may have removed the message. */
  boolean mayBeGone(long offset) {
    return offset < partition.lastCommitted().startOffset
        || (partition.compaction.mayBeCompacted() && partition.compaction.isRemovable(offset));
  }

  /** Whether the producer may have been lost at any instant since the request was sent. */
  boolean mayBeLostDuring(Publish request) {
    long producer = requireNonNull(request.sequence).producer();
    return mayBeLost(producer) || returnedNanos.getOrDefault(producer, -1L) >= request.sentNanos();
  }

  /** Whether the producer was lost before the request, and has written nothing since. */
  boolean wasLostThroughout(Publish request) {
    long producer = requireNonNull(request.sequence).producer();
    return request.wasLost
        && isLost(producer)
        && returnedNanos.getOrDefault(producer, -1L) < request.sentNanos();
  }

  void toldToBeginAgain(long producer) {
    toldToBeginAgain.add(producer);
  }

  /** Until it has been told that it is forgotten, a producer may still go on where it was. */
  boolean mayGoOn(long producer) {
    return !toldToBeginAgain.contains(producer);
  }

  /** Whether the number is 0, or one of the producer's batches has ever ended just before it. */
  boolean hasExpected(long producer, int sequence) {
    return sequence == 0 || ends.contains(new End(producer, sequence));
  }

  /** Whether a replica may have dropped the batch's producer, though that has gone on since. */
  boolean isOld(Publish stored) {
    return stored.simulation.nanos() - stored.sentNanos() >= keptNanos(stored);
  }

  private WrittenEntry lastOf(long producer) {
    return requireNonNull(batches.get(producer)).getLast();
  }

  private static long producerOf(WrittenEntry batch) {
    return requireNonNull(requireNonNull(batch.publish).sequence).producer();
  }
}
