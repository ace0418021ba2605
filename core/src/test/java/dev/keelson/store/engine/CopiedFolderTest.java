package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.store.checkpoint.FolderFingerprint;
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
  void copyDrawsOneNewIncarnationAndKeepsItsData() {
    writeSomeCheckpoints();
    int original = rig.store.incarnation();
    long lastIndex = rig.log(1).lastIndex();

    copyAndStart();
    int drawn = rig.store.incarnation();
    assertThat(drawn).isNotEqualTo(original);
    assertThat(rig.store.hasNewIncarnation()).isTrue();
    assertThat(rig.log(1).lastIndex()).isEqualTo(lastIndex);

    rig.cutPowerAndStart();
    assertThat(rig.store.incarnation()).isEqualTo(drawn);
    assertThat(rig.store.hasNewIncarnation()).isFalse();
  }

  @Test
  void copyOfTheCopyDrawsAnother() {
    copyAndStart();
    int first = rig.store.incarnation();

    copyAndStart();

    assertThat(rig.store.incarnation()).isNotEqualTo(first);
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
  void onlyTheLastCheckpointsFingerprintIsKept() {
    rig.cutPowerAndStart();
    writeSomeCheckpoints();
    rig.close();

    assertThat(FolderFingerprint.numbers(rig.disk.list()))
        .singleElement()
        .matches(number -> number > 3);
  }
}
