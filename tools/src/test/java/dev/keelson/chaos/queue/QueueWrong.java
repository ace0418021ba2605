package dev.keelson.chaos.queue;

import static dev.keelson.chaos.queue.QueueWorkload.DELIVERY_LIMIT;

import dev.keelson.chaos.SlowDisk;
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
import dev.keelson.chaos.queue.QueueRecord.Verb;
import dev.keelson.chaos.queue.QueueRecord.Visit;
import java.util.Map;
import java.util.Set;

/** Wrongs to plant in a sound record. Each rewrites the story of a job that was simply accepted. */
enum QueueWrong {
  JOB_LEAVES_THE_STREAM(QueuePromise.SAVED_JOB_STAYS),
  JOB_FROM_ANOTHER_OFFSET(QueuePromise.JOB_IS_GENUINE),
  ABORTED_JOB_IS_GIVEN(QueuePromise.JOB_IS_GENUINE),
  JOB_IS_SKIPPED(QueuePromise.EVERY_JOB_ENDS),
  RELEASED_JOB_NEVER_RETURNS(QueuePromise.EVERY_JOB_ENDS),
  DEAD_LETTER_IS_LOST(QueuePromise.EVERY_JOB_ENDS),
  WRONG_TOKEN_ENDS_THE_JOB(QueuePromise.EVERY_JOB_ENDS),
  GIVEN_AFTER_ACCEPTANCE(QueuePromise.ENDED_STAYS_ENDED),
  FETCHED_AHEAD_AFTER_ACCEPTANCE(QueuePromise.ENDED_STAYS_ENDED),
  ACCEPTED_TWICE(QueuePromise.ENDED_STAYS_ENDED),
  HTTP_DELIVERY_IS_NOT_COUNTED(QueuePromise.DELIVERIES_ARE_BOUNDED),
  KAFKA_DELIVERIES_HAVE_NO_END(QueuePromise.DELIVERIES_ARE_BOUNDED),
  ACCEPTED_JOB_DIES(QueuePromise.LETTER_IS_TRUE),
  JOB_DIES_EARLY(QueuePromise.LETTER_IS_TRUE),
  LETTER_INVENTS_A_REJECTION(QueuePromise.LETTER_IS_TRUE),
  LOCK_ENDS_EARLY(QueuePromise.LOCK_IS_EXCLUSIVE),
  RENEWAL_IS_FORGOTTEN(QueuePromise.LOCK_IS_EXCLUSIVE),
  HELD_TOKEN_IS_REFUSED(QueuePromise.HELD_TOKEN_WORKS),
  WRONG_TOKEN_WORKS(QueuePromise.BAD_TOKEN_IS_REFUSED),
  LATE_TOKEN_WORKS(QueuePromise.BAD_TOKEN_IS_REFUSED),
  USED_TOKEN_WORKS(QueuePromise.BAD_TOKEN_IS_REFUSED),
  NEW_GROUP_SKIPS_A_JOB(QueuePromise.LATEST_BEGINS_AT_THE_END),
  NEW_GROUP_GETS_AN_OLD_JOB(QueuePromise.LATEST_BEGINS_AT_THE_END),
  SLOW_DISK_FAILS_A_CALL(QueuePromise.SLOW_DISK_COSTS_NOTHING),
  SLOW_DISK_USES_UP_A_DELIVERY(QueuePromise.SLOW_DISK_COSTS_NOTHING),
  JOB_IS_COUNTED_AS_EXPIRED(QueuePromise.COUNTS_ARE_TRUE);

  private static final long LOCK = QueueWorkload.LOCK.toNanos();

  final QueuePromise breaks;

  QueueWrong(QueuePromise breaks) {
    this.breaks = breaks;
  }

  /** Returns a copy of the record, which is unchanged if it has no job to rewrite. */
  QueueRecord plantedIn(QueueRecord sound) {
    QueueRecord record = sound.copy();
    record.stories().stream()
        .filter(story -> isPlain(story, record))
        .findFirst()
        .ifPresent(story -> plant(new Forgery(record, story.acks().getFirst())));
    return record;
  }

  private static boolean isPlain(JobStory story, QueueRecord record) {
    if (story.deliveries().size() != 1 || story.acks().size() != 1) {
      return false;
    }
    Ack only = story.acks().getFirst();
    long fromNanos = only.delivery().askedNanos() - LOCK;
    return only.isDone()
        && only.verb() == Verb.ACCEPT
        && story.group().equals(QueueWorkload.ONLY_HTTP)
        && only.delivery().count() == 1
        && record.losses.stream().noneMatch(loss -> loss.covers(fromNanos, fromNanos + 5 * LOCK))
        && record.saved.stream().anyMatch(saved -> saved.job().equals(story.job()));
  }

  private void plant(Forgery job) {
    QueueRecord record = job.record;
    Delivery first = job.acceptance.delivery();
    switch (this) {
      case JOB_LEAVES_THE_STREAM -> record.stored.removeIf(one -> one.job().equals(first.job()));
      case JOB_FROM_ANOTHER_OFFSET -> job.giveAs(first.job(), new Place(0, -1));
      case ABORTED_JOB_IS_GIVEN -> job.giveAs("aborted", first.place());
      case JOB_IS_SKIPPED -> job.unaccepted().record.deliveries.remove(first);
      case RELEASED_JOB_NEVER_RETURNS -> job.unaccepted().ack(first, Verb.RELEASE, 1, Outcome.DONE);
      case DEAD_LETTER_IS_LOST -> job.unaccepted().ack(first, Verb.REJECT, 1, Outcome.DONE);
      case WRONG_TOKEN_ENDS_THE_JOB -> job.unaccepted().forge(Outcome.UNKNOWN);
      case GIVEN_AFTER_ACCEPTANCE -> job.give(Door.KAFKA, 1, 2 * LOCK, 2 * LOCK);
      case FETCHED_AHEAD_AFTER_ACCEPTANCE -> job.give(Door.KAFKA, 2, -LOCK, 2 * LOCK);
      case ACCEPTED_TWICE ->
          job.ack(job.give(Door.KAFKA, 1, -LOCK, 0), Verb.ACCEPT, 0, Outcome.DONE);
      case HTTP_DELIVERY_IS_NOT_COUNTED -> job.give(Door.HTTP, 1, -LOCK, -LOCK);
      case KAFKA_DELIVERIES_HAVE_NO_END -> {
        for (int n = 1; n <= 2 * DELIVERY_LIMIT; n++) {
          job.give(Door.KAFKA, 1, -LOCK + n, -LOCK + n);
        }
      }
      case ACCEPTED_JOB_DIES -> job.letter(DELIVERY_LIMIT, false);
      case JOB_DIES_EARLY -> job.unaccepted().letter(DELIVERY_LIMIT - 1, false);
      case LETTER_INVENTS_A_REJECTION -> job.unaccepted().letter(1, true);
      case LOCK_ENDS_EARLY -> job.unaccepted().give(Door.KAFKA, 2, 0, 1);
      case RENEWAL_IS_FORGOTTEN -> {
        job.unaccepted().ack(first, Verb.RENEW, LOCK / 2, Outcome.DONE);
        job.give(Door.HTTP, 2, LOCK, LOCK + 1);
      }
      case HELD_TOKEN_IS_REFUSED -> job.unaccepted().ack(first, Verb.ACCEPT, 1, Outcome.REFUSED);
      case WRONG_TOKEN_WORKS -> job.forge(Outcome.DONE);
      case LATE_TOKEN_WORKS -> {
        job.unaccepted().give(Door.HTTP, 2, LOCK, LOCK);
        job.ack(first, Verb.RELEASE, 2 * LOCK, Outcome.DONE);
      }
      case USED_TOKEN_WORKS -> {
        job.unaccepted().ack(first, Verb.RELEASE, 1, Outcome.DONE);
        job.ack(first, Verb.ACCEPT, 2, Outcome.DONE);
      }
      case NEW_GROUP_SKIPS_A_JOB -> job.visit(Set.of(), job.saved().sentNanos() - 1);
      case NEW_GROUP_GETS_AN_OLD_JOB ->
          job.visit(Set.of(first.job()), job.saved().answeredNanos() + 1);
      case SLOW_DISK_FAILS_A_CALL ->
          job.besideASlowDisk()
              .record
              .failures
              .add(new Failure(504, first.gotNanos(), first.gotNanos()));
      case SLOW_DISK_USES_UP_A_DELIVERY -> {
        job.besideASlowDisk().unaccepted().record.deliveries.remove(first);
        job.ack(job.give(Door.HTTP, 2, LOCK, LOCK), Verb.ACCEPT, LOCK + 1, Outcome.DONE);
      }
      case JOB_IS_COUNTED_AS_EXPIRED ->
          record.counts.replaceAll(was -> new Counts(was.group(), 0, was.dead(), 1));
    }
  }

  /** Edits of one job's story. Times are from when its worker first asked for it. */
  private record Forgery(QueueRecord record, Ack acceptance) {
    Forgery unaccepted() {
      record.acks.remove(acceptance);
      return this;
    }

    Saved saved() {
      String job = acceptance.delivery().job();
      return record.saved.stream().filter(one -> one.job().equals(job)).findAny().orElseThrow();
    }

    Forgery besideASlowDisk() {
      record.slowDisks.add(
          new SlowDisk(saved().sentNanos(), acceptance.answeredNanos() + 2 * LOCK));
      return this;
    }

    void visit(Set<String> given, long openNanos) {
      Place place = acceptance.delivery().place();
      var finishedBelow = Map.of(place.partition(), place.offset() + 1);
      record.visits.add(
          new Visit("new", given, finishedBelow, openNanos, openNanos, openNanos + 2));
    }

    Delivery give(Door door, int count, long askedNanos, long gotNanos) {
      Delivery first = acceptance.delivery();
      long zeroNanos = first.askedNanos();
      var again =
          new Delivery(
              first.group(),
              "another",
              door,
              first.job(),
              first.place(),
              count,
              zeroNanos + askedNanos,
              zeroNanos + gotNanos);
      record.deliveries.add(again);
      return again;
    }

    void giveAs(String job, Place place) {
      Delivery first = acceptance.delivery();
      long atNanos = first.askedNanos();
      record.deliveries.add(
          new Delivery(first.group(), "another", Door.KAFKA, job, place, 1, atNanos, atNanos));
    }

    void ack(Delivery delivery, Verb verb, long afterNanos, Outcome outcome) {
      long atNanos = acceptance.delivery().askedNanos() + afterNanos;
      record.acks.add(new Ack(delivery, verb, false, atNanos, atNanos, outcome));
    }

    void forge(Outcome outcome) {
      long atNanos = acceptance.delivery().gotNanos();
      record.acks.add(new Ack(acceptance.delivery(), Verb.ACCEPT, true, atNanos, atNanos, outcome));
    }

    void letter(int count, boolean wasRejected) {
      Delivery first = acceptance.delivery();
      record.letters.add(new Letter(first.group(), first.job(), first.place(), count, wasRejected));
    }
  }
}
