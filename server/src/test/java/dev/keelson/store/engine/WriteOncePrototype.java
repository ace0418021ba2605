package dev.keelson.store.engine;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.loop.Nanos;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.FaultyDisk;
import dev.keelson.store.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The best that writing large entries once could do: a thread for each log appends what is due to
 * that log's file and syncs it. There is no loop, index, checkpoint or recovery. It takes the
 * arguments of {@link StoreBenchmark}.
 */
public final class WriteOncePrototype {
  private static final int ENTRY_BYTES = Integer.getInteger("entryBytes", 131_072);
  private static final Histogram WAIT_MICROS = new ConcurrentHistogram(Nanos.seconds(1), 3);
  private static final AtomicLong SYNCS = new AtomicLong();

  private WriteOncePrototype() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    int logs = Integer.parseInt(args[1]);
    double gapNanos = 1e9 * logs / Long.parseLong(args[2]);
    long seconds = Long.parseLong(args[3]);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try (FileDisk files = FileDisk.lock(Path.of(args[0]))) {
      Disk disk = new FaultyDisk(files, Nanos.millis(Long.parseLong(args[4])));
      for (int log = 0; log < logs; log++) {
        Disk.File file = disk.openOrCreate(log + ".segment");
        Thread.ofPlatform().daemon().start(() -> write(file, gapNanos));
      }
      Thread.sleep(1000 * Long.getLong("warmUpSeconds", 5));
      WAIT_MICROS.reset();
      SYNCS.set(0);
      long cpuNanos = system.getProcessCpuTime();
      Thread.sleep(1000 * seconds);
      long bytes = WAIT_MICROS.getTotalCount() * ENTRY_BYTES;
      System.out.printf(
          "%d MB/s; until durable p50 %.2f, p99 %.2f ms; %d syncs/s; %d ns for each KB%n",
          bytes / seconds / 1_000_000,
          WAIT_MICROS.getValueAtPercentile(50) / 1e3,
          WAIT_MICROS.getValueAtPercentile(99) / 1e3,
          SYNCS.get() / seconds,
          (system.getProcessCpuTime() - cpuNanos) * 1024 / bytes);
    }
  }

  private static void write(Disk.File file, double gapNanos) {
    ByteBuffer payload = ByteBuffer.allocateDirect(ENTRY_BYTES);
    ByteBuffer entry = ByteBuffer.allocateDirect(ENTRY_BYTES + Integer.BYTES);
    Checksum checksum = new Checksum();
    List<Long> written = new ArrayList<>();
    long position = 0;
    long dueNanos = System.nanoTime();
    try {
      while (true) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        for (long now = System.nanoTime(); dueNanos <= now; ) {
          entry.clear().put(payload.clear()).putInt(checksum.ofOwn(entry, 0, ENTRY_BYTES));
          file.write(entry.flip(), position);
          position += entry.limit();
          written.add(dueNanos);
          dueNanos += (long) (ThreadLocalRandom.current().nextExponential() * gapNanos);
        }
        if (!written.isEmpty()) {
          file.sync();
          SYNCS.incrementAndGet();
          written.forEach(due -> WAIT_MICROS.recordValue((System.nanoTime() - due) / 1000));
          written.clear();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
