package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.window.Holder;
import dev.keelson.partition.window.QueueLog.Readiness;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowEdit;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Taken;
import dev.keelson.queue.host.QueueRequest.Change;
import dev.keelson.queue.host.QueueRequest.LockJobs;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Feature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's queue in a partition that this node leads. The requests of a cycle are decided
 * together at its end, become one entry in the log, and are answered when that has committed.
 */
final class LedQueue {
  /**
   * What a partition's queues share.
   *
   * @param hasRoomFor whether a user may open one more queue here
   */
  record Shared(
      Loop loop,
      LeaderHandle leadership,
      Partitions partitions,
      Cluster cluster,
      QueueRoom room,
      DeadLetters.Desk desk,
      Sessions sessions,
      Predicate<String> hasRoomFor) {}

  /** A take waits this long for the disk or the bucket. Then its poll tries other partitions. */
  private static final long READ_WAIT_NANOS = Nanos.seconds(1);

  private static final long KEEP_READ_NANOS = Nanos.seconds(2);
  private static final long SESSION_CHECK_NANOS = Nanos.seconds(1);

  /** There are jobs, but none can be had at this moment. The asker pauses, and tries again. */
  private static final QueueReply NOT_NOW = new QueueReply.Waiting(1);

  private record Asked(
      QueueRequest request, @Nullable Outlet outlet, long sinceNanos, Consumer<QueueReply> reply) {}

  private record Answer(QueueReply ifSaved, Consumer<QueueReply> reply) {}

  private record Watcher(long untilNanos, Consumer<QueueReply> reply) {}

  private final String group;
  private final Shared shared;
  private final Loop loop;
  private final LeaderHandle leadership;
  private final WindowEditor editor;
  private final JobPicker picker;
  private final LetterReceipts receipts;
  private final DeadLetters deadLetters;
  private final Runnable decide = this::decide;
  private final LockTimes lockTimes = new LockTimes();
  private final List<Asked> inbox = new ArrayList<>();
  private final List<Watcher> watchers = new ArrayList<>();
  private final Set<Holder> endedElsewhere = new HashSet<>();
  private long askAboutSessionsAtNanos = Long.MIN_VALUE;
  private QueueSettings settings = QueueSettings.DEFAULT;
  private @Nullable Metadata settingsFrom;
  private long settingsVersion;
  private boolean isDecisionDue;
  private boolean areLocksDue;
  private boolean isClosed;
  private long takenAtNanos;
  private long slowUntilNanos = Long.MIN_VALUE;

  /** Whether the queue was opened in this leadership, and has had no worker or reset since. */
  private boolean isAsOpened;

  /** Those that an outlet has dropped, and whose locks have yet to commit. */
  private int droppedParcels;

  private long chargedBytes;
  private String chargedOwner = "";
  private long readAheadBytes;
  private long receiptBytes;

  /** When a worker last got or acknowledged a job. It may have been just before this leadership. */
  private long workedAtNanos;

  /** The timestamp of the batch at an offset that was lately the window's start. */
  private long oldestMillis = -1;

  private long oldestOffset = -1;

  LedQueue(String group, @Nullable QueueWindow window, Shared shared) {
    this.group = group;
    this.shared = shared;
    loop = shared.loop;
    leadership = shared.leadership;
    workedAtNanos = loop.nanos();
    editor = new WindowEditor(group, leadership, window);
    picker = new JobPicker(leadership.reader(), shared.room, shared.cluster, this::decideSoon);
    receipts = new LetterReceipts(shared.cluster, shared.room, editor);
    deadLetters =
        new DeadLetters(
            group,
            loop,
            leadership,
            shared.partitions,
            shared.cluster,
            shared.desk,
            receipts,
            editor,
            this::decideSoon);

    charge();
  }

  private QueueSettings settings() {
    Metadata metadata = shared.cluster.metadata();
    if (!metadata.equals(settingsFrom) || !metadata.isStillAt(settingsVersion)) {
      settingsFrom = metadata;
      settingsVersion = metadata.version();
      settings = QueueSettings.of(metadata, group);
    }
    return settings;
  }

  private QueueRules rulesFor(QueueWindow window) {
    return new QueueRules(
        editor, window, settings(), leadership, shared.cluster, leadership.queues().nowMillis());
  }

  boolean exists() {
    return editor.window() != null;
  }

  @Nullable QueueWindow window() {
    return editor.window();
  }

  boolean isSettled() {
    return inbox.isEmpty() && editor.isSettled();
  }

  boolean isUnused() {
    return !exists() && watchers.isEmpty() && isSettled();
  }

  /** Takes a {@link LockJobs} or a {@link Change}. */
  void submit(QueueRequest request, @Nullable Outlet outlet, Consumer<QueueReply> reply) {
    inbox.add(new Asked(request, outlet, loop.nanos(), reply));
    decideSoon();
  }

  private void decideSoon() {
    if (!isDecisionDue) {
      isDecisionDue = true;
      loop.atCycleEnd(decide);
    }
  }

  private void decide() {
    isDecisionDue = false;
    List<Asked> asked = List.copyOf(inbox);
    inbox.clear();
    QueueReply refusal = refusal();
    if (refusal != null) {
      asked.forEach(each -> each.reply.accept(unlessRepeated(each.request, refusal)));
      return;
    }
    tidy();
    var answers = new ArrayList<Answer>(asked.size());
    // Acknowledgments go first, since they make room, and may release jobs.
    for (Asked each : asked) {
      if (each.request instanceof Change change) {
        answers.add(new Answer(unlessRepeated(change, carryOut(change)), each.reply));
      }
    }
    for (Asked each : asked) {
      if (each.request instanceof LockJobs request) {
        lock(request, each, answers);
      }
    }
    Consumer<Boolean> answerAll =
        isSaved ->
            answers.forEach(
                each -> each.reply.accept(isSaved ? each.ifSaved : QueueReply.NOT_HERE));
    if (editor.hasChange()) {
      editor.append(answerAll);
    } else if (!answers.isEmpty()) {
      editor.confirm(answerAll);
    }
    picker.rest(loop.nanos() - takenAtNanos < KEEP_READ_NANOS);
    charge();
    deadLetters.review();
    notifyWatchers();
  }

  private @Nullable QueueReply refusal() {
    Readiness readiness = leadership.queues().readiness();
    if (isClosed || readiness == Readiness.BUSY) {
      return QueueReply.NOT_HERE;
    }
    return readiness == Readiness.DISK_FULL ? QueueReply.refused(Reason.DISK_FULL) : null;
  }

  /** A refusal says that nothing has changed, which an earlier attempt may have made untrue. */
  private static QueueReply unlessRepeated(QueueRequest request, QueueReply reply) {
    return request instanceof Change change
            && change.isRetry()
            && reply instanceof QueueReply.Ended(QueueOutcome.Refused _)
        ? new QueueReply.Ended(new QueueOutcome.Unknown())
        : reply;
  }

  private void tidy() {
    QueueWindow window = editor.window();
    if (window != null) {
      QueueRules rules = rulesFor(window);
      if (areLocksDue) {
        areLocksDue = false;
        rules.endLocks(
            lockTimes,
            holder -> shared.sessions.hasEnded(holder) || endedElsewhere.contains(holder));
        endedElsewhere.clear();
        receipts.review(window);
        if (!deadLetters.isBusy()) {
          rules.reprieve();
        }
      }
      rules.expire();
    }
    deadLetters.finishStored();
  }

  private void lock(LockJobs request, Asked asked, List<Answer> answers) {
    QueueWindow window = editor.window();
    takenAtNanos = loop.nanos();
    isAsOpened = false;
    Outlet outlet = asked.outlet;
    if (outlet != null && !hasRoomIn(outlet)) {
      asked.reply.accept(NOT_NOW);
      return;
    }
    if (window == null) {
      asked.reply.accept(QueueReply.refused(Reason.NO_QUEUE));
      return;
    }
    QueueRules rules = rulesFor(window);
    QueueReply reply = picker.pick(request, rules);
    if (reply instanceof QueueReply.Offer offer) {
      workedAtNanos = loop.nanos();
      WindowEdit.Lock lock = rules.newLock(request.holder());
      lockTimes.onSaving(lock);
      Consumer<QueueReply> answer =
          asked.reply.andThen(_ -> lockTimes.onAnswered(lock, leadership.queues().nowMillis()));
      answers.add(
          outlet == null
              ? new Answer(offer, answer)
              : answerThrough(outlet, offer, request.holder(), answer));
    } else if (reply == null && loop.nanos() - asked.sinceNanos < READ_WAIT_NANOS) {
      inbox.add(asked);
    } else {
      asked.reply.accept(reply == null ? new QueueReply.Unreadable() : reply);
    }
  }

  /** Only a quick partition displaces others' jobs, or slow ones would displace each other's. */
  private boolean hasRoomIn(Outlet outlet) {
    if (droppedParcels == 0 && loop.nanos() >= slowUntilNanos) {
      outlet.makeRoom(loop.nanos());
    }
    return droppedParcels == 0 && !outlet.isFull();
  }

  /** Only the parcel refers to the jobs' bytes. If it is dropped, they lose no delivery. */
  private Answer answerThrough(
      Outlet outlet, QueueReply.Offer offer, Holder holder, Consumer<QueueReply> reply) {
    long sinceNanos = loop.nanos();
    List<Taken.Locked> locked = offer.jobs().locked();
    Outlet.Parcel parcel = outlet.hold(offer, sinceNanos, () -> droppedParcels++);
    return new Answer(
        QueueReply.DONE,
        outcome -> {
          long tookNanos = loop.nanos() - sinceNanos;
          if (tookNanos >= Outlet.STALL_NANOS) {
            slowUntilNanos = loop.nanos() + 2 * tookNanos;
          }
          QueueReply.Offer kept = parcel.take();
          if (kept == null) {
            droppedParcels--;
            var order = new QueueRequest.Acknowledge(holder, Acknowledgment.givingBack(locked, 0));
            submit(new Change(group, loop.random().nextLong(), false, order), null, _ -> {});
          }
          reply.accept(
              outcome.equals(QueueReply.DONE)
                  ? Objects.requireNonNullElse(kept, NOT_NOW)
                  : outcome);
        });
  }

  private QueueReply carryOut(Change change) {
    // A first attempt can come after its retry. A late acknowledgment is just refused.
    boolean mayBeRepeated =
        change.isRetry() || !(change.order() instanceof QueueRequest.Acknowledge);
    Reason refusal =
        mayBeRepeated && editor.hasCarriedOut(change.id()) ? null : obey(change.order());
    if (refusal != null) {
      return QueueReply.refused(refusal);
    }
    editor.noteRequest(change.id());
    return QueueReply.DONE;
  }

  private @Nullable Reason obey(QueueRequest.Order order) {
    QueueWindow window = editor.window();
    switch (order) {
      case QueueRequest.Acknowledge(var holder, var all) -> {
        workedAtNanos = loop.nanos();
        return window == null ? Reason.NOT_HELD : rulesFor(window).acknowledge(holder, all);
      }
      case QueueRequest.ReleaseAll(var holder, boolean wereDelivered) -> {
        if (window != null) {
          rulesFor(window).releaseAll(holder, wereDelivered);
        }
      }
      case QueueRequest.Open open -> {
        String user = shared.cluster.metadata().isOn(Feature.QUEUE_OWNERS) ? open.user() : "";
        if (window == null && !shared.hasRoomFor.test(user)) {
          return Reason.NO_ROOM;
        } else if (window == null) {
          start(open, user, 0);
        } else if (open.replaces()) {
          start(open, window.owner(), window.expired());
        }
      }
      case QueueRequest.Delete(boolean isOnlyIfUnused) -> {
        if (!isOnlyIfUnused || isAsOpened) {
          editor.edit(new WindowEdit.Delete());
        }
      }
    }
    return null;
  }

  private void start(QueueRequest.Open open, String owner, long expiredBefore) {
    isAsOpened = !open.replaces();
    // An opening may come long after its start was decided. What has expired since is counted.
    long lowest = open.countsExpired() ? firstOffset() : leadership.startOffset();
    editor.edit(new WindowEdit.Start(Math.clamp(open.offset(), lowest, leadership.endOffset())));
    if (!owner.isEmpty()) {
      editor.edit(new WindowEdit.Own(owner));
    }
    if (expiredBefore > 0) {
      editor.edit(new WindowEdit.Count(0, expiredBefore));
    }
    rulesFor(Objects.requireNonNull(editor.window())).expire();
  }

  /** Lower offsets were those of earlier streams with this one's name. */
  private long firstOffset() {
    Placement placement = shared.cluster.metadata().placement(leadership.partitionId());
    return placement == null
        ? leadership.startOffset()
        : Math.min(placement.recovery().firstOffset(), leadership.startOffset());
  }

  /** Without a wait, "none" is said only after a ReadIndex. */
  void watch(long waitNanos, Consumer<QueueReply> reply) {
    isAsOpened = false;
    QueueReply news = news();
    if (news != null) {
      reply.accept(news);
    } else if (waitNanos > 0) {
      watchers.add(new Watcher(loop.nanos() + waitNanos, reply));
    } else {
      leadership.readIndex(
          leads ->
              reply.accept(
                  leads
                      ? Objects.requireNonNullElse(news(), new QueueReply.Waiting(0))
                      : QueueReply.NOT_HERE));
    }
  }

  private @Nullable QueueReply news() {
    QueueWindow window = editor.window();
    if (window == null) {
      return QueueReply.refused(Reason.NO_QUEUE);
    }
    long waiting = picker.waiting(window, settings());
    return waiting == 0 ? null : new QueueReply.Waiting(waiting);
  }

  void notifyWatchers() {
    QueueReply news = watchers.isEmpty() ? null : news();
    if (news != null) {
      watchers.forEach(each -> each.reply.accept(news));
      watchers.clear();
    }
  }

  void tick() {
    notifyWatchers();
    while (!watchers.isEmpty() && loop.nanos() >= watchers.getFirst().untilNanos) {
      watchers.removeFirst().reply.accept(new QueueReply.Waiting(0));
    }
    QueueWindow window = editor.window();
    if (window != null) {
      areLocksDue = true;
      askAboutSessions(window);
      deadLetters.review();
      charge();
    }
    if (!inbox.isEmpty()
        || editor.isInDoubt()
        || picker.sizeBytes() > 0
        || (window != null
            && (window.unfinished() > 0
                || receipts.isReviewDue(window)
                || window.startOffset() < leadership.startOffset()))) {
      decideSoon();
    }
  }

  /** A session holds jobs through another node only after a change of leader. */
  private void askAboutSessions(QueueWindow window) {
    if (window.held() == 0 || loop.nanos() < askAboutSessionsAtNanos) {
      return;
    }
    askAboutSessionsAtNanos = loop.nanos() + SESSION_CHECK_NANOS;
    rulesFor(window)
        .holdersTiedElsewhere()
        .forEach(
            (node, holders) ->
                shared.sessions.ask(
                    leadership.partitionId(), node, holders, endedElsewhere::addAll));
  }

  /** The counts, once all that they show has committed. Null if that cannot be said. */
  void describe(Consumer<@Nullable List<QueueCounts>> done) {
    findOldest(
        () -> {
          List<QueueCounts> counts = counts();
          editor.confirm(isSaved -> done.accept(isSaved ? counts : null));
        });
  }

  /** Looks up the oldest job's time, unless that is known. */
  void findOldest(Runnable done) {
    QueueWindow window = editor.window();
    long offset = window == null ? -1 : oldestOffsetOf(window);
    if (window == null || offset >= leadership.endOffset()) {
      oldestOffset = -1;
      oldestMillis = -1;
    } else if (offset != oldestOffset) {
      leadership.read(
          offset,
          0,
          result -> {
            if (result instanceof ReadResult.Batches found && !found.batches().isEmpty()) {
              oldestOffset = offset;
              oldestMillis = RecordBatches.view(found.batches().getFirst()).maxTimestamp();
            }
            done.run();
          });
      return;
    }
    done.run();
  }

  private long oldestOffsetOf(QueueWindow window) {
    return Math.max(startOf(window), leadership.startOffset());
  }

  /** While the bucket does not give the job, its index says how old the job is at least. */
  private long oldestMillisOf(QueueWindow window) {
    long offset = oldestOffsetOf(window);
    long latestMillis =
        offset == oldestOffset ? -1 : leadership.queues().latestMillisIfArchived(offset);
    return latestMillis < 0 ? oldestMillis : latestMillis;
  }

  private long startOf(QueueWindow window) {
    WindowEdit.Run restored = window.expiredJobs().firstFrom(leadership.startOffset());
    return Math.min(window.startOffset(), restored == null ? Long.MAX_VALUE : restored.first());
  }

  /** One element, or none if there is no queue. */
  List<QueueCounts> counts() {
    QueueWindow window = editor.window();
    if (window == null) {
      return List.of();
    }
    long restored =
        window.expiredJobs().allFrom(leadership.startOffset()).stream()
            .mapToLong(run -> leadership.queues().messagesBetween(run.first(), run.end()))
            .sum();
    long waiting =
        window.available()
            + restored
            + leadership.queues().messagesBetween(window.nextOffset(), leadership.endOffset());
    return List.of(
        new QueueCounts(
            group,
            leadership.partitionId(),
            leadership.epoch(),
            startOf(window),
            waiting,
            window.held(),
            window.dying(),
            window.dead(),
            window.expired(),
            waiting + window.unfinished() == 0 ? -1 : oldestMillisOf(window),
            loop.nanos() - workedAtNanos,
            window.dying() == 0 ? "" : deadLetters.obstacle(),
            window.nextOffset() - window.unfinished() - restored));
  }

  private void charge() {
    QueueWindow window = editor.window();
    long bytes = 0;
    long readBytes = 0;
    long ofReceipts = 0;
    String owner = "";
    if (window != null && !leadership.isOver() && !isClosed) {
      owner = window.owner();
      bytes = QueueRoom.bytesFor(window);
      readBytes = picker.sizeBytes();
      ofReceipts = QueueRoom.bytesForSpareReceipts(window);
    }
    shared.room.chargeReceipts(ofReceipts - receiptBytes);
    receiptBytes = ofReceipts;
    shared.room.chargeReadAhead(readBytes - readAheadBytes);
    readAheadBytes = readBytes;
    shared.room.charge(bytes - chargedBytes);
    chargedBytes = bytes;
    if (!owner.equals(chargedOwner)) {
      shared.room.countQueues(chargedOwner, -1);
      shared.room.countQueues(owner, 1);
      chargedOwner = owner;
    }
  }

  /** What has been appended is still answered when it commits. */
  void close() {
    isClosed = true;
    charge();
    watchers.forEach(each -> each.reply.accept(QueueReply.NOT_HERE));
    watchers.clear();
    decideSoon();
  }
}
