package dev.keelson.store.compaction;

import dev.keelson.raft.Entry;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.segment.SegmentFiles.Checked;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Turns the oldest segments of one Raft log into retained data, with every batch as it is. Only the
 * commands go, which the snapshot covers. As a {@link CleaningPass} does, it replaces a few
 * segments at a time, and may stop after any replacement.
 */
final class SheddingPass {
  private record Scanned(Checked checked, List<ByteBuffer> batches) {}

  private final Replacement.Context context;
  private final DiskLog log;
  private final LogState state;
  private final RecordFormat format;
  private final List<Segment> inputs = new ArrayList<>();
  private final int rebuildsAtStart;
  private final Consumer<Boolean> done;
  private int firstUnreplaced;

  /** {@code done} is told whether the pass got to its end. */
  SheddingPass(
      Replacement.Context context, DiskLog log, List<Segment> oldest, Consumer<Boolean> done) {
    this.context = context;
    this.log = log;
    this.done = done;
    state = log.state();
    format = Objects.requireNonNull(log.shedding()).format();
    rebuildsAtStart = state.rebuilds();
    // Otherwise each pass could leave one more small segment.
    List<Segment> retained = state.retained().segments();
    if (!retained.isEmpty()
        && context.mayMerge(
            log,
            retained.getLast().bytes(),
            retained.getLast().createdMillis(),
            oldest.getFirst())) {
      inputs.add(retained.getLast());
    }
    inputs.addAll(oldest);
  }

  void start() {
    Segment first = inputs.get(firstUnreplaced);
    var output =
        new Replacement(context, format, log.id(), first.firstOffset(), first.createdMillis());
    copy(firstUnreplaced, first.start(), output);
  }

  private void copy(int input, Point from, Replacement output) {
    Segment segment = inputs.get(input);
    if (from.position() < segment.bytes()) {
      context.thread().step(() -> read(segment, from), scanned -> write(input, scanned, output));
    } else if (input + 1 < inputs.size()
        && context.mayMerge(log, output.bytes(), output.createdMillis(), inputs.get(input + 1))) {
      copy(input + 1, inputs.get(input + 1).start(), output);
    } else {
      output.finish(
          from.offset(),
          segment.writtenMillis(),
          ifWritten(output, () -> replaceThrough(input, output)));
    }
  }

  private Scanned read(Segment segment, Point from) throws IOException {
    CleanerThread thread = context.thread();
    var batches = new ArrayList<ByteBuffer>();
    Checked checked =
        thread.files.visit(
            segment,
            from,
            thread.settings.chunkBytes(),
            entry -> {
              if (entry.kind() == Entry.Kind.DATA) {
                batches.add(entry.payload());
              }
              return true;
            });
    return new Scanned(checked, batches);
  }

  private void write(int input, Scanned scanned, Replacement output) {
    Segment segment = inputs.get(input);
    Point upTo = scanned.checked.upTo();
    if (isStale()) {
      giveUp(output);
    } else if (scanned.checked.damaged()) {
      log.foundDamage(segment, upTo);
      giveUp(output);
    } else {
      output.add(
          scanned.batches,
          segment.writtenMillis(),
          ifWritten(output, () -> copy(input, upTo, output)));
    }
  }

  private void replaceThrough(int input, Replacement output) {
    Retained before = state.retained();
    var retained =
        new Retained(
            output.segments(), -1, before.marks(), before.agingOffset(), before.agingSinceMillis());
    if (isStale() || !log.replace(inputs.subList(firstUnreplaced, input + 1), retained)) {
      giveUp(output);
    } else if (input + 1 == inputs.size()) {
      done.accept(true);
    } else {
      firstUnreplaced = input + 1;
      start();
    }
  }

  private boolean isStale() {
    return log.state() != state || log.shedding() == null || state.rebuilds() != rebuildsAtStart;
  }

  private Consumer<Boolean> ifWritten(Replacement output, Runnable then) {
    return isWritten -> {
      if (isWritten) {
        then.run();
      } else {
        giveUp(output);
      }
    };
  }

  private void giveUp(Replacement output) {
    output.abandon();
    done.accept(false);
  }
}
