package dev.keelson.store.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One unbroken stretch of zeros in a packed segment, which has sound entries on both sides. */
class LongDamageTest {
  private static final int ENTRY_BYTES = 32 << 10;
  private static final int ENTRIES_PER_REPAIR = 8;
  private static final int SOUND_BYTES = 200_000;

  @Test
  void fourTimesTheDamageTakesAboutFourTimesTheReading() throws IOException {
    assertThat(bytesReadToRepair(512)).isLessThan(6 * bytesReadToRepair(128));
  }

  private static long bytesReadToRepair(int count) throws IOException {
    var disk = new SimDisk(new SimLoop(new Scheduler(1)));
    var files = new SegmentFiles(disk, StoreSettings.of(1, 256 << 20));
    var entries = new ArrayList<Entry>();
    var bodies = new ArrayList<ByteBuffer>();
    for (int index = 1; index <= count; index++) {
      byte[] payload = new byte[ENTRY_BYTES];
      new SplittableRandom(index).nextBytes(payload);
      entries.add(new Entry(index, 1, Entry.Kind.DATA, 1, index, ByteBuffer.wrap(payload)));
      bodies.add(EntryBody.encode(entries.getLast(), index - 1));
    }
    var start = new Segment.Point(0, 1, 0, 0);
    var empty = new Segment(1, 0, start, start, 0, 0, Packing.empty(7), 0);
    Segment segment = files.append(empty, Bodies.of(bodies), ByteBuffer.allocate(1 << 20), 0);
    try (Disk.File file = disk.openToMend(segment.fileName())) {
      file.write(ByteBuffer.allocate((int) file.size() - 2 * SOUND_BYTES), SOUND_BYTES);
    }
    long beforeBytes = disk.readBytes();

    var checked = files.check(segment, start, Long.MAX_VALUE / 2, true);
    for (int rounds = 0; checked.damaged(); rounds++) {
      assertThat(rounds).isLessThan(count);
      int from = (int) checked.upTo().index() - 1;
      List<Entry> copies = entries.subList(from, Math.min(count, from + ENTRIES_PER_REPAIR));
      var repaired = files.repair(segment, copies, _ -> true).orElseThrow();
      checked = files.check(segment, repaired, Long.MAX_VALUE / 2, true);
    }
    long readBytes = disk.readBytes() - beforeBytes;

    var found = new ArrayList<Entry>();
    files.visit(segment, 1, found::add);
    assertThat(found).isEqualTo(entries);
    return readBytes;
  }
}
