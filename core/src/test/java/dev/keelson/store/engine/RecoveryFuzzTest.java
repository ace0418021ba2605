package dev.keelson.store.engine;

import static dev.keelson.store.checkpoint.OldCheckpoints.HEADER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.checkpoint.OldCheckpoints;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import dev.keelson.store.disk.SimFile;
import dev.keelson.store.segment.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever its files hold, the store starts, allocates little, works, and starts again. An input is
 * a list of edits to a used folder. Its first byte says whether the checksums are then made to
 * match, without which few edits would get past them. {@code bin/fuzz} searches for input that
 * breaks this; the test tries a fixed set.
 */
public class RecoveryFuzzTest {
  private static final int EDIT_BYTES = 12;
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final SimDisk.Backup USED = usedFolder(false, false);
  private static final SimDisk.Backup USED_WITH_CHANGES = usedFolder(true, false);
  private static final SimDisk.Backup PACKED = usedFolder(true, true);
  private static final SimDisk.Backup OF_LEVEL_FOUR = withOldCheckpoint(USED);

  @Test
  void theFolderOfLevelFourHasWhatItsOriginalHas() {
    assertThat(endsIn(OF_LEVEL_FOUR)).hasSize(3).isEqualTo(endsIn(USED));
  }

  private static List<Long> endsIn(SimDisk.Backup folder) {
    StoreRig rig = new StoreRig(1);
    rig.disk.revertTo(folder);
    rig.start();
    assertThat(rig.store.note("before")).isNotNull();
    return rig.store.logs().stream().map(StoredLog::endOffset).toList();
  }

  @Test
  void survivesRandomEdits() throws IOException {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3_000; round++) {
      byte[] input = new byte[1 + EDIT_BYTES * random.nextInt(1, 4)];
      random.nextBytes(input);
      fuzzerTestOneInput(input);
    }
  }

  @ParameterizedTest(name = "at byte {0}")
  @ValueSource(ints = {40, 48})
  void survivesAPositionThatIsForgedJustBelowItsLimit(int positionAt) throws IOException {
    var input = ByteBuffer.allocate(1 + EDIT_BYTES).put((byte) 1);
    byte checkpoint = 8;

    fuzzerTestOneInput(
        input
            .put(checkpoint)
            .putChar((char) positionAt)
            .put((byte) 7)
            .putLong((1L << 62) - 1)
            .array());
  }

  /** The index lets the first check skip the earlier damage, but not once the segment is cut. */
  @Test
  void survivesDamageOnBothSidesOfASnapshotInOneSegment() throws IOException {
    fuzzerTestOneInput(
        HexFormat.of()
            .parseHex(
                "52081e3e3e00000000000006006e2d2d2d2d0000a95d000000"
                    + "64616d616765642d314c8140db0000000000000000000000"));
  }

  @Test
  void allocatesLittleForASegmentWhoseLengthIsForged() throws IOException {
    fuzzerTestOneInput(
        HexFormat.of().parseHex("0a3880ae73747245a1a3352e77616caeae382e5c45a1a3352e38462e772e"));
  }

  @Test
  void allocatesLittleForAnEntryThatIsLongerThanItsFile() throws IOException {
    fuzzerTestOneInput(
        HexFormat.of()
            .parseHex(
                "0a08017e7e63686b4a10633d3b3b3b3b2e"
                    + "ff".repeat(84)
                    + "e372db0010f50e83080110f50e2a44dbdbdbdba8"));
  }

  /** Jazzer instruments a class when it is first used, which would count as allocated here. */
  public static void fuzzerInitialize() throws IOException {
    StoreRig rig = new StoreRig(1);
    rig.disk.revertTo(USED);
    rig.start();
    use(rig);
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    startAfterEdits(input, OF_LEVEL_FOUR, false);
    startAfterEdits(input, USED, true);
    startAfterEdits(input, USED_WITH_CHANGES, true);
    startAfterEdits(input, PACKED, true);
  }

  private static void startAfterEdits(byte[] input, SimDisk.Backup folder, boolean hasSections)
      throws IOException {
    StoreRig rig = new StoreRig(1);
    // At this stride the used folder's segments are just long enough to be read by their indexes.
    rig.settings = SimDisk.settings(1, StoreRig.MEMORY_BYTES, 64);
    rig.disk.revertTo(folder);
    ByteBuffer edits = ByteBuffer.wrap(input);
    boolean fixChecksums = edits.hasRemaining() && (edits.get() & 3) != 0;
    List<String> names = rig.disk.list();
    while (edits.remaining() >= EDIT_BYTES) {
      edit(rig.disk, names.get(Byte.toUnsignedInt(edits.get()) % names.size()), edits);
    }
    if (fixChecksums) {
      fixChecksums(rig.disk, hasSections);
    }

    long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    try {
      rig.start();
    } catch (UncheckedIOException refused) {
      assertThat(refused).hasCauseInstanceOf(UnusableFolderException.class);
      return;
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore)
        .isLessThan(MAX_ALLOCATED_BYTES);
    allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    use(rig);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore)
        .isLessThan(MAX_ALLOCATED_BYTES);
    // Whatever the limit on counts, one that is forged just below it can grow past it. A start must
    // then take that for damage.
    while (hasImplausibleCount(rig)) {
      rig.cutPowerAndStart();
      use(rig);
    }
    int incarnation = rig.store.incarnation();
    rig.cutPowerAndStart();
    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
  }

  private static boolean hasImplausibleCount(StoreRig rig) throws IOException {
    var counts = LongStream.builder().add(rig.store.appendedPosition());
    rig.store.logs().forEach(log -> counts.add(log.lastIndex() + 1).add(log.endOffset()));
    for (String name : rig.disk.list()) {
      Segment segment = Segment.isFileName(name) ? Segment.named(name) : null;
      if (segment != null) {
        counts.add(segment.serial() + 1);
      }
    }
    return !Checksum.arePlausible(counts.build().toArray());
  }

  /** Overwrites 1 to 8 bytes. */
  private static void edit(SimDisk disk, String name, ByteBuffer edits) throws IOException {
    try (Disk.File file = disk.openToMend(name)) {
      long position = edits.getChar() % Math.max(1, file.size());
      int length = 1 + (edits.get() & 7);
      file.write(
          ByteBuffer.allocate(Long.BYTES).putLong(0, edits.getLong()).limit(length), position);
    }
  }

  static void fixChecksums(SimDisk disk, boolean hasSections) throws IOException {
    for (String name : disk.list()) {
      try (Disk.File file = disk.openToMend(name)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        if (hasSections && disk.files(Kind.CHECKPOINT).contains(name)) {
          fixSectionChecksums(bytes);
        } else if (disk.files(Kind.CHECKPOINT).contains(name)) {
          int end = bytes.limit() - Integer.BYTES;
          bytes.putInt(end, Checksum.of(bytes, HEADER_BYTES, end - HEADER_BYTES));
        } else if (disk.files(Kind.WAL).contains(name)) {
          fixSectorChecksums(bytes);
        }
        file.write(bytes.flip(), 0);
      }
    }
  }

  private static void fixSectionChecksums(ByteBuffer bytes) {
    for (int body = HEADER_BYTES + Long.BYTES; body < bytes.limit(); ) {
      long length = bytes.getLong(body - Long.BYTES);
      if (length < 0 || length > bytes.limit() - body - Integer.BYTES) {
        return;
      }
      bytes.putInt(body + (int) length, Checksum.of(bytes, body, (int) length));
      body += (int) length + Integer.BYTES + Long.BYTES;
    }
  }

  private static void fixSectorChecksums(ByteBuffer bytes) {
    int checkedBytes = SimFile.SECTOR_BYTES - Integer.BYTES - Long.BYTES;
    for (int at = 0; at + SimFile.SECTOR_BYTES <= bytes.limit(); at += SimFile.SECTOR_BYTES) {
      bytes.putInt(at + checkedBytes, Checksum.of(bytes, at, checkedBytes));
    }
  }

  private static void use(StoreRig rig) {
    for (StoredLog log : rig.store.logs()) {
      log.replay(entry -> log.termAt(entry.index()));
      rig.owned(log);
      rig.read(log, log.baseIndex() + 1, 1_000);
      rig.await(done -> log.readFromOffset(log.endOffset() - 1, 1_000, Priority.URGENT, done));
      rig.await(done -> log.findByTime(5, 0, done));
      append(log, 1);
    }
    rig.close();
    assertThat(rig.failures).isEmpty();
  }

  private static void append(StoredLog log, int count) {
    for (int i = 0; i < count; i++) {
      long index = log.lastIndex() + 1;
      log.append(new Entry(index, index / 4, Entry.Kind.DATA, 1, index, ByteBuffer.allocate(8)));
      log.commit(index - 1);
    }
  }

  private static SimDisk.Backup withOldCheckpoint(SimDisk.Backup folder) {
    SimDisk disk = new StoreRig(1).disk;
    disk.revertTo(folder);
    try {
      OldCheckpoints.rewriteIn(disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return disk.backup();
  }

  /** Small, so that most bytes mean something, and with every kind of record. */
  private static SimDisk.Backup usedFolder(boolean hasChanges, boolean packs) {
    StoreRig rig = new StoreRig(1);
    rig.settings =
        new StoreSettings(1, 1 << 16, 256, 1 << 10, 1 << 10, 32, 1 << 16, 0, Nanos.seconds(1));
    rig.cutPowerAndStart();
    if (packs) {
      rig.startPacking();
    }
    List<StoredLog> logs = LongStream.range(0, 3).mapToObj(id -> rig.store.create(id, 1)).toList();
    for (StoredLog log : logs) {
      rig.owned(log);
      append(log, 12);
    }
    rig.store.putNote("before", new byte[3], () -> {});
    rig.runMillis(3_000);
    if (hasChanges) {
      append(logs.get(1), 2);
      rig.runMillis(35_000);
    }
    logs.get(0).truncateAfter(11);
    logs.get(1).reset(new Base(20, 3, 20), new Snapshot(21, new byte[4]));
    logs.get(2).delete();
    rig.store.putNote("after", new byte[3], () -> {});
    rig.store.renewIncarnation(() -> {});
    for (StoredLog log : List.of(logs.get(0), logs.get(1), rig.store.create(2, 2))) {
      for (int batch = 0; batch < 3; batch++) {
        append(log, 2);
        rig.sync();
      }
    }
    if (packs) {
      rig.disk.crash();
    } else {
      rig.disk.cutPower();
    }
    assertThat(rig.disk.files(Kind.INDEX)).isNotEmpty();
    return rig.disk.backup();
  }
}
