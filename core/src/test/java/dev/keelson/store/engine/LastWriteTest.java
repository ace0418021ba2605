package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import dev.keelson.store.disk.SimFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No later write proves that the write-ahead log's last write was synced, so its own bytes must
 * tell damage from a torn write. Each test runs on a write over zeros, and on a write over the old
 * frames of a reused file.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LastWriteTest {
  private static final int SECTOR_BYTES = SimFile.SECTOR_BYTES;
  private static final int PAGE_BYTES = 8 * SECTOR_BYTES;

  private enum Outcome {
    KEPT,
    CUT_AS_TORN,
    KNOWN_AS_DAMAGE
  }

  @Parameter boolean reusedFile;

  private final StoreRig rig = new StoreRig(1);
  private SimDisk.Backup folder;
  private int incarnation;
  private long lastIndex;
  private String name = "";
  private byte[] before = {};
  private byte[] after = {};
  private int start;
  private int end;

  @BeforeEach
  void writeAndLosePower() throws IOException {
    rig.settings =
        new StoreSettings(1, 1 << 14, 1 << 10, 1 << 12, 1 << 13, 512, 1 << 12, 0, 100_000_000);
    rig.cutPowerAndStart();
    StoredLog log = rig.newLog(1);
    int tries = 0;
    do {
      assertThat(++tries).isLessThan(1_000);
      rig.runMillis(200);
      // This shifts the writes, until one reaches beyond the zeros that pad an earlier one's page.
      rig.store.probe();
      rig.sync();
      writeOne(log);
    } while (start == 0
        || end + SECTOR_BYTES > 3_000
        || end % PAGE_BYTES == 0
        || reusedFile != (before[end] != 0));
    lastIndex = log.lastIndex();
    incarnation = rig.store.incarnation();
    rig.disk.cutPower();
    folder = rig.disk.backup();
  }

  private void writeOne(StoredLog log) throws IOException {
    Map<String, byte[]> old = new HashMap<>();
    for (String file : rig.disk.files(Kind.WAL)) {
      old.put(file, rig.contents(file).array());
    }
    rig.save(log, 1);
    end = Integer.MAX_VALUE / 2;
    for (Map.Entry<String, byte[]> file : old.entrySet()) {
      byte[] now = rig.contents(file.getKey()).array();
      int changed = Arrays.mismatch(file.getValue(), now);
      if (changed >= 0 && log.lastIndex() > 1) {
        name = file.getKey();
        before = file.getValue();
        after = now;
        start = changed - changed % SECTOR_BYTES;
        end = start + 3 * SECTOR_BYTES;
      }
    }
  }

  private Outcome startWith(byte[] contents) throws IOException {
    rig.disk.revertTo(folder);
    rig.disk.openToMend(name).write(ByteBuffer.wrap(contents), 0);
    rig.start();
    if (rig.store.incarnation() != incarnation) {
      return Outcome.KNOWN_AS_DAMAGE;
    }
    StoredLog log = rig.log(1);
    if (log.lastIndex() == lastIndex - 1) {
      return Outcome.CUT_AS_TORN;
    }
    assertThat(log.cached(lastIndex)).isEqualTo(entry(lastIndex, 1));
    return Outcome.KEPT;
  }

  private byte[] flipped(int bit) {
    byte[] bytes = after.clone();
    bytes[bit / 8] ^= (byte) (1 << bit % 8);
    return bytes;
  }

  @Test
  void noFlippedBitPassesForATear() throws IOException {
    for (int bit = 8 * start; bit < 8 * end; bit++) {
      boolean inClosingMark = bit / 8 % SECTOR_BYTES >= SECTOR_BYTES - Long.BYTES;
      assertThat(startWith(flipped(bit)))
          .as("bit %d", bit)
          .isEqualTo(inClosingMark ? Outcome.KEPT : Outcome.KNOWN_AS_DAMAGE);
    }
  }

  @Test
  void noScribblePassesForATear() throws IOException {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      byte[] noise = new byte[random.nextInt(1, 2 * SECTOR_BYTES)];
      random.nextBytes(noise);
      byte[] bytes = after.clone();
      System.arraycopy(noise, 0, bytes, random.nextInt(start, end - Long.BYTES), noise.length);
      assertThat(startWith(bytes)).as("round %d", round).isNotEqualTo(Outcome.CUT_AS_TORN);
    }
  }

  @Test
  void flippedBitBeyondTheLastWriteCostsNothing() throws IOException {
    for (int bit = 8 * end; bit < 8 * (end + SECTOR_BYTES); bit++) {
      assertThat(startWith(flipped(bit))).as("bit %d", bit).isEqualTo(Outcome.KEPT);
    }
  }

  @Test
  void writeThatEndsAtAnyByteAndThenLosesAnySectorsIsATear() throws IOException {
    for (int written = start; written <= end; written++) {
      for (int keptSectors = 0; keptSectors < 1 << 3; keptSectors++) {
        byte[] bytes = before.clone();
        for (int at = start; at < written; at++) {
          int sector = (at - start) / SECTOR_BYTES;
          if ((keptSectors & (1 << sector)) != 0) {
            bytes[at] = after[at];
          }
        }
        assertThat(startWith(bytes))
            .as("up to byte %d, sectors %d", written, keptSectors)
            .isNotEqualTo(Outcome.KNOWN_AS_DAMAGE);
      }
    }
  }

  @Test
  void writeThatIsCutShortInThePaddingOfItsPageIsKept() throws IOException {
    for (int written = end; written <= end + PAGE_BYTES && written <= before.length; written++) {
      byte[] bytes = before.clone();
      System.arraycopy(after, 0, bytes, 0, written);
      assertThat(startWith(bytes)).as("up to byte %d", written).isEqualTo(Outcome.KEPT);
    }
  }

  @Test
  void writeThatBeginsAPageFillsItWithZerosAndChangesNothingBeforeItself() {
    assertThat(Arrays.copyOfRange(after, end, Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES))
        .isNotEmpty()
        .containsOnly(0);
    assertThat(Arrays.copyOf(after, start)).isEqualTo(Arrays.copyOf(before, start));
    assertThat(Arrays.copyOfRange(before, start - SECTOR_BYTES, start))
        .isNotEqualTo(new byte[SECTOR_BYTES]);
  }

  @Test
  void zeroedSectorStillPassesForATearUnlessALaterWriteVouchesForIt() throws IOException {
    byte[] last = after.clone();
    Arrays.fill(last, start, start + SECTOR_BYTES, (byte) 0);
    assertThat(startWith(last)).isEqualTo(Outcome.CUT_AS_TORN);

    byte[] earlier = after.clone();
    Arrays.fill(earlier, start - SECTOR_BYTES, start, (byte) 0);
    assertThat(startWith(earlier)).isEqualTo(Outcome.KNOWN_AS_DAMAGE);
  }
}
