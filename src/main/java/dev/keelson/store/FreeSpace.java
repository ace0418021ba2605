package dev.keelson.store;

import java.io.IOException;

/** The file system's free space, as last seen by a disk thread. */
final class FreeSpace {
  private final Disk disk;
  private final Workers.Worker worker;
  private final long reserveBytes;
  private long freeBytes;
  private boolean full;

  /** Blocks for the first look. */
  FreeSpace(Disk disk, StoreSettings settings, Workers workers) throws IOException {
    this.disk = disk;
    this.worker = workers.spill;
    this.reserveBytes = settings.reserveBytes();
    saw(disk.freeBytes());
  }

  long freeBytes() {
    return freeBytes;
  }

  boolean isFull() {
    return full;
  }

  void refresh(Runnable done) {
    worker.call(
        disk::freeBytes,
        bytes -> {
          saw(bytes);
          done.run();
        });
  }

  /** A full disk needs a quarter more than the reserve to count as well, so it does not flap. */
  private void saw(long bytes) {
    freeBytes = bytes;
    full = bytes < reserveBytes + (full ? reserveBytes / 4 : 0);
  }
}
