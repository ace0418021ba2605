package dev.keelson.chaos.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.keys.KeyRecord.Certainty;
import dev.keelson.chaos.keys.KeyRecord.Found;
import dev.keelson.chaos.keys.KeyRecord.History;
import dev.keelson.chaos.keys.KeyRecord.Latest;
import dev.keelson.chaos.keys.KeyRecord.Place;
import dev.keelson.chaos.keys.KeyRecord.Read;
import dev.keelson.chaos.keys.KeyRecord.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/** Checks the reads of one key against each {@link KeyPromise}. */
final class KeyCheck {
  /** A message that somebody knew to be saved from that time on, by its answer or by reading it. */
  private record Saved(Write write, Place place, long knownNanos) {
    boolean isIn(int partition) {
      return place.partition() == partition;
    }
  }

  private final KeyRecord record;
  private final Verdict verdict;
  private final String key;
  private final Map<Long, Write> writes = new HashMap<>();
  private final Map<Long, Saved> saved = new HashMap<>();

  private KeyCheck(KeyRecord record, Verdict verdict, String key, List<Write> itsWrites) {
    this.record = record;
    this.verdict = verdict;
    this.key = key;
    for (Write write : itsWrites) {
      writes.put(write.timestamp(), write);
      if (write.place() != null) {
        saved.put(write.timestamp(), new Saved(write, write.place(), write.answeredNanos()));
      }
    }
  }

  static Verdict of(List<KeyRecord> records) {
    var verdict = new Verdict();
    for (KeyRecord record : records) {
      record.writes.forEach(
          write -> verdict.count(write.place() == null ? "writes in doubt" : "writes saved", 1));
      Map<String, List<Write>> writes = record.writes.stream().collect(groupingBy(Write::key));
      record.reads.stream()
          .collect(groupingBy(Read::key))
          .forEach(
              (key, reads) ->
                  new KeyCheck(record, verdict, key, writes.getOrDefault(key, List.of()))
                      .check(reads));
    }
    return verdict;
  }

  private void check(List<Read> reads) {
    reads.forEach(read -> read.found().forEach(found -> learn(found, read)));
    for (Read read : reads) {
      switch (read) {
        case Latest latest -> {
          checkForm(latest);
          checkFresh(latest);
        }
        case History history -> {
          checkExact(history);
          checkWhole(history);
        }
      }
    }
  }

  private void learn(Found found, Read read) {
    Write write = writes.get(found.timestamp());
    Saved known = saved.get(found.timestamp());
    if (write == null
        || !found.isIntact()
        || write.isTombstone() != found.isTombstone()
        || write.sentNanos() > read.answeredNanos()) {
      breach(KeyPromise.ANSWER_IS_GENUINE, found + " was sent as " + write, read);
    } else if (known != null && !known.place().equals(found.place())) {
      breachUnlessLost(known, KeyPromise.ANSWER_IS_GENUINE, found + " has moved", read);
    } else if (known == null || read.answeredNanos() < known.knownNanos()) {
      saved.put(write.timestamp(), new Saved(write, found.place(), read.answeredNanos()));
    }
  }

  private void checkForm(Latest read) {
    List<Found> found = read.found();
    verdict.count("latest " + (read.isAbsent() ? "ABSENT" : read.certainty()), 1);
    if (read.isAbsent() != found.stream().allMatch(Found::isTombstone)) {
      breach(KeyPromise.TOMBSTONE_COUNTS, "only tombstones make a key absent", read);
    }
    boolean mayBeInTwo =
        writes.values().stream().anyMatch(Write::isStray)
            || IntStream.rangeClosed(KeyWorkload.FIRST_PARTITIONS, read.mostPartitions())
                    .map(this::homeAmong)
                    .distinct()
                    .count()
                > 1;
    // A key that may stray is always sought in all partitions.
    boolean isAllSeen = !record.isCompacted && record.losses.isEmpty() && Parcels.mayStray(key);
    boolean isTrue =
        switch (read.certainty()) {
          case CERTAIN -> found.size() <= 1;
          case UNCERTAIN -> found.size() <= 1 && (read.isAbsent() || !isAllSeen);
          case AMBIGUOUS -> mayBeInTwo;
        };
    if (!isTrue) {
      breach(KeyPromise.AMBIGUITY_IS_TRUE, "it is called " + read.certainty(), read);
    }
  }

  private int homeAmong(int partitions) {
    return BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), partitions);
  }

  private void checkFresh(Latest read) {
    boolean isExcused = false;
    for (Saved earlier : saved.values()) {
      if (earlier.knownNanos() >= read.askedNanos()) {
        continue;
      }
      Found last = lastIn(earlier.place().partition(), read);
      // A 404 names only one partition's tombstone, and compaction removes tombstones.
      boolean isAccountedFor =
          last != null
              ? last.place().offset() >= earlier.place().offset()
              : (record.isCompacted || (read.isAbsent() && !read.found().isEmpty()))
                  && (earlier.write().isTombstone() || mayBeReplaced(earlier, read, true));
      if (!isAccountedFor) {
        breachUnlessLost(earlier, KeyPromise.LATEST_IS_FRESH, "it misses " + earlier, read);
      } else if (givesOlderThan(earlier, read)) {
        if (read.certainty() == Certainty.CERTAIN) {
          breachUnlessLost(earlier, KeyPromise.LATEST_IS_FRESH, "it precedes " + earlier, read);
        } else {
          isExcused = true;
        }
      }
    }
    if (isExcused) {
      verdict.excuse(
          "another partition had a later message, and the answer was " + read.certainty());
    }
  }

  private boolean givesOlderThan(Saved other, Latest read) {
    Saved given =
        read.isAbsent() || read.found().isEmpty()
            ? null
            : saved.get(read.found().getFirst().timestamp());
    return given != null && given.knownNanos() < other.write().sentNanos();
  }

  private void checkExact(History read) {
    verdict.count(read.wholeNanos() == 0 ? "histories, partial" : "histories, complete", 1);
    verdict.count("messages in histories", read.found().size());
    var offsets = new HashMap<Integer, Long>();
    for (Found found : read.found()) {
      Long before = offsets.put(found.place().partition(), found.place().offset());
      Saved known = saved.get(found.timestamp());
      if (!isInRange(found.timestamp(), read)
          || (read.newsNanos() > 0 && known != null && known.knownNanos() < read.askedNanos())) {
        breachUnlessRewound(found + " was not asked for", read);
      } else if (before != null && before >= found.place().offset()) {
        breachUnlessRewound(found + " follows offset " + before, read);
      }
    }
  }

  private void checkWhole(History read) {
    Set<Long> given = new HashSet<>(read.found().stream().map(Found::timestamp).toList());
    for (Saved one : saved.values()) {
      Write write = one.write();
      if (given.contains(write.timestamp())
          || !isInRange(write.timestamp(), read)
          || write.sentNanos() < read.newsNanos()) {
        continue;
      }
      Found last = lastIn(one.place().partition(), read);
      boolean isDue =
          one.knownNanos() < read.wholeNanos()
              || (last != null && last.place().offset() > one.place().offset());
      if (isDue && record.isCompacted && (write.isTombstone() || mayBeReplaced(one, read, false))) {
        verdict.count("messages compacted out of histories", 1);
        checkNotRevived(one, read);
      } else if (isDue) {
        breachUnlessLost(one, KeyPromise.HISTORY_IS_WHOLE, "it lacks " + one, read);
      }
    }
  }

  /** A tombstone goes only well after the values before it, so no quick reader has just those. */
  private void checkNotRevived(Saved missing, History read) {
    Found last = lastIn(missing.place().partition(), read);
    if (missing.write().isTombstone()
        && last != null
        && !last.isTombstone()
        && last.place().offset() < missing.place().offset()
        && read.answeredNanos() - read.askedNanos() < KeyWorkload.TOMBSTONE_LIFE.toNanos()
        && !mayBeReplaced(missing, read, false)) {
      breachUnlessLost(missing, KeyPromise.TOMBSTONE_COUNTS, "it lacks " + missing, read);
    }
  }

  private static boolean isInRange(long timestamp, History read) {
    return timestamp >= read.fromMillis() && timestamp < read.toMillis();
  }

  /** Whether a later message of the key may have been in that partition by the answer. */
  private boolean mayBeReplaced(Saved old, Read read, boolean onlyByTombstone) {
    for (Write write : writes.values()) {
      Saved known = saved.get(write.timestamp());
      if (write.sentNanos() < read.answeredNanos()
          && (write.isTombstone() || !onlyByTombstone)
          && (known == null
              || (known.isIn(old.place().partition())
                  && known.place().offset() > old.place().offset()))) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Found lastIn(int partition, Read read) {
    for (Found found : read.found().reversed()) {
      if (found.place().partition() == partition) {
        return found;
      }
    }
    return null;
  }

  private void breachUnlessRewound(String what, History read) {
    if (read.wasRewound() && record.mayHaveLost(read.askedNanos(), read.answeredNanos())) {
      verdict.excuse("a recovery or a restore took a cursor back, as the answer said");
    } else {
      breach(KeyPromise.HISTORY_IS_EXACT, what, read);
    }
  }

  private void breachUnlessLost(Saved message, KeyPromise promise, String what, Read read) {
    if (record.mayHaveLost(message.place(), message.write().sentNanos(), message.knownNanos())) {
      verdict.excuse("a recovery or a restore lost the message: " + promise);
    } else {
      breach(promise, what, read);
    }
  }

  private void breach(KeyPromise promise, String what, Read read) {
    verdict.breach(promise, "in %s, %s: %s".formatted(record.stream, what, read));
  }
}
