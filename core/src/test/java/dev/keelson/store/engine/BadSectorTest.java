package dev.keelson.store.engine;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sector that cannot be read also fails each write to a part of its page. */
class BadSectorTest {
  private static final String FILE = "stream1-0.segment";
  private static final String PATCH = "stream1-0.patch";
  private static final String INDEX = "stream1-0.index";

  enum Layout {
    PLAIN,
    NOISE,
    /** A repair joins these blocks, so that it writes less than was there. */
    SMALL_BLOCKS,
    /** One page holds more than one copy from a peer. */
    ZEROS
  }

  private final StoreRig rig = new StoreRig(1);
  private final List<Entry> saved = new ArrayList<>();

  BadSectorTest() {
    rig.settings =
        new StoreSettings(1, 128 << 10, 4 << 10, 16 << 10, 8 << 20, 512, 64 << 10, 0, millis(200));
    rig.cutPowerAndStart();
  }

  private StoredLog logOf(Layout layout) {
    if (layout != Layout.PLAIN) {
      rig.startPacking();
    }
    StoredLog log = rig.newLog(1);
    save(log, layout, layout == Layout.ZEROS ? 600 : 100);
    return restart();
  }

  private void save(StoredLog log, Layout layout, int count) {
    for (int i = 0; i < count; i++) {
      long index = log.lastIndex() + 1;
      byte[] payload = new byte[200];
      if (layout == Layout.PLAIN || layout == Layout.NOISE) {
        new SplittableRandom(index).nextBytes(payload);
      }
      saved.add(new Entry(index, 1, Entry.Kind.DATA, 2, 10 * index, ByteBuffer.wrap(payload)));
      log.append(saved.getLast());
      rig.sync();
      log.commit(index);
      rig.runMillis(layout == Layout.SMALL_BLOCKS ? 2_000 : 0);
    }
    rig.runMillis(10_000);
  }

  private StoredLog restart() {
    rig.close();
    rig.cutPowerAndStart();
    return rig.owned(rig.log(1));
  }

  /** Does what a replica does about damage, with a peer that sends so many entries at a time. */
  private void repairAll(StoredLog log, int entriesEach) {
    for (int rounds = 0; ; rounds++) {
      assertThat(rounds).isLessThan(saved.size());
      rig.readAll(log);
      if (rig.damageReports.isEmpty()) {
        rig.runMillis(20_000); // The scrub may find more than a reader.
      }
      if (rig.damageReports.isEmpty()) {
        break;
      }
      int from = Collections.min(rig.damageReports).intValue() - 1;
      rig.damageReports.clear();
      var isWritten = new AtomicBoolean();
      log.repair(saved.subList(from, Math.min(saved.size(), from + entriesEach)), isWritten::set);
      rig.runUntil(isWritten::get);
      rig.runMillis(100);
    }
    assertThat(rig.readAll(log)).isEqualTo(saved);
    assertThat(rig.failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void eachPageOfASegmentIsMended(Layout layout) throws IOException {
    StoredLog log = logOf(layout);
    int fileBytes = rig.contents(FILE).limit();

    for (int at = 0; at < fileBytes; at += SimFile.PAGE_BYTES) {
      rig.disk.spoilSector(FILE, at);
      repairAll(log, at % (2 * SimFile.PAGE_BYTES) == 0 ? 100 : 3);

      assertThat(rig.disk.hasBadSector()).as("at %d of %d", at, fileBytes).isFalse();
    }
    save(restart(), layout, 30);
    assertThat(rig.readAll(restart())).isEqualTo(saved);
  }

  @Test
  void aBadPageHidesNoSoundBlockAfterIt() throws IOException {
    StoredLog log = logOf(Layout.NOISE);
    rig.disk.remove(INDEX);
    rig.disk.spoilSector(FILE, 0);

    // A block has eight entries of 245 bytes, so the fourth is the first beyond the page.
    assertThat(rig.read(log, 25, 0))
        .isEqualTo(new StoredLog.Read.Entries(48, saved.subList(24, 25)));
  }

  @Test
  void aPatchIsMendedToo() throws IOException {
    StoredLog log = logOf(Layout.ZEROS);
    rig.disk.remove(FILE);
    repairAll(log, 3);

    rig.disk.spoilSector(PATCH, rig.contents(PATCH).limit() - 1);

    repairAll(log, 3);
    assertThat(rig.disk.hasBadSector()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIndexIsRebuilt(boolean isAtItsEnd) throws IOException {
    StoredLog log = logOf(Layout.ZEROS);
    rig.disk.spoilSector(INDEX, isAtItsEnd ? rig.contents(INDEX).limit() - 1 : 2_000);

    save(log, Layout.ZEROS, 30);

    assertThat(rig.readAll(log)).isEqualTo(saved);
    rig.runUntil(() -> !rig.disk.hasBadSector());
    assertThat(rig.failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "NOISE"})
  void aLogGoesOnInANewSegmentAndLeavesABadLastPageAlone(Layout layout) throws IOException {
    StoredLog log = logOf(layout);
    rig.disk.spoilSector(FILE, rig.contents(FILE).limit() - 1);

    save(log, layout, 30);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.disk.hasBadSector()).as("it may be the last copy").isTrue();
    repairAll(restart(), 100);
  }

  @Test
  void aStartDoesLikewise() throws IOException {
    StoredLog log = logOf(Layout.NOISE);
    int fileBytes = rig.contents(FILE).limit();
    for (int i = 0; i < 40; i++) {
      saved.add(StoreRig.entry(log.lastIndex() + 1, 1));
      log.append(saved.getLast());
      log.commit(log.lastIndex() - 1);
    }
    rig.sync();
    rig.disk.crash();
    rig.disk.spoilSector(FILE, fileBytes - 1);

    rig.start();

    log = rig.owned(rig.log(1));
    log.commit(log.lastIndex());
    repairAll(log, 100);
  }

  @Test
  void aStartTakesABadSectorInTheWriteAheadLogForDamageUnlessTheLogEndsBeforeIt()
      throws IOException {
    int kept = 0;
    for (int page = 0; page < 16; page++) {
      var rig = new StoreRig(1);
      rig.settings = this.rig.settings;
      rig.cutPowerAndStart();
      rig.save(rig.newLog(1), 12);
      int incarnation = rig.store.incarnation();
      rig.disk.crash();
      String name = rig.disk.files(SimDisk.Kind.WAL).getFirst();
      int usedBytes = rig.contents(name).limit();
      for (var bytes = rig.contents(name); bytes.get(usedBytes - 1) == 0; ) {
        usedBytes--;
      }
      int at = page * SimFile.PAGE_BYTES;
      rig.disk.spoilSector(name, at);

      rig.start();

      boolean isDamaged = rig.store.incarnation() != incarnation;
      assertThat(isDamaged).as("page %d of %d bytes", page, usedBytes).isEqualTo(at <= usedBytes);
      assertThat(rig.disk.list().contains(name + ".damaged-1")).isEqualTo(isDamaged);
      if (!isDamaged) {
        kept++;
        assertThat(rig.log(1).lastIndex()).isEqualTo(12);
      }
      rig.save(rig.newLog(2), 5);
      rig.cutPowerAndStart();
      assertThat(rig.log(2).lastIndex()).isEqualTo(5);
    }
    assertThat(kept).isBetween(1, 14);
  }

  @Test
  void aWriteAheadLogThatCannotBeReadAtAllStillStopsTheStart() throws IOException {
    rig.save(rig.newLog(1), 12);
    rig.disk.crash();
    var before = rig.disk.list();
    rig.disk.makeUnreadable(rig.disk.files(SimDisk.Kind.WAL).getFirst());

    assertThatThrownBy(rig::start).hasMessageContaining("cannot read");
    assertThat(rig.disk.list()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "NOISE"})
  void aStartTakesABadSectorInEntriesThatItMustReplayForDamage(Layout layout) throws IOException {
    if (layout != Layout.PLAIN) {
      rig.startPacking();
    }
    rig.save(rig.newLog(1), 60);
    rig.cutPowerAndStart();
    int incarnation = rig.store.incarnation();
    rig.disk.crash();
    rig.disk.spoilSector(FILE, rig.contents(FILE).limit() - 1);

    rig.start();

    assertThat(rig.store.incarnation()).isNotEqualTo(incarnation);
    StoredLog log = rig.owned(rig.log(1));
    assertThat(log.lastIndex()).isLessThan(60);
    log.commit(log.lastIndex());
    rig.save(log, 30);
    rig.runMillis(10_000);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.readAll(restart())).isEqualTo(StoreRig.entries(1, log.lastIndex()));
  }

  @Test
  void aCheckpointThatCannotBeAddedToIsWrittenAnew() throws IOException {
    rig.setLevel(7);
    StoredLog log = logOf(Layout.NOISE);
    save(log, Layout.NOISE, 600);
    String name = rig.disk.files(SimDisk.Kind.CHECKPOINT).getFirst();
    rig.disk.spoilSector(name, rig.contents(name).limit() - 1);

    save(log, Layout.NOISE, 600);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.disk.hasBadSector()).isFalse();
    rig.cutPowerAndStart();
    assertThat(rig.log(1).lastIndex()).isEqualTo(saved.size());
  }
}
