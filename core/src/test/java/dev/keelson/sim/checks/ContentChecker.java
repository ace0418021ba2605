package dev.keelson.sim.checks;

import static java.util.Objects.requireNonNull;

import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import dev.keelson.sim.clients.SimBatches.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one partition has committed under each number of its self-named producers. */
final class ContentChecker {
  private record Copy(Message message, long offset, long committedNanos) {}

  /** A number has a second copy only if its producer was lost, and began again. */
  private final Map<Sequence, List<Copy>> copies = new HashMap<>();

  void committed(Publish publish) {
    for (int i = 0; i < publish.records; i++) {
      copies
          .computeIfAbsent(numberOf(publish, i), _ -> new ArrayList<>())
          .add(new Copy(publish.messages.get(i), publish.storedAt + i, publish.simulation.nanos()));
    }
  }

  void givenUp(Publish publish) {
    for (int i = 0; i < publish.records; i++) {
      requireNonNull(copies.get(numberOf(publish, i))).removeLast();
    }
  }

  /** Whether the request's first {@code count} messages are committed, with the same content. */
  boolean hasSaved(Publish request, int count) {
    return IntStream.range(0, count)
        .allMatch(
            i ->
                copiesOf(request, i)
                    .anyMatch(copy -> copy.message.equals(request.messages.get(i))));
  }

  boolean beginsAt(Publish request, long offset) {
    return copiesOf(request, 0).anyMatch(copy -> copy.offset == offset);
  }

  /** Whether another message than the request's is committed under that number. */
  boolean differsAt(Publish request, int sequence) {
    int i = sequence - numberOf(request, 0).first();
    return i >= 0
        && i < request.records
        && copiesOf(request, i).anyMatch(copy -> !copy.message.equals(request.messages.get(i)));
  }

  /** Whether one of the request's numbers is used, by a message that may be gone. */
  boolean mayLackAny(Publish request, LongPredicate mayBeGone) {
    return IntStream.range(0, request.records)
        .anyMatch(i -> copiesOf(request, i).mapToLong(Copy::offset).anyMatch(mayBeGone));
  }

  /** The copies that had not been replaced when the request was sent. */
  private Stream<Copy> copiesOf(Publish request, int index) {
    List<Copy> all = copies.getOrDefault(numberOf(request, index), List.of());
    return IntStream.range(0, all.size())
        .filter(i -> i + 1 == all.size() || all.get(i + 1).committedNanos >= request.sentNanos())
        .mapToObj(all::get);
  }

  private static Sequence numberOf(Publish publish, int index) {
    Sequence first = requireNonNull(publish.sequence);
    return new Sequence(first.producer(), 0, first.first() + index);
  }
}
