package dev.keelson.keys;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a node's searches read and scan only a few blocks at a time. Users take turns, and so do the
 * searches of one user, so a short search waits for one block of a long one.
 */
final class Turns {
  /** Enough for the disk to read while the scanners work. */
  private static final int AT_ONCE = 4;

  /** A read that takes longer is waiting for a bucket or a bad disk, and lets others pass. */
  private static final long PATIENCE_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final LinkedHashMap<String, Queue<Consumer<Turn>>> waiting = new LinkedHashMap<>();
  private int taken;

  /** The right to read and scan one block. */
  final class Turn {
    private final Loop.Timer lapse = loop.schedule(PATIENCE_NANOS, this::end);
    private boolean isOver;

    void onRead() {
      lapse.cancel();
    }

    void end() {
      lapse.cancel();
      if (!isOver) {
        isOver = true;
        taken--;
        loop.execute(Turns.this::grant);
      }
    }
  }

  Turns(Loop loop) {
    this.loop = loop;
  }

  void await(String user, Consumer<Turn> granted) {
    waiting.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(granted);
    grant();
  }

  private void grant() {
    while (taken < AT_ONCE && !waiting.isEmpty()) {
      Map.Entry<String, Queue<Consumer<Turn>>> first = waiting.pollFirstEntry();
      Consumer<Turn> next = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waiting.putLast(first.getKey(), first.getValue());
      }
      taken++;
      next.accept(new Turn());
    }
  }
}
