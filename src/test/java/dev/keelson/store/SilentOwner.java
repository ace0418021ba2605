package dev.keelson.store;

import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Snapshot;

/** An owner with no state, which does nothing about anything. */
record SilentOwner(StoredLog log) implements Owner {
  @Override
  public Snapshot snapshot() {
    return new Snapshot(log.commitIndex(), new byte[0]);
  }

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long index) {}
}
