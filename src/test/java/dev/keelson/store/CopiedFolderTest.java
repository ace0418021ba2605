package dev.keelson.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A copy of a folder may be older than what its node acknowledged, so it must know itself. */
class CopiedFolderTest {
  private final StoreRig rig = new StoreRig(1);

  private void copyAndStart() {
    rig.disk.crash();
    rig.disk.restore(rig.disk.backup());
    rig.start();
  }

  private void writeSomeCheckpoints() {
    rig.save(rig.newLog(1), 500);
  }

  @Test
  void copyStaysInDoubtUntilVouchingForItIsDurable() {
    assertThat(rig.store.mayBeACopy()).isFalse();
    copyAndStart();
    writeSomeCheckpoints();
    rig.cutPowerAndStart();
    assertThat(rig.store.mayBeACopy()).isTrue();

    rig.store.vouchedFor();
    assertThat(rig.store.mayBeACopy()).isTrue();
    rig.sync();
    assertThat(rig.store.mayBeACopy()).isFalse();
    rig.cutPowerAndStart();
    assertThat(rig.store.mayBeACopy()).isFalse();
  }

  @Test
  void vouchingDoesNotCarryOverToACopyOfTheCopy() {
    copyAndStart();
    rig.store.vouchedFor();
    rig.sync();
    copyAndStart();

    assertThat(rig.store.mayBeACopy()).isTrue();
  }

  @Test
  void copyThatWasNeverSyncedOutlivesAPowerCutOnceTheStoreHasStarted() throws IOException {
    long id = rig.logInSegments().id();
    rig.close();
    var files = new TreeMap<String, ByteBuffer>();
    for (String name : rig.disk.list()) {
      files.put(name, rig.contents(name));
    }
    rig.disk.wipe();
    for (var file : files.entrySet()) {
      rig.disk.openOrCreate(file.getKey()).write(file.getValue().clear(), 0);
    }
    rig.start();
    List<Entry> before = rig.readAll(rig.owned(rig.log(id)));

    rig.disk.crash();
    rig.disk.revertTo(rig.disk.syncedOnly());
    rig.start();

    assertThat(rig.readAll(rig.owned(rig.log(id)))).isNotEmpty().isEqualTo(before);
  }

  @Test
  void onlyTheLastCheckpointsSealIsKept() {
    rig.cutPowerAndStart();
    writeSomeCheckpoints();
    rig.close();

    assertThat(Seal.numbers(rig.disk.list())).singleElement().matches(number -> number > 3);
  }
}
