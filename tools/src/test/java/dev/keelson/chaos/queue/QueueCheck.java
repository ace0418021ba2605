package dev.keelson.chaos.queue;

import static dev.keelson.chaos.queue.QueueWorkload.DEAD_LETTERS;
import static dev.keelson.chaos.queue.QueueWorkload.DELIVERY_LIMIT;
import static dev.keelson.chaos.queue.QueueWorkload.JOBS;

import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.queue.QueueRecord.Ack;
import dev.keelson.chaos.queue.QueueRecord.Counts;
import dev.keelson.chaos.queue.QueueRecord.Delivery;
import dev.keelson.chaos.queue.QueueRecord.Door;
import dev.keelson.chaos.queue.QueueRecord.Failure;
import dev.keelson.chaos.queue.QueueRecord.JobStory;
import dev.keelson.chaos.queue.QueueRecord.Letter;
import dev.keelson.chaos.queue.QueueRecord.Outcome;
import dev.keelson.chaos.queue.QueueRecord.Place;
import dev.keelson.chaos.queue.QueueRecord.Saved;
import dev.keelson.chaos.queue.QueueRecord.Stored;
import dev.keelson.chaos.queue.QueueRecord.Verb;
import dev.keelson.chaos.queue.QueueRecord.Visit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks a record against each {@link QueuePromise}. It does not know what workers meant to do. */
final class QueueCheck {
  /** A node counts in whole milliseconds, and reads its clock once a cycle. */
  private static final long LOCK_NANOS = QueueWorkload.LOCK.minus(Duration.ofMillis(50)).toNanos();

  /** A partition whose leader is away for so long as a group begins is read from its start. */
  private static final long OPENING_NANOS = Duration.ofSeconds(10).toNanos();

  private final QueueRecord record;
  private final Verdict verdict = new Verdict();
  private final Map<String, Place> places = new HashMap<>();
  private final Map<String, Saved> saved = new HashMap<>();
  private final SortedMap<Long, List<Saved>> bySending = new TreeMap<>();

  private QueueCheck(QueueRecord record) {
    this.record = record;
  }

  static Verdict of(QueueRecord record) {
    return new QueueCheck(record).checkAll();
  }

  private Verdict checkAll() {
    List<JobStory> stories = record.stories();
    for (JobStory story : stories) {
      checkBound(story);
      for (Ack ack : story.acks()) {
        if (ack.isDone() && ack.verb().endsJob()) {
          checkNothingFollows(story, ack);
        }
        if (ack.delivery().door() == Door.HTTP) {
          checkToken(story, ack);
        }
      }
      story.deliveries().stream()
          .filter(held -> held.door() == Door.HTTP)
          .forEach(held -> checkLock(story, held));
    }
    if (!record.counts.isEmpty()) {
      checkStream();
      for (JobStory story : stories) {
        checkGenuine(story);
        checkEnd(story);
        story.letters().forEach(letter -> checkLetter(story, letter));
      }
      record.counts.forEach(counts -> checkCounts(counts, stories));
      record.visits.forEach(this::checkVisit);
      stories.forEach(this::checkNoDeliveryIsWasted);
    }
    for (Failure failure : record.failures) {
      if (isDuringSlowDisk(failure.sentNanos(), failure.answeredNanos())) {
        verdict.breach(QueuePromise.SLOW_DISK_COSTS_NOTHING, failure.toString());
      }
    }
    count();
    return verdict;
  }

  private void count() {
    verdict.count("jobs saved", record.saved.size());
    record.deliveries.forEach(one -> verdict.count(one.door() + " deliveries", 1));
    for (Ack ack : record.acks) {
      String what = ack.isForged() ? "forged" : ack.delivery().door() + " " + ack.verb();
      verdict.count(what + " " + ack.outcome(), 1);
    }
    record.letters.forEach(
        one -> verdict.count(one.wasRejected() ? "letters, rejected" : "letters, exhausted", 1));
  }

  private void checkStream() {
    for (Stored job : record.stored) {
      if (places.put(job.job(), job.place()) != null) {
        verdict.breach(QueuePromise.JOB_IS_GENUINE, job + " is stored twice");
      }
    }
    for (Saved job : record.saved) {
      saved.put(job.job(), job);
      bySending.computeIfAbsent(job.sentNanos(), _ -> new ArrayList<>()).add(job);
      if (!places.containsKey(job.job())) {
        boolean isLost = record.mayHaveLost(JOBS, job.sentNanos(), job.answeredNanos());
        breachUnless(isLost, QueuePromise.SAVED_JOB_STAYS, job + " is not in the stream");
      }
    }
  }

  private void checkGenuine(JobStory story) {
    Place place = places.get(story.job());
    Stream.concat(
            story.deliveries().stream().map(Delivery::place),
            story.letters().stream().map(Letter::place))
        .filter(given -> !given.equals(place))
        .findAny()
        .ifPresent(
            _ ->
                breachUnless(
                    place == null && isShaken(story, JOBS),
                    QueuePromise.JOB_IS_GENUINE,
                    "the stream has it at " + place + ": " + story));
  }

  private void checkEnd(JobStory story) {
    if (!story.letters().isEmpty() || !places.containsKey(story.job())) {
      return;
    }
    boolean isRejected = story.acks().stream().anyMatch(a -> a.isDone() && a.verb() == Verb.REJECT);
    if (mayHave(story, Verb.ACCEPT) && (!isRejected || isShaken(story, JOBS))) {
      return;
    }
    verdict.breach(QueuePromise.EVERY_JOB_ENDS, "it has no dead letter: " + story);
  }

  private void checkNothingFollows(JobStory story, Ack end) {
    // Only a token says which delivery it ends. A Kafka session may hold a later one unawares.
    boolean isExact = end.delivery().door() == Door.HTTP;
    boolean isGivenAgain =
        story.deliveries().stream()
            .anyMatch(
                other ->
                    other.askedNanos() > end.answeredNanos()
                        || (isExact && other.count() > end.delivery().count()));
    boolean isHeldAgain =
        story.acks().stream()
            .filter(other -> other.isDone() && !other.equals(end))
            .anyMatch(other -> other.verb().endsJob() || other.sentNanos() > end.answeredNanos());
    if (isGivenAgain || isHeldAgain) {
      breachUnless(
          story.acks().stream().anyMatch(ack -> ack.verb().endsJob() && mayBeUndone(ack)),
          QueuePromise.ENDED_STAYS_ENDED,
          "it went on after an answered " + end.verb() + ": " + story);
    }
  }

  /** A delivery over HTTP always counts, so no later one has its number. */
  private void checkBound(JobStory story) {
    List<Delivery> all = story.deliveries();
    boolean isBroken =
        all.size() > 2 * DELIVERY_LIMIT
            || all.stream().anyMatch(one -> one.count() < 1 || one.count() > DELIVERY_LIMIT);
    for (Delivery counted : all) {
      isBroken |=
          counted.door() == Door.HTTP
              && all.stream()
                  .filter(other -> !other.equals(counted) && other.count() <= counted.count())
                  .anyMatch(
                      other ->
                          other.askedNanos() > counted.gotNanos()
                              || (other.door() == Door.HTTP && other.count() == counted.count()));
    }
    if (isBroken) {
      breachUnless(isShaken(story, JOBS), QueuePromise.DELIVERIES_ARE_BOUNDED, story.toString());
    } else if (all.stream().map(Delivery::count).distinct().count() < all.size()) {
      verdict.excuse(
          isShaken(story, JOBS)
              ? "undone by a recovery or a restore: " + QueuePromise.DELIVERIES_ARE_BOUNDED
              : "a delivery to a Kafka client was not counted (promise 33)");
    }
  }

  private void checkLetter(JobStory story, Letter letter) {
    boolean isAccepted = story.acks().stream().anyMatch(a -> a.isDone() && a.verb() == Verb.ACCEPT);
    boolean hasCause =
        letter.wasRejected() ? mayHave(story, Verb.REJECT) : letter.count() == DELIVERY_LIMIT;
    if (isAccepted || !hasCause) {
      breachUnless(
          hasCause && isShaken(story, JOBS), QueuePromise.LETTER_IS_TRUE, story.toString());
    } else if (story.deliveries().isEmpty()) {
      verdict.count("dead jobs that no worker saw", 1);
    }
  }

  private void checkLock(JobStory story, Delivery held) {
    long untilNanos = heldUntilNanos(story, held);
    for (Ack release : story.acks()) {
      if (release.delivery().equals(held)
          && release.mayBeDone()
          && release.verb() == Verb.RELEASE) {
        untilNanos = Math.min(untilNanos, release.sentNanos());
      }
    }
    for (Delivery other : story.deliveries()) {
      if (other.count() > held.count() && other.gotNanos() < untilNanos) {
        breachUnless(isShaken(story, JOBS), QueuePromise.LOCK_IS_EXCLUSIVE, story.toString());
      }
    }
  }

  /** The earliest time at which the lock can end by itself. */
  private static long heldUntilNanos(JobStory story, Delivery held) {
    return LOCK_NANOS
        + story.acks().stream()
            .filter(ack -> ack.delivery().equals(held) && ack.isDone() && ack.verb() == Verb.RENEW)
            .mapToLong(Ack::sentNanos)
            .max()
            .orElse(held.askedNanos());
  }

  private void checkToken(JobStory story, Ack ack) {
    Delivery held = ack.delivery();
    List<Ack> uses =
        story.acks().stream()
            .filter(use -> use.delivery().equals(held) && use.verb() != Verb.RENEW)
            .filter(use -> use.sentNanos() < ack.sentNanos())
            .toList();
    if (ack.outcome() == Outcome.DONE) {
      boolean isLate =
          story.deliveries().stream()
              .anyMatch(
                  other -> other.count() > held.count() && other.gotNanos() < ack.sentNanos());
      if (ack.isForged() || isLate || uses.stream().anyMatch(Ack::isDone)) {
        breachUnless(
            !ack.isForged() && isShaken(story, JOBS),
            QueuePromise.BAD_TOKEN_IS_REFUSED,
            ack + " in " + story);
      }
    } else if (ack.outcome() == Outcome.REFUSED
        && !ack.isForged()
        && uses.stream().noneMatch(Ack::mayBeDone)
        && ack.answeredNanos() < heldUntilNanos(story, held)) {
      breachUnless(isShaken(story, JOBS), QueuePromise.HELD_TOKEN_WORKS, ack + " in " + story);
    }
  }

  private void checkCounts(Counts counts, List<JobStory> stories) {
    long dead =
        stories.stream()
            .filter(story -> story.group().equals(counts.group()) && !story.letters().isEmpty())
            .count();
    if (counts.unfinished() != 0 || counts.expired() != 0 || counts.dead() != dead) {
      boolean mayDiffer =
          record.losses.stream().anyMatch(loss -> loss.touches(JOBS) || loss.touches(DEAD_LETTERS));
      breachUnless(
          mayDiffer && counts.unfinished() == 0 && counts.expired() == 0,
          QueuePromise.COUNTS_ARE_TRUE,
          counts + ", and " + dead + " jobs have letters");
    }
  }

  private void checkVisit(Visit visit) {
    verdict.count("groups that began at latest", visit.given().isEmpty() ? 0 : 1);
    boolean mayBeUndone =
        record.losses.stream()
            .anyMatch(loss -> loss.covers(visit.beganNanos(), visit.endedNanos()));
    for (String given : visit.given()) {
      Saved job = saved.get(given);
      if (job == null || job.answeredNanos() >= visit.beganNanos()) {
        continue;
      }
      if (visit.openNanos() - visit.beganNanos() >= OPENING_NANOS) {
        verdict.excuse("a new group got an old job, after its opening had waited for 10 s");
      } else {
        breachUnless(mayBeUndone, QueuePromise.LATEST_BEGINS_AT_THE_END, job + " in " + visit);
      }
    }
    long openNanos = Math.min(visit.openNanos(), visit.endedNanos());
    for (List<Saved> batch : bySending.subMap(openNanos, visit.endedNanos()).values()) {
      for (Saved job : batch) {
        Place place = places.get(job.job());
        if (place != null
            && place.offset() < visit.finishedBelow().getOrDefault(place.partition(), 0L)
            && !visit.given().contains(job.job())) {
          breachUnless(
              mayBeUndone, QueuePromise.LATEST_BEGINS_AT_THE_END, place + " is not in " + visit);
        }
      }
    }
  }

  /** With only HTTP's workers, and no reply lost, workers see each delivery that is counted. */
  private void checkNoDeliveryIsWasted(JobStory story) {
    Saved job = saved.get(story.job());
    if (job == null || !story.group().equals(QueueWorkload.ONLY_HTTP)) {
      return;
    }
    List<Delivery> during =
        story.deliveries().stream()
            .filter(one -> isDuringSlowDisk(job.sentNanos(), one.gotNanos()))
            .toList();
    verdict.count("deliveries beside a slow disk", during.size());
    if (during.stream().anyMatch(one -> one.count() > during.size())) {
      verdict.breach(QueuePromise.SLOW_DISK_COSTS_NOTHING, "a delivery is used up: " + story);
    }
  }

  private boolean isDuringSlowDisk(long fromNanos, long untilNanos) {
    return record.slowDisks.stream()
        .anyMatch(span -> span.fromNanos() <= fromNanos && untilNanos <= span.untilNanos());
  }

  private static boolean mayHave(JobStory story, Verb verb) {
    return story.acks().stream().anyMatch(ack -> ack.mayBeDone() && ack.verb() == verb);
  }

  private boolean mayBeUndone(Ack ack) {
    return record.mayHaveLost(JOBS, ack.delivery().place(), ack.sentNanos(), ack.answeredNanos());
  }

  /** Whether the job was published or worked on in the time that a stream may have lost. */
  private boolean isShaken(JobStory story, String stream) {
    Saved job = saved.get(story.job());
    return (story.deliveries().isEmpty()
            && !story.letters().isEmpty()
            && job != null
            && record.mayHaveLost(stream, job.sentNanos(), job.answeredNanos()))
        || story.deliveries().stream()
            .anyMatch(
                one ->
                    record.mayHaveLost(
                        stream, one.place(), one.askedNanos(), one.gotNanos() + LOCK_NANOS))
        || story.acks().stream()
            .filter(Ack::mayBeDone)
            .anyMatch(
                one ->
                    record.mayHaveLost(
                        stream, one.delivery().place(), one.sentNanos(), one.answeredNanos()));
  }

  private void breachUnless(boolean mayBeLost, QueuePromise promise, String evidence) {
    if (mayBeLost) {
      verdict.excuse("undone by a recovery or a restore: " + promise);
    } else {
      verdict.breach(promise, evidence);
    }
  }
}
