package dev.keelson.store.compaction;

import dev.keelson.raft.Entry;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.StoredLog;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.segment.SegmentFiles.Checked;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction of one log. It first maps each key to its newest offset, from the cleaned offset
 * on and for as long as the map has room. It then rewrites the segments up to there, oldest first,
 * and replaces them a few at a time, so it needs little more than one segment of free space.
 *
 * <p>It may stop after any replacement. The cleaned offset moves only at the end, and the only
 * tombstones that go are those below the cleaned offset with which the pass began.
 *
 * <p>The last message that it compacts stays, even as a tombstone, since that may be the log's
 * last. Readers such as Connect's workers name a state of the log by the last message in it.
 *
 * <p>A batch that cannot be filtered is kept whole, and the rest is compacted all the same. The
 * cleaned offset then stays, and with it the tombstones that hide the batch's replaced values. If
 * the map was full, the next pass goes on from the {@link Bookmark} instead.
 *
 * <p>If the feature level allows, writers are mapped like keys, and each batch but a writer's
 * newest is marked as superseded. Segments are replaced oldest first, so a batch has its mark
 * before any later batch goes.
 *
 * <p>In the main lane, a pass gives up once it has unpacked far more than it has read.
 *
 * <p>The loop and the cleaner's thread take turns with its fields, and never use them together.
 */
final class CleaningPass {
  private static final Logger LOG = LoggerFactory.getLogger(CleaningPass.class);

  /** So much a pass may unpack in any case, and so many times what it has read besides. */
  private static final long FREE_UNPACKED_BYTES = 32 << 20;

  private static final int MAX_UNPACKED_PER_STORED_BYTE = 64;
  private static final long MAX_UNPACKED_BYTES_PER_STEP = 8 << 20;

  /** Spreads writers over the map, which expects digests. It is 2^64 over the golden ratio. */
  private static final long SCATTER = 0x9e3779b97f4a7c15L;

  /** Bounds the heap for the replaced records of a batch that is kept whole. */
  private static final int MAX_NOTED_OFFSETS = 1 << 20;

  /**
   * Where the mapping of a log ended short of its aim, if the cleaned offset could not follow.
   *
   * @param rebuilds see {@link LogState#rebuilds}
   */
  record Bookmark(LogState state, int rebuilds, long offset, Replaced replaced) {}

  /**
   * The records of one batch that may go. A batch that is kept whole goes once all of them may, and
   * the records that replace them need not be in one map.
   */
  private record Replaced(long firstOffset, BitSet distances) {
    boolean has(long offset) {
      long distance = offset - firstOffset;
      return distance >= 0 && distance < MAX_NOTED_OFFSETS && distances.get((int) distance);
    }
  }

  /** What one step read. {@code failure} is set if some batch could not be filtered. */
  private record Scanned(
      Checked checked, List<ByteBuffer> kept, boolean hasAltered, @Nullable Throwable failure) {}

  private final Replacement.Context context;
  private final DiskLog log;
  private final LogState state;
  private final RecordFormat format;
  private final List<Segment> inputs;
  private final long startOffset;
  private final long cleanedOffset;
  private final long mapFromOffset;
  private final long aimOffset;
  private final long purgeBelowOffset;
  private final int rebuildsAtStart;
  private final @Nullable Bookmark beganWith;
  private final int lane;
  private final Consumer<CleaningPass> done;

  private StoredLog.Settled settled = payload -> payload;
  private @Nullable OffsetMap map;
  private long mapToOffset;
  private long purgedOffset;
  private long tombstonesEndOffset;

  /** Of those below {@link #mapToOffset}, markers aside; -1 until one has been found. */
  private long lastMessageOffset = -1;

  /** Of the batch that is being filtered. */
  private long writer = RecordFormat.NO_WRITER;

  /** The first of the inputs whose place the replacement is to take. */
  private int firstUnreplaced;

  private @Nullable Replacement replacement;
  private boolean metUnfilterableBatch;
  private Replaced replaced = new Replaced(0, new BitSet());
  private boolean hasNotedReplaced;
  private long storedBytes;
  private long unpackedBytes;
  private boolean reachedItsEnd;

  /**
   * @param inputs the log's oldest segments, none of which will grow
   * @param toOffset where mapping ends: in the last input, and not below the cleaned offset
   * @param bookmark of the log's last pass, if that left one
   */
  CleaningPass(
      Replacement.Context context,
      DiskLog log,
      StoredLog.Compaction compaction,
      List<Segment> inputs,
      long toOffset,
      @Nullable Bookmark bookmark,
      int lane,
      Consumer<CleaningPass> done) {
    this.context = context;
    this.log = log;
    this.state = log.state();
    this.format = compaction.format();
    this.inputs = inputs;
    this.cleanedOffset = state.marks().cleanedOffset();
    if (bookmark != null
        && bookmark.state == state
        && bookmark.rebuilds == state.rebuilds()
        && bookmark.offset > cleanedOffset
        && bookmark.offset < toOffset) {
      this.mapFromOffset = bookmark.offset;
      this.replaced = bookmark.replaced;
    } else {
      this.mapFromOffset = cleanedOffset;
    }
    this.aimOffset = toOffset;
    this.beganWith = bookmark;
    this.lane = lane;
    this.mapToOffset = toOffset;
    this.startOffset = log.allowed().startOffset();
    this.purgeBelowOffset = Math.min(log.allowed().purgeBelow(), cleanedOffset);
    this.rebuildsAtStart = state.rebuilds();
    this.done = done;
  }

  void start(StoredLog.Settler settler) {
    long fromOffset = Math.clamp(startOffset, cleanedOffset, aimOffset);
    settler.settle(
        fromOffset,
        aimOffset,
        (found, toOffset) -> {
          if (isStale() || (toOffset < aimOffset && toOffset <= mapFromOffset)) {
            giveUp();
          } else {
            settled = found;
            mapToOffset = toOffset;
            beginMap();
          }
        });
  }

  private void beginMap() {
    CleanerThread thread = context.thread();
    thread.step(
        () -> thread.newMap(lane, mapFromOffset, mapToOffset),
        made -> {
          map = made;
          int first = 0;
          while (first < inputs.size() - 1 && inputs.get(first).end().offset() <= mapFromOffset) {
            first++;
          }
          mapFrom(first, inputs.get(first).start());
        });
  }

  /** Whether a batch had to be kept whole, in this pass or in one that it continues. */
  boolean isHeldBack() {
    return metUnfilterableBatch || mapFromOffset > cleanedOffset;
  }

  /** Whether the pass got to its end, and moved the cleaned offset there. */
  boolean isComplete() {
    return reachedItsEnd && !isHeldBack();
  }

  /** A pass that gives up as heavy hands on the bookmark that it began with. */
  @Nullable Bookmark bookmark() {
    if (!reachedItsEnd && lane == CleanerThread.MAIN_LANE && isHeavy()) {
      return beganWith;
    }
    return reachedItsEnd && isHeldBack() && mapToOffset < aimOffset
        ? new Bookmark(state, rebuildsAtStart, mapToOffset, replaced)
        : null;
  }

  /** Whether the pass has unpacked too much for the main lane. */
  boolean isHeavy() {
    return unpackedBytes > FREE_UNPACKED_BYTES + MAX_UNPACKED_PER_STORED_BYTE * storedBytes;
  }

  private void mapFrom(int input, Point from) {
    if (from.offset() >= mapToOffset || mapFromOffset == mapToOffset) {
      findLastMessage(inputs.size() - 1);
    } else if (from.position() == inputs.get(input).bytes()) {
      mapFrom(input + 1, inputs.get(input + 1).start());
    } else {
      scan(input, from, this::addToMap, scanned -> mapFrom(input, scanned.checked.upTo()));
    }
  }

  private boolean addToMap(long offset, long keyHigh, long keyLow, boolean isTombstone) {
    if (offset >= mapFromOffset
        && offset < mapToOffset
        && !isMarker(keyHigh, keyLow)
        && !(addWriterToMap(offset) && Objects.requireNonNull(map).put(keyHigh, keyLow, offset))) {
      mapToOffset = offset;
    }
    return noteMessage(offset, keyHigh, keyLow, isTombstone);
  }

  private static boolean isMarker(long keyHigh, long keyLow) {
    return keyHigh == RecordFormat.MARKER_KEY && keyLow == RecordFormat.MARKER_KEY;
  }

  private boolean noteMessage(long offset, long keyHigh, long keyLow, boolean isTombstone) {
    if (offset < mapToOffset && !isMarker(keyHigh, keyLow)) {
      lastMessageOffset = offset;
    }
    return true;
  }

  /** Reads the inputs from this one backwards, if tombstones may go and mapping met no message. */
  private void findLastMessage(int input) {
    if (lastMessageOffset >= 0 || purgeBelowOffset == 0 || input < 0) {
      beginAt(0);
    } else {
      noteMessagesFrom(input, inputs.get(input).start());
    }
  }

  private void noteMessagesFrom(int input, Point from) {
    if (from.offset() >= mapToOffset || from.position() == inputs.get(input).bytes()) {
      findLastMessage(input - 1);
    } else {
      scan(input, from, this::noteMessage, read -> noteMessagesFrom(input, read.checked.upTo()));
    }
  }

  private boolean addWriterToMap(long offset) {
    return writer == RecordFormat.NO_WRITER
        || Objects.requireNonNull(map).put(writer, writer * SCATTER, offset);
  }

  private boolean hasLaterBatchOfWriter(ByteBuffer payload) {
    return writer != RecordFormat.NO_WRITER
        && Objects.requireNonNull(map).get(writer, writer * SCATTER) >= format.endOffset(payload);
  }

  private boolean survives(long offset, long keyHigh, long keyLow, boolean isTombstone) {
    if (offset >= mapToOffset) {
      return true;
    } else if (Objects.requireNonNull(map).get(keyHigh, keyLow) > offset || replaced.has(offset)) {
      return false;
    } else if (offset == lastMessageOffset && offset < purgeBelowOffset) {
      return true; // It need not age again, and goes in the first pass that has a later message.
    } else if (isTombstone && offset < purgeBelowOffset) {
      purgedOffset = Math.max(purgedOffset, offset + 1);
      return false;
    } else if (isTombstone) {
      tombstonesEndOffset = Math.max(tombstonesEndOffset, offset + 1);
    }
    return true;
  }

  /** Most of a large table seldom changes, so a segment that could stay as it is is read first. */
  private void beginAt(int input) {
    Segment segment = inputs.get(input);
    firstUnreplaced = input;
    if (state.isRetained(segment)
        && !isLast(input)
        && !context.mayMerge(
            log, segment.bytes(), segment.createdMillis(), inputs.get(input + 1))) {
      lookForChange(input, segment.start());
    } else {
      beginRewrite(input);
    }
  }

  private void lookForChange(int input, Point from) {
    if (from.position() == inputs.get(input).bytes()) {
      beginAt(input + 1);
      return;
    }
    boolean[] changes = {false};
    scan(
        input,
        from,
        (offset, keyHigh, keyLow, isTombstone) -> {
          changes[0] |= !survives(offset, keyHigh, keyLow, isTombstone);
          return true;
        },
        scanned -> {
          if (changes[0] || scanned.hasAltered) {
            beginRewrite(input);
          } else {
            lookForChange(input, scanned.checked.upTo());
          }
        });
  }

  private void beginRewrite(int input) {
    Segment segment = inputs.get(input);
    replacement =
        new Replacement(context, format, log.id(), segment.firstOffset(), segment.createdMillis());
    rewriteFrom(input, segment.start());
  }

  private void rewriteFrom(int input, Point from) {
    Segment segment = inputs.get(input);
    Replacement output = Objects.requireNonNull(replacement);
    if (from.position() < segment.bytes()) {
      scan(
          input,
          from,
          this::survives,
          scanned ->
              output.add(
                  scanned.kept,
                  segment.writtenMillis(),
                  ifWritten(() -> rewriteFrom(input, scanned.checked.upTo()))));
    } else if (!isLast(input)
        && context.mayMerge(log, output.bytes(), output.createdMillis(), inputs.get(input + 1))) {
      rewriteFrom(input + 1, inputs.get(input + 1).start());
    } else {
      output.finish(
          from.offset(), segment.writtenMillis(), ifWritten(() -> replaceThrough(input, output)));
    }
  }

  private boolean isLast(int input) {
    return input == inputs.size() - 1
        || (inputs.get(input).end().offset() >= mapToOffset
            && mapToOffset < inputs.getLast().end().offset());
  }

  private void replaceThrough(int input, Replacement output) {
    Retained before = state.retained();
    boolean isLast = isLast(input);
    boolean isComplete = isLast && !isHeldBack();
    var marks =
        new CleanerMarks(
            isComplete ? mapToOffset : cleanedOffset,
            Math.max(before.marks().purgedOffset(), purgedOffset));
    // Tombstones age as one group. The next group begins once the last has gone.
    boolean beginsAging = isComplete && purgeBelowOffset >= before.agingOffset();
    var retained =
        new Retained(
            output.segments(),
            -1,
            marks,
            beginsAging ? tombstonesEndOffset : before.agingOffset(),
            Math.max(
                beginsAging ? context.contents().serviceMillis() : 0, before.agingSinceMillis()));
    if (isStale() || !log.replace(inputs.subList(firstUnreplaced, input + 1), retained)) {
      giveUp();
      return;
    }
    replacement = null;
    if (isLast) {
      state.noteCleaningEndedAt(mapToOffset);
      reachedItsEnd = true;
      done.accept(this);
    } else {
      beginAt(input + 1);
    }
  }

  private void scan(int input, Point from, RecordFormat.Filter filter, Consumer<Scanned> then) {
    Segment segment = inputs.get(input);
    context
        .thread()
        .step(
            () -> read(segment, from, filter),
            scanned -> {
              if (isStale() || (lane == CleanerThread.MAIN_LANE && isHeavy())) {
                giveUp();
              } else if (scanned.checked.damaged()) {
                log.foundDamage(segment, scanned.checked.upTo());
                giveUp();
              } else {
                noteFailure(scanned);
                then.accept(scanned);
              }
            });
  }

  private void noteFailure(Scanned scanned) {
    long endOffset = scanned.checked.upTo().offset();
    // A batch that has been deleted only waits for its segment to go.
    if (scanned.failure != null && endOffset > startOffset && !metUnfilterableBatch) {
      metUnfilterableBatch = true;
      LOG.warn(
          "partition {} cannot be compacted in full, and keeps its tombstones, because of the batch that ends before offset {}: {}",
          log.id(),
          endOffset,
          scanned.failure.toString());
    }
  }

  private Scanned read(Segment segment, Point from, RecordFormat.Filter filter) throws IOException {
    CleanerThread thread = context.thread();
    var chunk = new Chunk(filter);
    Checked checked = thread.files.visit(segment, from, thread.settings.chunkBytes(), chunk::add);
    return new Scanned(checked, chunk.kept, chunk.hasAltered, chunk.failure);
  }

  /** The payloads that one step keeps. They can be far longer than those that it read. */
  private final class Chunk implements RecordFormat.Filter {
    final RecordFormat.Filter filter;
    final List<ByteBuffer> kept = new ArrayList<>();
    final long unpackedBytesBefore = unpackedBytes;
    long keptBytes;
    boolean hasAltered;

    /** Of the batch that is being filtered: its first record with a key, and those that go. */
    long firstOffset;

    final BitSet dropped = new BitSet();
    @Nullable Throwable failure;

    Chunk(RecordFormat.Filter filter) {
      this.filter = filter;
    }

    @Override
    public boolean keeps(long offset, long keyHigh, long keyLow, boolean isTombstone) {
      firstOffset = Math.min(firstOffset, offset);
      boolean keeps = filter.keeps(offset, keyHigh, keyLow, isTombstone);
      if (!keeps && offset - firstOffset < MAX_NOTED_OFFSETS) {
        dropped.set((int) (offset - firstOffset));
      }
      return keeps;
    }

    @Override
    public void unpacked(int bytes) {
      unpackedBytes += bytes;
    }

    private @Nullable ByteBuffer settleAndFilter(ByteBuffer stored) throws IOException {
      ByteBuffer payload = settled.apply(stored);
      hasAltered |= !stored.equals(payload);
      if (payload == null) {
        return null;
      }
      writer = format.writer(payload);
      ByteBuffer filtered = format.filter(payload, this);
      return filtered == null ? null : markIfSuperseded(filtered);
    }

    private ByteBuffer markIfSuperseded(ByteBuffer payload) {
      ByteBuffer marked = hasLaterBatchOfWriter(payload) ? format.supersede(payload) : payload;
      hasAltered |= !payload.equals(marked);
      return marked;
    }

    /** Returns whether the step should go on. */
    boolean add(Entry entry) {
      storedBytes += entry.payload().remaining();
      firstOffset = Long.MAX_VALUE;
      dropped.clear();
      try {
        ByteBuffer payload =
            entry.kind() == Entry.Kind.DATA ? settleAndFilter(entry.payload()) : null;
        if (payload != null) {
          kept.add(payload);
          keptBytes += payload.remaining();
        }
        return keptBytes < context.thread().settings.chunkBytes()
            && unpackedBytes - unpackedBytesBefore < MAX_UNPACKED_BYTES_PER_STEP;
      } catch (IOException | RuntimeException | Error unfilterable) {
        // Every replica has this batch, and would meet it again after each restart. Filtering has
        // changed nothing outside this pass, so the node need not stop.
        kept.add(markIfSuperseded(entry.payload()));
        failure = unfilterable;
        if (!hasNotedReplaced && !dropped.isEmpty()) {
          hasNotedReplaced = true;
          replaced = new Replaced(firstOffset, dropped);
        }
        return false;
      }
    }
  }

  /** A rebuild may put back records that this pass believes to be gone. */
  private boolean isStale() {
    return log.state() != state || log.compaction() == null || state.rebuilds() != rebuildsAtStart;
  }

  private Consumer<Boolean> ifWritten(Runnable then) {
    return written -> (written ? then : (Runnable) this::giveUp).run();
  }

  private void giveUp() {
    if (replacement != null) {
      replacement.abandon();
    }
    done.accept(this);
  }
}
