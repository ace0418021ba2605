package dev.keelson.store.disk;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.segment.Segment;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory and in simulated time, which does the worst that {@link Disk} allows. It
 * outlives the processes that use it: after {@link #crash} or {@link #cutPower}, open a new store.
 */
public final class SimDisk implements Disk {
  /** The kinds of file that a store keeps. */
  public enum Kind {
    WAL(".wal"),
    CHECKPOINT(".checkpoint"),
    SEGMENT(".segment"),
    INDEX(".index");

    private final String suffix;

    Kind(String suffix) {
      this.suffix = suffix;
    }
  }

  /** A copy of all files. */
  public static final class Backup {
    private final Map<String, SimFile> files = new TreeMap<>();
    private SimFile mark = new SimFile(0);
  }

  /** Thrown out of start-up by {@link #interruptAfter}. Follow it with a crash or a power cut. */
  public static final class Interrupted extends Error {
    private static final long serialVersionUID = 1;
  }

  private static final long CALL_NANOS = Nanos.micros(10);

  private final RandomGenerator random;
  private final SimDiskQueues queues;
  private final SimFolder folder = new SimFolder();
  private final Map<String, SimFile> visible = folder.visible;
  private LongSupplier syncNanos = () -> Nanos.millis(2);
  private long capacityBytes = 1L << 40;
  private long capacityFiles = Long.MAX_VALUE;
  private boolean failNextSync;
  private final List<SimFile> unreadable = new ArrayList<>();
  private long readsUntilError = -1;
  private long readBytes;
  private long callsUntilInterrupt = -1;
  private long segmentSyncNanos;
  private long walWrittenNanos;
  private long filesMade;
  private long opensForWriting;
  private long restedAtNanos;
  private @Nullable VolumeCaps caps;

  /** The high-water mark. It is in the machine's memory, and not on the volume. */
  private SimFile mark = new SimFile(0);

  /** {@code world} gives time and randomness, and goes on when a node is paused or dead. */
  public SimDisk(Loop world) {
    this.random = world.random();
    this.queues = new SimDiskQueues(world);
  }

  /** Sizes so small that files roll, and checkpoints and retention happen, all the time. */
  public static StoreSettings settings(int nodeId, long memoryBytes) {
    return settings(nodeId, memoryBytes, 512);
  }

  public static StoreSettings settings(int nodeId, long memoryBytes, int indexStrideBytes) {
    return new StoreSettings(
        nodeId,
        memoryBytes,
        4 << 10,
        16 << 10,
        8 << 10,
        indexStrideBytes,
        Math.max(32 << 10, memoryBytes / 8),
        2 * memoryBytes + (128 << 10),
        Nanos.millis(200));
  }

  /** Disk queues for one process, whose completions run on {@code node}. */
  public DiskQueue.Factory queues() {
    return queues::open;
  }

  /** No read of a segment that begins from now on ever ends. Writes and syncs go on. */
  public void hangReads() {
    queues.hangReads();
  }

  /** Makes each read of a segment take so much longer. */
  public void setReadNanos(long nanos) {
    queues.setReadNanos(nanos);
  }

  /** Sets how long syncs take from now on; at first, 2 ms. */
  public void setSyncNanos(long nanos) {
    syncNanos = () -> nanos;
  }

  /** As above, asking for each sync. */
  public void setSyncNanos(LongSupplier nanos) {
    syncNanos = nanos;
  }

  /** Makes the disk a volume with these caps, beside the time that each sync takes. */
  public void setCaps(long bytesPerSecond, long operationsPerSecond) {
    caps =
        new VolumeCaps(
            bytesPerSecond, operationsPerSecond, 8 * sectorBytes(), () -> queues.spend(0));
  }

  /** How many pages a volume with caps has had to read, because only a part was written. */
  public long pagesReadForWrites() {
    return caps == null ? 0 : caps.pagesReadForWrites();
  }

  private void awaitVolume(ToLongFunction<VolumeCaps> waitNanos) {
    if (caps != null) {
      queues.spend(waitNanos.applyAsLong(caps));
    }
  }

  /** Makes each sync of segment files take at least so long. The write-ahead log stays as quick. */
  public void setSegmentSyncNanos(long nanos) {
    segmentSyncNanos = nanos;
  }

  /** How long the jobs under way have left. They go on at the speed at which they began. */
  public long busyForNanos() {
    return queues.busyForNanos();
  }

  /** Stops all I/O, including what is under way. Only start-up is not held. */
  public void freeze() {
    queues.freeze();
  }

  public boolean isFrozen() {
    return queues.isFrozen();
  }

  public void thaw() {
    queues.thaw();
  }

  /** The next sync of a file fails, and no later one saves the writes that it covered. */
  public void failNextSync() {
    failNextSync = true;
  }

  /** After so many more reads, one fails, though the file is sound. -1 means never. */
  public void failReadAfter(int reads) {
    readsUntilError = reads;
  }

  /** Fails every read of the file that has this name now, as a bad sector does. */
  public void makeUnreadable(String name) {
    unreadable.add(file(name));
  }

  /** Fails every read of one page, and every write to a part of it, until it is written whole. */
  public void spoilSector(String name, long position) {
    file(name).badPages.add(position - position % SimFile.PAGE_BYTES);
  }

  public boolean hasBadSector() {
    return visible.values().stream().anyMatch(file -> !file.badPages.isEmpty());
  }

  /** Whether the read that {@link #failReadAfter} chose is still to come. */
  public boolean isReadStillToFail() {
    return readsUntilError >= 0;
  }

  /** A write that would take the files beyond this size stops there, and fails. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes the task that a disk thread is running take so much longer. */
  public void spendInTask(long nanos) {
    queues.spend(nanos);
  }

  /** Creating a file beyond this number fails, as on a file system that is out of inodes. */
  public void setCapacityFiles(long files) {
    capacityFiles = files;
  }

  public long opensForWriting() {
    return opensForWriting;
  }

  public long readBytes() {
    return readBytes;
  }

  public long usedBytes() {
    return visible.values().stream().mapToLong(SimFile::size).sum();
  }

  /** Throws {@link Interrupted} after so many more calls, to stop a start-up. -1 means never. */
  public void interruptAfter(int calls) {
    callsUntilInterrupt = calls;
  }

  /** Kills the process. What it wrote stays in the page cache, readable but not durable. */
  public void crash() {
    queues.kill();
    walWrittenNanos = 0;
    folder.crash(queues.nowNanos());
    mark.crash(queues.nowNanos());
  }

  /** As {@link #crash}, but the last write to each file may have been under way. */
  public void crashInMidWrite() {
    crash();
    for (SimFile file : visible.values()) {
      if (random.nextBoolean()) {
        file.cutLastWriteShort(random);
      }
    }
  }

  /** Kills the process, and keeps none, some, most or all of what was not synced. */
  public void cutPower() {
    loseMark();
    crashInMidWrite();
    double[] chances = {0, 0.5, 0.9, 1};
    folder.loseCache(chances[random.nextInt(chances.length)], random);
  }

  /** Kills the process and empties the disk. */
  public void wipe() {
    restore(new Backup());
  }

  /** Copies the files as they are now. Take it while no process is running. */
  public Backup backup() {
    Backup backup = new Backup();
    visible.forEach((name, file) -> backup.files.put(name, file.copy(file.stamp)));
    backup.mark = mark.copy(0);
    return backup;
  }

  /** Copies only what has been synced: the least that a power cut now could leave. */
  public Backup syncedOnly() {
    folder.settle(queues.nowNanos());
    Backup backup = new Backup();
    folder.durable.forEach(
        (name, file) -> backup.files.put(name, file.syncedOnly(queues.nowNanos())));
    return backup;
  }

  /** Kills the process and copies older files back, as cp, tar or rsync would. */
  public void restore(Backup backup) {
    replaceFiles(backup, file -> file.copy(- ++filesMade));
  }

  /** Kills the process and takes the whole volume back to a snapshot, which leaves no trace. */
  public void revertTo(Backup backup) {
    loseMark();
    revertInPlaceTo(backup);
  }

  /** As {@link #revertTo}, for a virtual machine that is taken back together with its memory. */
  public void revertWithMemoryTo(Backup backup) {
    revertTo(backup);
    mark = backup.mark.copy(0);
  }

  /** As when the machine reboots, or the volume is attached anew. */
  private void loseMark() {
    mark = new SimFile(0);
  }

  /** As {@link #revertTo}, but the machine stays up and keeps its high-water mark. */
  public void revertInPlaceTo(Backup backup) {
    replaceFiles(backup, file -> file.copy(file.stamp));
  }

  private void replaceFiles(Backup backup, UnaryOperator<SimFile> copy) {
    queues.kill();
    mark.crash(queues.nowNanos());
    Map<String, SimFile> copies = new TreeMap<>();
    backup.files.forEach((name, file) -> copies.put(name, copy.apply(file)));
    folder.become(copies);
  }

  /** Kills the process and copies back some files, passing over empty ones as rsync would. */
  public void restoreSome(Backup backup, Predicate<String> names) {
    crash();
    Map<String, SimFile> files = new TreeMap<>(visible);
    backup.files.forEach(
        (name, old) -> {
          SimFile present = visible.get(name);
          if (names.test(name) && (present == null || present.size() > 0)) {
            files.put(name, old.copy(- ++filesMade));
          }
        });
    folder.become(files);
  }

  /** The files of a kind that are not empty. */
  public List<String> files(Kind kind) {
    return visible.entrySet().stream()
        .filter(file -> file.getKey().endsWith(kind.suffix) && file.getValue().size() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  public long bytesIn(Kind kind) {
    return files(kind).stream().mapToLong(name -> file(name).size()).sum();
  }

  /** Flips one bit of one file of a kind. False if there is none. */
  public boolean flipBit(Kind kind) {
    return damage(kind, name -> flipBit(name, random.nextInt(file(name).size())));
  }

  public void flipBit(String name, int position) {
    file(name).flip(position, random.nextInt(8));
  }

  /** Flips two bits of a byte, which is more than a packed segment can mend by itself. */
  public void spoilByte(String name, int position) {
    int bit = random.nextInt(8);
    file(name).flip(position, bit);
    file(name).flip(position, (bit + 1) % 8);
  }

  /** After a crash, flips one bit of the last write to the log that was synced, if there is one. */
  public void flipBitOfLastWrite() {
    lastWritten().ifPresent(file -> file.flipBitOfLastSynced(random));
  }

  /** As {@link #flipBitOfLastWrite}, but zeroes a sector, which looks like a tear. */
  public void zeroSectorOfLastWrite() {
    lastWritten().ifPresent(file -> file.zeroSectorOfLastSynced(random));
  }

  private Optional<SimFile> lastWritten() {
    return files(Kind.WAL).stream()
        .map(this::file)
        .max(Comparator.comparingLong(SimFile::lastSyncedNanos));
  }

  /** Cuts the end off one file of a kind. False if there is none. */
  public boolean truncate(Kind kind) {
    return damage(kind, name -> file(name).become(file(name), random.nextInt(file(name).size())));
  }

  /** Removes one file of a kind. False if there is none. */
  public boolean remove(Kind kind) {
    return damage(kind, this::remove);
  }

  public void remove(String name) {
    SimFile file = file(name);
    folder.durable.values().remove(file);
    folder.change(queues.nowNanos(), files -> files.remove(name, file));
  }

  private boolean damage(Kind kind, Consumer<String> how) {
    List<String> names = files(kind);
    if (!names.isEmpty()) {
      how.accept(names.get(random.nextInt(names.size())));
    }
    return !names.isEmpty();
  }

  private SimFile file(String name) {
    SimFile file = visible.get(name);
    if (file == null) {
      throw new IllegalArgumentException("no file " + name);
    }
    return file;
  }

  /** Counts one call, and returns the time at which it takes effect. */
  private long call() {
    if (callsUntilInterrupt >= 0 && callsUntilInterrupt-- == 0) {
      throw new Interrupted();
    }
    return queues.spend(CALL_NANOS);
  }

  private void sync(List<SimFile> files) throws IOException {
    long startNanos = call();
    long endNanos = queues.spend(syncNanos.getAsLong());
    if (failNextSync) {
      failNextSync = false;
      files.forEach(SimFile::failSync);
      throw new IOException("Input/output error");
    }
    for (SimFile file : files) {
      file.sync(startNanos, endNanos);
      file.settle(queues.nowNanos());
    }
  }

  @Override
  public File openOrCreate(String name) throws IOException {
    opensForWriting++;
    if (!visible.containsKey(name)) {
      if (visible.size() >= capacityFiles) {
        throw new IOException("No space left on device");
      }
      SimFile created = new SimFile(++filesMade);
      folder.change(call(), files -> files.put(name, created));
    }
    return new OpenFile(file(name), name);
  }

  @Override
  public File open(String name) throws IOException {
    return new OpenFile(existing(name), name) {
      @Override
      public void write(ByteBuffer from, long position) {
        throw new NonWritableChannelException();
      }

      @Override
      public void truncate(long size) {
        throw new NonWritableChannelException();
      }
    };
  }

  @Override
  public File openToMend(String name) throws IOException {
    return new OpenFile(existing(name), name);
  }

  private SimFile existing(String name) throws NoSuchFileException {
    call();
    if (!visible.containsKey(name)) {
      throw new NoSuchFileException(name);
    }
    return file(name);
  }

  @Override
  public List<String> list() {
    call();
    return List.copyOf(visible.keySet());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    SimFile file = visible.get(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    folder.change(
        call(),
        files -> {
          files.remove(from);
          files.put(to, file);
        });
  }

  @Override
  public void delete(String name) {
    folder.change(call(), files -> files.remove(name));
  }

  @Override
  public void syncFolder() {
    long startNanos = call();
    long endNanos = queues.spend(syncNanos.getAsLong());
    folder.sync(startNanos, endNanos);
    folder.settle(queues.nowNanos());
  }

  @Override
  public void syncTogether(List<String> names) throws IOException {
    if (names.stream().anyMatch(Segment::isFileName)) {
      queues.spend(segmentSyncNanos);
    }
    awaitVolume(volume -> volume.syncNanos(names));
    sync(names.stream().filter(visible::containsKey).map(this::file).toList());
  }

  @Override
  public void syncWithFolder(List<String> names) throws IOException {
    long startNanos = call();
    syncTogether(names);
    folder.sync(startNanos, queues.spend(0));
    folder.settle(queues.nowNanos());
  }

  @Override
  public void send(String name, long fromBytes, long bytes) {
    call();
    awaitVolume(volume -> volume.sendNanos(name, bytes));
  }

  /** The pace is for volumes with caps. The others' files are too small to show it. */
  @Override
  public void rest(long sinceLastNanos) {
    awaitVolume(_ -> Math.max(0, restedAtNanos + sinceLastNanos - queues.spend(0)));
    restedAtNanos = queues.spend(0);
  }

  @Override
  public void syncOpenFiles(List<File> files) throws IOException {
    awaitVolume(
        volume -> volume.syncNanos(files.stream().map(each -> ((OpenFile) each).name).toList()));
    sync(files.stream().map(each -> ((OpenFile) each).file).toList());
  }

  @Override
  public long stamp(String name) throws IOException {
    open(name).close();
    return file(name).stamp;
  }

  @Override
  public long createStamped(String name) throws IOException {
    openOrCreate(name).close();
    return stamp(name);
  }

  @Override
  public File openMark() {
    return new OpenFile(mark, "mark") {
      // It takes no room on the disk.
      @Override
      public void write(ByteBuffer from, long position) {
        mark.writeInMemory(from, position, call(), queues.nowNanos());
      }
    };
  }

  @Override
  public int sectorBytes() {
    return SimFile.SECTOR_BYTES;
  }

  @Override
  public long freeBytes() {
    call();
    return Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public long freeFiles() {
    return Math.max(0, capacityFiles - visible.size());
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public String toString() {
    return "the simulated folder";
  }

  private class OpenFile implements File {
    private final SimFile file;

    private final String name;
    private final boolean isWal;

    OpenFile(SimFile file, String name) {
      this.name = name;
      this.isWal = name.endsWith(".wal");
      this.file = file;
    }

    @Override
    public void read(ByteBuffer into, long position) throws IOException {
      call();
      if ((readsUntilError >= 0 && readsUntilError-- == 0) || unreadable.contains(file)) {
        throw new IOException("Input/output error");
      }
      awaitVolume(volume -> volume.readNanos(into.remaining()));
      readBytes += into.remaining();
      int readable = file.readableBytes(position, into.remaining());
      if (readable < into.remaining()) {
        file.read(into.slice(into.position(), readable), position);
        into.position(into.position() + readable);
        throw new IOException(name + ": Input/output error");
      }
      file.read(into, position);
    }

    @Override
    public void write(ByteBuffer from, long position) throws IOException {
      // Jobs run all at once, so none ever waits for a lock. One that overwrites what another job
      // has yet to write must wait here, or a crash could keep the later write and undo the
      // earlier.
      queues.waitUntil(file.lastWrittenNanos(position));
      if (isWal) {
        // The log's two threads write under one lock, which one may hold through two syncs.
        queues.waitUntil(walWrittenNanos);
        walWrittenNanos = queues.spend(0);
      }
      awaitVolume(volume -> volume.writeNanos(name, position, from.remaining(), file.size()));
      long growth = position + from.remaining() - file.size();
      if (growth > 0 && capacityBytes < 1L << 40 && usedBytes() + growth > capacityBytes) {
        long fits = from.remaining() - growth + Math.max(0, capacityBytes - usedBytes());
        if (fits > 0) {
          file.write(from.slice(from.position(), (int) fits), position, call());
        }
        throw new IOException("No space left on device");
      }
      int writable = file.writableBytes(position, from.remaining());
      if (writable < from.remaining()) {
        if (writable > 0) {
          file.write(from.slice(from.position(), writable), position, call());
        }
        throw new IOException(name + ": Input/output error");
      }
      file.write(from, position, call());
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void truncate(long size) {
      file.truncate(size, call());
    }

    @Override
    public void sync() throws IOException {
      syncOpenFiles(List.of(this));
    }

    @Override
    public void close() {}
  }

  /** The bytes of each file, by its name. */
  public Map<String, ByteBuffer> contents() {
    var contents = new TreeMap<String, ByteBuffer>();
    for (String name : list()) {
      try (File file = open(name)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        contents.put(name, bytes.flip());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return contents;
  }
}
