package dev.keelson.store.engine;

import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Snapshot;
import java.util.List;

/** An owner with no state, which only notes where there is damage. */
record StatelessOwner(StoredLog log, List<Long> damageReports) implements Owner {
  @Override
  public Snapshot snapshot() {
    return new Snapshot(log.commitIndex(), new byte[] {42});
  }

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long index) {
    damageReports.add(index);
  }
}
