package dev.keelson.partition.replica;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.archive.TieredLog;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.RecentAborts;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says how transactions ended. The partition's state knows that of recent ones. For others this
 * reads on in the log, or the bucket, to their markers. A transaction that is neither open nor has
 * a marker is aborted, as after a restore.
 *
 * <p>Searches run on the partition's shard, one at a time. Any loop may ask what they have found.
 */
public final class MarkerSearch {
  /** What became of a batch's transaction. */
  public enum Ending {
    COMMITTED,
    ABORTED,
    UNKNOWN
  }

  private static final int READ_BYTES = 1 << 20;

  private record Place(Transaction transaction, long offset) {}

  private record Found(long firstOffset, Ending ending) {}

  private final Loop loop;
  private final StoredLog log;
  private final TieredLog tiered;
  private final Supplier<@Nullable PartitionState> state;
  private final int maxPerSearch;
  private final EndingsRoom.Share share;
  private final ArrayDeque<Search> searches = new ArrayDeque<>();

  /** By the place of the marker. */
  private final NavigableMap<Place, Found> found =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Place::transaction).thenComparingLong(Place::offset));

  /**
   * The last search, if it has read beyond the beginnings of transactions that it left unsettled.
   */
  private volatile @Nullable Search unfinished;

  /** {@code state} gives null once the log may no longer be read. */
  public MarkerSearch(
      Loop loop,
      StoredLog log,
      TieredLog tiered,
      Supplier<@Nullable PartitionState> state,
      int maxPerSearch,
      EndingsRoom room) {
    this.loop = loop;
    this.log = log;
    this.tiered = tiered;
    this.state = state;
    this.maxPerSearch = maxPerSearch;
    share = room.new Share(this::forget);
  }

  private void forget() {
    found.clear();
    unfinished = null;
  }

  /** For a payload that was below the stable offset when {@code aborts} was taken. */
  public static Ending recentEndingOf(ByteBuffer payload, RecentAborts aborts) {
    long offset = Payload.baseOffset(payload);
    if (!TransactionalBatches.needsOutcome(payload)) {
      return Ending.COMMITTED;
    } else if (aborts.has(TransactionalBatches.transactionOf(payload), offset)) {
      return Ending.ABORTED;
    }
    return offset >= aborts.knownFrom() ? Ending.COMMITTED : Ending.UNKNOWN;
  }

  /** As {@link #recentEndingOf}, and with what the latest searches have found. */
  public Ending endingOf(ByteBuffer payload, RecentAborts aborts) {
    Ending recent = recentEndingOf(payload, aborts);
    if (recent != Ending.UNKNOWN) {
      return recent;
    }
    var place = new Place(TransactionalBatches.transactionOf(payload), Payload.baseOffset(payload));
    var next = found.ceilingEntry(place);
    return next != null
            && next.getKey().transaction.equals(place.transaction)
            && next.getValue().firstOffset <= place.offset
        ? next.getValue().ending
        : Ending.UNKNOWN;
  }

  /**
   * Finds the endings of the batches between two offsets. {@code done} is told, later, up to which
   * offset it has. That is {@code fromOffset} if the log cannot be read.
   */
  public void search(long fromOffset, long toOffset, LongConsumer done) {
    searches.addLast(new Search(fromOffset, toOffset, done));
    if (searches.size() == 1) {
      loop.execute(searches.getFirst()::begin);
    }
  }

  /** See {@link StoredLog.Settler}. */
  void settle(long fromOffset, long toOffset, ObjLongConsumer<StoredLog.Settled> done) {
    PartitionState before = state.get();
    RecentAborts aborts = before == null ? RecentAborts.NONE : before.aborts();
    long stable =
        before == null ? fromOffset : Math.clamp(before.stableOffset(), fromOffset, toOffset);
    LongConsumer answer =
        reached -> done.accept(payload -> settled(payload, aborts, fromOffset, reached), reached);
    if (fromOffset >= Math.min(stable, aborts.knownFrom())) {
      answer.accept(stable);
    } else {
      search(fromOffset, stable, answer);
    }
  }

  private @Nullable ByteBuffer settled(
      ByteBuffer payload, RecentAborts aborts, long fromOffset, long toOffset) throws IOException {
    long offset = Payload.baseOffset(payload);
    if (!TransactionalBatches.needsOutcome(payload)
        || offset >= toOffset
        || offset + Payload.records(payload) <= fromOffset) {
      return payload;
    }
    return switch (endingOf(payload, aborts)) {
      case COMMITTED -> Payload.withoutTransaction(payload);
      case ABORTED -> null;
      case UNKNOWN -> throw new IOException("it is not known how its transaction ended");
    };
  }

  private final class Search {
    private final long fromOffset;
    private final long toOffset;
    private final LongConsumer done;

    /** The first offset of each transaction whose marker is still ahead, the lowest first. */
    private final SequencedMap<Transaction, Long> sought = new LinkedHashMap<>();

    private RecentAborts aborts = RecentAborts.NONE;
    private long cursor;
    private long endOffset;

    /** Transactions that begin from here on are left to another search. */
    private long limitOffset;

    private int taken;

    Search(long fromOffset, long toOffset, LongConsumer done) {
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
      this.done = done;
      cursor = fromOffset;
    }

    void begin() {
      share.onSearch();
      PartitionState now = state.get();
      if (now == null) {
        end(fromOffset);
        return;
      }
      if (found.size() > 2 * maxPerSearch) {
        // A long transaction is the dearest to find again.
        found
            .entrySet()
            .removeIf(
                each ->
                    each.getKey().offset < toOffset || each.getValue().firstOffset > fromOffset);
      }
      aborts = now.aborts();
      endOffset = fromOffset < aborts.restoredBelow() ? aborts.restoredBelow() : now.endOffset();
      limitOffset = Math.min(now.stableOffset(), endOffset);
      Search earlier = unfinished;
      if (earlier != null && earlier.hasPassed(fromOffset)) {
        takeOver(earlier);
      }
      readOn();
    }

    /** Whether this search has read that offset, and has yet to settle it. */
    private boolean hasPassed(long offset) {
      return reached() <= offset
          && offset < Math.min(limitOffset, aborts.knownFrom())
          && offset < cursor
          && cursor < endOffset;
    }

    /** Otherwise a replay would read the log again for each of many overlapping transactions. */
    private void takeOver(Search earlier) {
      sought.putAll(earlier.sought);
      cursor = earlier.cursor;
      endOffset = earlier.endOffset;
      limitOffset = earlier.limitOffset;
      taken = earlier.taken;
    }

    private void readOn() {
      if (tiered.isOnlyArchived(cursor)) {
        tiered.readArchived(cursor, READ_BYTES, this::onRead);
      } else {
        log.readFromOffset(cursor, READ_BYTES, StoredLog.Priority.BACKGROUND, this::onRead);
      }
    }

    private void onRead(Read read) {
      long before = cursor;
      PartitionState now = state.get();
      if (now != null && read instanceof Read.Entries page) {
        page.entries().stream()
            .filter(entry -> entry.kind() == Entry.Kind.DATA)
            .forEach(entry -> see(entry.payload()));
      }
      if (now == null || cursor == before) {
        end(fromOffset);
      } else if (reached() >= Math.min(toOffset, limitOffset)) {
        end(reached());
      } else if (cursor < endOffset) {
        readOn();
      } else if (reached() < now.cleanup().purgeBelow()) {
        end(fromOffset); // Compaction may have removed the marker since the batch was read.
      } else {
        sought.forEach(
            (each, first) -> found.put(new Place(each, cursor), new Found(first, Ending.ABORTED)));
        sought.clear();
        end(limitOffset);
      }
    }

    private long reached() {
      return sought.isEmpty() ? Math.min(cursor, limitOffset) : sought.firstEntry().getValue();
    }

    private void see(ByteBuffer payload) {
      long offset = Payload.baseOffset(payload);
      cursor = offset + Payload.records(payload);
      if (!Payload.isTransactional(payload)) {
        return;
      }
      Transaction transaction = TransactionalBatches.transactionOf(payload);
      if (Payload.isMarker(payload)) {
        Long firstOffset = sought.remove(transaction);
        if (firstOffset != null) {
          Ending ending = TransactionalBatches.commits(payload) ? Ending.COMMITTED : Ending.ABORTED;
          found.put(new Place(transaction, offset), new Found(firstOffset, ending));
        }
      } else if (offset < limitOffset
          && !sought.containsKey(transaction)
          && endingOf(payload, aborts) == Ending.UNKNOWN) {
        sought.put(transaction, offset);
        limitOffset = share.take() && ++taken < maxPerSearch ? limitOffset : cursor;
      }
    }

    private void end(long reached) {
      searches.removeFirst();
      unfinished = reached > fromOffset && !sought.isEmpty() ? this : null;
      share.onIdle(found.size() + sought.size());
      if (!searches.isEmpty()) {
        loop.execute(searches.getFirst()::begin);
      }
      done.accept(Math.clamp(reached, fromOffset, toOffset));
    }
  }
}
