package dev.keelson.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.FileDisk;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Writes events to a segment, one to a batch, and reads them back. It prints what that keeps and
 * the CPU that it takes, plain and packed, for flushes of several sizes. Arguments: an empty
 * folder, and files with an event on each line. The name {@code noise} stands for random bytes.
 */
public final class PackingBenchmark {
  private static final int ROUNDS = 5;
  private static final int SMALL_READS = 2_000;

  private record From(long index) implements SegmentFiles.Target {
    @Override
    public boolean isAtOrAfter(Point point) {
      return point.index() <= index;
    }

    @Override
    public boolean matches(Entry entry, long firstOffset) {
      return entry.index() >= index;
    }
  }

  private PackingBenchmark() {}

  public static void main(String[] args) throws IOException {
    try (FileDisk disk = FileDisk.lock(Path.of(args[0]))) {
      var files = new SegmentFiles(disk, StoreSettings.of(1, 256 << 20));
      for (String name : List.of(args).subList(1, args.length)) {
        List<byte[]> events = eventsIn(name);
        for (String each : System.getProperty("flushes", "0,1,4,16,64,1024").split(",", -1)) {
          measure(files, name, events, Integer.parseInt(each));
        }
      }
    }
  }

  private static List<byte[]> eventsIn(String name) throws IOException {
    if (!name.equals("noise")) {
      return Files.readAllLines(Path.of(name)).stream().map(line -> line.getBytes(UTF_8)).toList();
    }
    var random = new SplittableRandom(1);
    var events = new ArrayList<byte[]>();
    while (events.size() < 30_000) {
      events.add(new byte[1024]);
      random.nextBytes(events.getLast());
    }
    return events;
  }

  private static List<ByteBuffer> bodiesOf(List<byte[]> events) {
    var random = new SplittableRandom(1);
    var bodies = new ArrayList<ByteBuffer>();
    int[] sequences = new int[15];
    long millis = 1_800_000_000_000L;
    for (byte[] event : events) {
      int device = random.nextInt(sequences.length);
      millis += random.nextInt(12);
      var record = new SimpleRecord(millis, event);
      ByteBuffer batch =
          MemoryRecords.withIdempotentRecords(
                  Compression.NONE, 7_000 + device, (short) 0, sequences[device]++, record)
              .buffer();
      ByteBuffer payload = Payload.of(new SplittableRandom(device).nextLong(), batch);
      payload.putLong(Payload.BATCH, bodies.size());
      var entry = new Entry(bodies.size() + 1, 1, Entry.Kind.DATA, 1, millis, payload);
      bodies.add(EntryBody.encode(entry, bodies.size()));
    }
    return bodies;
  }

  /** A flush of 0 events stands for a plain segment. The times are the best round's. */
  private static void measure(SegmentFiles files, String name, List<byte[]> events, int perFlush)
      throws IOException {
    List<ByteBuffer> bodies = bodiesOf(events);
    double kilobytes = events.stream().mapToLong(event -> event.length).sum() / 1e3;
    var buffer = ByteBuffer.allocateDirect(512 << 10);
    int step = perFlush == 0 ? 1024 : perFlush;
    long[] best = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
    long fileBytes = 0;
    for (int round = 0; round < ROUNDS; round++) {
      var start = new Point(0, 1, 0, 0);
      var segment = new Segment(1, 1, start, start, 0, 0, perFlush == 0 ? null : Packing.empty(1));
      long beganNanos = cpuNanos();
      for (int i = 0; i < bodies.size(); i += step) {
        Bodies flushed = Bodies.of(bodies.subList(i, Math.min(bodies.size(), i + step)));
        segment = files.append(segment, flushed, buffer, 0);
      }
      long writtenNanos = cpuNanos();
      for (long index = 1; index <= bodies.size(); ) {
        index += files.read(segment, new From(index), 1 << 20).entries().size();
      }
      long replayedNanos = cpuNanos();
      for (int i = 0; i < SMALL_READS; i++) {
        int at = i * 7_919 % bodies.size();
        Entry read = files.read(segment, new From(at + 1), 0).entries().getFirst();
        if (!read.equals(EntryBody.decode(bodies.get(at)))) {
          throw new IllegalStateException("entry " + (at + 1) + " has changed");
        }
      }
      best[2] = Math.min(best[2], cpuNanos() - replayedNanos);
      best[1] = Math.min(best[1], replayedNanos - writtenNanos);
      best[0] = Math.min(best[0], writtenNanos - beganNanos);
      fileBytes = segment.fileBytes() + Math.max(0, files.lengthOf(segment.indexName()));
      files.delete(segment);
    }
    System.out.printf(
        "%s flush=%d kept_per_kb=%.3f write_us_per_kb=%.2f replay_us_per_kb=%.2f one_read_us=%.0f%n",
        name,
        perFlush,
        fileBytes / 1e3 / kilobytes,
        best[0] / 1e3 / kilobytes,
        best[1] / 1e3 / kilobytes,
        best[2] / 1e3 / SMALL_READS);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
