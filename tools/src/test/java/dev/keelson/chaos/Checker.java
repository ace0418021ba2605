package dev.keelson.chaos;

import dev.keelson.chaos.ClientHistory.Answer;
import dev.keelson.chaos.ClientHistory.Commit;
import dev.keelson.chaos.ClientHistory.Publish;
import dev.keelson.chaos.ClientHistory.Query;
import dev.keelson.chaos.ClientHistory.Read;
import dev.keelson.chaos.Promise.Breach;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** Checks one stream's part of the clients' history against what the stream holds in the end. */
final class Checker {
  private final ClientHistory history;
  private final int stream;
  private final List<Long> log;
  private final List<Breach> breaches = new ArrayList<>();
  private final Map<Long, Publish> published = new HashMap<>();
  private final Map<Long, Integer> offsets = new HashMap<>();
  private final Ratchet knownEnd = new Ratchet();

  private Checker(ClientHistory history, int stream, List<Long> log) {
    this.history = history;
    this.stream = stream;
    this.log = log;
  }

  /** {@code logs} has each stream's messages, from offset 0. */
  static List<Breach> check(ClientHistory history, List<List<Long>> logs) {
    var breaches = new ArrayList<Breach>();
    for (int stream = 0; stream < logs.size(); stream++) {
      breaches.addAll(new Checker(history, stream, logs.get(stream)).check());
    }
    return breaches;
  }

  private List<Breach> check() {
    List<Publish> publishes = own(history.publishes, Publish::stream);
    publishes.forEach(publish -> published.put(publish.message(), publish));
    checkLog();
    publishes.forEach(this::checkAnswer);
    own(history.reads, Read::stream).forEach(this::checkRead);
    List<Query> ends = own(history.endOffsets, Query::stream);
    ends.forEach(end -> knownEnd.raise(end.answeredNanos(), end.offset()));
    // This comes last, because only now does the ratchet have every offset that any client was
    // told.
    publishes.forEach(this::checkRealTimeOrder);
    ends.forEach(this::checkEnd);
    checkCommits();
    return breaches;
  }

  private void checkLog() {
    var latest = new HashMap<String, Long>();
    for (int offset = 0; offset < log.size(); offset++) {
      long message = log.get(offset);
      Publish publish = published.get(message);
      Integer first = offsets.putIfAbsent(message, offset);
      if (publish == null) {
        breach(Promise.NOTHING_INVENTED, "offset %d holds %d".formatted(offset, message));
      } else if (first != null) {
        breach(Promise.STORED_ONCE, "%s is at %d and %d".formatted(publish, first, offset));
      } else if (!publish.orderedBy().isEmpty()) {
        Long before = latest.put(publish.orderedBy(), message);
        if (before != null && before > message) {
          breach(Promise.PRODUCER_ORDER, publish + " comes after " + before);
        }
      }
    }
  }

  private void checkAnswer(Publish publish) {
    Integer offset = offsets.get(publish.message());
    if (publish.answer() == Answer.REFUSED && offset != null) {
      breach(Promise.REFUSED_IS_NOT_STORED, publish + " is at " + offset);
    }
    if (publish.answer() != Answer.SAVED) {
      return;
    }
    checkNotFrozen(publish, publish.answeredNanos());
    if (offset == null) {
      breach(Promise.SAVED_STAYS, publish + " is lost");
    } else if (publish.offset() != ClientHistory.NO_OFFSET && publish.offset() != offset) {
      breach(Promise.SAVED_STAYS, publish + " has moved to " + offset);
    } else {
      knownEnd.raise(publish.answeredNanos(), offset + 1L);
    }
  }

  private void checkRead(Read read) {
    if (read.offset() != read.position()) {
      breach(Promise.ONE_PREFIX, read + " is not the next");
    } else if (read.offset() >= log.size() || log.get((int) read.offset()) != read.message()) {
      breach(Promise.ONE_PREFIX, read + " is not what the stream holds there");
    }
    knownEnd.raise(read.atNanos(), read.offset() + 1);
    Publish publish = published.get(read.message());
    if (publish != null) {
      checkNotFrozen(publish, read.atNanos());
    }
  }

  private void checkNotFrozen(Publish publish, long shownNanos) {
    for (ClientHistory.Freeze freeze : history.freezes) {
      if (publish.sentNanos() > freeze.fromNanos() && shownNanos < freeze.untilNanos()) {
        breach(Promise.NO_MAJORITY_NO_ANSWER, publish + " was shown as saved during " + freeze);
      }
    }
  }

  private void checkRealTimeOrder(Publish publish) {
    Integer offset = offsets.get(publish.message());
    long end = knownEnd.before(publish.sentNanos());
    if (offset != null && offset < end) {
      breach(Promise.REAL_TIME_ORDER, "%s is at %d, before %d".formatted(publish, offset, end));
    }
  }

  private void checkEnd(Query end) {
    long known = knownEnd.before(end.askedNanos());
    if (end.offset() < known) {
      breach(Promise.END_OFFSET_IS_TRUE, end + " went back from " + known);
    } else if (end.offset() > log.size()) {
      breach(Promise.END_OFFSET_IS_TRUE, end + " is past the final end, " + log.size());
    } else if (end.offset() > 0) {
      Publish last = published.get(log.get((int) end.offset() - 1));
      if (last != null) {
        checkNotFrozen(last, end.answeredNanos());
      }
    }
  }

  private void checkCommits() {
    var known = new Ratchet();
    var firstSentNanos = new HashMap<>(Map.of(0L, Long.MIN_VALUE));
    for (Commit commit : own(history.commits, Commit::stream)) {
      firstSentNanos.merge(commit.offset(), commit.sentNanos(), Math::min);
      if (commit.confirmed()) {
        known.raise(commit.answeredNanos(), commit.offset());
      }
    }
    List<Query> queries = own(history.committedOffsets, Query::stream);
    queries.forEach(query -> known.raise(query.answeredNanos(), query.offset()));
    for (Query query : queries) {
      if (query.offset() < known.before(query.askedNanos())) {
        breach(Promise.COMMIT_STAYS, query + " went back from " + known.before(query.askedNanos()));
      } else if (firstSentNanos.getOrDefault(query.offset(), Long.MAX_VALUE)
          > query.answeredNanos()) {
        breach(Promise.COMMIT_STAYS, query + " had not been committed");
      }
    }
  }

  private <T> List<T> own(Collection<T> events, ToIntFunction<T> partitionOf) {
    return events.stream().filter(event -> partitionOf.applyAsInt(event) == stream).toList();
  }

  private void breach(Promise promise, String evidence) {
    breaches.add(new Breach(promise, "in stream " + stream + ", " + evidence));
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
