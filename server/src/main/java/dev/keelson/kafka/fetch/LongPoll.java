package dev.keelson.kafka.fetch;

import static dev.keelson.kafka.fetch.DiskWait.UNCLAIMED_NANOS;

import dev.keelson.kafka.budget.Alarm;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.NearReplicas;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader.Isolation;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Serves a session's fetches, one after another. A fetch visits only the cursors to which something
 * has happened, in turn, so that none is starved. A read that must wait for the disk holds up the
 * rest only as {@link DiskWait} allows, and otherwise its batches go in a later answer. A consumer
 * that replays has its next batches read while it works on the last. Batches whose partition is not
 * confirmed for this fetch are held for a later one, and take no room from the rest.
 *
 * <p>It belongs to its connection's loop. Only {@link #onChanged} is called from elsewhere.
 */
final class LongPoll {

  /** Copying and sending more at once would show in the latency of publishes. */
  static final int ANSWER_BYTES = 1 << 20;

  /**
   * The most that a response holds, when reads from disk have gathered. A smaller one leaves a
   * consumer waiting for the next, and a larger one falls out of its processor's cache.
   */
  private static final int REPLAY_ANSWER_BYTES = 2 * ANSWER_BYTES;

  /** A replay starts no further read while it has this many answers' worth staged. */
  private static final int READ_AHEAD_ANSWERS = 4;

  /** No read is begun for an unconfirmed partition while this much is held. */
  private static final int MAX_HELD_BYTES = REPLAY_ANSWER_BYTES;

  /** No fetch waits for more than this. */
  static final int MAX_MIN_BYTES = ANSWER_BYTES / 4;

  private static final int SMALL_ANSWER_BYTES = 32 << 10;
  private static final long MAX_WAIT_NANOS = Nanos.seconds(30);
  private static final long BRIEF_WAIT_NANOS = Nanos.millis(10);
  private static final long BRIEF_FOR_NANOS = Nanos.millis(100);

  /** Of more cursors than this in line for a visit, few would get theirs in one fetch. */
  private static final int MAX_CONFIRMED_AHEAD = 1_024;

  /** Beyond this many reads at one node, only cursors that have been keeping up try a small one. */
  private static final int LARGE_DISK_READS = 2;

  private static final int LARGE_READS_AHEAD = 3;
  private static final int MAX_DISK_READS = 32;

  /** A fetch in progress. {@code listed} is null if its answer need list only what has changed. */
  private record Fetch(
      Call call,
      int sessionId,
      int minBytes,
      int maxBytes,
      long startNanos,
      boolean mayOmit,
      @Nullable List<FetchCursor> listed) {}

  private final FetchContext context;
  private final String user;
  private final Loop loop;
  private final Deque<FetchCursor> toVisit = new ArrayDeque<>();

  /** During a pass, the cursors that could not use their turn, and so keep their place in line. */
  private final Deque<FetchCursor> passedOver = new ArrayDeque<>(0);

  private final ForwardedPolls forwarded;
  private final Alarm deadline;
  private final Alarm pace;
  private final Runnable serve = this::serve;
  private final Runnable answer = this::answer;
  private final Runnable makeWay = this::makeWay;
  private long briefUntilNanos;
  private final List<FetchCursor> toReport = new ArrayList<>();

  /** The cursors whose batches were in the last response, until the next fetch. */
  private final List<FetchCursor> sent = new ArrayList<>();

  /** Cursors whose partitions have grown, and whether their shards need not tell this one again. */
  private final Queue<FetchCursor> changed = new ConcurrentLinkedQueue<>();

  private volatile boolean serveDue;

  private @Nullable Fetch fetch;
  private Isolation isolation = Isolation.STORED;

  /** When the fetch stops waiting for new messages. It still waits for those that are there. */
  private long deadlineNanos;

  private long notBeforeNanos;
  private int stagedBytes;

  /** The part of that which awaits a confirmation. Each pass counts it afresh. */
  private int heldBytes;

  private final WaitingReads diskReads = new WaitingReads();
  private final FetchRounds rounds;
  private final DiskWait diskWait;
  private final NearReplicas near;

  /** Whether the last response came from the disk, for a client that had been prompt to ask. */
  private boolean replaying;

  private boolean urgent;
  private boolean hasHadTurn;
  private boolean readsOn;

  private boolean awaitsMetadata;

  LongPoll(FetchContext context, String user, ForwardedPolls forwarded) {
    this.forwarded = forwarded;
    this.user = user;
    this.context = context;
    this.loop = context.loop();
    this.deadline = new Alarm(loop, this::checkDeadline);
    this.rounds = new FetchRounds(loop);
    this.diskWait = new DiskWait(loop, context.responseBudget());
    this.near = new NearReplicas(loop, context.routing());
    this.pace = new Alarm(loop, serve);
  }

  void begin(Call call, FetchRequest request, int sessionId, @Nullable List<FetchCursor> listed) {
    long waitNanos =
        Math.min(
            Nanos.millis(request.maxWaitMillis()),
            loop.nanos() < briefUntilNanos ? BRIEF_WAIT_NANOS : MAX_WAIT_NANOS);
    fetch =
        new Fetch(
            call,
            sessionId,
            Math.min(Math.min(request.minBytes(), request.maxBytes()), MAX_MIN_BYTES),
            request.maxBytes(),
            loop.nanos(),
            listed == null || takesPartialAnswer(call, sessionId),
            listed);
    isolation = request.isolation();
    deadlineNanos = loop.nanos() + waitNanos;
    rounds.begin(context.partitions().takeTicket(), fetch.mayOmit());
    diskWait.onFetch();
    hasHadTurn = false;
    near.setClient(request.rack(), request.comparesReplicas());
    if (call.client().has(Quirk.STAYS_WITH_DEAD_FOLLOWER) && request.wanted().size() > 0) {
      call.client().noteClingsToRack(request.wanted().leaderEpoch(0) < 0 ? request.rack() : "");
    }
    sent.forEach(FetchCursor::followClient);
    sent.clear();
    call.holdLaterRequests();
    call.onInterrupt(answer);
    call.onRequestBehind(makeWay);
    serve();
  }

  /** Java 2.3 looks like kafkajs, but opens a session, and discards a partial first answer. */
  private static boolean takesPartialAnswer(Call call, int sessionId) {
    return call.shows(Quirk.TAKES_PARTIAL_FETCH) && sessionId == FetchMetadata.INVALID_SESSION_ID;
  }

  /** Serves the fetch in progress once, however many partitions change meanwhile. */
  private void wake() {
    if (!serveDue) {
      serveDue = true;
      loop.execute(serve);
    }
  }

  /** Called on the shard of the cursor's partition. */
  void onChanged(FetchCursor cursor) {
    changed.add(cursor);
    wake();
  }

  private void serve() {
    Fetch current = fetch;
    if (current == null) {
      return;
    }
    if (loop.nanos() < notBeforeNanos) {
      serveDue = true;
      pace.ringBy(notBeforeNanos);
      return;
    }
    if (!changed.isEmpty() && !hasHadTurn) {
      hasHadTurn = context.crowd().tryTurn();
      if (!hasHadTurn) {
        serveDue = true;
        context.crowd().join(serve);
        return;
      }
    }
    serveDue = false;
    readsOn = false;
    boolean wasWaiting = rounds.isWaiting();
    for (FetchCursor cursor; (cursor = changed.poll()) != null; ) {
      cursor.onChangeSeen();
      cursor.confirm();
    }
    if (wasWaiting && awaitsRounds()) {
      return;
    }
    // Rounds come before visits, since batches that had to wait for one would have to be copied.
    int left = MAX_CONFIRMED_AHEAD;
    for (var cursors = toVisit.iterator(); cursors.hasNext() && left-- > 0; ) {
      cursors.next().confirm();
    }
    confirmListed(current);
    if (awaitsRounds()) {
      return;
    }
    rounds.endWait();
    try {
      visitCursors(current);
      answerOrWait(current);
    } finally {
      keepBorrowed();
    }
  }

  /**
   * Stops waiting for new messages, for the sake of a request behind this fetch. That is how a
   * consumer checks its position with a partition's new leader. It will then want to add the
   * partition to a fetch, and by then it has sent the next, so that one must be brief too.
   */
  private void makeWay() {
    briefUntilNanos = loop.nanos() + BRIEF_FOR_NANOS;
    deadlineNanos = loop.nanos();
    diskWait.end();
    notBeforeNanos = Math.min(notBeforeNanos, deadlineNanos);
    serve();
  }

  private int roomBytes() {
    return context.responseBudget().isHalfFull() ? SMALL_ANSWER_BYTES : ANSWER_BYTES;
  }

  private void keepBorrowed() {
    if (context.borrowed().size() > 0) {
      toReport.forEach(FetchCursor::keepBorrowed);
      context.borrowed().truncate(0);
    }
  }

  private void answerOrWait(Fetch current) {
    long dueNanos =
        !diskReads.isEmpty() && readyBytes() == 0
            ? Math.max(deadlineNanos, current.startNanos() + DiskWait.USUAL_LIMIT_NANOS)
            : deadlineNanos;
    // When memory is wanted, no fetch may sit on what it has read while it waits for more.
    boolean enough =
        readyBytes()
                >= Math.min(
                    current.minBytes(), context.responseBudget().isWanted() ? 1 : roomBytes())
            && (readyBytes() > 0 || diskReads.isEmpty());
    if (awaitsRounds() || (readsOn && readyBytes() == 0)) {
      return;
    } else if (!urgent && diskWait.waits()) {
      deadline.ringBy(diskWait.untilNanos());
    } else if (urgent || enough || loop.nanos() >= dueNanos) {
      answer();
    } else {
      deadline.ringBy(
          readyBytes() == 0 ? dueNanos : Math.min(dueNanos, loop.nanos() + UNCLAIMED_NANOS));
    }
  }

  private int readyBytes() {
    return stagedBytes - heldBytes;
  }

  private void countHeld() {
    heldBytes = 0;
    for (int i = 0; i < toReport.size(); i++) {
      heldBytes += toReport.get(i).heldBytes();
    }
  }

  boolean hasRoomToHold() {
    return heldBytes < MAX_HELD_BYTES && context.responseBudget().hasRoomToSpare();
  }

  private void confirmListed(Fetch current) {
    if (current.listed() == null) {
      toReport.forEach(FetchCursor::confirm);
    } else {
      current.listed().forEach(cursor -> cursor.findAndConfirm(current.call(), current.mayOmit()));
    }
  }

  /** If so, the fetch is served again when they have ended, or have taken too long. */
  private boolean awaitsRounds() {
    boolean waits = rounds.goOnWaiting();
    if (waits) {
      deadline.ringBy(rounds.untilNanos());
    }
    return waits;
  }

  private boolean mayReadAhead() {
    return replaying && context.responseBudget().hasRoomToSpare();
  }

  private void visitCursors(Fetch current) {
    Call call = current.call();
    int passBytes = Math.clamp(current.maxBytes(), 1, roomBytes());
    boolean ahead = mayReadAhead();
    int mostBytes = ahead ? READ_AHEAD_ANSWERS * passBytes : passBytes;
    if (diskWait.hasRead() && diskWait.fillsAnswer()) {
      mostBytes = Math.max(mostBytes, Math.min(current.maxBytes(), REPLAY_ANSWER_BYTES));
    }
    countHeld();
    int roomBytes = Math.min(readyBytes() + passBytes, mostBytes);
    int largeReads = ahead ? LARGE_READS_AHEAD : LARGE_DISK_READS;
    for (int left = toVisit.size(); left > 0 && readyBytes() < roomBytes; left--) {
      if (context.responseBudget().isFull()) {
        awaitMetadata();
        break;
      }
      FetchCursor cursor = toVisit.remove();
      int reads = diskReads.isEmpty() ? 0 : diskReads.countAt(cursor.readingNode());
      if (cursor.awaitsRound() && !(cursor.mayReadAhead() && hasRoomToHold())) {
        passedOver.push(cursor);
      } else if (reads < largeReads && diskReads.hasRoomForLarge()) {
        visit(cursor, call, roomBytes - readyBytes());
      } else if (reads < MAX_DISK_READS && !cursor.isCold()) {
        visit(cursor, call, Math.min(roomBytes - readyBytes(), SMALL_ANSWER_BYTES));
      } else {
        passedOver.push(cursor);
      }
    }
    while (!passedOver.isEmpty()) {
      toVisit.addFirst(passedOver.pop());
    }
  }

  private void visit(FetchCursor cursor, Call call, int roomBytes) {
    cursor.unmarkForVisit();
    heldBytes -= cursor.heldBytes();
    cursor.visit(call, roomBytes);
    heldBytes += cursor.heldBytes();
  }

  private void answer() {
    Fetch current = fetch;
    if (current == null) {
      return;
    }
    fetch = null;
    urgent = false;
    List<FetchCursor> listed = current.listed() == null ? toReport : current.listed();
    for (int i = 0; i < toReport.size(); i++) {
      toReport.get(i).unstageIfWithdrawn(current.call());
    }
    if (near.isHere() && current.listed() != null && context.partitions().isCutOff()) {
      listed.forEach(FetchCursor::sendToLeader); // This node is about to hang up.
    }
    keepForReport(cursor -> cursor.hasAnswer() || cursor.hasStaged());
    if (current.mayOmit() && !allHaveAnswers(listed)) {
      listed = listed.stream().filter(FetchCursor::hasAnswer).toList();
    }
    boolean replays =
        chooseBatches(
            EmptyRange.Form.of(current.call()), Math.min(current.maxBytes(), REPLAY_ANSWER_BYTES));
    replaying = replays && diskWait.isPrompt();
    diskWait.onAnswer(replays);
    if (!toReport.isEmpty()) {
      // The next fetch's rounds will take up a part of the interval too.
      notBeforeNanos = loop.nanos() + Math.max(0, intervalNanos(replays) - rounds.waitedNanos());
    }
    ByteBuf frame =
        new FetchResponseWriter(context, current.call(), listed).write(current.sessionId());
    listed.forEach(FetchCursor::answered);
    keepForReport(FetchCursor::hasStaged);
    for (int i = 0; i < toReport.size(); i++) {
      revisit(toReport.get(i));
    }
    keepBorrowed();
    if (mayReadAhead()) {
      visitCursors(current);
      keepBorrowed();
    }
    reply(current.call(), frame);
    expectFetch();
  }

  /** Each answer asks, and a stream costs several times as much: see bin/keelson. */
  private static boolean allHaveAnswers(List<FetchCursor> cursors) {
    for (int i = 0; i < cursors.size(); i++) {
      if (!cursors.get(i).hasAnswer()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Chooses the batches that go in a response, oldest first, and says whether any came from the
   * disk.
   */
  private boolean chooseBatches(EmptyRange.Form form, int maxBytes) {
    long bytes = 0;
    boolean replays = false;
    for (FetchCursor cursor : toReport) {
      // The first batches go whatever their size, or a consumer could be stuck behind a large one.
      if (cursor.hasReady() && (bytes == 0 || bytes + cursor.stagedBytes() <= maxBytes)) {
        bytes += cursor.stagedBytes();
        replays |= cursor.isCold();
        cursor.send(form);
        sent.add(cursor);
      }
    }
    return replays;
  }

  /**
   * A consumer that has more waiting gains nothing from a longer interval. A large replay needs
   * none at all, since {@code ColdReadThrottle} paces it for the sake of publishes.
   */
  private long intervalNanos(boolean replays) {
    long keepingUpNanos = context.pace().intervalAfter(context.borrowed().size());
    if (replays && stagedBytes >= ANSWER_BYTES / 2) {
      return 0;
    }
    return replays || !toVisit.isEmpty() ? ResponsePace.SHORTEST_NANOS : keepingUpNanos;
  }

  private void keepForReport(Predicate<FetchCursor> stays) {
    int staying = 0;
    for (int i = 0; i < toReport.size(); i++) {
      FetchCursor cursor = toReport.get(i);
      if (stays.test(cursor)) {
        toReport.set(staying++, cursor);
      } else {
        cursor.unmarkForReport();
      }
    }
    toReport.subList(staying, toReport.size()).clear();
  }

  /** Who has signed in on the connection, or empty. */
  String user() {
    return user;
  }

  private void reply(Call call, ByteBuf frame) {
    if (context.responseBudget().mayEncode(frame.readableBytes())) {
      call.reply(frame);
    } else {
      frame.release();
      call.disconnect("there was no room for a large answer");
    }
  }

  /** Batches that wait for the next fetch are let go if it does not come. */
  private void expectFetch() {
    if (fetch == null && stagedBytes > 0) {
      deadline.ringBy(loop.nanos() + UNCLAIMED_NANOS);
    }
  }

  private void checkDeadline() {
    if (fetch != null) {
      serve();
    } else if (loop.nanos() - notBeforeNanos < UNCLAIMED_NANOS || diskWait.keepsUnclaimed()) {
      expectFetch();
    } else {
      if (stagedBytes > 0) {
        diskWait.onUnclaimedLetGo();
      }
      toReport.forEach(FetchCursor::unstage);
    }
  }

  /** The client has gone. Its connection may go on, and must not wait for this fetch. */
  void close() {
    if (fetch != null) {
      fetch.call().finishSilently();
      fetch = null;
    }
    deadline.cancel();
    pace.cancel();
  }

  void dropClosedCursors() {
    toVisit.removeIf(FetchCursor::isClosed);
    toReport.removeIf(FetchCursor::isClosed);
    sent.removeIf(FetchCursor::isClosed);
  }

  void revisit(FetchCursor cursor) {
    if (cursor.markForVisit()) {
      toVisit.add(cursor);
    }
  }

  void revisitOnMetadataChange(FetchCursor cursor) {
    revisit(cursor);
    awaitMetadata();
  }

  private void awaitMetadata() {
    if (!awaitsMetadata) {
      awaitsMetadata = true;
      Runnable then =
          () -> {
            awaitsMetadata = false;
            wake();
          };
      context.metadataWaiters().next(then);
    }
  }

  void report(FetchCursor cursor) {
    if (cursor.markForReport()) {
      toReport.add(cursor);
    }
  }

  /** A cursor has found only empty batches, and there may be messages behind them. */
  void readOn() {
    readsOn = true;
    wake();
  }

  void answerSoon() {
    urgent = true;
  }

  void staged(int bytes) {
    stagedBytes += bytes;
  }

  /** It is that of the last fetch until the next arrives. */
  long ticket() {
    return rounds.ticket();
  }

  Isolation isolation() {
    return isolation;
  }

  FetchRounds rounds() {
    return rounds;
  }

  ForwardedPolls forwarded() {
    return forwarded;
  }

  NearReplicas near() {
    return near;
  }

  /** {@code awaitedBy} is the ticket of the fetch that was to wait for it, if any. */
  void onRoundEnded(long awaitedBy) {
    rounds.onEnded(awaitedBy);
    wake();
  }

  /** Whether a cursor that reads from disk should top its batches up to the client's limit. */
  boolean fillsAnswer() {
    return diskWait.fillsAnswer();
  }

  /** Returns what {@link #diskReadEnded} must be given. */
  WaitingReads.Read diskReadBegan(int node, int bytes) {
    var read = new WaitingReads.Read(node, bytes, diskWait.onReadBegan());
    diskReads.add(read);
    return read;
  }

  void diskReadEnded(WaitingReads.Read read) {
    diskWait.onReadEnded(read.beganIn());
    diskReads.remove(read);
    onReadEnded();
  }

  void onReadEnded() {
    wake();
    expectFetch();
  }
}
