package dev.keelson.store.engine;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.node.net.DrivenLoop;
import dev.keelson.raft.Entry;
import dev.keelson.store.Store;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskThreads;
import dev.keelson.store.disk.FaultyDisk;
import dev.keelson.store.disk.FileDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.HdrHistogram.Histogram;

/**
 * Loads one store on real files as a node would, then abandons it and times the next start.
 * Arguments: an empty folder, logs, entries a second, seconds, milliseconds added to each sync.
 */
public final class StoreBenchmark {
  private static final long TICK_NANOS = Nanos.micros(250);
  private static final long WARM_UP_NANOS = Nanos.seconds(5);
  private static final StoreSettings SETTINGS = StoreSettings.of(1, 192 << 20);

  private final DrivenLoop driver = new DrivenLoop();
  private final Loop loop = driver.loop();
  private final List<Replica> replicas = new ArrayList<>();
  private final Histogram waitMicros = new Histogram(3);
  private final Histogram syncMicros = new Histogram(3);
  private final ByteBuffer payload = ByteBuffer.allocate(1024);
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long appended;
  private long leastRoomBytes = Long.MAX_VALUE;

  private StoreBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Path.of(args[0]);
    long addedNanos = Nanos.millis(Long.parseLong(args[4]));
    try (FileDisk files = FileDisk.lock(folder)) {
      new StoreBenchmark()
          .load(
              new FaultyDisk(files, addedNanos),
              Integer.parseInt(args[1]),
              Long.parseLong(args[2]),
              Nanos.seconds(Long.parseLong(args[3])));
      new StoreBenchmark().restart(new FaultyDisk(files, addedNanos));
    }
  }

  private DiskStore open(Disk disk) throws IOException {
    return DiskStore.open(
        loop,
        disk,
        new DiskThreads(driver.executor()),
        SETTINGS,
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private void load(Disk disk, int logs, long rate, long measuredNanos)
      throws IOException, InterruptedException {
    DiskStore store = open(disk);
    for (int id = 0; id < logs; id++) {
      replicas.add(new Replica(store.create(id, 1)));
    }
    replicas.forEach(replica -> replica.log.attach(replica));
    store.onSync(nanos -> syncMicros.recordValue(nanos / 1000));
    // The loop's clock stands still within a cycle, and recovery has taken a while.
    driver.runUntil(() -> store.durablePosition() == store.appendedPosition());
    long startNanos = loop.nanos();
    loop.every(TICK_NANOS, () -> appendWhatIsDue(store, startNanos, rate));
    driver.runUntil(() -> loop.nanos() > startNanos + WARM_UP_NANOS);
    waitMicros.reset();
    syncMicros.reset();
    long cpuNanos = system.getProcessCpuTime();
    driver.runUntil(() -> loop.nanos() > startNanos + WARM_UP_NANOS + measuredNanos);
    System.out.printf(
        "%d entries/s; until durable p50 %.2f, p99 %.2f, max %.1f ms; %d syncs/s; %.0f%% of a core; least room %d MB%n",
        waitMicros.getTotalCount() * Nanos.seconds(1) / measuredNanos,
        waitMicros.getValueAtPercentile(50) / 1e3,
        waitMicros.getValueAtPercentile(99) / 1e3,
        waitMicros.getMaxValue() / 1e3,
        syncMicros.getTotalCount() * Nanos.seconds(1) / measuredNanos,
        100.0 * (system.getProcessCpuTime() - cpuNanos) / measuredNanos,
        leastRoomBytes >> 20);
    // The loop has stopped, so the jobs that it gave out are the last.
    Thread.sleep(500);
  }

  /** Logs are chosen with a Zipf exponent near 1. A wait counts from when the entry was due. */
  private void appendWhatIsDue(Store store, long startNanos, long rate) {
    while (store.roomBytes() > 0) {
      long dueNanos = startNanos + appended * Nanos.seconds(1) / rate;
      if (dueNanos > loop.nanos()) {
        break;
      }
      int rank = (int) Math.pow(replicas.size() + 1, loop.random().nextDouble());
      Replica replica = replicas.get(rank - 1);
      replica.log.append(new Entry(replica.log.lastIndex() + 1, 1, Entry.Kind.DATA, 1, 0, payload));
      replica.dueNanos.add(dueNanos);
      appended++;
    }
    leastRoomBytes = Math.min(leastRoomBytes, store.roomBytes());
  }

  private void restart(Disk disk) throws IOException {
    long startNanos = System.nanoTime();
    DiskStore store = open(disk);
    store.logs().forEach(log -> log.replay(_ -> appended++));
    System.out.printf(
        "restart %d ms, replaying %d entries of %d MB stored%n",
        Nanos.toMillis(System.nanoTime() - startNanos),
        appended,
        store.logs().stream().mapToLong(StoredLog::sizeBytes).sum() >> 20);
  }

  private final class Replica implements Owner {
    final StoredLog log;
    final Queue<Long> dueNanos = new ArrayDeque<>();

    Replica(StoredLog log) {
      this.log = log;
    }

    @Override
    public Snapshot snapshot() {
      return new Snapshot(log.commitIndex(), new byte[2_000]);
    }

    @Override
    public void onDurable() {
      for (long index = log.commitIndex(); index < log.durableIndex(); index++) {
        waitMicros.recordValue((loop.nanos() - dueNanos.remove()) / 1000);
      }
      log.commit(log.durableIndex());
    }

    @Override
    public void onDamage(long index) {
      throw new AssertionError("damage at " + index);
    }
  }
}
