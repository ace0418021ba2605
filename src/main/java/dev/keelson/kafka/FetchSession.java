package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection consumes (KIP-227), and its fetch in progress. A fetch visits
 * only the cursors to which something has happened, in turn, so that none is starved. A read that
 * must wait for the disk does not hold up the rest: its batches go in a later answer.
 */
final class FetchSession {
  /** Copying and sending more at once would show in the latency of publishes. */
  private static final int ANSWER_BYTES = 1 << 20;

  private static final int SMALL_ANSWER_BYTES = 32 << 10;
  private static final int MAX_MIN_BYTES = ANSWER_BYTES / 4;
  private static final long MAX_WAIT_NANOS = Nanos.seconds(30);
  private static final long DISK_PATIENCE_NANOS = Nanos.millis(500);
  private static final long UNCLAIMED_NANOS = Nanos.seconds(1);

  /** Bounds what a busy consumer costs: a longer one puts more messages in each answer. */
  private static final long INTERVAL_NANOS = Nanos.millis(2);

  /** Beyond this many reads from disk, only cursors that have been keeping up try a small one. */
  private static final int LARGE_DISK_READS = 2;

  private static final int MAX_DISK_READS = 32;

  /** Once a node has this many cursors, only small sessions may add more. */
  private static final int CROWDED_NODE_CURSORS = 200_000;

  private static final int SMALL_SESSION_CURSORS = 256;

  /** From here on a session may cost less than its connection, which has a bound of its own. */
  private static final int FULL_NODE_CURSORS = 250_000;

  private static final int TINY_SESSION_CURSORS = 4;
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;
  private static final int MAX_TOPIC_NAME_LENGTH = 249;

  /** What all sessions on a node have in common. */
  static final class Shared {
    final Loop loop;
    final Routing routing;
    private final News news;
    private final Outflow outflow;
    private int cursors;

    Shared(Loop loop, Routing routing, News news, Outflow outflow) {
      this.loop = loop;
      this.routing = routing;
      this.news = news;
      this.outflow = outflow;
    }
  }

  /** A fetch in progress. {@code listed} is null if its answer need list only what has changed. */
  private record Fetch(
      Call call,
      int minBytes,
      int maxBytes,
      long startNanos,
      long deadlineNanos,
      @Nullable List<FetchCursor> listed) {}

  private final Shared shared;
  private final Loop loop;
  private final Map<FetchCursor.Key, FetchCursor> cursors = new HashMap<>();
  private final Queue<FetchCursor> toVisit = new ArrayDeque<>();
  private final Alarm deadline;
  private final Alarm pace;
  private final Runnable serve = this::serve;
  private final Runnable answer = this::answer;
  private List<FetchCursor> toReport = new ArrayList<>();

  private int id = FetchMetadata.INVALID_SESSION_ID;
  private int nextEpoch;
  private boolean usesTopicIds;
  private long fetches;
  private long deletedStreams;
  private @Nullable Fetch fetch;
  private long notBeforeNanos;
  private int stagedBytes;
  private int diskReads;
  private boolean urgent;
  private boolean woken;
  private boolean awaitsNews;
  private boolean closed;

  private FetchSession(Shared shared) {
    this.shared = shared;
    this.loop = shared.loop;
    this.deadline = new Alarm(loop, this::checkDeadline);
    this.pace = new Alarm(loop, serve);
  }

  static FetchSession open(Shared shared, Client client) {
    var session = new FetchSession(shared);
    client.onClose(session::close);
    return session;
  }

  void fetch(Call call, FetchRequestData request) {
    if (closed) {
      call.finishSilently();
      return;
    }
    int epoch = request.sessionEpoch();
    boolean full = epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
    boolean byId = call.version() >= FIRST_VERSION_WITH_TOPIC_IDS;
    Errors error = full ? restart(epoch, byId) : advance(request.sessionId(), epoch, byId);
    if (error != Errors.NONE) {
      call.reply(new FetchResponseData().setErrorCode(error.code()));
      return;
    }
    List<FetchCursor> listed = update(request, full);
    if (listed == null) {
      call.disconnect();
      return;
    }
    leaveDeletedStreams();
    long waitNanos = Math.min(Nanos.millis(request.maxWaitMs()), MAX_WAIT_NANOS);
    fetch =
        new Fetch(
            call,
            Math.min(Math.min(request.minBytes(), request.maxBytes()), MAX_MIN_BYTES),
            request.maxBytes(),
            loop.nanos(),
            loop.nanos() + waitNanos,
            full ? listed : null);
    call.holdLaterRequests();
    call.onInterrupt(answer);
    serve();
  }

  private Errors restart(int epoch, boolean byId) {
    usesTopicIds = byId;
    id =
        epoch == FetchMetadata.FINAL_EPOCH
            ? FetchMetadata.INVALID_SESSION_ID
            : loop.random().nextInt(1, Integer.MAX_VALUE);
    nextEpoch = 1;
    return Errors.NONE;
  }

  /** An answer by name cannot speak of a partition that was asked for by ID, nor the reverse. */
  private Errors advance(int sessionId, int epoch, boolean byId) {
    if (sessionId != id || id == FetchMetadata.INVALID_SESSION_ID) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    if (epoch != nextEpoch) {
      return Errors.INVALID_FETCH_SESSION_EPOCH;
    }
    if (byId != usesTopicIds) {
      return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }
    nextEpoch = FetchMetadata.nextEpoch(epoch);
    return Errors.NONE;
  }

  /** Returns the cursors that the request lists, or null if the session would be too large. */
  private @Nullable List<FetchCursor> update(FetchRequestData request, boolean full) {
    fetches++;
    boolean anyClosed = false;
    for (var topic : request.forgottenTopicsData()) {
      for (int partition : topic.partitions()) {
        var key = new FetchCursor.Key(topic.topic(), topic.topicId(), partition);
        anyClosed |= forget(cursors.remove(key));
      }
    }
    List<FetchCursor> listed = new ArrayList<>();
    for (var topic : request.topics()) {
      for (var asked : topic.partitions()) {
        FetchCursor cursor =
            cursorFor(new FetchCursor.Key(topic.topic(), topic.topicId(), asked.partition()));
        if (cursor == null) {
          return null;
        }
        if (cursor.lastListedIn != fetches) {
          cursor.lastListedIn = fetches;
          cursor.moveTo(asked);
          listed.add(cursor);
        }
      }
    }
    if (full && cursors.size() > listed.size()) {
      anyClosed |= cursors.values().removeIf(c -> c.lastListedIn != fetches && forget(c));
    }
    if (anyClosed) {
      toVisit.removeIf(FetchCursor::isClosed);
      toReport.removeIf(FetchCursor::isClosed);
    }
    return listed;
  }

  private void leaveDeletedStreams() {
    long deletedNow = shared.routing.metadata().deletedStreams();
    if (deletedStreams != deletedNow) {
      deletedStreams = deletedNow;
      cursors.values().forEach(FetchCursor::leaveIfDeleted);
    }
  }

  private @Nullable FetchCursor cursorFor(FetchCursor.Key key) {
    FetchCursor cursor = cursors.get(key);
    if (cursor == null && key.topic().length() <= MAX_TOPIC_NAME_LENGTH && hasRoomForACursor()) {
      cursor = new FetchCursor(key, this, shared);
      cursors.put(key, cursor);
      shared.cursors++;
    }
    return cursor;
  }

  private boolean hasRoomForACursor() {
    return shared.cursors < CROWDED_NODE_CURSORS
        || cursors.size()
            < (shared.cursors < FULL_NODE_CURSORS ? SMALL_SESSION_CURSORS : TINY_SESSION_CURSORS);
  }

  private boolean forget(@Nullable FetchCursor cursor) {
    if (cursor != null) {
      cursor.close();
      shared.cursors--;
    }
    return cursor != null;
  }

  /** Serves the fetch in progress once, however many streams change in this cycle. */
  void wake() {
    if (fetch != null && !woken) {
      woken = true;
      loop.atCycleEnd(serve);
    }
  }

  private void serve() {
    woken = false;
    Fetch current = fetch;
    if (current == null) {
      return;
    }
    if (loop.nanos() < notBeforeNanos) {
      woken = true;
      pace.ringBy(notBeforeNanos);
      return;
    }
    int roomBytes = shared.outflow.isHalfFull() ? SMALL_ANSWER_BYTES : ANSWER_BYTES;
    visitCursors(current.call(), Math.clamp(current.maxBytes(), 1, roomBytes));
    long dueNanos =
        diskReads > 0 && stagedBytes == 0
            ? Math.max(current.deadlineNanos(), current.startNanos() + DISK_PATIENCE_NANOS)
            : current.deadlineNanos();
    boolean enough =
        stagedBytes >= Math.min(current.minBytes(), roomBytes)
            && (stagedBytes > 0 || diskReads == 0);
    if (urgent || enough || loop.nanos() >= dueNanos) {
      answer();
    } else {
      deadline.ringBy(dueNanos);
    }
  }

  private void visitCursors(Call call, int roomBytes) {
    for (int left = toVisit.size(); left > 0 && stagedBytes < roomBytes; left--) {
      if (shared.outflow.isFull()) {
        awaitNews();
        return;
      }
      FetchCursor cursor = toVisit.remove();
      cursor.awaitsVisit = false;
      if (diskReads < LARGE_DISK_READS) {
        cursor.visit(call, roomBytes - stagedBytes);
      } else if (diskReads < MAX_DISK_READS && !cursor.isCold()) {
        cursor.visit(call, Math.min(roomBytes - stagedBytes, SMALL_ANSWER_BYTES));
      } else {
        revisit(cursor);
      }
    }
  }

  private void answer() {
    Fetch current = fetch;
    if (current == null) {
      return;
    }
    fetch = null;
    urgent = false;
    if (!toReport.isEmpty()) {
      notBeforeNanos = loop.nanos() + INTERVAL_NANOS;
    }
    List<FetchCursor> reported = toReport;
    toReport = new ArrayList<>();
    reported.forEach(cursor -> cursor.awaitsReport = false);
    var built = new FetchAnswer(shared.routing, current.call().version(), id, current.maxBytes());
    (current.listed() == null ? reported : current.listed()).forEach(built::add);
    for (FetchCursor cursor : reported) {
      if (cursor.stagedBytes() > 0) {
        report(cursor);
      }
    }
    current.call().reply(built.response());
    expectFetch();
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
    } else if (loop.nanos() - notBeforeNanos < UNCLAIMED_NANOS) {
      expectFetch();
    } else {
      toReport.forEach(FetchCursor::unstage);
    }
  }

  private void close() {
    closed = true;
    if (fetch != null) {
      fetch.call().finishSilently();
      fetch = null;
    }
    deadline.cancel();
    pace.cancel();
    cursors.values().forEach(this::forget);
    cursors.clear();
  }

  void revisit(FetchCursor cursor) {
    if (!cursor.awaitsVisit) {
      cursor.awaitsVisit = true;
      toVisit.add(cursor);
    }
  }

  void revisitOnNews(FetchCursor cursor) {
    revisit(cursor);
    awaitNews();
  }

  private void awaitNews() {
    if (!awaitsNews) {
      awaitsNews = true;
      shared.news.next(
          () -> {
            awaitsNews = false;
            wake();
          });
    }
  }

  void report(FetchCursor cursor) {
    if (!cursor.awaitsReport) {
      cursor.awaitsReport = true;
      toReport.add(cursor);
    }
  }

  void answerSoon() {
    urgent = true;
  }

  void staged(int bytes) {
    stagedBytes += bytes;
    shared.outflow.charge(bytes);
  }

  void diskReadBegan(int maxBytes) {
    diskReads++;
    shared.outflow.charge(maxBytes);
  }

  void diskReadEnded(int maxBytes) {
    diskReads--;
    shared.outflow.charge(-maxBytes);
    wake();
    expectFetch();
  }
}
