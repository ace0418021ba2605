package dev.keelson.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a real disk slow, on command from any thread. It has no getters: the rest of the server
 * learns of a fault as it would of a real one, by waiting.
 */
public final class FaultyDisk implements Disk {
  /** How soon a call that a fault is holding notices that the fault has ended. */
  private static final long POLL_NANOS = 5_000_000;

  private record Fault(long syncDelayNanos, double percent, boolean stalled) {}

  private static final Fault NONE = new Fault(0, 0, false);

  private final Disk disk;
  private final long baseSyncDelayNanos;
  private final @Nullable VolumeCaps caps;
  private volatile Fault fault = NONE;

  /** Every sync takes {@code baseSyncDelayNanos} longer, so that memory can stand in for a disk. */
  public FaultyDisk(Disk disk, long baseSyncDelayNanos) {
    this(disk, baseSyncDelayNanos, null);
  }

  public FaultyDisk(Disk disk, long baseSyncDelayNanos, @Nullable VolumeCaps caps) {
    this.caps = caps;
    this.disk = disk;
    this.baseSyncDelayNanos = baseSyncDelayNanos;
  }

  /** Adds a delay to {@code percent} of all syncs, in place of any other fault. */
  public void slow(long syncDelayNanos, double percent) {
    fault = new Fault(syncDelayNanos, percent, false);
  }

  /** Blocks every call, reads included, in place of any other fault. */
  public void stall() {
    fault = new Fault(0, 0, true);
  }

  public void heal() {
    fault = NONE;
  }

  private void beforeCall() throws IOException {
    while (fault.stalled()) {
      sleep(POLL_NANOS);
    }
  }

  private void beforeSync(List<String> names) throws IOException {
    if (caps != null) {
      sleep(caps.syncNanos(names));
    }
    long startNanos = System.nanoTime();
    double draw = ThreadLocalRandom.current().nextDouble(100);
    while (true) {
      Fault now = fault;
      long delayNanos = baseSyncDelayNanos + (draw < now.percent() ? now.syncDelayNanos() : 0);
      long leftNanos = delayNanos - (System.nanoTime() - startNanos);
      if (leftNanos <= 0) {
        beforeCall();
        return;
      }
      sleep(Math.min(leftNanos, POLL_NANOS));
    }
  }

  /**
   * Sleeps rather than parks: each job queued for this thread unparks it, which would not wake a
   * real sync.
   */
  private static void sleep(long nanos) throws IOException {
    try {
      Thread.sleep(Duration.ofNanos(nanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  @Override
  public boolean waitsForRoom() {
    return disk.waitsForRoom();
  }

  @Override
  public File openOrCreate(String name) throws IOException {
    beforeCall();
    return new FaultyFile(name, disk.openOrCreate(name));
  }

  @Override
  public File openHints(String name) throws IOException {
    beforeCall();
    return new FaultyFile(name, disk.openHints(name));
  }

  @Override
  public File openToMend(String name) throws IOException {
    beforeCall();
    return new FaultyFile(name, disk.openToMend(name));
  }

  @Override
  public File open(String name) throws IOException {
    beforeCall();
    return new FaultyFile(name, disk.open(name));
  }

  @Override
  public List<String> list() throws IOException {
    beforeCall();
    return disk.list();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    beforeCall();
    disk.rename(from, to);
  }

  @Override
  public void link(String name, String secondName) throws IOException {
    beforeCall();
    disk.link(name, secondName);
  }

  @Override
  public boolean isLinked(String name) throws IOException {
    beforeCall();
    return disk.isLinked(name);
  }

  @Override
  public void delete(String name) throws IOException {
    beforeCall();
    disk.delete(name);
    if (caps != null) {
      caps.deleted(name);
    }
  }

  @Override
  public void syncFolder() throws IOException {
    beforeSync(List.of("."));
    disk.syncFolder();
  }

  @Override
  public void syncTogether(List<String> names) throws IOException {
    beforeSync(names);
    disk.syncTogether(names);
  }

  @Override
  public void syncWithFolder(List<String> names) throws IOException {
    beforeSync(Stream.concat(names.stream(), Stream.of(".")).toList());
    disk.syncWithFolder(names);
  }

  @Override
  public void syncOpenFiles(List<File> files) throws IOException {
    beforeSync(files.stream().map(each -> ((FaultyFile) each).name).toList());
    disk.syncOpenFiles(files.stream().map(each -> ((FaultyFile) each).file).toList());
  }

  @Override
  public void send(String name, long fromBytes, long bytes) throws IOException {
    beforeCall();
    if (caps != null) {
      sleep(caps.sendNanos(name, bytes));
    }
    disk.send(name, fromBytes, bytes);
  }

  @Override
  public void rest(long sinceLastNanos) {
    disk.rest(sinceLastNanos);
  }

  @Override
  public long stamp(String name) throws IOException {
    beforeCall();
    return disk.stamp(name);
  }

  @Override
  public long createStamped(String name) throws IOException {
    beforeCall();
    return disk.createStamped(name);
  }

  @Override
  public @Nullable File openMark() throws IOException {
    return disk.openMark();
  }

  @Override
  public int sectorBytes() {
    return disk.sectorBytes();
  }

  @Override
  public long freeBytes() throws IOException {
    beforeCall();
    return disk.freeBytes();
  }

  @Override
  public long freeFiles() throws IOException {
    beforeCall();
    return disk.freeFiles();
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return disk.allocate(bytes);
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private final class FaultyFile implements File {
    private final String name;
    private final File file;

    FaultyFile(String name, File file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void read(ByteBuffer into, long position) throws IOException {
      beforeCall();
      if (caps != null) {
        sleep(caps.readNanos(into.remaining()));
      }
      file.read(into, position);
    }

    @Override
    public void write(ByteBuffer from, long position) throws IOException {
      beforeCall();
      if (caps != null) {
        sleep(caps.writeNanos(name, position, from.remaining(), file.size()));
      }
      file.write(from, position);
    }

    @Override
    public long size() throws IOException {
      beforeCall();
      return file.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      beforeCall();
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      beforeSync(List.of(name));
      file.sync();
    }

    @Override
    public void close() throws IOException {
      beforeCall();
      file.close();
    }
  }
}
