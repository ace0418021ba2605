package dev.keelson.sim.queues;

import static dev.keelson.sim.checks.Invariant.ACCEPTED_STAYS_ACCEPTED;
import static dev.keelson.sim.checks.Invariant.DELIVERIES_ARE_BOUNDED;
import static dev.keelson.sim.checks.Invariant.EVERY_JOB_ENDS;
import static dev.keelson.sim.checks.Invariant.HAND_OFF_COSTS_NO_JOB;

import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueNodes.Letter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks what one group's workers have seen of one partition. A fault is held back until the end,
 * since only then is it known whether a majority was lost.
 */
final class QueueChecker {
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Story {
    String text = "";
    int deliveries;

    /** Those that a worker ended without accepting the job. */
    int failures;

    @Nullable Job last;
    long lastAtNanos;
    long acceptedAtNanos = NEVER;
    boolean mayBeAccepted;
    boolean mayBeRejected;
    boolean isDead;
  }

  private final String name;
  private final int limit;
  private final int mostDeliveries;
  private final boolean demandsNoCost;
  private final Map<Long, Story> stories = new HashMap<>();
  private Invariant.@Nullable Violation violation;

  /** With {@code demandsNoCost}, the faults are only slow disks, hand-offs and spares. */
  QueueChecker(String name, int limit, int mostDeliveries, boolean demandsNoCost) {
    this.name = name;
    this.limit = limit;
    this.mostDeliveries = mostDeliveries;
    this.demandsNoCost = demandsNoCost;
  }

  private Story storyOf(long offset) {
    return stories.computeIfAbsent(offset, _ -> new Story());
  }

  private void require(boolean holds, Invariant invariant, long offset, String otherwise) {
    if (!holds && violation == null) {
      violation = invariant.broken("job %d of %s %s".formatted(offset, name, otherwise));
    }
  }

  /** Returns an earlier delivery of the job, if one is certain to have ended. */
  @Nullable Job onDelivered(Job job, long askedAtNanos, long nowNanos) {
    long offset = job.offset();
    Story story = storyOf(offset);
    require(
        story.deliveries == 0 || story.text.equals(job.text()),
        EVERY_JOB_ENDS,
        offset,
        "has changed");
    story.text = job.text();
    story.deliveries++;
    require(
        askedAtNanos <= story.acceptedAtNanos,
        ACCEPTED_STAYS_ACCEPTED,
        offset,
        "was delivered after it was accepted");
    require(
        story.deliveries <= mostDeliveries && job.delivery() <= limit,
        DELIVERIES_ARE_BOUNDED,
        offset,
        "was delivered " + story.deliveries + " times");
    require(
        !demandsNoCost || job.delivery() <= story.failures + 1,
        HAND_OFF_COSTS_NO_JOB,
        offset,
        "has had a delivery that no worker failed");
    Job ended = story.lastAtNanos < askedAtNanos ? story.last : null;
    story.last = job;
    story.lastAtNanos = nowNanos;
    return ended;
  }

  void onLateToken(Job job, QueueOutcome outcome) {
    require(
        !outcome.equals(QueueOutcome.DONE),
        Invariant.LATE_TOKEN_IS_REFUSED,
        job.offset(),
        "took a late token");
  }

  /** Before a worker releases the job, or as it dies. */
  void onFailing(Job job) {
    storyOf(job.offset()).failures++;
  }

  void onAcknowledged(Job job, Kind kind, QueueOutcome outcome, long nowNanos) {
    long offset = job.offset();
    Story story = storyOf(offset);
    boolean isDone = outcome.equals(QueueOutcome.DONE);
    require(isDone || !demandsNoCost, HAND_OFF_COSTS_NO_JOB, offset, "got " + outcome);
    if (kind == Kind.ACCEPT && isDone) {
      require(
          story.acceptedAtNanos == NEVER, ACCEPTED_STAYS_ACCEPTED, offset, "was accepted twice");
      story.acceptedAtNanos = nowNanos;
    }
    boolean mayCount = !(outcome instanceof QueueOutcome.Refused);
    story.mayBeAccepted |= kind == Kind.ACCEPT && mayCount;
    story.mayBeRejected |= kind == Kind.REJECT && mayCount;
  }

  /** Once nothing is left to do. Retention has deleted what was below {@code startOffset}. */
  void checkEnd(long startOffset, long endOffset, QueueCounts counts, List<Letter> letters) {
    letters.forEach(letter -> checkLetter(letter, startOffset));
    long dead = 0;
    long surelyExpired = 0;
    long perhapsExpired = 0;
    for (long offset = 0; offset < endOffset; offset++) {
      Story story = storyOf(offset);
      if (story.isDead) {
        dead++;
      } else if (!story.mayBeAccepted) {
        require(offset < startOffset, EVERY_JOB_ENDS, offset, "is neither accepted nor dead");
        surelyExpired++;
      } else if (story.acceptedAtNanos == NEVER && offset < startOffset) {
        perhapsExpired++;
      }
    }
    require(
        counts.dead() == dead
            && counts.expired() >= surelyExpired
            && counts.expired() <= surelyExpired + perhapsExpired,
        EVERY_JOB_ENDS,
        endOffset,
        "ends %d dead and %d expired jobs, with %s".formatted(dead, surelyExpired, counts));
    throwIfBroken();
  }

  private void checkLetter(Letter letter, long startOffset) {
    long offset = Long.parseLong(letter.headers().getOrDefault("offset", ""));
    Story story = storyOf(offset);
    story.isDead = true;
    require(
        story.acceptedAtNanos == NEVER, ACCEPTED_STAYS_ACCEPTED, offset, "is accepted and dead");
    boolean isExhausted = String.valueOf(limit).equals(letter.headers().get("delivery.count"));
    require(isExhausted || story.mayBeRejected, EVERY_JOB_ENDS, offset, "died early: " + letter);
    require(
        offset < startOffset || story.deliveries == 0 || letter.value().equals(story.text),
        EVERY_JOB_ENDS,
        offset,
        "has another's letter: " + letter);
    require(
        !demandsNoCost || story.mayBeRejected || story.failures == limit,
        HAND_OFF_COSTS_NO_JOB,
        offset,
        "died after " + story.failures + " failures");
  }

  void throwIfBroken() {
    if (violation != null) {
      throw violation;
    }
  }
}
