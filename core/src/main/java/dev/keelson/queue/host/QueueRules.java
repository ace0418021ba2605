package dev.keelson.queue.host;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.window.Holder;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowEdit;
import dev.keelson.partition.window.WindowEdit.Lock;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.partition.window.WindowEdit.State;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How a job's lock begins and ends. One of these serves for one cycle of a leader. */
record QueueRules(
    WindowEditor editor,
    QueueWindow window,
    QueueSettings settings,
    LeaderHandle leadership,
    Cluster cluster,
    long nowMillis) {

  Lock newLock(Holder holder) {
    return new Lock(holder, leadership.epoch(), settings.lockMillis(), nowMillis);
  }

  /** Returns why nothing was done, or null if all was. */
  @Nullable Reason acknowledge(Holder holder, List<Acknowledgment> all) {
    Reason objection = objectionTo(holder, all);
    if (objection == null) {
      for (Acknowledgment each : all) {
        for (long at = each.firstOffset(); at <= each.lastOffset(); ) {
          Run run = Objects.requireNonNull(window.runAt(at));
          Run part = run.between(at, Math.min(run.end(), each.lastOffset() + 1));
          acknowledge(part, holder, each.kind());
          at = part.end();
        }
      }
    }
    return objection;
  }

  private @Nullable Reason objectionTo(Holder holder, List<Acknowledgment> all) {
    long lastOffset = -1;
    for (Acknowledgment each : all) {
      if (each.firstOffset() <= lastOffset || each.lastOffset() < each.firstOffset()) {
        return Reason.MALFORMED;
      } else if (each.kind() == Acknowledgment.Kind.RENEW && !settings.renews()) {
        return Reason.RENEWAL_IS_OFF;
      }
      lastOffset = each.lastOffset();
      for (long at = each.firstOffset(); at <= lastOffset; ) {
        Run run = window.runAt(at);
        if (run == null || !run.isHeldBy(holder)) {
          return Reason.NOT_HELD;
        }
        at = run.end();
      }
    }
    return null;
  }

  private void acknowledge(Run run, Holder holder, Acknowledgment.Kind kind) {
    switch (kind) {
      case GAP, ACCEPT -> editor.edit(Run.finished(run.first(), run.end()));
      case RELEASE -> putBack(run, run.deliveries(), run.excused());
      case REJECT -> editor.edit(unlocked(run, State.REJECTED, run.deliveries(), run.excused()));
      case RENEW -> editor.edit(run.under(newLock(holder)));
      case GIVE_BACK -> putBack(run, run.deliveries() - 1, run.excused());
    }
  }

  void releaseAll(Holder holder, boolean wereDelivered) {
    for (Run run : window.runsThat(each -> each.isHeldBy(holder))) {
      if (wereDelivered) {
        abandon(run);
      } else {
        acknowledge(run, holder, Acknowledgment.Kind.GIVE_BACK);
      }
    }
  }

  /**
   * Ends the locks whose time is up, or whose holders have ended, as by their only node's death.
   */
  void endLocks(LockTimes times, Predicate<Holder> hasEnded) {
    if (window.held() > 0) {
      window.runsThat(run -> isLockOver(run, times, hasEnded)).forEach(this::abandon);
    }
    times.forgetThoseUp(nowMillis);
  }

  /** By their nodes. */
  Map<Integer, List<Holder>> holdersTiedElsewhere() {
    return window.runsThat(run -> run.lock() != null).stream()
        .map(run -> Objects.requireNonNull(run.lock()).holder())
        .filter(this::isTiedElsewhere)
        .distinct()
        .collect(groupingBy(Holder::node, TreeMap::new, toList()));
  }

  private boolean isLockOver(Run run, LockTimes times, Predicate<Holder> hasEnded) {
    Lock lock = run.lock();
    return lock != null
        && (times.isUp(lock, nowMillis)
            || hasEnded.test(lock.holder())
            || (isTiedElsewhere(lock.holder()) && !cluster.isUp(lock.holder().node())));
  }

  private boolean isTiedElsewhere(Holder holder) {
    return holder.node() != Holder.ANY_NODE && holder.node() != cluster.self();
  }

  /**
   * The worker has not answered. A Kafka client drops its acknowledgments when it hears of a new
   * leader, and that is not the job's fault. But excuses are limited too, so that a job that kills
   * its workers dies whatever the leaders do.
   */
  private void abandon(Run run) {
    Lock lock = Objects.requireNonNull(run.lock());
    boolean hasNewLeader =
        isTiedElsewhere(lock.holder())
            || (lock.holder().node() != Holder.ANY_NODE && lock.epoch() != leadership.epoch());
    int excuse = hasNewLeader && run.excused() < settings.deliveryLimit() ? 1 : 0;
    putBack(run, run.deliveries() - excuse, run.excused() + excuse);
  }

  void putBack(Run run, int deliveries, int excused) {
    State state = deliveries < settings.deliveryLimit() ? State.AVAILABLE : State.EXHAUSTED;
    editor.edit(unlocked(run, state, deliveries, excused));
  }

  /** Jobs that still lack their letters get the deliveries by which the limit has been raised. */
  void reprieve() {
    if (window.dying() > 0) {
      window
          .runsThat(run -> isReprieved(run, settings))
          .forEach(run -> putBack(run, run.deliveries(), run.excused()));
    }
  }

  static boolean isReprieved(Run run, QueueSettings settings) {
    return run.state() == State.EXHAUSTED && run.deliveries() < settings.deliveryLimit();
  }

  private static Run unlocked(Run run, State state, int deliveries, int excused) {
    return new Run(run.first(), run.end(), state, deliveries, excused, null);
  }

  /** Counts the jobs that retention has deleted. Those that are held can still be finished. */
  void expire() {
    long start = leadership.startOffset();
    if (window.startOffset() >= start) {
      return;
    }
    long expired = 0;
    for (Run run : window.runsThat(each -> each.state() == State.AVAILABLE)) {
      if (run.first() < start) {
        Run gone = run.between(run.first(), Math.min(run.end(), start));
        expired += gone.count();
        expire(gone);
      }
    }
    if (window.nextOffset() < start) {
      expired += leadership.queues().messagesBetween(window.nextOffset(), start);
      expire(new Run(window.nextOffset(), start, State.AVAILABLE, 0, 0, null));
    }
    if (expired > 0) {
      editor.edit(new WindowEdit.Count(0, expired));
    }
  }

  private void expire(Run jobs) {
    long lowest = leadership.queues().lowestStartOffset();
    editor.edit(
        jobs.end() > lowest && cluster.metadata().isOn(Feature.RESTORED_JOBS)
            ? new WindowEdit.Expire(jobs, lowest)
            : Run.finished(jobs.first(), jobs.end()));
  }

  /**
   * How many jobs may go out together with one that has failed so often. From half the limit on,
   * each failure halves that, and a last delivery is alone. So a job that kills its workers takes
   * no other with it.
   */
  int mostJobsBeside(Run run, int maxJobs) {
    int suspectFrom = Math.max(2, Math.ceilDiv(settings.deliveryLimit(), 2));
    if (isLastChance(run)) {
      return 1;
    }
    return Math.max(1, maxJobs >> Math.max(0, run.deliveries() - suspectFrom + 1));
  }

  boolean isLastChance(Run run) {
    return run.deliveries() > 0 && run.deliveries() == settings.deliveryLimit() - 1;
  }
}
