package dev.keelson.store;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Compares segments for each stream with one shared log sorted by stream, on real files. Both take
 * the sweeps and checkpoints of a node at 9 MB/s, as fast as they can, with 2 ms added to each
 * sync. Arguments: an empty folder, "own" or "shared", logs, sweeps.
 */
public final class SegmentLayoutBenchmark {
  private static final StoreSettings SETTINGS = StoreSettings.of(1, 192 << 20);
  private static final int ENTRIES_PER_SWEEP = 18_000;
  private static final int SWEEPS_PER_CHECKPOINT = 4;
  private static final ByteBuffer BUFFER = ByteBuffer.allocateDirect(SETTINGS.chunkBytes());
  private static final ByteBuffer BODY =
      EntryBody.encode(new Entry(0, 1, Entry.Kind.DATA, 0, 0, ByteBuffer.allocate(1024)), 0);

  private interface Layout {
    void sweep(int[] entriesByLog, Set<String> unsynced) throws IOException;

    /** Returns the entries read and checked. */
    long replay(int log) throws IOException;

    /** Gives back the space of the logs with odd numbers. */
    void dropHalf() throws IOException;
  }

  private SegmentLayoutBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    int logs = Integer.parseInt(args[2]);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try (FileDisk files = FileDisk.lock(folder)) {
      Disk disk = new FaultyDisk(files, Nanos.millis(2));
      Layout layout = args[1].equals("own") ? new Own(disk, logs) : new Shared(disk);
      Set<String> unsynced = new TreeSet<>();
      var random = new SplittableRandom(1);
      long syncs = 0;
      long cpuNanos = system.getProcessCpuTime();
      long startNanos = System.nanoTime();
      for (int sweep = 1; sweep <= Integer.parseInt(args[3]); sweep++) {
        int[] entries = new int[logs];
        for (int i = 0; i < ENTRIES_PER_SWEEP; i++) {
          // Close to Zipf with exponent 0.6.
          entries[(int) (logs * Math.pow(random.nextDouble(), 2.5))]++;
        }
        layout.sweep(entries, unsynced);
        if (sweep % SWEEPS_PER_CHECKPOINT == 0) {
          for (String name : unsynced) {
            disk.syncTogether(List.of(name));
            syncs++;
          }
          unsynced.clear();
        }
      }
      System.out.printf(
          "write %d ms, %d ms of CPU, %d syncs%n",
          millisSince(startNanos), Nanos.toMillis(system.getProcessCpuTime() - cpuNanos), syncs);
      evict(folder);
      startNanos = System.nanoTime();
      long read = 0;
      for (int log = logs / 2; log < logs / 2 + 20; log++) {
        read += layout.replay(log);
      }
      System.out.printf(
          "cold replay of 20 middling logs %d ms, %d entries%n", millisSince(startNanos), read);
      evict(folder);
      startNanos = System.nanoTime();
      layout.dropHalf();
      System.out.printf("freeing every other log %d ms%n", millisSince(startNanos));
    }
  }

  private static long millisSince(long startNanos) {
    return Nanos.toMillis(System.nanoTime() - startNanos);
  }

  private static void evict(Path folder) throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.list(folder)) {
      for (Path path : paths.toList()) {
        new ProcessBuilder("dd", "if=" + path, "iflag=nocache", "count=0", "status=none")
            .start()
            .waitFor();
      }
    }
  }

  private static final class Own implements Layout {
    private final SegmentFiles files;
    private final List<Segment> segments = new ArrayList<>();

    Own(Disk disk, int logs) {
      files = new SegmentFiles(disk, SETTINGS);
      for (int log = 0; log < logs; log++) {
        segments.add(Segment.empty(log, log, 1, 0, 0));
      }
    }

    @Override
    public void sweep(int[] entriesByLog, Set<String> unsynced) throws IOException {
      for (int log = 0; log < entriesByLog.length; log++) {
        Segment segment = segments.get(log);
        IntFunction<ByteBuffer> bodies = i -> BODY.putLong(0, segment.end().index() + i);
        var end = files.write(segment, segment.end(), entriesByLog[log], bodies, BUFFER);
        segments.set(log, segment.endingAt(end, 0));
        unsynced.add(segment.fileName());
      }
    }

    @Override
    public long replay(int log) throws IOException {
      return files.visit(segments.get(log), 1, _ -> {}).upTo().index() - 1;
    }

    @Override
    public void dropHalf() throws IOException {
      for (int log = 1; log < segments.size(); log += 2) {
        files.delete(segments.get(log));
      }
    }
  }

  /**
   * Each sweep appends one run for each log. The table of runs is only in memory, in its favour.
   */
  private static final class Shared implements Layout {
    private record Run(int log, long position, int bytes) {}

    private static final int RECORD_BYTES = Segment.RECORD_HEADER_BYTES + BODY.limit();

    private final Disk disk;
    private final List<List<Run>> runsByFile = new ArrayList<>();
    private long position = Long.MAX_VALUE;

    Shared(Disk disk) {
      this.disk = disk;
    }

    @Override
    public void sweep(int[] entriesByLog, Set<String> unsynced) throws IOException {
      if (position >= SETTINGS.segmentBytes()) {
        runsByFile.add(new ArrayList<>());
        position = 0;
      }
      String name = (runsByFile.size() - 1) + ".shared";
      unsynced.add(name);
      try (Disk.File file = disk.openOrCreate(name)) {
        BUFFER.clear();
        for (int log = 0; log < entriesByLog.length; log++) {
          runsByFile.getLast().add(new Run(log, position, entriesByLog[log] * RECORD_BYTES));
          for (int i = 0; i < entriesByLog[log]; i++) {
            if (BUFFER.remaining() < RECORD_BYTES) {
              file.write(BUFFER.flip(), position - BUFFER.limit());
              BUFFER.clear();
            }
            int start = BUFFER.position();
            BUFFER.putInt(0).putInt(BODY.limit()).put(BODY.duplicate());
            BUFFER.putInt(start, Checksum.of(BUFFER, start + 4, RECORD_BYTES - 4));
            position += RECORD_BYTES;
          }
        }
        file.write(BUFFER.flip(), position - BUFFER.limit());
      }
    }

    @Override
    public long replay(int log) throws IOException {
      long entries = 0;
      for (int number = 0; number < runsByFile.size(); number++) {
        try (Disk.File file = disk.open(number + ".shared")) {
          for (Run run : runsByFile.get(number)) {
            if (run.log() == log) {
              ByteBuffer bytes = ByteBuffer.allocate(run.bytes());
              file.read(bytes, run.position());
              for (int at = 0; at < run.bytes(); at += RECORD_BYTES) {
                entries += bytes.getInt(at) == Checksum.of(bytes, at + 4, RECORD_BYTES - 4) ? 1 : 0;
              }
            }
          }
        }
      }
      return entries;
    }

    @Override
    public void dropHalf() throws IOException {
      for (int number = 0; number < runsByFile.size(); number++) {
        try (Disk.File from = disk.open(number + ".shared");
            Disk.File to = disk.openOrCreate(number + ".compacted")) {
          long end = 0;
          for (Run run : runsByFile.get(number)) {
            if (run.log() % 2 == 0) {
              ByteBuffer bytes = ByteBuffer.allocate(run.bytes());
              from.read(bytes, run.position());
              to.write(bytes.flip(), end);
              end += run.bytes();
            }
          }
          to.sync();
        }
        disk.rename(number + ".compacted", number + ".shared");
      }
    }
  }
}
