package dev.keelson.partition.host;

import dev.keelson.partition.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that get ticks. One that has nothing pending is left asleep until something happens
 * to it, so an idle partition costs no time, however many there are. When more are awake than one
 * tick has time for, as after a restart or the loss of a peer, they take turns.
 */
public final class ActiveReplicas {
  /** A few milliseconds of work, which leaves the loop time for heartbeats and clients. */
  static final int MAX_PER_TICK = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(ActiveReplicas.class);

  private final List<Replica> all;
  private final List<Replica> due = new ArrayList<>();
  private final ArrayDeque<Replica> queued = new ArrayDeque<>();
  private long ticks;
  private int inspected;

  ActiveReplicas(List<Replica> all) {
    this.all = all;
  }

  /** The awake replicas whose turn it is. The list may grow while it is being walked. */
  public List<Replica> awake() {
    return due;
  }

  public void add(Replica replica) {
    replica.lastTurn = ticks;
    if (replica.isController() || (queued.isEmpty() && due.size() < MAX_PER_TICK)) {
      due.add(replica);
    } else {
      queued.addLast(replica);
    }
  }

  /** How many ticks it takes for every awake replica to have a turn. At least 1. */
  public int ticksPerRound() {
    return 1 + Math.ceilDiv(queued.size(), MAX_PER_TICK);
  }

  /**
   * Whether work that the replica does once in {@code periodTicks} has fallen due since its last
   * turn. Different partitions' work falls due at different ticks.
   */
  boolean hasPeriodEnded(Replica replica, int periodTicks) {
    return (ticks + 1 + replica.partitionId) / periodTicks
        > (replica.lastTurn + replica.partitionId) / periodTicks;
  }

  /** Called at the end of each tick. */
  void review() {
    ticks++;
    boolean othersWait = !queued.isEmpty();
    due.removeIf(replica -> endTurn(replica, othersWait));
    while (due.size() < MAX_PER_TICK && !queued.isEmpty()) {
      due.add(queued.removeFirst());
    }
    if (!all.isEmpty()) {
      inspected = (inspected + 1) % all.size();
      inspect(all.get(inspected));
    }
  }

  /** Returns whether the replica misses the next tick. The controller never waits for a turn. */
  private boolean endTurn(Replica replica, boolean othersWait) {
    replica.lastTurn = ticks;
    replica.awake = !replica.isDeleted() && !replica.isQuiet();
    boolean yields = othersWait && !replica.isController();
    if (replica.awake && yields) {
      queued.addLast(replica);
    }
    return !replica.awake || yields;
  }

  /**
   * A missed wake-up would stop a partition for good. This makes it a delay, and fails a
   * simulation.
   */
  private static void inspect(Replica replica) {
    if (!replica.awake && !replica.isQuiet()) {
      LOG.error(
          "A stream was held up by a bug in Keelson. Please report it.",
          new IllegalStateException("stream " + replica.partitionId + " slept with work to do"));
      replica.wake();
    }
  }
}
