package dev.keelson.store.disk;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoreSettings;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file system's free bytes and inodes, as last seen by a disk thread. Any loop may claim some.
 * The reserve is given out in this order:
 *
 * <ul>
 *   <li>Its first quarter takes messages that a commit is waiting for, and copies of retained data.
 *   <li>The next eighth takes MQTT's and transactions' state.
 *   <li>The next eighth takes what compaction writes before it can free anything.
 *   <li>The rest is for checkpoints, the controller, consumer groups and the next start.
 * </ul>
 */
public final class FreeSpace {
  public static final int BLOCK_BYTES = 4096;

  /** The inodes that segments leave for checkpoints, the write-ahead log and the next start. */
  public static final int KEPT_FILES = 64;

  private static final Logger LOG = LoggerFactory.getLogger(FreeSpace.class);
  private static final long BETWEEN_WARNINGS_NANOS = Nanos.seconds(600);
  private static final int RESERVE_FILES = 2 * KEPT_FILES;
  private static final int RESERVES_WHEN_NEARLY_FULL = 4;

  /** For how many flush intervals a full disk must have had its reserve, if it has little more. */
  private static final int INTERVALS_WITH_RESERVE = 8;

  private record Seen(long bytes, long files) {}

  /** Room for a copy that the node can do without. It belongs to the loop that asked for it. */
  public final class Promise {
    private long leftBytes;

    private Promise(long bytes) {
      leftBytes = bytes;
    }

    /** Returns false if the disk no longer has room for the write, and the copy must end. */
    public boolean spend(long bytes) {
      giveBack(Math.min(bytes, leftBytes));
      return bytes <= bytesToSpare();
    }

    public void release() {
      giveBack(leftBytes);
    }

    private void giveBack(long bytes) {
      leftBytes -= bytes;
      promisedBytes.addAndGet(-bytes);
    }
  }

  private final Loop loop;
  private final Disk disk;
  private final DiskWorkers.Worker worker;
  private final long reserveBytes;
  private final long steadyNanos;
  private final AtomicLong freeBytes = new AtomicLong();
  private final AtomicLong freeFiles = new AtomicLong();
  private final AtomicLong promisedBytes = new AtomicLong();
  private volatile long warnAfterNanos = Long.MIN_VALUE;
  private volatile boolean full;
  private volatile boolean wasShort;
  private long belowReserveAtNanos;

  /** Blocks while it reads the free space for the first time. */
  public FreeSpace(Loop loop, Disk disk, StoreSettings settings, DiskWorkers.Worker worker)
      throws IOException {
    this.loop = loop;
    this.steadyNanos = INTERVALS_WITH_RESERVE * settings.flushIntervalNanos();
    this.disk = disk;
    this.worker = worker;
    this.reserveBytes = settings.reserveBytes();
    update(look());
  }

  private Seen look() throws IOException {
    return new Seen(disk.freeBytes(), disk.freeFiles());
  }

  /** What messages may yet take, the reserve's first quarter included. It can be negative. */
  public long bytesForMessages() {
    return freeFiles.get() <= KEPT_FILES ? 0 : freeBytes() - reserveBytes * 3 / 4;
  }

  /** What compacted state may yet take. It can be negative. */
  public long bytesForState() {
    return freeBytes() - reserveBytes * 5 / 8;
  }

  /** Null unless the bytes fit well above the reserve, beside the other copies under way. */
  public @Nullable Promise promise(long bytes, long nowNanos) {
    if (promisedBytes.addAndGet(bytes) <= bytesToSpare()) {
      return new Promise(bytes);
    }
    if (promisedBytes.addAndGet(-bytes) == 0 && nowNanos >= warnAfterNanos) {
      warnAfterNanos = nowNanos + BETWEEN_WARNINGS_NANOS;
      LOG.warn(
          "a replica waits to copy {} bytes of its partition's history, since the disk has no room"
              + " for them beside its reserve. Give the node more room.",
          bytes);
    }
    return null;
  }

  private long bytesToSpare() {
    return freeBytes() - reserveBytes * 5 / 4;
  }

  /** Claims inodes for segments and their indexes, if there seem to be enough. */
  public boolean claimFiles(int files) {
    return files == 0
        || freeFiles.getAndUpdate(free -> free - files < KEPT_FILES ? free : free - files) - files
            >= KEPT_FILES;
  }

  /** Claims room for a checkpoint, which may take the inodes that segments leave. */
  public boolean claimForCheckpoint(long bytes, int files) {
    wasShort |= freeFiles.get() < files;
    return freeFiles.get() >= files && claim(bytes);
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  /** Whether it is time to free what can be spared, so that no publish is refused meanwhile. */
  public boolean isNearlyFull() {
    return isFull() || freeBytes() < RESERVES_WHEN_NEARLY_FULL * reserveBytes;
  }

  /** The thread that would look may be the one that waits. */
  public boolean isFull() {
    return full || disk.waitsForRoom();
  }

  /**
   * Claims space for a write, if there seems to be enough. Something else may have eaten the whole
   * reserve, and it is better to wait for room than to fail a write, which ends the node.
   */
  public boolean claim(long bytes) {
    if (freeBytes.getAndUpdate(free -> bytes > free ? free : free - bytes) < bytes) {
      wasShort = true;
      return false;
    }
    return true;
  }

  /** Whether a claim has been refused since the free space was last read. */
  public boolean wasShort() {
    return wasShort;
  }

  /** Only for the control loop. */
  public void refresh(Runnable done) {
    worker.call(
        this::look,
        seen -> {
          update(seen);
          done.run();
        });
  }

  /** Tells whether a {@link #refresh} would find the disk full, and forgets no claim. */
  public void peek(Consumer<Boolean> isFull) {
    worker.call(this::look, seen -> isFull.accept(judge(seen)));
  }

  private void update(Seen seen) {
    freeBytes.set(seen.bytes);
    freeFiles.set(seen.files);
    wasShort = false;
    full = judge(seen);
  }

  /**
   * Whether the disk is full. So that the state does not flap, it stays full until it has a quarter
   * more than the reserve, or has kept the reserve for some time. That quarter may never come,
   * since a limit on size frees nothing without new messages.
   */
  private boolean judge(Seen seen) {
    if (isBelow(seen, 1)) {
      belowReserveAtNanos = loop.nanos();
      return true;
    }
    return full && isBelow(seen, 1.25) && loop.nanos() - belowReserveAtNanos < steadyNanos;
  }

  private boolean isBelow(Seen seen, double reserves) {
    return seen.bytes < (long) (reserves * (double) reserveBytes)
        || seen.files < (long) (reserves * RESERVE_FILES);
  }
}
