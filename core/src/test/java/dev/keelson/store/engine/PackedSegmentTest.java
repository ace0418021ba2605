package dev.keelson.store.engine;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import dev.keelson.store.segment.SetAsideFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of one segment whose blocks have eight entries each. */
class PackedSegmentTest {
  private static final String FILE = "stream1-0.segment";
  private static final String PATCH = "stream1-0.patch";
  private static final int COUNT = 1_000;

  private final StoreRig rig = new StoreRig(1);
  private final List<Entry> saved = new ArrayList<>();

  PackedSegmentTest() {
    rig.settings =
        new StoreSettings(1, 128 << 10, 4 << 10, 16 << 10, 8 << 20, 1024, 64 << 10, 0, millis(200));
    rig.cutPowerAndStart();
  }

  private StoredLog packedLog() {
    rig.startPacking();
    return save(rig.newLog(1), index -> StoreRig.entry(index, 1));
  }

  private StoredLog save(StoredLog log, LongFunction<Entry> entries) {
    for (int i = 0; i < COUNT; i++) {
      saved.add(entries.apply(log.lastIndex() + 1));
      log.append(saved.getLast());
      rig.sync();
      log.commit(log.lastIndex());
    }
    rig.runMillis(10_000);
    return log;
  }

  private static Entry noise(long index, int bytes) {
    byte[] payload = new byte[bytes];
    new SplittableRandom(index).nextBytes(payload);
    return new Entry(index, 1, Entry.Kind.DATA, 2, 10 * index, ByteBuffer.wrap(payload));
  }

  private StoredLog restart() {
    rig.close();
    rig.cutPowerAndStart();
    return rig.owned(rig.log(1));
  }

  /** Does what a replica does, with a peer that sends so many entries at a time. */
  private void repairAll(StoredLog log, int entriesEach) {
    for (int rounds = 0; rig.readAll(log).size() < saved.size(); rounds++) {
      assertThat(rounds).isLessThan(COUNT);
      int from = rig.readAll(log).size();
      var isWritten = new AtomicBoolean();
      log.repair(saved.subList(from, Math.min(saved.size(), from + entriesEach)), isWritten::set);
      rig.runUntil(isWritten::get);
    }
    assertThat(rig.readAll(log)).isEqualTo(saved);
  }

  @Test
  void diskCountsThePackedBytesAndRetentionTheMessagesOwn() {
    packedLog();
    StoredLog log = restart();

    assertThat(rig.readAll(log)).isEqualTo(saved);
    assertThat(log.sizeBytes()).isEqualTo(COUNT * 245L);
    assertThat(log.diskBytes()).isEqualTo(rig.disk.bytesIn(Kind.SEGMENT)).isLessThan(COUNT * 50L);
    assertThat(rig.await(done -> log.findByTime(7_005, 0, done)))
        .isEqualTo(new Read.Entries(1_400, entries(701, 701)));
  }

  /** The places cover several blocks, with their headers, and then the file's last block. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyOneFlippedBitIsMendedWithNoPeer(boolean isNoise) throws IOException {
    rig.startPacking();
    save(rig.newLog(1), index -> isNoise ? noise(index, 20) : StoreRig.entry(index, 1));
    StoredLog log = restart();
    ByteBuffer sound = rig.contents(FILE);

    for (int at = 0; at < 400; at++) {
      rig.disk.flipBit(FILE, at);
      rig.disk.flipBit(FILE, sound.limit() - 1 - at);

      assertThat(rig.readAll(log)).as("at %d", at).isEqualTo(saved);
      assertThat(rig.contents(FILE)).isEqualTo(sound);
    }
    assertThat(rig.damageReports).isNotEmpty();
  }

  @Test
  void aFileThatIsSetAsideIsReadWholeThoughABitHasFlipped() throws IOException {
    StoredLog log = packedLog();
    var isSetAside = new AtomicBoolean();
    log.setAsideAfter(503, 9, 0, _ -> isSetAside.set(true));
    rig.runUntil(isSetAside::get);
    String name = "stream1-0.set-aside-9-from-1006";
    int fileBytes = rig.contents(name).limit();

    rig.disk.flipBit(name, fileBytes * 3 / 4);
    rig.disk.flipBit(name, fileBytes - 1);

    assertThat(inSetAsideFile(name)).isEqualTo(entries(504, COUNT));
    assertThat(SetAsideFile.find(rig.disk, 1, 504, 1 << 20)).isEqualTo(entries(504, COUNT));
  }

  @Test
  void aStartMendsAFlippedBitInEntriesThatItMustReplay() throws IOException {
    rig.startPacking();
    rig.save(rig.newLog(1), 60);
    rig.cutPowerAndStart();
    int incarnation = rig.store.incarnation();
    rig.disk.crash();
    rig.disk.flipBit(FILE, rig.contents(FILE).limit() / 2);

    rig.start();

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(rig.log(1).lastIndex()).isEqualTo(60);
  }

  @Test
  void plainSegmentsStayAsTheyAreOncePackingBegins() throws IOException {
    StoredLog log = save(rig.newLog(1), index -> StoreRig.entry(index, 1));
    ByteBuffer plain = rig.contents(FILE);
    assertThat(plain.limit()).isEqualTo(log.sizeBytes());

    rig.startPacking();
    save(log, index -> StoreRig.entry(index, 1));

    assertThat(rig.readAll(restart())).isEqualTo(saved);
    assertThat(rig.contents(FILE)).isEqualTo(plain);
    assertThat(rig.disk.bytesIn(Kind.SEGMENT)).isLessThan(plain.limit() * 5L / 4);
  }

  @Test
  void bytesThatDoNotShrinkHardlyGrowAndPackingResumesAfterThem() {
    rig.startPacking();
    StoredLog log = save(rig.newLog(1), index -> noise(index, 900));
    long noiseBytes = log.diskBytes();
    assertThat(noiseBytes).isBetween(log.sizeBytes(), log.sizeBytes() * 102 / 100);

    save(log, index -> StoreRig.entry(index, 1));

    assertThat(log.diskBytes() - noiseBytes).isLessThan(COUNT * 170L);
    assertThat(rig.readAll(log)).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manySlowLogsAreFlushedLessOftenUnlessOneHasAShortLimit(boolean hasShortLimit) {
    rig.settings = SimDisk.settings(1, 16 << 20);
    rig.cutPowerAndStart();
    rig.startPacking();
    List<StoredLog> logs = LongStream.range(0, 40).mapToObj(rig::newLog).toList();
    logs.getFirst().retain(hasShortLimit ? 60_000 : -1, -1);

    for (int interval = 0; interval < 25; interval++) {
      logs.forEach(log -> rig.save(log, 1));
      rig.runMillis(100);
    }

    long bytesEach = rig.disk.bytesIn(Kind.SEGMENT) / logs.size() / 25;
    assertThat(bytesEach).isBetween(hasShortLimit ? 60L : 10L, hasShortLimit ? 120L : 40L);
  }

  @Test
  void entryMaySpanManyBlocks() {
    rig.startPacking();
    StoredLog log = save(rig.newLog(1), index -> noise(index, index % 100 == 1 ? 20_000 : 10));
    rig.disk.spoilByte(FILE, 9_000);

    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Damaged());
    repairAll(log, 1);
    assertThat(rig.disk.list()).doesNotContain(PATCH);
  }

  /** The checksum, the marker, the position, both lengths, and the frame. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 15, 19, 23, 40})
  void damagedBlockIsNeverServedAndIsRepairedInPlaceOnAFullDisk(int at) throws IOException {
    StoredLog log = packedLog();
    ByteBuffer before = rig.contents(FILE);
    rig.disk.spoilByte(FILE, at);
    rig.disk.setCapacityBytes(rig.disk.usedBytes());

    rig.runUntil(() -> !rig.damageReports.isEmpty());
    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Damaged());
    repairAll(log, 20);

    assertThat(rig.contents(FILE)).isEqualTo(before);
  }

  @Test
  void damageHidesNoSoundBlockEvenWithNoIndex() throws IOException {
    StoredLog log = packedLog();
    rig.disk.remove("stream1-0.index");
    try (Disk.File file = rig.disk.openToMend(FILE)) {
      file.write(ByteBuffer.allocate(512), 0);
    }

    assertThat(rig.read(log, 41, 0)).isEqualTo(new Read.Entries(80, entries(41, 41)));
    log.repair(entries(1, 40), _ -> {});
    rig.runMillis(100);

    assertThat(rig.readAll(log)).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void missingFileIsPackedAgainAndWhatDoesNotFitGoesInAPatch(int entriesEach) {
    packedLog();
    StoredLog log = restart();
    rig.disk.remove(FILE);

    repairAll(log, entriesEach);

    assertThat(rig.disk.list().contains(PATCH)).isEqualTo(entriesEach == 5);
    log = save(restart(), index -> StoreRig.entry(index, 1));
    assertThat(rig.readAll(log)).isEqualTo(saved);
    log.delete();
    rig.runMillis(10_000);
    assertThat(rig.disk.list()).noneMatch(name -> name.startsWith("stream"));
  }

  @Test
  void readErrorLetsNoRepairOverwriteBlocksThatItHasNoCopyOf() throws IOException {
    StoredLog log = packedLog();
    ByteBuffer before = rig.contents(FILE);
    rig.disk.makeUnreadable(FILE);

    log.repair(entries(1, 3), _ -> {});
    rig.runMillis(100);

    assertThat(rig.read(log, 1, 1_000)).isEqualTo(new Read.Entries(0, entries(1, 3)));
    assertThat(rig.disk.list()).contains(PATCH);
    rig.disk.restore(rig.disk.backup());
    assertThat(rig.contents(FILE)).isEqualTo(before);
  }

  @Test
  void logCanBeginInsideADamagedBlock() {
    StoredLog log = packedLog();
    rig.disk.spoilByte(FILE, 40);

    assertThat(log.startAt(new Base(3, 1, 6), entries(4, COUNT))).isZero();
    rig.runMillis(10_000);
    saved.subList(0, 3).clear();
    repairAll(log, 20);

    assertThat(rig.readAll(restart())).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutInsideABlockSetsTheRestAsideAndNeverServesItAgain(boolean isPatched) throws IOException {
    packedLog();
    StoredLog log = restart();
    if (isPatched) {
      rig.disk.remove(FILE);
      repairAll(log, 5);
    }

    var isCut = new AtomicBoolean();
    log.setAsideAfter(503, 9, 0, cut -> cut.apply(() -> isCut.set(true)));
    rig.runUntil(isCut::get);
    log.setGeneration(9);
    String name = "stream1-0.set-aside-9-from-1006";
    assertThat(inSetAsideFile(name)).isEqualTo(entries(504, COUNT));
    assertThat(SetAsideFile.find(rig.disk, 1, 900, 1)).isEqualTo(entries(900, 900));
    rig.disk.spoilByte(name, 5);
    assertThat(inSetAsideFile(name)).isEqualTo(entries(504, COUNT));

    rig.disk.remove(name);
    saved.subList(503, COUNT).clear();
    save(restart(), index -> otherEntry(index));
    assertThat(rig.readAll(restart())).isEqualTo(saved);
  }

  /** On a real disk the set-aside file is a second name of this one, and may be the last copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairOfACutSegmentLeavesWhatIsSetAsideAlone(boolean isReadError) throws IOException {
    packedLog();
    StoredLog log = restart();
    var isDone = new AtomicBoolean();
    log.setAsideAfter(3, 9, 0, cut -> cut.apply(() -> isDone.set(true)));
    rig.runUntil(() -> isDone.getAndSet(false));
    log.setGeneration(9);
    ByteBuffer shared = rig.contents(FILE);
    if (isReadError) {
      rig.disk.makeUnreadable(FILE);
    } else {
      rig.disk.spoilByte(FILE, 40);
      shared = rig.contents(FILE);
    }

    log.repair(entries(1, 3), isDone::set);
    rig.runUntil(isDone::get);

    assertThat(rig.readAll(log)).isEqualTo(entries(1, 3));
    rig.disk.restore(rig.disk.backup());
    assertThat(rig.contents(FILE)).isEqualTo(shared);
  }

  /** The repair joins small blocks, and so needs less room than they had. */
  @Test
  void aFileWhoseEndWasRepairedIsNotCalledDamagedOnceItIsSetAside() throws IOException {
    rig.startPacking();
    StoredLog log = rig.newLog(1);
    for (int index = 1; index <= 7; index++) {
      rig.save(log, 1);
      rig.runMillis(1_000);
    }
    log = restart();
    try (Disk.File file = rig.disk.openToMend(FILE)) {
      file.write(ByteBuffer.allocate((int) file.size()), 0);
    }
    saved.addAll(entries(1, 7));
    repairAll(log, 7);

    var isSetAside = new AtomicBoolean();
    log.setAsideAfter(3, 9, 0, _ -> isSetAside.set(true));
    rig.runUntil(isSetAside::get);

    SetAsideFile file = SetAsideFile.allOn(rig.disk).getFirst();
    assertThat(inSetAsideFile(file.name())).isEqualTo(entries(4, 7));
    assertThat(file.read(rig.contents(file.name()), _ -> {})).as("damaged bytes").isZero();
  }

  /** A repair joins small blocks, here across the end that the last checkpoint knows. */
  @Test
  void repairedBlockHidesNoEntryThatReplacesItsOwnAfterACrash() throws IOException {
    rig.startPacking();
    StoredLog log = rig.newLog(1);
    for (int index = 1; index <= 7; index++) {
      log = index == 7 ? restart() : log;
      rig.save(log, 1);
      rig.runMillis(1_000);
    }
    try (Disk.File file = rig.disk.openToMend(FILE)) {
      file.write(ByteBuffer.allocate((int) file.size()), 0);
    }
    var isRepaired = new AtomicBoolean();
    log.repair(entries(1, 7), isRepaired::set);
    rig.runUntil(isRepaired::get);
    rig.cutPowerAndStart();

    log = rig.owned(rig.log(1));
    var isCut = new AtomicBoolean();
    log.setAsideAfter(6, 9, 0, cut -> cut.apply(() -> isCut.set(true)));
    rig.runUntil(isCut::get);
    log.setGeneration(9);
    saved.addAll(entries(1, 6));
    save(restart(), index -> otherEntry(index));

    assertThat(rig.readAll(restart())).isEqualTo(saved);
  }

  /** Such a file may have the only good copy of what is damaged on a recovery's survivor. */
  @Test
  void damageInASetAsideFileHidesNoLaterBlockFromARepair() throws IOException {
    StoredLog log = packedLog();
    var isSetAside = new AtomicBoolean();
    log.setAsideAfter(503, 9, 0, _ -> isSetAside.set(true));
    rig.runUntil(isSetAside::get);

    rig.disk.spoilByte("stream1-0.set-aside-9-from-1006", 1_000);

    assertThat(SetAsideFile.find(rig.disk, 1, 900, 1)).isEqualTo(entries(900, 900));
    assertThat(SetAsideFile.findByOffset(rig.disk, 1, 9, 1_799, 1).entries())
        .isEqualTo(entries(900, 900));
  }

  /** Small blocks are packed for a smaller gain than large ones, and a repair joins them. */
  @Test
  void smallBlocksThatShrinkLittleAreRepairedInPlaceOnAFullDisk() throws IOException {
    rig.startPacking();
    StoredLog log = rig.newLog(1);
    var random = new SplittableRandom(1);
    for (int index = 1; index <= 30; index++) {
      var payload = ByteBuffer.allocate(200);
      random.ints(200, 'a', 'q').forEach(letter -> payload.put((byte) letter));
      saved.add(new Entry(index, 1, Entry.Kind.DATA, 2, 10L * index, payload.flip()));
      log.append(saved.getLast());
      rig.sync();
      log.commit(index);
      rig.runMillis(1_000);
    }
    log = restart();
    try (Disk.File file = rig.disk.openToMend(FILE)) {
      file.write(ByteBuffer.allocate(2_048), 0);
    }
    rig.disk.setCapacityBytes(rig.disk.usedBytes());
    rig.runMillis(1_000);

    repairAll(log, 30);

    assertThat(rig.disk.list()).doesNotContain(PATCH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 200, 500})
  void oldDamageHidesNothingFromTheReplaysOfTwoStartsInARow(int bytesBeforeEnd) throws IOException {
    packedLog();
    StoredLog log = restart();
    rig.runMillis(20);
    rig.disk.spoilByte(FILE, rig.contents(FILE).limit() - bytesBeforeEnd);
    int incarnation = rig.store.incarnation();
    rig.save(log, 30);

    for (int start = 0; start < 2; start++) {
      rig.cutPowerAndStart();
      var replayed = new ArrayList<Long>();
      rig.log(1).replay(entry -> replayed.add(entry.index()));

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      assertThat(replayed)
          .isEqualTo(LongStream.rangeClosed(COUNT + 1, COUNT + 30).boxed().toList());
    }
  }

  @Test
  void damageToWhatAStartHasAddedIsFoundByTheNext() throws IOException {
    packedLog();
    StoredLog log = restart();
    rig.runMillis(20);
    int oldBytes = rig.contents(FILE).limit();
    int incarnation = rig.store.incarnation();
    rig.save(log, 30);
    rig.cutPowerAndStart();
    rig.disk.spoilByte(FILE, oldBytes - 1);
    rig.disk.spoilByte(FILE, oldBytes + 30);

    rig.cutPowerAndStart();

    assertThat(rig.store.incarnation()).isNotEqualTo(incarnation);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, rig.log(1).lastIndex()));
  }

  private static Entry otherEntry(long index) {
    byte[] payload = new byte[200];
    Arrays.fill(payload, (byte) ~index);
    return new Entry(index, 2, Entry.Kind.DATA, 2, 10 * index, ByteBuffer.wrap(payload));
  }

  private List<Entry> inSetAsideFile(String name) throws IOException {
    var entries = new ArrayList<Entry>();
    SetAsideFile.allOn(rig.disk).getFirst().read(rig.contents(name), entries::add);
    return entries;
  }
}
