package dev.keelson.chaos.queue;

import dev.keelson.chaos.Loss;
import dev.keelson.chaos.SlowDisk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;

/**
 * All that publishers and workers sent and were told. A job is known by its value, which is sent
 * once.
 */
final class QueueRecord {
  enum Door {
    HTTP,
    KAFKA
  }

  enum Verb {
    ACCEPT,
    RELEASE,
    REJECT,
    RENEW;

    boolean endsJob() {
      return this == ACCEPT || this == REJECT;
    }
  }

  enum Outcome {
    DONE,
    REFUSED,
    UNKNOWN
  }

  record Place(int partition, long offset) {}

  record Saved(String job, long sentNanos, long answeredNanos) {}

  record Stored(String job, Place place) {}

  /**
   * @param count as the node gave it: 1 the first time
   * @param askedNanos the job was locked no earlier than this
   */
  record Delivery(
      String group,
      String worker,
      Door door,
      String job,
      Place place,
      int count,
      long askedNanos,
      long gotNanos) {}

  /**
   * One acknowledgment, with all its retries.
   *
   * @param isForged whether its token was altered, or sent to the other group
   */
  record Ack(
      Delivery delivery,
      Verb verb,
      boolean isForged,
      long sentNanos,
      long answeredNanos,
      Outcome outcome) {
    boolean isDone() {
      return !isForged && outcome == Outcome.DONE;
    }

    boolean mayBeDone() {
      return !isForged && outcome != Outcome.REFUSED;
    }
  }

  record Letter(String group, String job, Place place, int count, boolean wasRejected) {}

  /** A group's description in the end. */
  record Counts(String group, long unfinished, long dead, long expired) {}

  /**
   * The short life of a group that began at {@code latest}.
   *
   * @param finishedBelow each partition's start in the group's last description
   * @param openNanos when its first take was answered
   */
  record Visit(
      String group,
      Set<String> given,
      Map<Integer, Long> finishedBelow,
      long beganNanos,
      long openNanos,
      long endedNanos) {}

  /** One call with tokens that got 503, 504 or no answer. */
  record Failure(int status, long sentNanos, long answeredNanos) {}

  final Collection<Visit> visits = new ConcurrentLinkedQueue<>();
  final Collection<Failure> failures = new ConcurrentLinkedQueue<>();
  final Collection<Saved> saved = new ConcurrentLinkedQueue<>();
  final Collection<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  final Collection<Ack> acks = new ConcurrentLinkedQueue<>();

  // These are read when the workers have finished. With no counts, they could not be.
  final List<Stored> stored = new ArrayList<>();
  final List<Letter> letters = new ArrayList<>();
  final List<Counts> counts = new ArrayList<>();

  final List<Loss> losses;
  final Collection<SlowDisk> slowDisks;

  QueueRecord(List<Loss> losses, Collection<SlowDisk> slowDisks) {
    this.slowDisks = slowDisks;
    this.losses = losses;
  }

  QueueRecord copy() {
    var copy = new QueueRecord(losses, new ArrayList<>(slowDisks));
    copy.visits.addAll(visits);
    copy.failures.addAll(failures);
    copy.saved.addAll(saved);
    copy.deliveries.addAll(deliveries);
    copy.acks.addAll(acks);
    copy.stored.addAll(stored);
    copy.letters.addAll(letters);
    copy.counts.addAll(counts);
    return copy;
  }

  /** Whether a recovery or a restore may have undone what was done in a stream at these times. */
  boolean mayHaveLost(String stream, long sentNanos, long answeredNanos) {
    return losses.stream()
        .anyMatch(loss -> loss.touches(stream) && loss.covers(sentNanos, answeredNanos));
  }

  /** The same for a job's state, which is in the job's own partition. */
  boolean mayHaveLost(String stream, Place place, long sentNanos, long answeredNanos) {
    return losses.stream()
        .filter(loss -> loss.touches(stream, place.partition()))
        .anyMatch(loss -> loss.covers(sentNanos, answeredNanos));
  }

  /** Each job's story in each group. */
  List<JobStory> stories() {
    record Key(String group, String job) {}
    var all = new LinkedHashMap<Key, JobStory>();
    BiFunction<String, String, JobStory> of =
        (group, job) -> all.computeIfAbsent(new Key(group, job), _ -> new JobStory(group, job));
    for (Counts queue : counts) {
      String group = queue.group();
      stored.forEach(one -> all.put(new Key(group, one.job()), new JobStory(group, one.job())));
    }
    deliveries.forEach(one -> of.apply(one.group(), one.job()).deliveries().add(one));
    acks.forEach(one -> of.apply(one.delivery().group(), one.delivery().job()).acks().add(one));
    letters.forEach(one -> of.apply(one.group(), one.job()).letters().add(one));
    return List.copyOf(all.values());
  }

  /** What became of one job in one group. */
  record JobStory(
      String group, String job, List<Delivery> deliveries, List<Ack> acks, List<Letter> letters) {
    JobStory(String group, String job) {
      this(group, job, new ArrayList<>(1), new ArrayList<>(1), new ArrayList<>(0));
    }
  }
}
