package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Catches a disk that has gone back in time. Each node remembers how far its peers said that their
 * logs were durable, and shows each its mark before they link. The peer holds the mark against its
 * own record of where each of its runs ended: it may have written past the mark again since.
 */
public final class RollbackDetector {

  private static final String RUNS_NOTE = "runs";
  private static final String MARKS_NOTE = "marks";

  private static final int RUNS_KEPT = 64;
  private static final int MARKS_KEPT_PER_NODE = 4;

  /** One run of a node's process. The id tells apart two runs that began from the same backup. */
  public record Boot(long number, long id) {}

  private record Run(Boot boot, long endPosition) {}

  /** The highest durable position heard from one run of one disk. */
  public static final class Mark {
    private static final int BYTES = 32;

    private final int node;
    private final int incarnation;
    private final Boot boot;
    private long position;

    private Mark(int node, int incarnation, Boot boot, long position) {
      this.node = node;
      this.incarnation = incarnation;
      this.boot = boot;
      this.position = position;
    }

    public void encode(ByteBuffer out) {
      out.putInt(node).putInt(incarnation).putLong(boot.number).putLong(boot.id).putLong(position);
    }

    public static Mark decode(ByteBuffer in) {
      return new Mark(in.getInt(), in.getInt(), new Boot(in.getLong(), in.getLong()), in.getLong());
    }
  }

  private final int self;

  private final Store store;
  private final List<Run> runs = new ArrayList<>();
  private final Map<Integer, List<Mark>> marks = new TreeMap<>();
  private boolean unsaved;
  private boolean saving;

  /**
   * Must be made before anything else is written, while the log still ends where recovery left it.
   */
  public RollbackDetector(int self, Loop loop, Store store) {
    this.self = self;

    this.store = store;
    for (ByteBuffer in = note(RUNS_NOTE); in.hasRemaining(); ) {
      var boot = new Boot(in.getLong(), in.getLong());
      runs.add(new Run(boot, Math.min(in.getLong(), store.durablePosition())));
    }
    long number = runs.isEmpty() ? 1 : boot().number + 1;
    runs.add(new Run(new Boot(number, loop.random().nextLong()), Long.MAX_VALUE));
    if (runs.size() > RUNS_KEPT) {
      runs.removeFirst();
    }
    for (ByteBuffer in = note(MARKS_NOTE); in.hasRemaining(); ) {
      Mark mark = Mark.decode(in);
      marks.computeIfAbsent(mark.node, _ -> new ArrayList<>()).add(mark);
    }
  }

  public Boot boot() {
    return runs.getLast().boot;
  }

  public boolean isFirstRun() {
    return boot().number == 1;
  }

  /** No peer may hear of this run until it is on record. */
  public void recordBoot(Runnable whenDurable) {
    var out = ByteBuffer.allocate(24 * runs.size());
    runs.forEach(run -> out.putLong(run.boot.number).putLong(run.boot.id).putLong(run.endPosition));
    store.putNote(RUNS_NOTE, out.array(), whenDurable);
  }

  /** Whether a peer has heard this disk claim something that it no longer has. */
  public boolean provesLoss(Mark mark) {
    if (mark.node != self
        || mark.incarnation != store.incarnation()
        || mark.boot.number < runs.getFirst().boot.number) {
      return false;
    }
    return runs.stream().noneMatch(r -> r.boot.equals(mark.boot) && r.endPosition >= mark.position);
  }

  public List<Mark> marksOf(int node) {
    return marks.getOrDefault(node, List.of());
  }

  /** The mark for a peer that has been shown the earlier ones, and has passed. */
  public Mark open(int node, int incarnation, Boot boot) {
    List<Mark> known = marks.computeIfAbsent(node, _ -> new ArrayList<>());
    for (Mark mark : known) {
      if (mark.incarnation == incarnation && mark.boot.equals(boot)) {
        return mark;
      }
    }
    known.removeIf(mark -> mark.incarnation == incarnation);
    if (known.size() == MARKS_KEPT_PER_NODE) {
      known.removeFirst();
    }
    known.add(new Mark(node, incarnation, boot, 0));
    return known.getLast();
  }

  public void heard(Mark mark, long position) {
    if (position > mark.position) {
      mark.position = position;
      unsaved = true;
    }
  }

  /** Saves the marks if they have changed; one write at a time, so none pile up on a slow disk. */
  public void save() {
    if (unsaved && !saving) {
      List<Mark> all = marks.values().stream().flatMap(List::stream).toList();
      var out = ByteBuffer.allocate(Mark.BYTES * all.size());
      all.forEach(mark -> mark.encode(out));
      unsaved = false;
      saving = true;
      store.putNote(MARKS_NOTE, out.array(), () -> saving = false);
    }
  }

  private ByteBuffer note(String key) {
    byte[] value = store.note(key);
    return ByteBuffer.wrap(value == null ? new byte[0] : value);
  }
}
