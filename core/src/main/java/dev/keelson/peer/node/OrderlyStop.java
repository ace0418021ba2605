package dev.keelson.peer.node;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.identity.NodeIdentity;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.PeerTable;
import dev.keelson.store.Store;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a node that shares a partition with this one is away, a stop moves the high-water mark from
 * this machine's memory to one peer. The next start then needs that peer, and not the absent one,
 * whether or not the machine reboots. While all are up the mark stays here, so that a restart of
 * the process needs no peer in particular.
 */
final class OrderlyStop {
  private static final Logger LOG = LoggerFactory.getLogger(OrderlyStop.class);

  /** For all steps together. A service manager usually allows 30 s for the whole stop. */
  static final long MAX_NANOS = Nanos.seconds(14);

  private static final long HOLDER_WAIT_NANOS = Nanos.seconds(5);

  /** A peer that has been silent for longer is not expected back within the wait. */
  private static final long STALL_NANOS = Nanos.seconds(10);

  /** For one call. The last sync must leave this much time, or the mark stays here. */
  private static final long CALL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(50);

  private final Loop loop;
  private final Store store;
  private final PeerTable table;
  private final BootstrapRpc calls;
  private final NodeIdentity identity;

  /** When each peer was last up, unless it has said since that it is stopping. */
  private final Map<Integer, Long> servedAtNanos = new HashMap<>();

  private Set<Integer> coReplicas = Set.of();
  private boolean wasAnyAway;
  private boolean isOverdue;
  private long deadlineNanos;

  OrderlyStop(Loop loop, Store store, PeerTable table, BootstrapRpc calls, NodeIdentity identity) {
    this.loop = loop;
    this.store = store;
    this.table = table;
    this.calls = calls;
    this.identity = identity;
  }

  void setCoReplicas(Set<Integer> nodes) {
    coReplicas = new TreeSet<>(nodes);
    coReplicas.remove(table.self());
    servedAtNanos.keySet().retainAll(coReplicas);
  }

  /** The other nodes with which this one shares a partition. */
  Set<Integer> coReplicas() {
    return coReplicas;
  }

  void tick(Fitness own) {
    boolean isAnyAway = false;
    for (int node : coReplicas) {
      if (!table.isUp(node)) {
        // Nodes that are stopped together are not away for each other.
        isAnyAway |= own != Fitness.LEAVING || wasAnyAway || servedAtNanos.containsKey(node);
      } else if (fitnessOf(node) == Fitness.LEAVING) {
        servedAtNanos.remove(node);
      } else {
        servedAtNanos.put(node, loop.nanos());
      }
    }
    wasAnyAway = isAnyAway;
  }

  /** {@code closeLinks} must keep them closed, so that the mark is beyond every acknowledgment. */
  void leaveMark(Runnable closeLinks, Runnable done) {
    deadlineNanos = loop.nanos() + MAX_NANOS;
    findHolder(loop.nanos() + HOLDER_WAIT_NANOS, closeLinks, done);
  }

  private void findHolder(long untilNanos, Runnable closeLinks, Runnable done) {
    tick(Fitness.LEAVING);
    Integer holder =
        coReplicas.stream()
            .filter(node -> fitnessOf(node) != Fitness.LEAVING)
            .min(Comparator.comparing(this::fitnessOf))
            .orElse(null);
    if (!wasAnyAway || !identity.mayLeaveStopMark()) {
      done.run();
    } else if (holder != null) {
      closeLinks.run();
      syncAndCall(holder, done);
    } else if (loop.nanos() < untilNanos && mayAnyBeStalled()) {
      loop.schedule(RETRY_NANOS, () -> findHolder(untilNanos, closeLinks, done));
    } else {
      keepMark("no other peer is up", done);
    }
  }

  private boolean mayAnyBeStalled() {
    return servedAtNanos.values().stream().anyMatch(nanos -> loop.nanos() - nanos < STALL_NANOS);
  }

  private Fitness fitnessOf(int node) {
    DiskReport disk = table.paths().diskOf(node);
    return disk == null ? Fitness.LEAVING : disk.fitness();
  }

  private void syncAndCall(int holder, Runnable done) {
    Loop.Timer timeout =
        loop.schedule(
            deadlineNanos - CALL_NANOS - loop.nanos(),
            () -> {
              isOverdue = true;
              keepMark("the disk is too slow for the last sync", done);
            });
    Runnable whenDurable =
        () -> {
          timeout.cancel();
          if (!isOverdue) {
            store.giveUpMark(() -> call(holder, done));
          }
        };
    loop.loops().afterPresentTasks(() -> identity.saveAll(whenDurable));
  }

  private static void keepMark(String reason, Runnable done) {
    LOG.warn(
        "A peer is away, and this node leaves no witness, since {}. Do not reboot this machine before the node has run again, or its partitions will wait for the peers that are away.",
        reason);
    done.run();
  }

  /** Only one peer is ever called: two holders could vouch for a node and for its clone. */
  private void call(int holder, Runnable done) {
    calls.exchangeHellos(
        Objects.requireNonNull(table.addressOf(holder)),
        identity.helloWithStopMark(holder),
        Math.clamp(deadlineNanos - loop.nanos(), RETRY_NANOS, CALL_NANOS),
        answer -> {
          if (answer != null && answer.node() == holder) {
            LOG.info(
                "A peer is away, so node {} gets this node's mark. Keep it up until this one is back.",
                holder);
            done.run();
          } else if (loop.nanos() + 2 * RETRY_NANOS < deadlineNanos) {
            loop.schedule(RETRY_NANOS, () -> call(holder, done));
          } else {
            LOG.warn(
                "A peer is away, and node {} has not confirmed that it is this node's witness. If partitions wait after the next start, `keelson status` says what to do.",
                holder);
            done.run();
          }
        });
  }
}
