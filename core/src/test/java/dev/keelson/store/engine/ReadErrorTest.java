package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.SimDisk.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An error in reading a file says nothing about what the file holds. */
class ReadErrorTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whicheverReadOfAStartFailsNothingIsGivenUp(boolean checkpointHasChanges) {
    boolean failed = true;
    for (int reads = 0; failed; reads++) {
      var rig = new StoreRig(1);
      rig.save(rig.newLog(1), 40);
      // Two starts with no snapshot between them, so that the second must read segments too.
      rig.cutPowerAndStart();
      rig.save(rig.log(1), 30);
      if (checkpointHasChanges) {
        long wholeBytes = rig.disk.bytesIn(Kind.CHECKPOINT);
        rig.runUntil(() -> rig.disk.bytesIn(Kind.CHECKPOINT) > wholeBytes);
        rig.runMillis(1_000);
      }
      int incarnation = rig.store.incarnation();
      rig.disk.crash();

      rig.disk.failReadAfter(reads);
      try {
        rig.start();
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("Input/output error");
        rig.disk.crash();
        rig.start();
      }
      failed = !rig.disk.isReadStillToFail();
      rig.disk.failReadAfter(-1);

      assertThat(rig.store.incarnation()).as("after read %d", reads).isEqualTo(incarnation);
      assertThat(rig.disk.list()).noneMatch(name -> name.contains("damage"));
      rig.log(1).commit(70);
      assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 70));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.checkpoint", "b.checkpoint"})
  void startGoesOnFromTheCopyOfTheCheckpointThatCanBeRead(String name) {
    var rig = new StoreRig(1);
    rig.save(rig.newLog(1), 40);
    rig.cutPowerAndStart();
    rig.save(rig.log(1), 30);
    int incarnation = rig.store.incarnation();
    rig.disk.crash();

    rig.disk.makeUnreadable(name);
    rig.start();
    rig.cutPowerAndStart();

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    rig.log(1).commit(70);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 70));
    assertThat(rig.disk.list()).contains(name);
  }

  @Test
  void onlyCheckpointThatCannotBeReadStopsTheStartWithNothingChanged() throws IOException {
    var rig = new StoreRig(1);
    rig.logInSegments();
    rig.disk.crash();
    rig.disk.delete("b.checkpoint");
    var before = rig.disk.contents();

    rig.disk.failReadAfter(1); // The first is of the high-water mark.

    assertThatThrownBy(rig::start)
        .hasCauseInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("cannot read a.checkpoint");
    assertThat(rig.disk.contents()).isEqualTo(before);
  }
}
