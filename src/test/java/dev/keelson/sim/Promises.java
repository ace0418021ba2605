package dev.keelson.sim;

import static dev.keelson.sim.Invariant.DURABLE_SURVIVES_POWER_CUT;
import static dev.keelson.sim.Invariant.NO_FALSE_AMNESIA;

import dev.keelson.store.Store;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Holds each process on a machine to what the last one called durable, unless the disk lied. */
final class Promises {
  private final SimNode node;
  private @Nullable WatchedStore newest;
  private boolean tamperedWith;
  private boolean rolledBack;

  Promises(SimNode node) {
    this.node = node;
  }

  /** Checks what a new process has recovered, and watches what it promises in turn. */
  WatchedStore passTo(Store recovered) {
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

  /** Recovers a copy of what the disk has synced, and holds it to all the store has promised. */
  void audit(WatchedStore store) {
    var elsewhere = new SimLoop(new Scheduler(0));
    var copy = new SimDisk(elsewhere);
    copy.revertTo(node.disk().syncedOnly());
    try {
      var settings = node.simulation.setup.store.apply(node.id());
      requireKept(store, DiskStore.open(elsewhere, copy, copy.lanes(elsewhere), settings, _ -> {}));
    } catch (IOException e) {
      throw DURABLE_SURVIVES_POWER_CUT.broken(node + " could not start again: " + e);
    }
  }

  /** From now on the node may give up its incarnation. */
  void excuseAmnesia() {
    tamperedWith = true;
  }

  /** The next process may have lost anything, without knowing it. */
  void excuseRollback() {
    rolledBack = true;
  }

  boolean wasTamperedWith() {
    return tamperedWith;
  }

  void requireTamperedWith() {
    if (!tamperedWith) {
      throw NO_FALSE_AMNESIA.broken(node + " gives up its incarnation, but its disk is sound");
    }
  }

  /** The incarnation of the disk, or null if that is about to change, or may be. */
  @Nullable Integer incarnation() {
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
