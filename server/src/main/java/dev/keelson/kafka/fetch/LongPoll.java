package dev.keelson.kafka.fetch;

import dev.keelson.kafka.budget.Alarm;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Serves a session's fetches, one after another. A fetch visits only the cursors to which something
 * has happened, in turn, so that none is starved. A read that must wait for the disk does not hold
 * up the rest: its batches go in a later answer.
 */
final class LongPoll {
  /** Copying and sending more at once would show in the latency of publishes. */
  static final int ANSWER_BYTES = 1 << 20;

  private static final int SMALL_ANSWER_BYTES = 32 << 10;
  private static final int MAX_MIN_BYTES = ANSWER_BYTES / 4;
  private static final long MAX_WAIT_NANOS = Nanos.seconds(30);
  private static final long MAX_DISK_WAIT_NANOS = Nanos.millis(500);
  private static final long UNCLAIMED_NANOS = Nanos.seconds(1);

  /**
   * The least time between two responses that carry changes. It bounds what a busy consumer costs:
   * a longer interval puts more messages in each response.
   */
  private static final long INTERVAL_NANOS = Nanos.millis(2);

  /** Beyond this many reads from disk, only cursors that have been keeping up try a small one. */
  private static final int LARGE_DISK_READS = 2;

  private static final int MAX_DISK_READS = 32;

  /** A fetch in progress. {@code listed} is null if its answer need list only what has changed. */
  private record Fetch(
      Call call,
      int sessionId,
      int minBytes,
      int maxBytes,
      long startNanos,
      long deadlineNanos,
      @Nullable List<FetchCursor> listed) {}

  private final FetchContext context;
  private final Loop loop;
  private final Queue<FetchCursor> toVisit = new ArrayDeque<>();
  private final Alarm deadline;
  private final Alarm pace;
  private final Runnable serve = this::serve;
  private final Runnable answer = this::answer;
  private List<FetchCursor> toReport = new ArrayList<>();

  private @Nullable Fetch fetch;
  private long notBeforeNanos;
  private int stagedBytes;
  private int diskReads;
  private boolean urgent;
  private boolean woken;
  private boolean awaitsMetadata;

  LongPoll(FetchContext context) {
    this.context = context;
    this.loop = context.loop();
    this.deadline = new Alarm(loop, this::checkDeadline);
    this.pace = new Alarm(loop, serve);
  }

  void begin(
      Call call, FetchRequestData request, int sessionId, @Nullable List<FetchCursor> listed) {
    long waitNanos = Math.min(Nanos.millis(request.maxWaitMs()), MAX_WAIT_NANOS);
    fetch =
        new Fetch(
            call,
            sessionId,
            Math.min(Math.min(request.minBytes(), request.maxBytes()), MAX_MIN_BYTES),
            request.maxBytes(),
            loop.nanos(),
            loop.nanos() + waitNanos,
            listed);
    call.holdLaterRequests();
    call.onInterrupt(answer);
    serve();
  }

  /** Serves the fetch in progress once, however many partitions change in this cycle. */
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
    int roomBytes = context.responseBudget().isHalfFull() ? SMALL_ANSWER_BYTES : ANSWER_BYTES;
    visitCursors(current.call(), Math.clamp(current.maxBytes(), 1, roomBytes));
    long dueNanos =
        diskReads > 0 && stagedBytes == 0
            ? Math.max(current.deadlineNanos(), current.startNanos() + MAX_DISK_WAIT_NANOS)
            : current.deadlineNanos();
    // When memory is wanted, no fetch may sit on what it has read while it waits for more.
    boolean enough =
        stagedBytes
                >= Math.min(current.minBytes(), context.responseBudget().isWanted() ? 1 : roomBytes)
            && (stagedBytes > 0 || diskReads == 0);
    if (urgent || enough || loop.nanos() >= dueNanos) {
      answer();
    } else {
      deadline.ringBy(
          stagedBytes == 0 ? dueNanos : Math.min(dueNanos, loop.nanos() + UNCLAIMED_NANOS));
    }
  }

  private void visitCursors(Call call, int roomBytes) {
    for (int left = toVisit.size(); left > 0 && stagedBytes < roomBytes; left--) {
      if (context.responseBudget().isFull()) {
        awaitMetadata();
        return;
      }
      FetchCursor cursor = toVisit.remove();
      cursor.unmarkForVisit();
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
    reported.forEach(FetchCursor::unmarkForReport);
    var built =
        new FetchResponseBuilder(
            context.routing(), current.call().version(), current.sessionId(), current.maxBytes());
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
      context
          .metadataWaiters()
          .next(
              () -> {
                awaitsMetadata = false;
                wake();
              });
    }
  }

  void report(FetchCursor cursor) {
    if (cursor.markForReport()) {
      toReport.add(cursor);
    }
  }

  void answerSoon() {
    urgent = true;
  }

  void staged(int bytes) {
    stagedBytes += bytes;
    context.responseBudget().charge(bytes);
  }

  void diskReadBegan() {
    diskReads++;
  }

  void diskReadEnded() {
    diskReads--;
    wake();
    expectFetch();
  }
}
