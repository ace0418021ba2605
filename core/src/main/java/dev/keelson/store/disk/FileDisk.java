package dev.keelson.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.os.Libc;
import dev.keelson.store.UnusableFolderException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real folder, locked against other processes until it is closed. */
public final class FileDisk implements Disk, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);

  // Offsets in struct statvfs.
  private static final int F_FILES = 40;
  private static final int F_FAVAIL = 56;

  private static final int PIECE_BYTES = 256 << 10;

  private final Path folder;
  private final FileChannel lock;
  private final FileStore fileSystem;
  private final PacedWriteback writeback = new PacedWriteback();
  private final UnsyncedFiles unsynced = new UnsyncedFiles(UnsyncedFiles.MAX_FILES);
  private final FileIdentity identity = new FileIdentity();
  private final Libc statvfs = new Libc("statvfs", ADDRESS, ADDRESS);
  private final ExecutorService syncers =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-sync-", 0).daemon().factory());
  private final RoomWait room = new RoomWait();

  private FileDisk(Path folder, FileChannel lock) throws IOException {
    this.folder = folder;
    this.lock = lock;
    this.fileSystem = Files.getFileStore(folder);
  }

  /** Creates the folder if need be, and takes it. */
  public static FileDisk lock(Path folder) throws IOException {
    FileChannel lock;
    try {
      createDurably(folder.toAbsolutePath());
      lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    } catch (IOException e) {
      throw new UnusableFolderException(
          "cannot write to %s (%s). Give --data a folder that this user can write to."
              .formatted(folder, e));
    }
    if (!tryLock(lock)) {
      lock.close();
      throw new UnusableFolderException(
          folder + " is in use by another node. Stop that node, or give --data another folder.");
    }
    return new FileDisk(folder, lock);
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  /** A folder whose own name is not durable could vanish in a power cut, with all that it holds. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      syncNames(parent);
    }
  }

  private static void syncNames(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      try {
        channel.force(true);
      } catch (IOException e) {
        throw naming(folder, e);
      }
    }
  }

  /** An error of an open file has only the C library's words. */
  private static IOException naming(Path path, IOException error) {
    return new IOException(path + ": " + error.getMessage(), error);
  }

  /** Until this is called a write fails if there is no room, so that a start ends and says why. */
  public void waitForRoomFromNowOn() {
    room.waitFromNowOn();
  }

  @Override
  public boolean waitsForRoom() {
    return room.isWaiting();
  }

  @Override
  public File openOrCreate(String name) throws IOException {
    return new SyncedFile(folder.resolve(name), openToWrite(name));
  }

  @Override
  public File openHints(String name) throws IOException {
    return new ChannelFile(folder.resolve(name), openToWrite(name), room);
  }

  @Override
  public File openToMend(String name) throws IOException {
    Path path = folder.resolve(name);
    return new ChannelFile(path, FileChannel.open(path, READ, WRITE), room);
  }

  private FileChannel openToWrite(String name) throws IOException {
    return room.persist(() -> FileChannel.open(folder.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public File open(String name) throws IOException {
    return new SyncedFile(folder.resolve(name), FileChannel.open(folder.resolve(name), READ));
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    room.persist(
        () -> Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    unsynced.renamed(folder.resolve(from), folder.resolve(to));
  }

  @Override
  public void link(String name, String secondName) throws IOException {
    try {
      Files.createLink(folder.resolve(secondName), folder.resolve(name));
    } catch (IOException | UnsupportedOperationException _) {
      Disk.super.link(name, secondName);
    }
  }

  @Override
  public boolean isLinked(String name) throws IOException {
    return (int) Files.getAttribute(folder.resolve(name), "unix:nlink") > 1;
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
    unsynced.release(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    syncNames(folder);
  }

  @Override
  public void syncTogether(List<String> names) throws IOException {
    if (names.size() == 1) {
      syncIfPresent(names.getFirst());
      return;
    }
    List<Callable<Boolean>> syncs = new ArrayList<>();
    names.forEach(name -> syncs.add(() -> syncIfPresent(name)));
    runTogether(syncs);
  }

  @Override
  public void syncWithFolder(List<String> names) throws IOException {
    List<Callable<Boolean>> syncs = new ArrayList<>();
    names.forEach(name -> syncs.add(() -> syncIfPresent(name)));
    syncs.add(
        () -> {
          syncFolder();
          return true;
        });
    runTogether(syncs);
  }

  @Override
  public void syncOpenFiles(List<File> files) throws IOException {
    List<Callable<Boolean>> syncs = new ArrayList<>();
    for (File file : files) {
      syncs.add(
          () -> {
            file.sync();
            return true;
          });
    }
    runTogether(syncs);
  }

  private void runTogether(List<Callable<Boolean>> syncs) throws IOException {
    try {
      for (Future<Boolean> sync : syncers.invokeAll(syncs)) {
        sync.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  @Override
  public void send(String name, long fromBytes, long bytes) throws IOException {
    try (File file = open(name)) {
      if (!writeback.send(folder.resolve(name), fromBytes, bytes)) {
        file.sync();
      }
    } catch (NoSuchFileException _) {
      unsynced.release(folder.resolve(name));
    }
  }

  @Override
  public void rest(long sinceLastNanos) {
    writeback.rest(sinceLastNanos);
  }

  private boolean syncIfPresent(String name) throws IOException {
    try (File file = open(name)) {
      file.sync();
      return true;
    } catch (NoSuchFileException missing) {
      unsynced.release(folder.resolve(name));
      return false;
    }
  }

  @Override
  public long createStamped(String name) throws IOException {
    openOrCreate(name).close();
    identity.reserve(folder.resolve(name));
    return stamp(name);
  }

  @Override
  public long stamp(String name) throws IOException {
    return identity.stamp(folder.resolve(name));
  }

  @Override
  public @Nullable File openMark() {
    try {
      return new ChannelFile(
          MarkFiles.SHARED_MEMORY, MarkFiles.open(MarkFiles.SHARED_MEMORY, folder), new RoomWait());
    } catch (IOException e) {
      LOG.warn(
          "This node cannot keep its log's high-water mark in {} ({}). So after every restart, as after a reboot, its replicas will wait for their partitions' other voters.",
          MarkFiles.SHARED_MEMORY,
          e.toString());
      return null;
    }
  }

  /**
   * The smallest sector of any device. The size is part of the write-ahead log's format, so the
   * device is not asked.
   */
  @Override
  public int sectorBytes() {
    return 512;
  }

  @Override
  public long freeBytes() throws IOException {
    return fileSystem.getUsableSpace();
  }

  /** A file system that makes inodes as it needs them, such as btrfs, says that it has none. */
  @Override
  public long freeFiles() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_LONG, 32);
      statvfs.call(arena.allocateFrom(folder.toString()), status);
      long free = status.get(JAVA_LONG, F_FAVAIL);
      return status.get(JAVA_LONG, F_FILES) == 0 || free < 0 ? Long.MAX_VALUE : free;
    }
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocateDirect(bytes);
  }

  @Override
  public void close() throws IOException {
    syncers.shutdown();
    unsynced.releaseAll();
    lock.close();
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  /** A file whose syncs must hear of every write that has failed. */
  private final class SyncedFile extends ChannelFile {
    private boolean isUnsynced;

    SyncedFile(Path path, FileChannel channel) {
      super(path, channel, room);
    }

    @Override
    public void write(ByteBuffer from, long position) throws IOException {
      isUnsynced = true;
      super.write(from, position);
    }

    @Override
    public void sync() throws IOException {
      // Released first, so that a write which this sync misses is held anew.
      unsynced.release(path);
      isUnsynced = false;
      super.sync();
    }

    @Override
    public void close() throws IOException {
      try {
        if (isUnsynced && !unsynced.hold(path)) {
          sync();
        }
      } finally {
        super.close();
      }
    }
  }

  /** A write that fails has not moved the buffer's position, so it can be made again. */
  private record Write(FileChannel channel, ByteBuffer bytes, long position)
      implements RoomWait.Call<Integer> {
    @Override
    public Integer make() throws IOException {
      return channel.write(bytes, position);
    }
  }

  private static class ChannelFile implements File {
    final Path path;
    private final FileChannel channel;
    private final RoomWait room;

    ChannelFile(Path path, FileChannel channel, RoomWait room) {
      this.path = path;
      this.channel = channel;
      this.room = room;
    }

    @Override
    public void read(ByteBuffer into, long position) throws IOException {
      long shift = position - into.position();
      int read = 0;
      while (into.hasRemaining() && read >= 0) {
        try {
          read = channel.read(nextPiece(into), shift + into.position());
        } catch (IOException e) {
          throw naming(path, e);
        }
        into.position(into.position() + Math.max(0, read));
      }
    }

    @Override
    public void write(ByteBuffer from, long position) throws IOException {
      long shift = position - from.position();
      while (from.hasRemaining()) {
        try {
          int written = room.persist(new Write(channel, nextPiece(from), shift + from.position()));
          from.position(from.position() + written);
        } catch (IOException e) {
          throw naming(path, e);
        }
      }
    }

    /**
     * The JDK copies a heap buffer through a direct one of the same size, which the thread then
     * keeps. So each disk thread would hold as much as the largest batch that it has ever read.
     */
    private static ByteBuffer nextPiece(ByteBuffer bytes) {
      int length = bytes.isDirect() ? bytes.remaining() : Math.min(bytes.remaining(), PIECE_BYTES);
      return bytes.slice(bytes.position(), length);
    }

    @Override
    public long size() throws IOException {
      try {
        return channel.size();
      } catch (IOException e) {
        throw naming(path, e);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      try {
        channel.truncate(size);
      } catch (IOException e) {
        throw naming(path, e);
      }
    }

    @Override
    public void sync() throws IOException {
      try {
        channel.force(false);
      } catch (IOException e) {
        throw naming(path, e);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
