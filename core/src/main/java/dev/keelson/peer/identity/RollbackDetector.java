package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.peer.Boot;
import dev.keelson.peer.DurableMark;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Detects that this node's disk has lost writes which it had reported as durable, as after a
 * restore from a snapshot. Each node remembers how far each peer said that its log was durable (a
 * {@link DurableMark}), and shows the peer that mark in the next handshake. The peer compares the
 * mark with where its log ended in that run. The present end of its log would not do, as it may
 * have written past the mark again since.
 */
final class RollbackDetector {

  private static final String RUNS_NOTE = "runs";
  private static final String MARKS_NOTE = "marks";

  private static final int RUNS_KEPT = 64;
  static final int MARKS_KEPT_PER_NODE = 4;

  private record Run(Boot boot, long endPosition) {}

  private final int self;
  private final Store store;
  private final List<Run> runs = new ArrayList<>();
  private final Map<Integer, List<DurableMark>> marks = new TreeMap<>();

  /** The marks of peers' runs that the disk does not have yet. */
  private final List<DurableMark> unsavedRuns = new ArrayList<>();

  /** Those of them that the memo does not have either. */
  private final List<DurableMark> unnotedRuns = new ArrayList<>();

  private Map<Integer, List<DurableMark>> lastRuns = Map.of();
  private boolean unsaved;
  private int savesUnderWay;

  /**
   * Must be made before anything else is written, while the log still ends where recovery left it.
   */
  RollbackDetector(int self, Loop loop, Store store) {
    this.self = self;
    this.store = store;
    for (ByteBuffer in = note(RUNS_NOTE); in.hasRemaining(); ) {
      var boot = new Boot(in.getLong(), in.getLong());
      runs.add(new Run(boot, Math.min(in.getLong(), store.durablePosition())));
    }
    long number = runs.isEmpty() ? 1 : boot().number() + 1;
    runs.add(new Run(new Boot(number, loop.random().nextLong()), Long.MAX_VALUE));
    if (runs.size() > RUNS_KEPT) {
      runs.removeFirst();
    }
    for (ByteBuffer in = note(MARKS_NOTE); in.hasRemaining(); ) {
      DurableMark mark = DurableMark.decode(in);
      marks.computeIfAbsent(mark.node(), _ -> new ArrayList<>()).add(mark);
    }
    for (var in = ByteBuffer.wrap(store.memoAtStart()); in.hasRemaining(); ) {
      DurableMark mark = DurableMark.decode(in);
      if (marksOf(mark.node()).stream().noneMatch(saved -> covers(saved, mark))) {
        add(mark);
      }
    }
    copyLastRuns();
  }

  /** The memo is not cleared when the disk catches up, so it can be the older of the two. */
  private static boolean covers(DurableMark saved, DurableMark ofMemo) {
    return saved.incarnation() == ofMemo.incarnation()
        && (saved.boot().equals(ofMemo.boot()) || saved.boot().number() > ofMemo.boot().number());
  }

  Boot boot() {
    return runs.getLast().boot;
  }

  boolean isFirstRun() {
    return boot().number() == 1;
  }

  /** Saves this run. No peer may hear of the run before that is durable. */
  void recordBoot(Runnable whenDurable) {
    var out = ByteBuffer.allocate(24 * runs.size());
    runs.forEach(
        run -> out.putLong(run.boot.number()).putLong(run.boot.id()).putLong(run.endPosition));
    store.putNote(RUNS_NOTE, out.array(), whenDurable);
  }

  /** Whether a peer has heard this disk claim something that it no longer has. */
  boolean provesLoss(DurableMark mark) {
    if (mark.node() != self
        || mark.incarnation() != store.incarnation()
        || mark.boot().number() < runs.getFirst().boot.number()) {
      return false;
    }
    // A virtual machine can be taken back together with its memory, and so within one run.
    if (mark.boot().equals(boot())) {
      return mark.position() > store.durablePosition();
    }
    return !hasReached(mark);
  }

  /** Whether this disk had come as far as the mark, in the mark's run. */
  boolean hasReached(DurableMark mark) {
    return runs.stream()
        .anyMatch(r -> r.boot.equals(mark.boot()) && r.endPosition >= mark.position());
  }

  List<DurableMark> marksOf(int node) {
    return marks.getOrDefault(node, List.of());
  }

  /**
   * The mark to advance for a peer whose handshake has passed. It replaces those of earlier runs.
   *
   * <p>A new run may be a clone's, and only this mark can then stop the original from starting
   * clean. So it is written at once, both to the disk and to the {@link Store#putMemo memo}, which
   * a frozen disk does not hold up. {@code whenNoted} runs once either has it.
   */
  DurableMark open(int node, int incarnation, Boot boot, Runnable whenNoted) {
    for (DurableMark mark : marksOf(node)) {
      if (mark.incarnation() == incarnation && mark.boot().equals(boot)) {
        return mark;
      }
    }
    var mark = new DurableMark(node, incarnation, boot, 0);
    add(mark);
    Runnable noted =
        () -> {
          if (unnotedRuns.remove(mark)) {
            whenNoted.run();
          }
        };
    write(noted);
    // A first run is no clone's.
    if (boot.number() > 1) {
      unnotedRuns.add(mark);
      byte[] memo = DurableMark.encodeAll(unsavedRuns);
      if (memo.length <= Store.MAX_MEMO_BYTES) {
        store.putMemo(memo, noted);
      }
    }
    return mark;
  }

  private void add(DurableMark mark) {
    List<DurableMark> known = marks.computeIfAbsent(mark.node(), _ -> new ArrayList<>());
    known.removeIf(old -> old.incarnation() == mark.incarnation());
    if (known.size() == MARKS_KEPT_PER_NODE) {
      known.removeFirst();
    }
    known.add(mark);
    unsavedRuns.removeIf(old -> old.node() == mark.node() && !known.contains(old));
    unsavedRuns.add(mark);
    unsaved = true;
    copyLastRuns();
  }

  private void copyLastRuns() {
    lastRuns =
        marks.values().stream()
            .flatMap(List::stream)
            .map(mark -> new DurableMark(mark.node(), mark.incarnation(), mark.boot(), 0))
            .collect(Collectors.groupingBy(DurableMark::node));
  }

  /** The marks without their positions, for any loop to read. */
  Map<Integer, List<DurableMark>> lastRuns() {
    return lastRuns;
  }

  /** The ids of this disk's runs before the present one, oldest first. */
  List<Long> earlierRuns() {
    return runs.subList(0, runs.size() - 1).stream().map(run -> run.boot.id()).toList();
  }

  boolean hasNotedAllRuns() {
    return unnotedRuns.isEmpty();
  }

  void heard(DurableMark mark, long position) {
    if (mark.advanceTo(position)) {
      unsaved = true;
    }
  }

  /** Saves the marks if they have changed; one write at a time, so none pile up on a slow disk. */
  void save() {
    if (unsaved && savesUnderWay == 0) {
      write(() -> {});
    }
  }

  private void write(Runnable whenDurable) {
    List<DurableMark> newRuns = List.copyOf(unsavedRuns);
    unsaved = false;
    savesUnderWay++;
    store.putNote(
        MARKS_NOTE,
        DurableMark.encodeAll(marks.values().stream().flatMap(List::stream).toList()),
        () -> {
          savesUnderWay--;
          unsavedRuns.removeAll(newRuns);
          whenDurable.run();
        });
  }

  private ByteBuffer note(String key) {
    byte[] value = store.note(key);
    return ByteBuffer.wrap(value == null ? new byte[0] : value);
  }
}
