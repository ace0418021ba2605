package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Answer;
import dev.keelson.chaos.StreamRecord.Commit;
import dev.keelson.chaos.StreamRecord.Publish;
import dev.keelson.chaos.StreamRecord.Query;
import dev.keelson.chaos.StreamRecord.Read;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Checks one partition's part of a stream's record against what the partition holds in the end. */
final class Checker {

  /** A recovery or a restore makes offsets jump by at least twice this. */
  static final long JUMP = 500_000_000;

  private final ClientHistory history;
  private final StreamRecord stream;
  private final TopicPartition partition;
  private final NavigableMap<Long, Long> log;
  private final long endOffset;
  private final Verdict verdict;
  private final Map<Long, Publish> published = new HashMap<>();
  private final Map<Long, Long> offsets = new HashMap<>();
  private final Map<String, Long> lastStored = new HashMap<>();

  /** Where a new message must come after. */
  private final Ratchet saved = new Ratchet();

  /** What an end offset must cover. An open transaction holds it below what is saved. */
  private final Knowledge visible;

  private Checker(
      ClientHistory history, StreamRecord stream, TopicPartition partition, Verdict verdict) {
    this.history = history;
    this.stream = stream;
    this.partition = partition;
    this.verdict = verdict;
    log = stream.logs.get(partition.partition()).messages();
    endOffset = stream.logs.get(partition.partition()).endOffset();
    visible = new Knowledge(loss -> stream.hasTransactions && loss.touches(stream.topic));
  }

  static Verdict check(ClientHistory history, StreamRecord stream) {
    var verdict = new Verdict();
    for (TopicPartition partition : stream.partitions.subList(0, stream.logs.size())) {
      new Checker(history, stream, partition, verdict).check();
    }
    return verdict;
  }

  private void check() {
    List<Publish> publishes = own(stream.publishes, Publish::partition);
    publishes.forEach(publish -> published.put(publish.message(), publish));
    checkLog();
    publishes.forEach(this::checkAnswer);
    own(stream.reads, Read::partition).forEach(this::checkRead);
    List<Query> ends = own(stream.endOffsets, Query::partition);
    ends.forEach(end -> shown(end.askedNanos(), end.answeredNanos(), end.offset()));
    // This comes last, because only now is every offset known that any client was told.
    publishes.forEach(this::checkRealTimeOrder);
    ends.forEach(this::checkEnd);
    checkCommits();
  }

  private void checkLog() {
    long next = 0;
    for (Map.Entry<Long, Long> entry : log.entrySet()) {
      long offset = entry.getKey();
      long message = entry.getValue();
      boolean isJump = offset - next >= JUMP && isDoubtful(next, 0);
      if (offset != next && !isJump && !stream.hasTransactions) {
        breach(Promise.ONE_PREFIX, "offsets go from %d to %d".formatted(next, offset));
      }
      next = offset + 1;
      Publish publish = published.get(message);
      Long first = offsets.putIfAbsent(message, offset);
      if (publish == null) {
        breach(Promise.NOTHING_INVENTED, "offset %d holds %d".formatted(offset, message));
      } else if (first != null) {
        breach(Promise.STORED_ONCE, "%s is at %d and %d".formatted(publish, first, offset));
      } else if (!publish.orderedBy().isEmpty()) {
        Long before = lastStored.put(publish.orderedBy(), message);
        if (before != null && before > message) {
          breach(Promise.PRODUCER_ORDER, publish + " comes after " + before);
        }
      }
    }
  }

  private void checkAnswer(Publish publish) {
    Long offset = offsets.get(publish.message());
    if (publish.answer() == Answer.REFUSED && offset != null) {
      breach(Promise.REFUSED_IS_NOT_STORED, publish + " is at " + offset);
    }
    if (publish.answer() != Answer.SAVED) {
      return;
    }
    checkNotFrozen(publish, publish.answeredNanos());
    if (offset == null || (hasOffset(publish) && publish.offset() != offset)) {
      checkLost(publish, offset);
    } else if (stream.hasTransactions) {
      saved.raise(publish.answeredNanos(), offset + 1);
    } else {
      shown(publish.sentNanos(), publish.answeredNanos(), offset + 1);
    }
  }

  /** {@code offset} is where the message is instead, as it can be if it was sent again. */
  private void checkLost(Publish publish, @Nullable Long offset) {
    Loss loss = history.losses.stream().filter(one -> took(one, publish)).findAny().orElse(null);
    if (loss == null) {
      breach(
          Promise.SAVED_STAYS, publish + (offset == null ? " is lost" : " has moved to " + offset));
      return;
    }
    verdict.excuse("saved, and given up by a " + loss.kind());
    Set<Long> returned = history.returned.get(loss);
    if (returned != null && !stream.hasTransactions && !returned.contains(publish.message())) {
      breach(Promise.GIVEN_UP_COMES_BACK, publish + " is in no returned stream");
    }
    if (offset == null
        && stream.unbrokenProducers.contains(publish.orderedBy())
        && lastStored.getOrDefault(publish.orderedBy(), 0L) > publish.message()) {
      breach(Promise.LOSS_IS_TOLD, publish + " is lost, and its device went on untold");
    }
  }

  private boolean took(Loss loss, Publish publish) {
    boolean isRecent = loss.covers(publish.sentNanos(), publish.answeredNanos());
    boolean isGivenUp =
        hasOffset(publish)
            ? isDoubtful(loss, publish.offset()) && publish.sentNanos() <= loss.untilNanos()
            : isRecent && loss.safeBelow().containsKey(partition);
    return switch (loss.kind()) {
      case RECOVERY -> isGivenUp;
      // It aborts the transactions that were open at its cut.
      case RESTORE -> isRecent && (isGivenUp || stream.hasTransactions);
    };
  }

  private void checkRead(Read read) {
    Long due = log.ceilingKey(read.position());
    Long held = log.get(read.offset());
    Publish publish = published.get(read.message());
    if (read.offset() < read.position()) {
      if (isDoubtful(read.offset(), 0) && isDoubtful(read.position(), 0)) {
        verdict.excuse("a reader went back after a loss");
      } else {
        breach(Promise.ONE_PREFIX, read + " goes back");
      }
    } else if (due != null && due < read.offset()) {
      breach(Promise.ONE_PREFIX, read + " is not the next");
    }
    if (held == null || held != read.message()) {
      if (publish != null && wasTakenAfter(read, publish)) {
        verdict.excuse("read, and then given up");
      } else {
        breach(Promise.ONE_PREFIX, read + " is not what the stream holds there");
      }
    }
    shown(read.atNanos(), read.atNanos(), read.offset() + 1);
    if (publish != null) {
      checkNotFrozen(publish, read.atNanos());
    }
  }

  private boolean wasTakenAfter(Read read, Publish publish) {
    return isDoubtful(read.offset(), read.atNanos())
        || (stream.hasTransactions
            && history.losses.stream()
                .anyMatch(loss -> read.atNanos() <= loss.untilNanos() && took(loss, publish)));
  }

  private void checkNotFrozen(Publish publish, long shownNanos) {
    for (ClientHistory.Freeze freeze : history.freezes) {
      if (publish.sentNanos() > freeze.fromNanos() && shownNanos < freeze.untilNanos()) {
        breach(Promise.NO_MAJORITY_NO_ANSWER, publish + " was shown as saved during " + freeze);
      }
    }
  }

  private void checkRealTimeOrder(Publish publish) {
    Long offset = offsets.get(publish.message());
    long end = saved.before(publish.sentNanos());
    if (offset != null && offset < end) {
      breach(Promise.REAL_TIME_ORDER, "%s is at %d, before %d".formatted(publish, offset, end));
    }
  }

  private void checkEnd(Query end) {
    if (visible.contradicts(end)) {
      breach(Promise.END_OFFSET_IS_TRUE, end + " went back from " + visible.before(end));
    } else if (end.offset() > endOffset) {
      breach(Promise.END_OFFSET_IS_TRUE, end + " is past the final end, " + endOffset);
    } else {
      Publish last = published.get(log.get(end.offset() - 1));
      if (last != null) {
        checkNotFrozen(last, end.answeredNanos());
      }
    }
  }

  private void checkCommits() {
    var known =
        new Knowledge(
            loss ->
                loss.touchesGroup(GroupConsumer.GROUP, history.nodes)
                    || loss.touches(stream.topic, partition.partition()));
    var firstSentNanos = new TreeMap<>(Map.of(0L, Long.MIN_VALUE));
    for (Commit commit : own(stream.commits, Commit::partition)) {
      firstSentNanos.merge(commit.offset(), commit.sentNanos(), Math::min);
      if (commit.confirmed()) {
        known.raise(commit.sentNanos(), commit.answeredNanos(), commit.offset());
      }
    }
    List<Query> queries = own(stream.committedOffsets, Query::partition);
    queries.forEach(one -> known.raise(one.askedNanos(), one.answeredNanos(), one.offset()));
    for (Query query : queries) {
      if (known.contradicts(query)) {
        breach(Promise.COMMIT_STAYS, query + " went back from " + known.before(query));
      } else if (firstSentNanos.getOrDefault(query.offset(), Long.MAX_VALUE) > query.answeredNanos()
          && !resumesAfterJump(query, firstSentNanos.headMap(query.offset(), false))) {
        breach(Promise.COMMIT_STAYS, query + " had not been committed");
      }
    }
  }

  /** A member whose committed offset was given up gets the first new message. */
  private boolean resumesAfterJump(Query query, NavigableMap<Long, Long> earlierCommits) {
    Long last = log.lowerKey(query.offset());
    return log.containsKey(query.offset())
        && earlierCommits.tailMap(last == null ? 0 : last + 1).entrySet().stream()
            .anyMatch(
                commit ->
                    isDoubtful(commit.getKey(), 0) && commit.getValue() <= query.answeredNanos());
  }

  private void shown(long askedNanos, long answeredNanos, long end) {
    saved.raise(answeredNanos, end);
    visible.raise(askedNanos, answeredNanos, end);
  }

  /** Whether a loss that was not over at this time may have given up this offset. */
  private boolean isDoubtful(long offset, long atNanos) {
    return history.losses.stream()
        .anyMatch(loss -> atNanos <= loss.untilNanos() && isDoubtful(loss, offset));
  }

  private boolean isDoubtful(Loss loss, long offset) {
    Long safeBelow = loss.safeBelow().get(partition);
    return safeBelow != null && offset >= safeBelow && offset < safeBelow + JUMP;
  }

  private static boolean hasOffset(Publish publish) {
    return publish.offset() != StreamRecord.NO_OFFSET;
  }

  private <T> List<T> own(Collection<T> events, ToIntFunction<T> partitionOf) {
    return events.stream()
        .filter(event -> partitionOf.applyAsInt(event) == partition.partition())
        .toList();
  }

  private void breach(Promise promise, String evidence) {
    verdict.breach(promise, "in " + partition + ", " + evidence);
  }

  /** An offset that only rises, unless one of certain losses takes it back. */
  private final class Knowledge {
    private final List<Loss> losses;
    private final Ratchet told = new Ratchet();
    private final Ratchet kept = new Ratchet();

    Knowledge(Predicate<Loss> canTakeBack) {
      losses = history.losses.stream().filter(canTakeBack).toList();
    }

    void raise(long askedNanos, long answeredNanos, long offset) {
      told.raise(answeredNanos, offset);
      if (losses.stream().noneMatch(loss -> loss.covers(askedNanos, answeredNanos))) {
        kept.raise(answeredNanos, offset);
      }
    }

    long before(Query query) {
      return told.before(query.askedNanos());
    }

    boolean contradicts(Query query) {
      if (query.offset() >= before(query)) {
        return false;
      } else if (query.offset() < kept.before(query.askedNanos())) {
        return true;
      }
      verdict.excuse("an offset went back with a loss");
      return false;
    }
  }

  /** The highest value that anyone had been told by each moment. */
  private static final class Ratchet {
    /** Values rise with their times. */
    private final TreeMap<Long, Long> steps = new TreeMap<>();

    void raise(long atNanos, long value) {
      if (before(atNanos + 1) < value) {
        var later = steps.tailMap(atNanos).values().iterator();
        while (later.hasNext() && later.next() <= value) {
          later.remove();
        }
        steps.put(atNanos, value);
      }
    }

    long before(long nanos) {
      Map.Entry<Long, Long> step = steps.lowerEntry(nanos);
      return step == null ? 0 : step.getValue();
    }
  }
}
