package dev.keelson.store.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.raft.Entry;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.StoredLog;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.checkpoint.CheckpointFiles;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.log.LogState;
import dev.keelson.store.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A folder that a later release has written is turned down, and left exactly as it is. */
class TooNewFolderTest {
  private static final int LATER_LEVEL = Feature.LEVELS.max() + 1;
  private static final String MARKER = "from a later release";

  private final StoreRig rig = new StoreRig(1);
  private final StoredLog log = rig.logInSegments();

  @Test
  void aLevelInTheWriteAheadLogIsEnough() {
    mark(LATER_LEVEL);
    rig.disk.cutPower();

    assertRefused(Feature.LEVELS, "is at feature level " + LATER_LEVEL);
  }

  @Test
  void aLevelInTheCheckpointsHeaderIsEnoughWhateverFollowsIt() throws IOException {
    mark(LATER_LEVEL);
    rig.close();
    for (String name : rig.disk.files(SimDisk.Kind.CHECKPOINT)) {
      try (Disk.File file = rig.disk.openToMend(name)) {
        file.write(ISO_8859_1.encode("another layout altogether"), 20);
      }
    }

    assertRefused(Feature.LEVELS, "is at feature level " + LATER_LEVEL);
  }

  /** The header has the level at the checkpoint's cut, and the release of that level reads on. */
  @Test
  void aRaiseDuringACheckpointsFlushPutsNoPackedSegmentUnderTheOldHeader() throws IOException {
    mark(6);
    // More than one step of a flush takes, on each shard.
    var late = LongStream.range(2, 26).mapToObj(id -> rig.store.create(id, 7)).toList();
    for (StoredLog each : late) {
      StoreRig.entries(1, 25).forEach(each::append);
      rig.sync();
    }
    rig.runMillis(1_000);
    for (StoredLog each : late) {
      each.attach(CheckpointTest.committingAtItsSnapshot(each));
      each.commit(1);
    }
    boolean[] isDurable = {false};
    rig.store.close(() -> isDurable[0] = true);
    rig.runUntil(() -> late.getFirst().commitIndex() == 25);
    long bytesAtCut = rig.disk.bytesIn(SimDisk.Kind.SEGMENT);
    rig.runUntil(() -> rig.disk.bytesIn(SimDisk.Kind.SEGMENT) > bytesAtCut);
    rig.store.putNote(FolderLevel.NOTE, new FolderLevel(7, 8).encode(), () -> {});
    rig.startPacking();
    rig.runUntil(() -> isDurable[0]);
    rig.disk.cutPower();

    var loaded =
        new CheckpointFiles(rig.disk, rig.settings, 0).load(rig.disk.list(), new Range(1, 6));

    assertThat(requireNonNull(loaded).logs())
        .flatMap(LogState::allSegments)
        .noneMatch(Segment::isPacked);
    assertRefused(new Range(1, 6), "is at feature level 7");
  }

  @Test
  void aLevelThatWasTakenBackDoesNotCount() {
    int incarnation = rig.store.incarnation();
    mark(LATER_LEVEL);
    mark(Feature.FIRST_LEVEL);

    rig.cutPowerAndStart();

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
  }

  @Test
  void aLevelThatIsNoLongerSupportedIsRefused() {
    mark(1);
    rig.disk.cutPower();

    assertRefused(new Range(2, 7), "needs level 2 or more");
  }

  @Test
  void anUnknownTypeOfRecordIsNotDamage() throws IOException {
    rig.store.putNote(MARKER, new byte[0], () -> {});
    // The type is in front of the key and the key's length.
    cutPowerAndSetByteBeforeMarker(1 + Integer.BYTES);

    assertRefused(Feature.LEVELS, "only a later release");
  }

  @Test
  void anUnknownKindOfEntryIsNotDamage() throws IOException {
    log.append(new Entry(log.lastIndex() + 1, 1, Entry.Kind.DATA, 1, 1, ISO_8859_1.encode(MARKER)));
    cutPowerAndSetByteBeforeMarker(1);

    assertRefused(Feature.LEVELS, "only a later release");
  }

  private void mark(int level) {
    rig.store.putNote(FolderLevel.NOTE, new FolderLevel(level, 7).encode(), () -> {});
    rig.sync();
  }

  /** Makes the byte an ordinal that nothing has, under checksums that match. */
  private void cutPowerAndSetByteBeforeMarker(int distance) throws IOException {
    rig.sync();
    rig.disk.cutPower();
    for (String name : rig.disk.files(SimDisk.Kind.WAL)) {
      int at = ISO_8859_1.decode(rig.contents(name)).toString().indexOf(MARKER);
      if (at >= 0) {
        try (Disk.File file = rig.disk.openToMend(name)) {
          file.write(ByteBuffer.wrap(new byte[] {99}), at - distance);
        }
      }
    }
    RecoveryFuzzTest.fixChecksums(rig.disk, true);
  }

  private void assertRefused(Range levels, String reason) {
    Map<String, ByteBuffer> before = rig.disk.contents();

    assertThatThrownBy(
            () ->
                DiskStore.open(
                    rig.loop, rig.disk, rig.disk.queues(), rig.settings, levels, _ -> {}))
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining(reason);

    assertThat(rig.disk.contents()).isEqualTo(before);
  }
}
