package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.log.LogChanges;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's room for producers pays for one snapshot of them, and no more. */
class CheckpointMemoryTest implements StoredLog.Owner {
  private final StoreRig rig = new StoreRig(1);
  private final StoredLog log = rig.store.create(1, 7);
  private final List<WeakReference<byte[]>> snapshots = new ArrayList<>();
  private int mostAlive;

  @Test
  void aFinishedCheckpointHoldsNoSnapshotWhileTheNextIsTaken() {
    log.attach(this);
    while (snapshots.size() < 3) {
      rig.save(log, 1);
      int taken = snapshots.size();
      rig.runUntil(() -> snapshots.size() > taken);
      System.gc();
      mostAlive =
          Math.max(
              mostAlive, (int) snapshots.stream().filter(each -> !each.refersTo(null)).count());
      rig.runMillis(10_000);
    }

    assertThat(mostAlive).isEqualTo(1);
  }

  @Override
  public Snapshot snapshot() {
    var state = new byte[LogChanges.MAX_COMPARED_BYTES + 1];
    snapshots.add(new WeakReference<>(state));
    return new Snapshot(log.commitIndex(), state);
  }

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long index) {}
}
