package dev.keelson.store.log;

import dev.keelson.store.StoredLog.Base;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The term at every index of a log, kept as the indexes at which it changes. Each election adds a
 * run to each replica until retention passes it, so all but the last are packed into a few bytes.
 */
public final class Terms {
  /** The entries from {@code firstIndex} up to the next run have this term. */
  public record Run(long firstIndex, long term) {}

  private static final int MAX_STEP_BYTES = 20;
  private static final byte[] NO_STEPS = {};

  // The last run. Nearly every call is about it.
  private long lastFirstIndex;
  private long lastTerm;

  /**
   * How far the index and the term rise from each run to the next, seven bits to a byte. It is read
   * from its end, and replaced rather than changed, so that copies can share it.
   */
  private byte[] steps = NO_STEPS;

  public Terms(List<Run> runs) {
    become(runs);
  }

  private void become(List<Run> runs) {
    var packed = ByteBuffer.allocate(MAX_STEP_BYTES * runs.size());
    lastFirstIndex = runs.getFirst().firstIndex();
    lastTerm = runs.getFirst().term();
    runs.subList(1, runs.size()).forEach(run -> stepTo(run.firstIndex(), run.term(), packed));
    steps = runs.size() == 1 ? NO_STEPS : Arrays.copyOf(packed.array(), packed.position());
  }

  static Terms startingAt(Base base) {
    return new Terms(List.of(new Run(base.index(), base.term())));
  }

  Terms copy() {
    var copy = new Terms(List.of(new Run(lastFirstIndex, lastTerm)));
    copy.steps = steps;
    return copy;
  }

  /** Oldest first. */
  public List<Run> runs() {
    var runs = new ArrayList<Run>();
    var cursor = new Cursor();
    do {
      runs.add(new Run(cursor.firstIndex, cursor.term));
    } while (cursor.stepBack());
    return runs.reversed();
  }

  int packedBytes() {
    return steps.length;
  }

  long at(long index) {
    return index >= lastFirstIndex ? lastTerm : runOf(index).term;
  }

  void append(long index, long term) {
    if (lastTerm != term) {
      var packed = ByteBuffer.allocate(steps.length + MAX_STEP_BYTES).put(steps);
      stepTo(index, term, packed);
      steps = Arrays.copyOf(packed.array(), packed.position());
    }
  }

  void dropAfter(long index) {
    if (index < lastFirstIndex) {
      Cursor run = runOf(index);
      lastFirstIndex = run.firstIndex;
      lastTerm = run.term;
      steps = Arrays.copyOf(steps, run.end);
    }
  }

  void dropBefore(long index) {
    steps = Arrays.copyOfRange(steps, runOf(index).end, steps.length);
  }

  private void stepTo(long index, long term, ByteBuffer packed) {
    put(packed, index - lastFirstIndex);
    put(packed, term - lastTerm);
    lastFirstIndex = index;
    lastTerm = term;
  }

  /** A byte's top bit says that the number has more bytes before it. */
  private static void put(ByteBuffer packed, long number) {
    boolean hasMore = number >>> 7 != 0;
    if (hasMore) {
      put(packed, number >>> 7);
    }
    packed.put((byte) ((number & 0x7f) | (hasMore ? 0x80 : 0)));
  }

  private Cursor runOf(long index) {
    var cursor = new Cursor();
    while (cursor.firstIndex > index) {
      if (!cursor.stepBack()) {
        throw new IllegalArgumentException("no term at index " + index);
      }
    }
    return cursor;
  }

  /** Goes through the runs from the last to the first. */
  private final class Cursor {
    long firstIndex = lastFirstIndex;
    long term = lastTerm;

    /** The end of the steps that lead up to this run. */
    int end = steps.length;

    boolean stepBack() {
      if (end == 0) {
        return false;
      }
      term -= take();
      firstIndex -= take();
      return true;
    }

    private long take() {
      byte last = steps[--end];
      return (last & 0x7f) | (last < 0 ? take() << 7 : 0);
    }
  }
}
