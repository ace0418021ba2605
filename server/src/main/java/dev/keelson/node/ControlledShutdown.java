package dev.keelson.node;

import dev.keelson.core.Core;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.node.net.ClientPorts;
import dev.keelson.node.net.TcpNetwork;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.peer.node.Links;
import dev.keelson.store.engine.DiskStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps by which a node stops on SIGTERM. Each has a time limit, and may be skipped safely:
 * they make the stop invisible and the next start quick, but nothing saved depends on them.
 */
record ControlledShutdown(
    Loop loop,
    Core core,
    ClientPorts ports,
    Listeners listeners,
    TcpNetwork network,
    DiskStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(ControlledShutdown.class);

  /**
   * A client hears that it should go elsewhere only when it next publishes, and backs off if this
   * node has gone by then.
   */
  private static final long NOTICE_NANOS = Nanos.seconds(1);

  /** The notice lasts this long into the stop if kafkajs may yet send a part that it would drop. */
  private static final long LONGEST_NOTICE_NANOS = ReplicaManager.LEAVE_WITHIN_NANOS + NOTICE_NANOS;

  private static final long ANSWER_NANOS = Nanos.seconds(2);
  private static final long CHECKPOINT_NANOS = Nanos.seconds(3);
  private static final long POLL_NANOS = Nanos.millis(1);

  static final long MAX_NANOS =
      LONGEST_NOTICE_NANOS + ANSWER_NANOS + Links.STOP_WITHIN_NANOS + CHECKPOINT_NANOS;

  /** {@code exit} ends the process. */
  void begin(Runnable exit) {
    LOG.info("Stopping: handing off partitions");
    listeners.redirectClients();
    listeners.reportWrongPasswords();
    long stopNanos = loop.nanos();
    core.replicaManager().leave(() -> giveNotice(stopNanos, exit));
  }

  private void giveNotice(long stopNanos, Runnable exit) {
    core.replicaManager().describeReplicas(ControlledShutdown::warnOfKept);
    ports.stopListening();
    listeners.stopKeepingAlive();
    loop.schedule(NOTICE_NANOS, () -> endNotice(stopNanos, exit));
  }

  private void endNotice(long stopNanos, Runnable exit) {
    if (loop.nanos() < stopNanos + LONGEST_NOTICE_NANOS && listeners.awaitsPartOfSend(stopNanos)) {
      loop.schedule(NOTICE_NANOS / 10, () -> endNotice(stopNanos, exit));
    } else {
      listeners.refusePublishes();
      awaitAnswers(loop.nanos() + ANSWER_NANOS, exit);
    }
  }

  private static void warnOfKept(ReplicaManager.Description description) {
    long kept = description.replicas().stream().filter(r -> !r.followers().isEmpty()).count();
    if (kept > 0) {
      LOG.warn(
          "Could not hand off {} of its partitions: their other replicas are down, behind or stopping"
              + " too. They have no leader until a majority of their replicas is up.",
          kept);
    }
  }

  private void awaitAnswers(long deadlineNanos, Runnable exit) {
    if (core.replicaManager().unansweredBytes() == 0) {
      core.stop(() -> close(exit));
    } else if (loop.nanos() < deadlineNanos) {
      loop.schedule(POLL_NANOS, () -> awaitAnswers(deadlineNanos, exit));
    } else {
      LOG.warn(
          "Publishes of {} bytes still wait for a majority, so their clients will not learn whether"
              + " they are saved. `keelson status` on another node says what holds them up.",
          core.replicaManager().unansweredBytes());
      core.stop(() -> close(exit));
    }
  }

  private void close(Runnable exit) {
    listeners.dismissClients();
    loop.loops()
        .afterPresentTasks(
            () -> {
              ports.closeClients();
              network.close();
            });
    loop.schedule(
        CHECKPOINT_NANOS,
        () -> {
          LOG.warn("The disk is too slow for a last checkpoint. The next start replays the log.");
          exit.run();
        });
    store.close(exit);
  }
}
