package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.DURABLE_SURVIVES_POWER_CUT;
import static dev.keelson.sim.checks.Invariant.NO_FALSE_AMNESIA;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNode;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each process on a machine recovers all that the previous process called durable,
 * unless the disk was tampered with.
 */
public final class DurabilityChecker {
  private final SimNode node;
  private @Nullable WatchedStore newest;
  private boolean tamperedWith;
  private boolean rolledBack;

  public DurabilityChecker(SimNode node) {
    this.node = node;
  }

  /**
   * Checks what a new process has recovered, and starts to record what that process calls durable.
   */
  public WatchedStore passTo(Store recovered) {
    if (newest != null && !rolledBack) {
      requireKept(newest, recovered);
    }
    if (newest != null && recovered.hasNewIncarnation()) {
      requireTamperedWith();
    }
    rolledBack = false;

    newest = new WatchedStore(recovered, node);
    return newest;
  }

  /**
   * Recovers a copy of what the disk has synced, and checks that it has all that the store called
   * durable, and that its compacted logs are right.
   */
  public void audit(WatchedStore store) {
    var scheduler = new Scheduler(0);
    var elsewhere = new SimLoop(scheduler);
    var copy = new SimDisk(new SimLoop(scheduler));
    copy.revertTo(node.disk().syncedOnly());
    try {
      var settings = node.simulation.setup.store.apply(node.id());
      Store recovered = DiskStore.open(elsewhere, copy, copy.queues(), settings, _ -> {});
      requireKept(store, recovered);
      for (StoredLog log : recovered.logs()) {
        node.simulation.history.of(log.id()).compaction.audit(log, scheduler, node);
      }
    } catch (IOException e) {
      throw DURABLE_SURVIVES_POWER_CUT.broken(node + " could not start again: " + e);
    }
  }

  /** From now on the node may draw a new incarnation without failing the check. */
  public void excuseAmnesia() {
    tamperedWith = true;
  }

  /** The next process may have lost anything, without knowing it. */
  public void excuseRollback() {
    rolledBack = true;
  }

  public boolean wasTamperedWith() {
    return tamperedWith;
  }

  void requireTamperedWith() {
    if (!tamperedWith) {
      throw NO_FALSE_AMNESIA.broken(node + " gives up its incarnation, but its disk is sound");
    }
  }

  /** The incarnation of the disk, or null if that is about to change, or may be. */
  public @Nullable Integer incarnation() {
    return newest == null || rolledBack || newest.isRenewing() ? null : newest.incarnation();
  }

  private void requireKept(WatchedStore before, Store recovered) {
    if (recovered.incarnation() == before.incarnation()) {
      before.requireKeptBy(recovered);
    } else if (!before.isRenewing()) {
      requireTamperedWith();
    }
  }
}
