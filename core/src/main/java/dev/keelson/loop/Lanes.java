package dev.keelson.loop;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * How a loop uses more than one core. Work that concerns one partition or one connection is posted
 * to its {@link Lane}. Before the cycle ends, the loop runs <i>rounds</i> until no lane has a task
 * left. In a round the lanes may run side by side, and the loop waits for them all.
 *
 * <p>All other code is <i>serial</i>. It never runs during a round, so it may touch anything, as if
 * the node had one thread. Only the few hot paths that run in lanes must know of them.
 */
public final class Lanes {
  /** Runs a round, on the calling thread or with the help of others. */
  public interface Runner {
    /**
     * Runs each of {@code lanes} once, and returns when all have finished and their writes are
     * visible. A lane is always at the same place in the list.
     *
     * @param tasks how many tasks each lane has at the start. A lane with none may be left out.
     */
    void run(List<Runnable> lanes, int[] tasks);
  }

  private final Loop loop;
  private final Runner runner;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Runnable> bodies = new ArrayList<>();
  private final List<Runnable> afterEachRound = new ArrayList<>();
  private final int[] tasks;
  private final ArrayDeque<Runnable> serial = new ArrayDeque<>();
  private final ArrayDeque<Runnable> whenEmpty = new ArrayDeque<>();
  private final Runnable drainAtCycleEnd = this::drainAtCycleEnd;
  private boolean drainDue;
  private boolean stopped;

  public Lanes(Loop loop, int count, Runner runner) {
    this.loop = loop;
    this.runner = runner;
    this.tasks = new int[count];
    while (lanes.size() < count) {
      var lane = new Lane(lanes.size(), count, this::drainSoon);
      lanes.add(lane);
      bodies.add(lane::run);
    }
  }

  public int count() {
    return lanes.size();
  }

  public Lane get(int index) {
    return lanes.get(index);
  }

  /** The lane of a partition. IDs are mixed, because placement may follow a pattern in them. */
  public Lane of(long partitionId) {
    long hash = (partitionId * 0x9e3779b97f4a7c15L) >>> 32;
    return lanes.get((int) ((hash * lanes.size()) >>> 32));
  }

  /** Makes one object for each lane and one for serial code, and supplies the caller's own. */
  public <T> Supplier<T> local(Supplier<T> initial) {
    List<T> objects = Stream.generate(initial).limit(lanes.size() + 1).toList();
    return () -> {
      Lane lane = Lane.current();
      return lane == null ? objects.getLast() : objects.get(lane.index());
    };
  }

  /** Runs {@code task} in this cycle, at a moment when no lane has a task. Only for serial code. */
  public void whenEmpty(Runnable task) {
    Lane.requireSerial();
    whenEmpty.addLast(task);
    drainSoon();
  }

  /**
   * For sending and writing what a round has produced, before the serial tasks that it has left.
   * {@code task} must call back into nothing.
   */
  public void afterEachRound(Runnable task) {
    afterEachRound.add(task);
  }

  /** Runs all that has been posted, now. It is for serial code that must come after that work. */
  public void drain() {
    Lane.requireSerial();
    while (!stopped) {
      if (!serial.isEmpty()) {
        serial.removeFirst().run();
      } else if (countTasks() > 0) {
        runner.run(bodies, tasks);
        lanes.forEach(lane -> lane.endRound(lanes, serial));
        afterEachRound.forEach(Runnable::run);
      } else {
        return;
      }
    }
  }

  /** No further task starts, as when the process is killed. */
  public void stop() {
    stopped = true;
    lanes.forEach(Lane::clear);
  }

  private int countTasks() {
    int total = 0;
    for (int i = 0; i < tasks.length; i++) {
      tasks[i] = lanes.get(i).queued();
      total += tasks[i];
    }
    return total;
  }

  private void drainSoon() {
    if (!drainDue) {
      drainDue = true;
      loop.atCycleEnd(drainAtCycleEnd);
    }
  }

  private void drainAtCycleEnd() {
    drain();
    // Not in drain(), whose caller may be a task that still needs what these let go of.
    while (!stopped && !whenEmpty.isEmpty()) {
      whenEmpty.removeFirst().run();
      drain();
    }
    drainDue = false;
  }
}
