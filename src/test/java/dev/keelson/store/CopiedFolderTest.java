package dev.keelson.store;

import static org.assertj.core.api.Assertions.assertThat;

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
  void onlyTheLastCheckpointsSealIsKept() {
    rig.cutPowerAndStart();
    writeSomeCheckpoints();
    rig.close();

    assertThat(Seal.numbers(rig.disk.list())).singleElement().matches(number -> number > 3);
  }
}
