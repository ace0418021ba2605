package dev.keelson.store.disk;

import dev.keelson.store.StoreSettings;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** The file system's free space, as last seen by a disk thread. Any loop may claim some. */
public final class FreeSpace {
  public static final int BLOCK_BYTES = 4096;

  private final Disk disk;
  private final DiskWorkers.Worker worker;
  private final long reserveBytes;
  private final AtomicLong freeBytes = new AtomicLong();
  private volatile boolean full;
  private volatile boolean wasShort;

  /** Blocks while it reads the free space for the first time. */
  public FreeSpace(Disk disk, StoreSettings settings, DiskWorkers.Worker worker)
      throws IOException {
    this.disk = disk;
    this.worker = worker;
    this.reserveBytes = settings.reserveBytes();
    update(disk.freeBytes());
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  public boolean isFull() {
    return full;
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
        disk::freeBytes,
        bytes -> {
          update(bytes);
          done.run();
        });
  }

  /**
   * A full disk stays full until it has a quarter more than the reserve, so that the state does not
   * flap.
   */
  private void update(long bytes) {
    freeBytes.set(bytes);
    wasShort = false;
    full = bytes < reserveBytes + (full ? reserveBytes / 4 : 0);
  }
}
