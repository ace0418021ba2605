package dev.keelson.keys;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * One call's search of one partition. It reads as a consumer does, so it is right on any node and
 * through any change of leader, and quick on the leader. {@link SearchProgress} has a picture of
 * its offsets.
 *
 * <ol>
 *   <li>It learns where the log ends. All that was acknowledged before the first call lies before
 *       where it ended then, which is its {@link Horizon}.
 *   <li>For the latest message, it goes back from the stable offset until it meets the key.
 *   <li>It goes forward. For the latest message it goes on until a read reaches the end that the
 *       same read reports: compaction may have removed the message behind the search's back, but
 *       only in favour of a later one.
 *   <li>If an open transaction has stopped it short of that end, it looks for the key in what lies
 *       between.
 * </ol>
 */
final class PartitionSearch {
  /** What the searches of a node share. {@code found} counts the messages that they hold. */
  record Means(
      Loop loop,
      Partitions partitions,
      KeyIndex index,
      Turns turns,
      Executor scanners,
      MemoryAccount.Share found) {}

  static final int PAGE_BYTES = 256 << 10;

  /** A call that waits for a frozen disk or a silent bucket ends so long after its budget. */
  static final long OVERTIME_NANOS = Nanos.seconds(8);

  private static final int BLOCK_BYTES = 128 << 10;

  /** A partition's last messages are read again until there are enough of them for a block. */
  private static final int MIN_LAST_BLOCK_BYTES = 32 << 10;

  private static final long MIN_WINDOW_OFFSETS = 512;

  /** Other tasks of the loop run after so many filters. */
  private static final int FILTERS_PER_TASK = 1024;

  /** A call makes progress even if it has no budget left when it begins. */
  private static final int MIN_READS = 3;

  private static final long RETRY_NANOS = Nanos.millis(20);

  private final Means means;
  private final Loop loop;
  private final Topic topic;
  private final long partitionId;
  private final KeyQuestion question;
  private final int hash;
  private final long deadlineNanos;
  private final Loop.Timer overtime;
  private final Consumer<PartitionAnswer> done;
  private final List<KeyMessage> found = new ArrayList<>();
  private long foundBytes;
  private int reads;
  private int rounds;
  private boolean isOver;
  private boolean wasRewound;
  private boolean missedExpired;

  // The fields of a SearchProgress.
  private long historyId;
  private int epoch;
  private long from;
  private long at;
  private long low;
  private long high;
  private long hit;
  private Horizon horizon;

  // What this call has learned of the partition.
  private int lastEpoch;
  private long startOffset;
  private long stableOffset;
  private long logEndOffset;
  private boolean hasReachedEnd;
  private boolean isHeldBack;

  /** The oldest open transaction, as of the stable offset {@code undecidedAt}. */
  private BlockScan.@Nullable Writer undecided;

  private long undecidedAt = -1;

  PartitionSearch(
      Means means, Topic topic, PartitionQuestion asked, Consumer<PartitionAnswer> done) {
    this.means = means;
    this.topic = topic;
    this.done = done;
    loop = means.loop;
    partitionId = asked.partitionId();
    question = asked.question();
    hash = KeyBlock.hashOf(question.key());
    deadlineNanos = loop.nanos() + asked.budgetNanos();
    overtime = loop.schedule(asked.budgetNanos() + OVERTIME_NANOS, this::runOutOfTime);
    resume(asked.progress());
    horizon = asked.progress().horizon();
  }

  private void resume(SearchProgress progress) {
    historyId = progress.historyId();
    epoch = progress.epoch();
    from = progress.from();
    at = progress.at();
    low = progress.low();
    high = progress.high();
    hit = progress.hit();
  }

  private SearchProgress progress() {
    Horizon ahead = horizon.goal() >= 0 && high >= horizon.goal() ? Horizon.REACHED : horizon;
    return question.wantsLatest()
        ? new SearchProgress(historyId, epoch, from, at, low, high, hit, ahead)
        : SearchProgress.upTo(historyId, epoch, high).with(ahead);
  }

  void begin() {
    means.partitions.findExtent(
        partitionId,
        extent -> {
          if (isOver || extent == null) {
            retry(this::begin);
          } else {
            logEndOffset = extent.endOffset();
            moveInto(extent.history(), extent.startOffset(), logEndOffset);
            beginRound();
          }
        });
  }

  /** Gives up whatever a recovery has taken out of the partition's history. */
  private void moveInto(ReadHistory history, long start, long end) {
    long shared = Math.min(end, history.sharedWith(historyId, epoch));
    if (epoch > 0 && high > shared) {
      wasRewound = !question.wantsLatest();
      drop();
      resume(question.wantsLatest() ? SearchProgress.NONE : progress().backTo(shared));
    }
    if (history.id() != historyId || Math.max(horizon.goal(), horizon.scannedTo()) > end) {
      horizon = Horizon.NONE;
    }
    horizon = horizon.goal() < 0 ? horizon.towards(end) : horizon;
    historyId = history.id();
    var _ = isStillIn(history, start);
  }

  /** If a recovery has come between two reads, ends the call. The next one finds its place. */
  private boolean isStillIn(ReadHistory history, long start) {
    if (history.id() != historyId) {
      end(Ending.MORE);
      return false;
    }
    startOffset = start;
    lastEpoch = Math.max(1, history.epoch());
    if (epoch > 0) {
      epoch = lastEpoch;
      missedExpired |= !question.wantsLatest() && history.afterJumps(high) < start;
      high = Math.max(high, start);
      low = Math.max(low, start);
      at = Math.max(at, start);
    }
    means.index.trim(log(), start);
    return true;
  }

  private KeyIndex.Log log() {
    return new KeyIndex.Log(topic.id(), partitionId, historyId);
  }

  private void beginRound() {
    hasReachedEnd = false;
    LeaderHandle here = means.partitions.leadership(partitionId);
    if (here != null && here.epoch() == lastEpoch && here.reader().stableOffset() >= logEndOffset) {
      beginRoundUpTo(logEndOffset); // No transaction is in the way, as is usual.
      return;
    }
    means.partitions.findExtent(
        partitionId,
        extent -> {
          if (isOver || extent == null || extent.stableOffset().isEmpty()) {
            retry(this::beginRound);
          } else if (isStillIn(extent.history(), extent.startOffset())) {
            beginRoundUpTo(extent.stableOffset().getAsLong());
          }
        });
  }

  private void beginRoundUpTo(long stable) {
    stableOffset = stable;
    if (epoch > 0) {
      step();
    } else if (question.kind() != KeyQuestion.Kind.HISTORY) {
      beginAt(stable);
    } else if (question.fromMillis() == Long.MIN_VALUE) {
      beginAt(startOffset);
    } else {
      beginAtTime();
    }
  }

  private void beginAtTime() {
    means.partitions.findByTime(
        partitionId,
        question.fromMillis(),
        offset -> {
          if (offset.isPresent()) {
            beginAt(Math.min(offset.getAsLong(), stableOffset));
          } else {
            retry(this::beginAtTime);
          }
        });
  }

  private void beginAt(long offset) {
    resume(SearchProgress.upTo(historyId, lastEpoch, Math.max(offset, startOffset)));
    step();
  }

  private void step() {
    if (isOver) {
      return;
    }
    if (question.wantsLatest()) {
      stepToLatest();
    } else if (high >= stableOffset) {
      endRound();
    } else if (isPageFull()) {
      end(Ending.MORE);
    } else {
      search(high, stableOffset, next -> high = Math.max(high, next));
    }
  }

  private boolean isPageFull() {
    return found.size() >= question.limit()
        || foundBytes >= PAGE_BYTES
        || (!found.isEmpty() && means.found.isFull());
  }

  private void stepToLatest() {
    if (at < low) {
      search(at, low, next -> at = Math.max(at, next));
    } else if (hit < 0 && from > startOffset) {
      openWindow();
    } else if (hit >= 0 && (found.isEmpty() || hit < startOffset)) {
      findHitAgain();
    } else if (!hasReachedEnd) {
      search(high, Long.MAX_VALUE, next -> high = Math.max(high, next));
    } else {
      endRound();
    }
  }

  /** The next window is the last span that may have the key, or else half as long as all before. */
  private void openWindow() {
    low = from;
    KeyBlock.Span span = spanAt(low - 1);
    for (int i = 0; i < FILTERS_PER_TASK && low > startOffset && lacksKey(span); i++) {
      low = Math.max(startOffset, requireNonNull(span).fromOffset());
      span = spanAt(low - 1);
    }
    if (low == startOffset || lacksKey(span)) {
      from = low;
    } else if (span != null) {
      from = Math.max(startOffset, span.fromOffset());
    } else {
      long gapStart = Math.max(startOffset, means.index.previousEnd(log(), low));
      long offsets = Math.max(MIN_WINDOW_OFFSETS, (high - low) / 2);
      from = low - gapStart <= 2 * offsets ? gapStart : low - offsets;
    }
    at = from;
    loop.execute(this::step);
  }

  private KeyBlock.@Nullable Span spanAt(long offset) {
    return means.index.spanAt(log(), offset, question, hash);
  }

  private static boolean lacksKey(KeyBlock.@Nullable Span span) {
    return span != null && !span.mayHaveKey();
  }

  /** An earlier call saw the message. If it has gone since, the search begins afresh. */
  private void findHitAgain() {
    LongConsumer check =
        _ -> {
          if (found.isEmpty()) {
            resume(progress().backTo(high));
            hasReachedEnd = false;
          }
        };
    if (hit >= startOffset) {
      search(hit, hit + 1, check);
    } else {
      drop();
      check.accept(hit);
      step();
    }
  }

  /** Searches the first of these offsets, says how far it has got, and takes the next step. */
  private void search(long fromOffset, long toOffset, LongConsumer searched) {
    KeyIndex.Log log = log();
    long offset = fromOffset;
    KeyBlock.Span span = spanAt(offset);
    for (int i = 0; i < FILTERS_PER_TASK && offset < toOffset && lacksKey(span); i++) {
      offset = requireNonNull(span).toOffset();
      span = spanAt(offset);
    }
    if (offset > fromOffset) {
      searched.accept(Math.min(offset, toOffset));
      loop.execute(this::step);
      return;
    }
    long blockTo = span == null ? means.index.nextStart(log, offset) : span.toOffset();
    var range = new BlockScan.Range(offset, Math.min(toOffset, blockTo), blockTo);
    read(
        range,
        span,
        Isolation.MESSAGES,
        this::step,
        (scan, endOffset) -> {
          KeyBlock made = scan.block;
          if (made != null
              && (made.toOffset() < endOffset || made.storedBytes() >= MIN_LAST_BLOCK_BYTES)) {
            means.index.add(log, made);
          }
          scan.found.forEach(this::keep);
          hit = question.wantsLatest() && !found.isEmpty() ? found.getLast().offset() : hit;
          hasReachedEnd |= toOffset == Long.MAX_VALUE && scan.searchedTo >= endOffset;
          if (scan.searchedTo > range.from()) {
            searched.accept(scan.searchedTo);
          }
          step();
        });
  }

  private interface Scanned {
    void accept(BlockScan scan, long endOffset);
  }

  /** {@code again} runs if the read was of no use. {@code known} is the range's span, if any. */
  private void read(
      BlockScan.Range range,
      KeyBlock.@Nullable Span known,
      Isolation isolation,
      Runnable again,
      Scanned then) {
    if (reads >= MIN_READS && loop.nanos() >= deadlineNanos) {
      endUnfinished();
      return;
    }
    int bytes = known == null ? BLOCK_BYTES : Math.max(1, known.storedBytes());
    means.turns.await(
        question.user(),
        turn -> {
          if (isOver || (found.isEmpty() && means.found.isFull())) {
            turn.end();
            retry(again);
            return;
          }
          var read = new Read(range, known == null, isolation, turn, again, then);
          // What lies below an end that has been confirmed needs no ReadIndex of its own.
          LeaderHandle here = means.partitions.leadership(partitionId);
          if (here != null && range.wantedTo() <= stableOffset) {
            here.reader().read(range.from(), bytes, isolation, read::received);
          } else {
            means.partitions.read(partitionId, range.from(), bytes, 0, isolation, read::received);
          }
        });
  }

  /** One read, and its scan. */
  private final class Read {
    private final BlockScan.Range range;
    private final boolean isNew;
    private final Isolation isolation;
    private final Turns.Turn turn;
    private final Runnable again;
    private final Scanned then;

    Read(
        BlockScan.Range range,
        boolean isNew,
        Isolation isolation,
        Turns.Turn turn,
        Runnable again,
        Scanned then) {
      this.range = range;
      this.isNew = isNew;
      this.isolation = isolation;
      this.turn = turn;
      this.again = again;
      this.then = then;
    }

    void received(ReadResult result) {
      turn.onRead();
      if (!isOver
          && result instanceof ReadResult.Batches read
          && isStillIn(read.history(), read.startOffset())
          && range.from() >= startOffset
          && (!read.batches().isEmpty() || isAtEnd(read))) {
        scan(read);
        return;
      }
      turn.end();
      if (!isOver
          && result instanceof ReadResult.OutOfRange(long start, _, var history)
          && !isStillIn(history, start)) {
        return;
      }
      retry(again);
    }

    /** Only a search with no last offset may find nothing to read. */
    private boolean isAtEnd(ReadResult.Batches read) {
      return range.wantedTo() == Long.MAX_VALUE && range.from() >= read.endOffset();
    }

    private void scan(ReadResult.Batches read) {
      boolean isStored = isolation == Isolation.STORED;
      long endOffset = read.endOffset();
      List<ByteBuffer> batches =
          read.mayKeep()
              ? read.batches()
              : read.batches().stream().map(PartitionSearch::copyOf).toList();
      if (isStored && range.from() == stableOffset) {
        undecided = openAtStableOffset(BlockScan.headerOf(batches.getFirst()));
        undecidedAt = stableOffset;
      }
      var scan =
          question.wantsLatest() || isStored
              ? new BlockScan(question, range, 1, 1, isStored ? undecided : null)
              : new BlockScan(
                  question, range, question.limit() - found.size(), PAGE_BYTES - foundBytes, null);
      Runnable onScanned =
          () -> {
            turn.end();
            reads++;
            if (isOver) {
              return;
            } else if (scan.isUnreadable && scan.searchedTo == range.from()) {
              end(Ending.UNREADABLE);
            } else {
              then.accept(scan, endOffset);
            }
          };
      if (batches.isEmpty()) {
        loop.execute(onScanned);
        return;
      }
      means.scanners.execute(
          () -> {
            try {
              scan.run(batches, isNew && !isStored);
            } finally {
              loop.execute(onScanned);
            }
          });
    }
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }

  /**
   * The stable offset is where the oldest open transaction begins, unless a trim has passed that.
   */
  private BlockScan.@Nullable Writer openAtStableOffset(RecordBatch first) {
    return first.baseOffset() == stableOffset && (stableOffset > startOffset || startOffset == 0)
        ? BlockScan.Writer.of(first)
        : null;
  }

  private void endRound() {
    if (high >= horizon.goal()) {
      end(Ending.COMPLETE);
    } else if (high == stableOffset) {
      horizon = horizon.stableOffset() == high ? horizon : horizon.scanningFrom(high);
      searchUnstable();
    } else if (++rounds < MIN_READS) {
      beginRound(); // The stable offset has moved meanwhile.
    } else {
      awaitNextRound();
    }
  }

  /**
   * The leader gave the stable offset only because the oldest open transaction was undecided, so
   * its messages do not count. Any other message of the key may have been acknowledged. If the last
   * of them is in no transaction it is the latest, however the others end.
   */
  private void searchUnstable() {
    long seen = horizon.lastSeen();
    boolean isScanned = horizon.scannedTo() >= horizon.goal();
    isHeldBack = seen >= 0 && (isHeldBack || !question.wantsLatest());
    if (isHeldBack && (!question.wantsLatest() || isScanned)) {
      awaitNextRound();
    } else if (!isScanned) {
      scanUnstable();
    } else if (seen < 0) {
      end(Ending.COMPLETE);
    } else {
      readUnstable(seen, seen + 1, (scan, _) -> judgeLastSeen(scan));
    }
  }

  private void scanUnstable() {
    if (undecidedAt != stableOffset && horizon.scannedTo() > stableOffset) {
      // An earlier call began the scan, and this one has yet to learn which transaction is oldest.
      readUnstable(stableOffset, stableOffset + 1, (_, _) -> searchUnstable());
      return;
    }
    readUnstable(
        horizon.scannedTo(),
        horizon.goal(),
        (scan, _) -> {
          long seen = scan.found.isEmpty() ? -1 : scan.found.getLast().offset();
          horizon = horizon.scannedUpTo(scan.searchedTo, seen);
          isHeldBack = false;
          searchUnstable();
        });
  }

  private void judgeLastSeen(BlockScan scan) {
    if (scan.found.isEmpty()) {
      horizon = horizon.scanningFrom(stableOffset); // The cursor was wrong.
      searchUnstable();
    } else if (scan.isLastTransactional) {
      isHeldBack = true;
      awaitNextRound();
    } else {
      keep(scan.found.getLast());
      end(Ending.COMPLETE);
    }
  }

  private void readUnstable(long fromOffset, long toOffset, Scanned then) {
    var range = new BlockScan.Range(fromOffset, toOffset, toOffset);
    read(range, null, Isolation.STORED, this::beginRound, then);
  }

  private void awaitNextRound() {
    if (loop.nanos() >= deadlineNanos || (!question.wantsLatest() && !found.isEmpty())) {
      endUnfinished();
    } else {
      loop.schedule(RETRY_NANOS, this::beginRound);
    }
  }

  private void endUnfinished() {
    end(isHeldBack && horizon.lastSeen() >= stableOffset ? Ending.HELD_BACK : Ending.MORE);
  }

  private void keep(KeyMessage message) {
    if (question.wantsLatest()) {
      if (message.offset() < hit) {
        return;
      }
      drop();
    }
    found.add(message.in(topic.numberOf(partitionId), 0));
    foundBytes += message.heapBytes();
    means.found.charge(message.heapBytes());
  }

  private void drop() {
    found.clear();
    means.found.charge(-foundBytes);
    foundBytes = 0;
  }

  private void retry(Runnable step) {
    if (isOver) {
      return;
    }
    if (loop.nanos() >= deadlineNanos) {
      runOutOfTime();
    } else {
      loop.schedule(loop.random().nextLong(RETRY_NANOS), step);
    }
  }

  private void runOutOfTime() {
    end(reads > 0 && !hasReachedEnd ? Ending.MORE : Ending.UNAVAILABLE);
  }

  private void end(Ending ending) {
    if (isOver) {
      return;
    }
    isOver = true;
    overtime.cancel();
    boolean tells = ending == Ending.COMPLETE || !question.wantsLatest();
    List<KeyMessage> messages = tells ? List.copyOf(found) : List.of();
    drop();
    SearchProgress progress = progress();
    Consumer<Boolean> answer =
        isWhole ->
            done.accept(
                new PartitionAnswer(
                    ending, progress, messages, wasRewound, missedExpired, isWhole));
    if (question.wantsLatest() && ending == Ending.COMPLETE && messages.isEmpty()) {
      askIfWhole(answer);
    } else {
      answer.accept(false);
    }
  }

  /** Asked after the last read, so that it covers whatever was removed during the search. */
  private void askIfWhole(Consumer<Boolean> answer) {
    LeaderHandle here = means.partitions.leadership(partitionId);
    if (here != null && here.epoch() == lastEpoch) {
      answer.accept(here.reader().hasEveryKey());
    } else {
      means.partitions.findExtent(
          partitionId, extent -> answer.accept(extent != null && extent.hasEveryKey()));
    }
  }
}
