package dev.keelson.queue.host;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a door's node knows of one queue, and the polls that wait for it. However many they are, one
 * watch waits at the leader, and only as many wake as there are jobs for.
 */
final class JobLane {
  interface Prober {
    void onProbed(JobLane lane, QueueReply reply);
  }

  private static final long WATCH_NANOS = Nanos.seconds(5);
  private static final long TIMEOUT_NANOS = Nanos.seconds(2);
  private static final long PATIENCE_NANOS = Nanos.seconds(1);

  /** Longer than a leader waits for a commit, since jobs in a reply that nobody takes are lost. */
  private static final long LOCK_TIMEOUT_NANOS = Nanos.seconds(35);

  private static final long MAX_PAUSE_NANOS = Nanos.millis(250);
  private static final QueueOutcome.Refused NO_LEADER = new QueueOutcome.Refused(Reason.NO_LEADER);
  private static final QueueOutcome.Refused UNREADABLE =
      new QueueOutcome.Refused(Reason.UNREADABLE);

  final String group;
  final long partitionId;

  private final Loop loop;
  private final QueueCalls calls;
  private final Consumer<JobLane> onAnswer;
  private final SequencedSet<Runnable> parked = new LinkedHashSet<>();

  /** Those whom the probe that is under way will answer, or null if there is none. */
  private @Nullable Set<Prober> probers;

  /** Those who came after that probe was sent, and so need a newer answer. */
  private Set<Prober> nextProbers = new LinkedHashSet<>();

  /** The leader's last count, less what has been asked for since. It is only a hint. */
  private long waiting;

  private long claimed;
  private boolean isWatched;
  private boolean isUnsure = true;

  /** Only a lock finds that out, so it holds until the next one, or until no job waits. */
  private boolean isUnreadable;

  private long pauseNanos;
  private QueueOutcome.@Nullable Refused refusal;

  /** When a poll last asked for jobs here. The lane that has waited longest goes first. */
  long askedAtTurn;

  /** By this, a partition that a take names twice counts once. */
  long listedAtTurn;

  /** How many polls have a seat here. */
  int polls;

  long usedAtNanos;

  /** {@code onAnswer} runs whenever a watch or a probe has ended. */
  JobLane(Loop loop, QueueCalls calls, String group, long partitionId, Consumer<JobLane> onAnswer) {
    this.onAnswer = onAnswer;
    this.loop = loop;
    this.calls = calls;
    this.group = group;
    this.partitionId = partitionId;
  }

  long waiting() {
    return waiting;
  }

  /** Whether nothing is known of the queue, not even that it exists. */
  boolean isUnsure() {
    return isUnsure;
  }

  /** Why the last request failed, if it did. */
  QueueOutcome.@Nullable Refused refusal() {
    return refusal;
  }

  /** Why a poll may have got none of this lane's jobs, if there is a reason. */
  QueueOutcome.@Nullable Refused obstacle() {
    return refusal == null && isUnreadable ? UNREADABLE : refusal;
  }

  boolean isUnused() {
    return polls == 0 && !isWatched && probers == null;
  }

  private boolean hasParked() {
    return !parked.isEmpty();
  }

  /** Runs the poll when there is news for it, which must make it {@link #unpark}. */
  void park(Runnable poll) {
    parked.add(poll);
    watch();
  }

  void unpark(Runnable poll) {
    parked.remove(poll);
  }

  /** Makes sure that this lane hears of the next job. */
  void watch() {
    if (isWatched || isUnsure || waiting > 0 || claimed > 0) {
      return;
    }
    isWatched = true;
    if (pauseNanos == 0) {
      sendWatch();
    } else {
      loop.schedule(pauseNanos, this::sendWatch);
    }
  }

  private void sendWatch() {
    long waitNanos = refusal == null ? WATCH_NANOS : 0; // A refusal must not outlast its cause.
    calls.call(
        partitionId,
        _ -> new QueueRequest.Watch(group, waitNanos),
        WATCH_NANOS + TIMEOUT_NANOS,
        PATIENCE_NANOS,
        reply -> {
          isWatched = false;
          hear(reply);
          isUnsure |= waiting == 0 && claimed == 0 && refusal == null && parked.isEmpty();
          wake();
          onAnswer.accept(this);
        });
  }

  /** Asks the leader for its count now. One probe is under way at a time, which polls share. */
  void probe(Prober prober) {
    nextProbers.add(prober);
    sendProbeIfWanted();
  }

  void cancelProbe(Prober prober) {
    nextProbers.remove(prober);
    if (probers != null) {
      probers.remove(prober);
    }
  }

  private void sendProbeIfWanted() {
    if (probers != null || nextProbers.isEmpty()) {
      return;
    }
    Set<Prober> asking = nextProbers;
    probers = asking;
    nextProbers = new LinkedHashSet<>();
    calls.call(
        partitionId,
        _ -> new QueueRequest.Watch(group, 0),
        TIMEOUT_NANOS,
        PATIENCE_NANOS,
        reply -> {
          hear(reply);
          probers = null;
          asking.forEach(prober -> prober.onProbed(this, reply));
          wake();
          sendProbeIfWanted();
          onAnswer.accept(this);
        });
  }

  void lock(QueueRequest.LockJobs request, Consumer<QueueReply> done) {
    long claim = Math.min(waiting, request.maxJobs());
    waiting -= claim;
    claimed += claim;
    calls.call(
        partitionId,
        _ -> request,
        LOCK_TIMEOUT_NANOS,
        0,
        reply -> {
          claimed -= claim;
          isUnreadable = reply instanceof QueueReply.Unreadable;
          hear(reply);
          if (reply instanceof QueueReply.Offer) {
            pauseNanos = 0;
          } else if (reply instanceof QueueReply.Waiting(long jobs) && jobs > 0) {
            pause(); // The leader has jobs, and cannot send them now.
          }
          done.accept(reply);
          wake();
        });
  }

  private void hear(QueueReply reply) {
    refusal = null;
    isUnsure = false;
    switch (reply) {
      case QueueReply.Offer offer -> waiting = Math.max(0, offer.waiting() - claimed);
      case QueueReply.Waiting(long jobs) -> {
        waiting = Math.max(0, jobs - claimed);
        pauseNanos = jobs == 0 ? 0 : pauseNanos;
        isUnreadable &= jobs > 0;
      }
      case QueueReply.Unreadable() -> pause();
      case QueueReply.Ended(QueueOutcome.Refused refused) -> {
        // A missing queue may be opened at any moment, so each poll finds that out for itself.
        isUnsure = refused.reason() == Reason.NO_QUEUE;
        refusal = isUnsure ? null : refused;
        waiting = 0;
        if (!isUnsure) {
          pause();
        }
      }
      case QueueReply.NotHere _,
          QueueReply.Ended _,
          QueueReply.Described _,
          QueueReply.EndedSessions _,
          QueueReply.SavedBelow _ -> {
        refusal = NO_LEADER;
        pause();
      }
    }
  }

  private void pause() {
    waiting = 0;
    pauseNanos = Math.min(2 * pauseNanos + Nanos.millis(1), MAX_PAUSE_NANOS);
  }

  private void wake() {
    for (int left = parked.size(); left > 0 && hasParked() && (waiting > 0 || isUnsure); left--) {
      parked.getFirst().run();
    }
    if (hasParked()) {
      watch();
    }
  }
}
