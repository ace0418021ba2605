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
  private static final int MARKS_KEPT_PER_NODE = 4;

  private record Run(Boot boot, long endPosition) {}

  private final int self;
  private final Store store;
  private final List<Run> runs = new ArrayList<>();
  private final Map<Integer, List<DurableMark>> marks = new TreeMap<>();
  private boolean unsaved;
  private int savesUnderWay;
  private int runsBeingNoted;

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
    return runs.stream()
        .noneMatch(r -> r.boot.equals(mark.boot()) && r.endPosition >= mark.position());
  }

  List<DurableMark> marksOf(int node) {
    return marks.getOrDefault(node, List.of());
  }

  /**
   * The mark to advance for a peer whose handshake has passed. It replaces those of earlier runs.
   *
   * <p>A new run may be a clone's, and only this mark can then stop the original from starting
   * clean. So it is written at once, and if it is lost this node's own next start is not clean.
   * {@code whenNoted} runs once that holds.
   */
  DurableMark open(int node, int incarnation, Boot boot, Runnable whenNoted) {
    List<DurableMark> known = marks.computeIfAbsent(node, _ -> new ArrayList<>());
    for (DurableMark mark : known) {
      if (mark.incarnation() == incarnation && mark.boot().equals(boot)) {
        return mark;
      }
    }
    known.removeIf(mark -> mark.incarnation() == incarnation);
    if (known.size() == MARKS_KEPT_PER_NODE) {
      known.removeFirst();
    }
    known.add(new DurableMark(node, incarnation, boot, 0));
    write();
    if (boot.number() > 1) {
      runsBeingNoted++;
      store.requireForCleanStart(
          () -> {
            runsBeingNoted--;
            whenNoted.run();
          });
    }
    return known.getLast();
  }

  boolean hasNotedAllRuns() {
    return runsBeingNoted == 0;
  }

  void heard(DurableMark mark, long position) {
    if (mark.advanceTo(position)) {
      unsaved = true;
    }
  }

  /** Saves the marks if they have changed; one write at a time, so none pile up on a slow disk. */
  void save() {
    if (unsaved && savesUnderWay == 0) {
      write();
    }
  }

  private void write() {
    List<DurableMark> all = marks.values().stream().flatMap(List::stream).toList();
    var out = ByteBuffer.allocate(DurableMark.BYTES * all.size());
    all.forEach(mark -> mark.encode(out));
    unsaved = false;
    savesUnderWay++;
    store.putNote(MARKS_NOTE, out.array(), () -> savesUnderWay--);
  }

  private ByteBuffer note(String key) {
    byte[] value = store.note(key);
    return ByteBuffer.wrap(value == null ? new byte[0] : value);
  }
}
