package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import dev.keelson.store.segment.Packing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The write-ahead log's compressed frames. */
class PackedLogTest {
  private static final List<Entry> ENTRIES = entries(1, 15);
  private static final int PAYLOAD_BYTES = 15 * 200;

  private StoreRig rig = new StoreRig(1);

  @Test
  void framesArePackedOnlyOnceTheFeatureLevelIsDurable() throws IOException {
    rig.store.putNote(Packing.NOTE, new byte[] {1}, () -> {});
    assertThat(bytesWrittenFor(1, ENTRIES)).isGreaterThan(PAYLOAD_BYTES);
    rig.runMillis(30);

    assertThat(bytesWrittenFor(2, ENTRIES)).isLessThan(PAYLOAD_BYTES / 3);

    rig.cutPowerAndStart();
    assertThat(committed(1)).isEqualTo(ENTRIES);
    assertThat(committed(2)).isEqualTo(ENTRIES);
    assertThat(bytesWrittenFor(3, ENTRIES)).isLessThan(PAYLOAD_BYTES / 3);
  }

  @Test
  void noiseDoesNotKeepTheNextFrameFromBeingPacked() throws IOException {
    startPacking();
    var random = new SplittableRandom(1);
    var noise = new ArrayList<Entry>();
    while (noise.size() < 3) {
      var payload = new byte[1_000];
      random.nextBytes(payload);
      noise.add(new Entry(noise.size() + 1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.wrap(payload)));
    }
    bytesWrittenFor(1, noise);

    assertThat(bytesWrittenFor(2, ENTRIES)).isLessThan(PAYLOAD_BYTES / 3);

    rig.cutPowerAndStart();
    assertThat(committed(1)).isEqualTo(noise);
  }

  @Test
  void anEntryOfManyChunksIsPackedToo() throws IOException {
    startPacking();
    var payload = new byte[30_000];
    for (int i = 0; i < payload.length; i++) {
      payload[i] = (byte) (i % 50 == 0 ? i / 50 : 'a');
    }
    var entries = List.of(new Entry(1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.wrap(payload)));

    assertThat(bytesWrittenFor(1, entries)).isLessThan(payload.length / 3);

    rig.cutPowerAndStart();
    assertThat(committed(1)).isEqualTo(entries);
  }

  @Test
  void aPowerCutAtAnyMomentKeepsAllThatWasDurableAndIsNoDamage() {
    for (int micros = 0; micros < 6_000; micros += 40) {
      rig = new StoreRig(micros);
      startPacking();
      int incarnation = rig.store.incarnation();
      StoredLog log = rig.newLog(1);
      rig.sync();
      entries(1, 100).forEach(log::append);
      rig.scheduler.runFor(Nanos.micros(micros));
      long durableIndex = log.durableIndex();

      rig.cutPowerAndStart();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      assertThat(rig.log(1).lastIndex()).isGreaterThanOrEqualTo(durableIndex);
      assertThat(committed(1)).isEqualTo(entries(1, rig.log(1).lastIndex()));
    }
  }

  @Test
  void aFlippedBitInAPackedFrameIsKnownAsDamage() throws IOException {
    startPacking();
    int from = writtenEnd();
    int bytes = bytesWrittenFor(1, ENTRIES);
    int incarnation = rig.store.incarnation();
    rig.disk.cutPower();
    SimDisk.Backup folder = rig.disk.backup();

    for (int at = from; at < from + bytes; at += 7) {
      rig.disk.revertTo(folder);
      rig.disk.flipBit(firstFile(), at);
      rig.start();

      if (rig.store.incarnation() == incarnation) {
        assertThat(committed(1)).as("after a flip at %d", at).isEqualTo(ENTRIES);
      }
    }
  }

  private void startPacking() {
    rig.startPacking();
    rig.runMillis(30);
  }

  private int bytesWrittenFor(long logId, List<Entry> entries) throws IOException {
    int before = writtenEnd();
    entries.forEach(rig.newLog(logId)::append);
    rig.sync();
    return writtenEnd() - before;
  }

  private int writtenEnd() throws IOException {
    ByteBuffer file = rig.contents(firstFile());
    int end = file.limit();
    while (end > 0 && file.get(end - 1) == 0) {
      end--;
    }
    return end;
  }

  private String firstFile() {
    return rig.disk.files(Kind.WAL).getFirst();
  }

  private List<Entry> committed(long logId) {
    StoredLog log = rig.log(logId);
    log.commit(log.lastIndex());
    return rig.readAll(log);
  }
}
