package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowEdit.Lock;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.partition.window.WindowEdit.State;
import dev.keelson.queue.Taken;
import dev.keelson.queue.host.QueueRequest.LockJobs;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the jobs for a take: first those that are to be delivered again, then those that an
 * undone retention has brought back, then new ones. An old job that cannot be read, as while the
 * bucket is away, is passed over.
 */
final class JobPicker {
  private static final long SLOW_READ_MILLIS = 200;

  /** Failed reads are tried again once none has failed for so long. */
  private static final long REREAD_MILLIS = 1_000;

  private final PartitionReader reader;
  private final QueueRoom room;
  private final Cluster cluster;

  // Two, so that a retry does not throw away what was read ahead.
  private final JobSource fresh;
  private final JobSource again;

  /** Jobs below this offset are not delivered again for now. */
  private long passedBelow;

  private long passedAtMillis;

  /** When {@link #again} began the read that is under way. */
  private long readSinceMillis;

  /**
   * For how long takes await that read. It grows while reads succeed too late for their take, since
   * what they bring may be dropped before the next one.
   */
  private long patienceMillis = SLOW_READ_MILLIS;

  private boolean wasReadPassedOver;

  /** {@code onRead} runs when a read has ended for which a take may be waiting. */
  JobPicker(PartitionReader reader, QueueRoom room, Cluster cluster, Runnable onRead) {
    this.cluster = cluster;
    this.reader = reader;
    this.room = room;
    fresh = new JobSource(reader, room, onRead);
    again = new JobSource(reader, room, onRead);
  }

  static Isolation isolationOf(QueueSettings settings) {
    return settings.readCommitted() ? Isolation.MESSAGES : Isolation.STORED;
  }

  /** How many offsets a take could get now. Some may turn out to be no jobs. */
  long waiting(QueueWindow window, QueueSettings settings) {
    long unseen = Math.max(0, reader.endOffset(isolationOf(settings)) - window.nextOffset());
    Run restored = window.expiredJobs().firstFrom(reader.startOffset());
    long needingRoom = unseen + (restored == null ? 0 : restored.count());
    return window.available() + Math.max(0, Math.min(needingRoom, roomIn(window, settings)));
  }

  private long roomIn(QueueWindow window, QueueSettings settings) {
    int most = room.isFull() ? QueueRoom.SURE_JOBS : Integer.MAX_VALUE;
    // A replica of the previous release does not join the runs of jobs that die one by one.
    long dying =
        cluster.metadata().isOn(Feature.JOINED_DYING_JOBS) ? window.dyingRuns() : window.dying();
    return Math.min(most, settings.maxLocks())
        - window.available()
        - window.held()
        - Math.max(0, dying - room.spareDyingRuns());
  }

  /** Locks jobs. Null if the first of them is being read. */
  @Nullable QueueReply pick(LockJobs request, QueueRules rules) {
    var offer = new Picked(request, rules);
    boolean isReading = false;
    long againFrom = offsetToDeliverAgainFrom(rules.nowMillis());
    for (Run next;
        !offer.isFull()
            && (next = nextRun(Math.max(againFrom, offer.endOffset), rules)) != null; ) {
      if (next.deliveries() >= rules.settings().deliveryLimit()) {
        rules.putBack(next, next.deliveries(), next.excused()); // The limit has been lowered.
        continue;
      }
      JobSource source = next.first() < rules.window().nextOffset() ? again : fresh;
      JobBatch batch = source.batchFrom(next.first(), isolationOf(rules.settings()));
      if (batch == null) {
        isReading = source.isReading();
        break;
      }
      patienceMillis = source.equals(again) ? SLOW_READ_MILLIS : patienceMillis;
      long job = batch.firstJobFrom(next.first());
      if (job > next.first()) {
        rules.editor().edit(Run.finished(next.first(), Math.min(job, next.end())));
      } else if (!offer.add(next, batch)) {
        break;
      }
    }
    fresh.dropBelow(rules.window().nextOffset());
    long waiting = waiting(rules.window(), rules.settings());
    if (offer.count == 0) {
      QueueReply none = waiting == 0 ? new QueueReply.Waiting(0) : new QueueReply.Unreadable();
      return isReading ? null : none;
    }
    offer.endBatch();
    var jobs =
        new Taken.Jobs(
            reader.partitionId(), offer.batches, offer.locked, rules.settings().lockMillis());
    return new QueueReply.Offer(jobs, waiting, offer.isAlone);
  }

  private long offsetToDeliverAgainFrom(long nowMillis) {
    if (again.isReading()) {
      wasReadPassedOver = nowMillis - readSinceMillis >= patienceMillis;
      return wasReadPassedOver ? Long.MAX_VALUE : passedBelow;
    }
    readSinceMillis = nowMillis;
    patienceMillis *= wasReadPassedOver ? 4 : 1;
    wasReadPassedOver = false;
    long failedOffset = again.takeFailedOffset();
    if (failedOffset >= 0) {
      patienceMillis = SLOW_READ_MILLIS;
      passedBelow = failedOffset + 1;
      passedAtMillis = nowMillis;
    } else if (nowMillis - passedAtMillis >= REREAD_MILLIS) {
      passedBelow = 0;
    }
    return passedBelow;
  }

  private @Nullable Run nextRun(long fromOffset, QueueRules rules) {
    QueueWindow window = rules.window();
    Run available = window.firstAvailable(fromOffset);
    if (available != null || roomIn(window, rules.settings()) <= 0) {
      return available;
    }
    Run restored = window.expiredJobs().firstFrom(reader.startOffset());
    while (restored != null && restored.first() < fromOffset) {
      restored = window.expiredJobs().firstFrom(restored.end());
    }
    long end = reader.endOffset(isolationOf(rules.settings()));
    return restored == null && window.nextOffset() < end
        ? new Run(window.nextOffset(), end, State.AVAILABLE, 0, 0, null)
        : restored;
  }

  /** Ends a cycle. What was read ahead is kept only if {@code isBusy}, and there is room. */
  void rest(boolean isBusy) {
    for (JobSource source : List.of(fresh, again)) {
      source.forgetFailure();
      if (!isBusy || !room.mayReadAhead()) {
        source.clear();
      }
    }
  }

  long sizeBytes() {
    return fresh.sizeBytes() + again.sizeBytes();
  }

  /** What one take has got so far. */
  private final class Picked {
    private final LockJobs request;
    private final QueueRules rules;
    private final Lock lock;
    private final List<ByteBuffer> batches = new ArrayList<>();
    private final List<Taken.Locked> locked = new ArrayList<>();

    /** The batch of the latest jobs, which is not yet among the batches, and its first job. */
    private @Nullable JobBatch lastBatch;

    private long firstInBatch;
    private long endOffset;
    private long bytes;
    private long count;
    private int maxJobs;
    private boolean isAlone;

    Picked(LockJobs request, QueueRules rules) {
      this.request = request;
      this.rules = rules;
      lock = rules.newLock(request.holder());
      maxJobs = request.maxJobs();
    }

    boolean isFull() {
      return count >= maxJobs;
    }

    void endBatch() {
      if (lastBatch != null) {
        batches.add(lastBatch.between(firstInBatch, endOffset));
      }
    }

    /** Locks the run's first jobs, which are in this batch. False if none fits. */
    boolean add(Run run, JobBatch batch) {
      maxJobs = Math.min(maxJobs, rules.mostJobsBeside(run, request.maxJobs()));
      boolean isNewBatch = lastBatch == null || batch.endOffset != lastBatch.endOffset;
      if (isFull()
          || (isNewBatch && count > 0 && bytes + batch.bytes.remaining() > request.maxBytes())) {
        return false;
      }
      if (isNewBatch) {
        endBatch();
        lastBatch = batch;
        firstInBatch = run.first();
        bytes += batch.bytes.remaining();
      }
      boolean fills = request.fillsBatch() && maxJobs == request.maxJobs() && run.deliveries() == 0;
      long most = Math.min(run.count(), fills ? Long.MAX_VALUE : maxJobs - count);
      if (rules.window().runAt(run.first()) == null) {
        most = Math.min(most, Math.max(1, roomIn(rules.window(), rules.settings())));
      }
      endOffset = batch.endOfJobsFrom(run.first(), run.first() + most);
      count += endOffset - run.first();
      isAlone = rules.isLastChance(run);
      int delivery = run.deliveries() + 1;
      rules
          .editor()
          .edit(new Run(run.first(), endOffset, State.HELD, delivery, run.excused(), lock));
      boolean continues =
          !locked.isEmpty()
              && locked.getLast().lastOffset() + 1 == run.first()
              && locked.getLast().delivery() == delivery;
      long first = continues ? locked.removeLast().firstOffset() : run.first();
      locked.add(new Taken.Locked(first, endOffset - 1, delivery));
      return true;
    }
  }
}
