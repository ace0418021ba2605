package dev.keelson.queue.host;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Take} under way. It asks for jobs only where a lane says that there are some, and
 * otherwise waits in the lanes. Jobs that it gets and cannot pass on, it gives back.
 */
final class JobPoll implements Runnable, JobLane.Prober {
  /** A partition that has not answered by then holds up neither the others nor their jobs. */
  private static final long OVERDUE_NANOS = Nanos.millis(200);

  /** For how long after its wait an empty poll still awaits the answers that are on their way. */
  private static final long GRACE_NANOS = Nanos.seconds(3);

  private static final int MAX_BYTES_OF_PARTITION = 1 << 20;

  /** While they are answered in time. So a poll that is cancelled leaves little work behind. */
  private static final int PROBES_AT_ONCE = 32;

  private final Loop loop;
  private final QueueCalls calls;
  private final JobLanes allLanes;
  private final Take take;
  private final Consumer<Taken> done;
  private final List<Taken.Jobs> jobs = new ArrayList<>(1);
  private final Map<Long, QueueOutcome.Refused> refusals = new TreeMap<>();

  /** The lanes with a request of this poll under way, or whose jobs it has. */
  private final Set<JobLane> taken = new HashSet<>();

  /** Those that have been tried since the wait ended. */
  private final Set<JobLane> tried = new HashSet<>();

  /** The lanes whose probes are counted, and have yet to be sent. */
  private final ArrayDeque<JobLane> toProbe = new ArrayDeque<>();

  private List<JobLane> lanes = List.of();
  private Loop.@Nullable Timer waitTimer;
  private Loop.@Nullable Timer overdueTimer;
  private int count;
  private long bytes;
  private int locks;
  private int probes;
  private int undoings;
  private boolean isOverdue;
  private boolean isTimeUp;
  private boolean isStopped;
  private boolean hasProbedAll;
  private boolean hasLoneJob;
  private boolean isParked;
  private boolean isOver;

  JobPoll(Loop loop, QueueCalls calls, JobLanes allLanes, Take take, Consumer<Taken> done) {
    this.allLanes = allLanes;
    this.loop = loop;
    this.calls = calls;
    this.take = take;
    this.done = done;
  }

  void start(List<Long> partitionIds) {
    List<JobLane> joined = allLanes.join(take.group(), partitionIds);
    if (joined == null) {
      var refusal = new QueueOutcome.Refused(Reason.TOO_MANY_TAKES);
      partitionIds.forEach(id -> refusals.put(id, refusal));
      answer();
      return;
    }
    lanes = joined;
    if (take.waitNanos() > 0) {
      waitTimer = loop.schedule(take.waitNanos(), this::onTimeUp);
      run();
    } else {
      onTimeUp();
    }
  }

  private void onTimeUp() {
    isTimeUp = true;
    cancel(waitTimer);
    waitTimer = loop.schedule(GRACE_NANOS, this::answer);
    run();
  }

  /** See {@link dev.keelson.queue.Queues.Poll#finish}. */
  void finish() {
    if (!isOver && !isStopped) {
      isStopped = true;
      onTimeUp();
    }
  }

  @Override
  public void run() {
    unpark();
    if (isOver) {
      return;
    }
    if (locks == 0 || (isOverdue && count == 0)) {
      ask();
    }
    if (!isOverdue && (locks > 0 || (probes > 0 && count > 0 && take.waitNanos() == 0))) {
      return;
    }
    boolean isAllAnswered = locks == 0 && probes == 0 && undoings == 0;
    if (count > 0 || (isAllAnswered && (isTimeUp || !refusals.isEmpty()))) {
      answer();
    } else {
      isParked = true;
      // News of any other lane comes as the answer to this poll's own request.
      lanes.stream().filter(this::isOpen).forEach(lane -> lane.park(this));
    }
  }

  private boolean isOpen(JobLane lane) {
    return !taken.contains(lane) && !refusals.containsKey(lane.partitionId);
  }

  private void unpark() {
    if (isParked) {
      isParked = false;
      lanes.forEach(lane -> lane.unpark(this));
    }
  }

  /** Shares what is still wanted among the lanes that have jobs. */
  private void ask() {
    if (isStopped
        || hasLoneJob
        || count >= take.maxJobs()
        || (count > 0 && bytes >= take.maxBytes())) {
      return;
    }
    var ready = new ArrayList<JobLane>();
    for (JobLane lane : lanes) {
      if (!isOpen(lane)) {
        continue;
      }
      if (lane.isUnsure() && !tried.contains(lane)) {
        probe(lane);
      } else if (lane.waiting() == 0) {
        lane.watch();
      } else if (!tried.contains(lane)) {
        ready.add(lane);
      }
    }
    ready.sort(Comparator.comparingLong(lane -> lane.askedAtTurn));
    int needed = 0;
    for (long sum = count; needed < ready.size() && sum < take.maxJobs(); needed++) {
      sum += ready.get(needed).waiting();
    }
    int wanted = take.maxJobs() - count;
    for (int i = 0; i < needed; i++) {
      int share = i == needed - 1 ? wanted : (int) ready.get(i).waiting();
      wanted -= share;
      lock(ready.get(i), share, (take.maxBytes() - bytes) / needed);
    }
    if (needed == 0 && take.waitNanos() == 0 && !hasProbedAll) {
      hasProbedAll = true;
      // With jobs in hand, a partition that has just failed is not worth the delay.
      lanes.stream()
          .filter(lane -> isOpen(lane) && (count == 0 || lane.refusal() == null))
          .forEach(this::probe);
    }
  }

  private void probe(JobLane lane) {
    probes++;
    taken.add(lane);
    toProbe.add(lane);
    sendProbes();
  }

  private void sendProbes() {
    while (!toProbe.isEmpty() && probes - toProbe.size() < PROBES_AT_ONCE) {
      awaitAnswers();
      toProbe.remove().probe(this);
    }
  }

  @Override
  public void onProbed(JobLane lane, QueueReply reply) {
    if (isOver) {
      return;
    }
    probes--;
    taken.remove(lane);
    noteIfMissing(lane, reply);
    sendProbes();
    // A run goes through all the lanes, so one for each answer would take quadratic time.
    if (probes == 0 || isOverdue || lane.waiting() > 0) {
      run();
    }
  }

  private void lock(JobLane lane, int maxJobs, long maxBytes) {
    locks++;
    taken.add(lane);
    if (isTimeUp) {
      tried.add(lane);
    }
    lane.askedAtTurn = allLanes.nextTurn();
    long askedAtNanos = loop.nanos();
    awaitAnswers();
    lane.lock(
        new QueueRequest.LockJobs(
            take.group(),
            take.holder(),
            maxJobs,
            take.fillsBatch(),
            Math.clamp(maxBytes, 0, MAX_BYTES_OF_PARTITION)),
        reply -> {
          locks--;
          if (reply instanceof QueueReply.Offer offer
              && loop.nanos() - askedAtNanos >= Nanos.millis(offer.jobs().lockMillis())) {
            giveBack(offer.jobs()); // Their locks may have ended on the way.
            taken.remove(lane);
          } else if (reply instanceof QueueReply.Offer offer) {
            keepOrGiveBack(lane, offer);
          } else if (reply.equals(QueueReply.NOT_HERE) && take.holder().node() == Holder.ANY_NODE) {
            undoLostLock(lane);
          } else {
            taken.remove(lane);
            noteIfMissing(lane, reply);
          }
          run();
        });
  }

  private void awaitAnswers() {
    isOverdue = false;
    cancel(overdueTimer);
    overdueTimer =
        loop.schedule(
            OVERDUE_NANOS,
            () -> {
              if (toProbe.isEmpty()) {
                isOverdue = true;
              } else {
                toProbe.forEach(lane -> lane.probe(this));
                toProbe.clear();
                awaitAnswers();
              }
              run();
            });
  }

  private void noteIfMissing(JobLane lane, QueueReply reply) {
    if (reply instanceof QueueReply.Ended(QueueOutcome.Refused refused)
        && refused.reason() == Reason.NO_QUEUE) {
      refusals.put(lane.partitionId, refused);
    }
  }

  private void keepOrGiveBack(JobLane lane, QueueReply.Offer offer) {
    int more = offer.jobs().count();
    boolean fits = take.fillsBatch() || count + more <= take.maxJobs();
    if (isOver || (count > 0 && (hasLoneJob || offer.isAlone() || !fits))) {
      lane.askedAtTurn = 0; // It goes first next time, so that a lone job does not starve.
      giveBack(offer.jobs());
      return;
    }
    jobs.add(offer.jobs());
    count += more;
    hasLoneJob = offer.isAlone();
    bytes += offer.jobs().sizeBytes();
  }

  /**
   * The leader may have locked jobs, and its answer been lost. A holder that is tied to no node is
   * this take's alone, so all its locks in the partition can be undone. An empty poll waits for
   * that, since its door may take again.
   */
  private void undoLostLock(JobLane lane) {
    undoings++;
    calls.change(
        take.group(),
        lane.partitionId,
        new QueueRequest.ReleaseAll(take.holder(), false),
        outcome -> {
          undoings--;
          if (outcome.equals(QueueOutcome.DONE)) {
            taken.remove(lane);
          }
          run();
        });
  }

  /** Any loop may call. */
  void giveBack(Taken.Jobs unseen) {
    List<Acknowledgment> all = Acknowledgment.givingBack(unseen.locked(), 0);
    calls.change(
        take.group(),
        unseen.partitionId(),
        new QueueRequest.Acknowledge(take.holder(), all),
        _ -> {});
  }

  /** Answers with what it has, whatever is still on its way. */
  void answer() {
    if (isOver) {
      return;
    }
    isOver = true;
    unpark();
    cancel(waitTimer);
    cancel(overdueTimer);
    var all = new TreeMap<>(refusals);
    for (JobLane lane : lanes) {
      QueueOutcome.Refused refusal = lane.obstacle();
      if (refusal != null
          && jobs.stream().noneMatch(got -> got.partitionId() == lane.partitionId)) {
        all.putIfAbsent(lane.partitionId, refusal);
      }
    }
    if (probes > 0) {
      lanes.forEach(lane -> lane.cancelProbe(this));
    }
    allLanes.leave(lanes);
    // A lock that is still under way keeps this poll alive.
    lanes = List.of();
    toProbe.clear();
    done.accept(new Taken(List.copyOf(jobs), all));
  }

  private static void cancel(Loop.@Nullable Timer timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
