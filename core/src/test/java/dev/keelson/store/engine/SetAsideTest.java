package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What damage puts out of the store's reach may be the last copy, so it is never destroyed. */
class SetAsideTest {
  private static StoreRig stoppedWith(long seed, int entries) {
    var rig = new StoreRig(seed);
    rig.save(rig.newLog(1), entries);
    rig.disk.crash();
    return rig;
  }

  private static void damageBothCheckpoints(StoreRig rig) {
    rig.disk.flipBit("a.checkpoint", 50);
    rig.disk.flipBit("b.checkpoint", 50);
  }

  @Test
  void withNoSoundCheckpointEverythingIsKept() throws IOException {
    assertKeptHoweverTheStartIsCutShort(300, SetAsideTest::damageBothCheckpoints, Kind.values());
  }

  @Test
  void writeAheadLogIsKeptWhenItIsAllThatIsLeft() throws IOException {
    assertKeptHoweverTheStartIsCutShort(
        10, rig -> rig.disk.files(Kind.CHECKPOINT).forEach(rig.disk::remove), Kind.WAL);
  }

  @Test
  void whatFollowsDamageInTheWriteAheadLogIsKeptWithTheCheckpointThatLeadsToIt()
      throws IOException {
    assertKeptHoweverTheStartIsCutShort(
        10, rig -> rig.disk.flipBit("0.wal", 1_000), Kind.WAL, Kind.CHECKPOINT);
  }

  @Test
  void segmentsThatALogIsCutBeforeAreKept() throws IOException {
    assertKeptHoweverTheStartIsCutShort(
        40,
        rig -> {
          rig.start();
          rig.disk.crash();
          rig.disk.flipBit(rig.disk.files(Kind.SEGMENT).getFirst(), 20);
        },
        Kind.SEGMENT);
  }

  @Test
  void filesThatWereUnreadableOnlyForAWhileCanBePutBack() throws IOException {
    StoreRig rig = stoppedWith(1, 300);
    byte[] sound = rig.contents("a.checkpoint").array();
    damageBothCheckpoints(rig);
    rig.start();
    rig.disk.crash();

    for (String name : rig.disk.list()) {
      if (!name.endsWith(".damaged-1")) {
        rig.disk.delete(name);
      }
    }
    for (String name : rig.disk.list()) {
      rig.disk.rename(name, name.replace(".damaged-1", ""));
    }
    rig.disk.openOrCreate("a.checkpoint").write(ByteBuffer.wrap(sound), 0);
    rig.start();

    rig.log(1).commit(300);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 300));
  }

  @Test
  void powerCutSetsNothingAside() {
    StoreRig rig = stoppedWith(1, 300);
    rig.cutPowerAndStart();
    assertThat(rig.disk.list()).noneMatch(name -> name.contains("damaged"));
  }

  private static void assertKeptHoweverTheStartIsCutShort(
      int entries, Consumer<StoreRig> damage, Kind... kinds) throws IOException {
    boolean cutShort = true;
    for (int calls = 0; cutShort; calls++) {
      StoreRig rig = stoppedWith(1, entries);
      damage.accept(rig);
      rig.disk.revertTo(rig.disk.backup());
      List<ByteBuffer> precious = new ArrayList<>();
      for (Kind kind : kinds) {
        for (String name : rig.disk.files(kind)) {
          precious.add(rig.contents(name));
        }
      }
      precious.removeIf(bytes -> bytes.equals(ByteBuffer.allocate(bytes.limit())));

      rig.disk.interruptAfter(calls);
      try {
        rig.start();
        cutShort = false;
      } catch (SimDisk.Interrupted _) {
        // The next start must finish what this one began.
      }
      rig.disk.interruptAfter(-1);
      rig.cutPowerAndStart();
      rig.cutPowerAndStart();

      List<ByteBuffer> kept = new ArrayList<>();
      for (String name : rig.disk.list()) {
        kept.add(rig.contents(name));
      }
      assertThat(kept).as("cut short after %d calls", calls).isNotEmpty().containsAll(precious);
      assertThat(precious).isNotEmpty();
    }
  }
}
