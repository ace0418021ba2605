package dev.keelson.partition.host;

import dev.keelson.partition.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Those of one shard's replicas that get ticks. A replica with nothing pending is left asleep until
 * something happens to it, so idle partitions cost no time, however many there are. When more are
 * awake than one tick has time for, as after a restart or the loss of a peer, they take turns.
 */
final class ActiveReplicas<R extends ActiveReplicas.Sleeper> {
  /** For all shards together, since they may share a thread: a few milliseconds of work. */
  static final int MAX_PER_TICK = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(ActiveReplicas.class);

  /** A replica, with its place in the schedule. */
  abstract static class Sleeper {
    /** The work of different partitions falls due at different ticks. */
    private final long shift;

    private boolean awake;
    private long lastTurn;

    Sleeper(long partitionId) {
      shift = partitionId;
    }

    abstract Replica replica();

    /** Whether ticks would do nothing, as is so for a replica that has been deleted. */
    abstract boolean isQuiet();

    abstract void onWake();

    final boolean isAwake() {
      return awake;
    }
  }

  private final List<R> all;
  private final int maxPerTick;
  private final List<R> due = new ArrayList<>();
  private final ArrayDeque<R> queued = new ArrayDeque<>();
  private long ticks;
  private int inspected;

  ActiveReplicas(List<R> all, int shards) {
    this.all = all;
    maxPerTick = MAX_PER_TICK / shards;
  }

  /** The awake replicas whose turn it is. The list may grow while it is being walked. */
  List<R> due() {
    return due;
  }

  void wake(R woken) {
    if (!woken.isAwake()) {
      enqueue(woken);
    }
  }

  private void enqueue(R woken) {
    Sleeper sleeper = woken;
    sleeper.awake = true;
    sleeper.lastTurn = ticks;
    sleeper.onWake();
    if (sleeper.replica().isController() || (queued.isEmpty() && due.size() < maxPerTick)) {
      due.add(woken);
    } else {
      queued.addLast(woken);
    }
  }

  int maxPerTick() {
    return maxPerTick;
  }

  /** How many ticks it takes for every awake replica to have a turn. At least 1. */
  int ticksPerRotation() {
    return 1 + Math.ceilDiv(queued.size(), maxPerTick);
  }

  /**
   * Whether work that the replica does once in {@code periodTicks} has fallen due since its last
   * turn.
   */
  boolean hasPeriodEnded(Sleeper sleeper, int periodTicks) {
    long shift = sleeper.shift;
    return (ticks + 1 + shift) / periodTicks > (sleeper.lastTurn + shift) / periodTicks;
  }

  /** Called at the end of each tick. */
  void endTick() {
    ticks++;
    boolean othersWait = !queued.isEmpty();
    due.removeIf(replica -> endTurn(replica, othersWait));
    while (due.size() < maxPerTick && !queued.isEmpty()) {
      due.add(queued.removeFirst());
    }
    if (!all.isEmpty()) {
      inspected = (inspected + 1) % all.size();
      inspect(all.get(inspected));
    }
  }

  /** Returns whether the replica misses the next tick. The controller never waits for a turn. */
  private boolean endTurn(R ticked, boolean othersWait) {
    Sleeper sleeper = ticked;
    sleeper.lastTurn = ticks;
    sleeper.awake = !sleeper.isQuiet();
    boolean yields = othersWait && !sleeper.replica().isController();
    if (sleeper.awake && yields) {
      queued.addLast(ticked);
    }
    return !sleeper.awake || yields;
  }

  /**
   * Checks one sleeping replica each tick. If a bug failed to wake it, its partition would stop for
   * good; this check turns that into a delay, and logs an error that fails a simulation.
   */
  private void inspect(R sleeper) {
    if (!sleeper.isAwake() && !sleeper.isQuiet()) {
      LOG.error(
          "A partition was held up by a bug in Keelson. Please report it.",
          new IllegalStateException(
              "partition " + sleeper.replica().partitionId() + " slept with work to do"));
      wake(sleeper);
    }
  }
}
