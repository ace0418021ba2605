package dev.keelson.store;

import dev.keelson.store.RunTable.Run;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The other layout, here to be compared: segments have no files of their own. A sweep, which goes
 * stream by stream, appends to one shared file, and a table says where each segment's runs are. A
 * file that is half dead has its live runs copied out. The table and the indexes are kept in
 * memory, and the table is saved whole with each checkpoint.
 */
final class SortedLog implements Disk {
  static final boolean CHOSEN = Boolean.getBoolean("keelson.sortedLog");

  private static final String SUFFIX = ".sorted";
  private static final String TABLE = "runs.table";
  private static final String DRAFT = "runs.draft";

  private final Disk disk;
  private final long fileBytes;
  private final int stepBytes;
  private final RunTable table = new RunTable();
  private final Map<String, MemoryFile> indexes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> fullFiles = new TreeMap<>();
  private final Set<Integer> unsynced = new TreeSet<>();
  private final Appender swept = new Appender();
  private final Appender compacted = new Appender();
  private final Queue<Run> moving = new ArrayDeque<>();
  private final ByteBuffer buffer;
  private int nextFile;
  private volatile long unsyncedBytes;
  private volatile boolean mayReclaim = true;

  SortedLog(Disk disk, StoreSettings settings) throws IOException {
    this.disk = disk;
    this.fileBytes = settings.segmentBytes() / 2;
    this.stepBytes = 2 * settings.chunkBytes();
    this.buffer = disk.allocate(settings.chunkBytes());
    for (String name : disk.list()) {
      if (name.endsWith(SUFFIX)) {
        int number = Integer.parseInt(name.replace(SUFFIX, ""));
        nextFile = Math.max(nextFile, number + 1);
        try (File file = disk.open(name)) {
          fullFiles.put(number, file.size());
        }
      } else if (name.equals(TABLE)) {
        try (File file = disk.open(name)) {
          ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
          file.read(bytes, 0);
          table.load(bytes.flip());
        }
      }
    }
  }

  /** Called on the loop. */
  boolean needsSync() {
    return unsyncedBytes >= stepBytes;
  }

  /** Called on the loop. */
  boolean mayReclaim() {
    return mayReclaim;
  }

  /** So that no single sync is long. Like {@link #reclaim}, it runs on the lane that deletes. */
  void syncEarly() throws IOException {
    syncFiles(takeUnsynced());
  }

  /** One short step of compacting. */
  void reclaim() throws IOException {
    if (moving.isEmpty() && !chooseVictim()) {
      mayReclaim = false;
      if (!deadFiles().isEmpty()) {
        saveTable();
      }
      return;
    }
    try (File from = disk.open(moving.element().file() + SUFFIX)) {
      for (int bytes = 0; bytes < stepBytes && !moving.isEmpty(); ) {
        Run run = moving.remove();
        if (isLive(run)) {
          int length = run.length();
          ByteBuffer copy = length <= buffer.capacity() ? buffer : ByteBuffer.allocate(length);
          from.read(copy.clear().limit(length), run.offset());
          compacted.append(run.segment(), run.position(), copy.position(0));
          bytes += length;
        }
      }
    }
  }

  private synchronized boolean isLive(Run run) {
    return table.contains(run);
  }

  private synchronized boolean chooseVictim() {
    for (Map.Entry<Integer, Long> file : fullFiles.entrySet()) {
      long live = table.liveBytes(file.getKey());
      if (live > 0 && live < file.getValue() / 2) {
        return moving.addAll(table.inFile(file.getKey()));
      }
    }
    return false;
  }

  private synchronized List<Integer> deadFiles() {
    return fullFiles.keySet().stream().filter(file -> table.liveBytes(file) == 0).toList();
  }

  private synchronized List<String> takeUnsynced() {
    List<String> names = unsynced.stream().map(file -> file + SUFFIX).toList();
    unsynced.clear();
    unsyncedBytes = 0;
    return names;
  }

  private void syncFiles(List<String> names) throws IOException {
    for (String name : names) {
      disk.syncTogether(List.of(name));
    }
  }

  /** A file goes only once no table on disk refers to it. */
  private void saveTable() throws IOException {
    ByteBuffer bytes;
    List<String> names;
    List<Integer> dead;
    synchronized (this) {
      bytes = table.encode();
      names = takeUnsynced();
      dead = deadFiles();
      dead.forEach(fullFiles::remove);
    }
    syncFiles(names);
    disk.delete(DRAFT);
    try (File file = disk.openOrCreate(DRAFT)) {
      file.write(bytes, 0);
    }
    syncFiles(List.of(DRAFT));
    disk.syncFolder();
    disk.rename(DRAFT, TABLE);
    disk.syncFolder();
    moving.removeIf(run -> dead.contains(run.file()));
    for (int file : dead) {
      disk.delete(file + SUFFIX);
    }
  }

  private static boolean isSegment(String name) {
    return name.endsWith(".segment");
  }

  @Override
  public File openOrCreate(String name) throws IOException {
    if (name.endsWith(".index")) {
      return indexes.computeIfAbsent(name, _ -> new MemoryFile());
    }
    return isSegment(name) ? new SegmentView(name) : disk.openOrCreate(name);
  }

  @Override
  public File open(String name) throws IOException {
    return isSegment(name) || name.endsWith(".index") ? openOrCreate(name) : disk.open(name);
  }

  @Override
  public List<String> list() throws IOException {
    Set<String> names = new TreeSet<>(disk.list());
    synchronized (this) {
      names.addAll(table.names());
    }
    return List.copyOf(names);
  }

  /** A segment cannot be set aside, so it is dropped. */
  @Override
  public void rename(String from, String to) throws IOException {
    if (isSegment(from)) {
      delete(from);
    } else {
      disk.rename(from, to);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (isSegment(name)) {
      synchronized (this) {
        table.remove(name);
      }
      mayReclaim = true;
    } else if (indexes.remove(name) == null) {
      disk.delete(name);
    }
  }

  @Override
  public void syncFolder() throws IOException {
    disk.syncFolder();
  }

  @Override
  public void syncTogether(List<String> names) throws IOException {
    List<String> real = names.stream().filter(name -> !isSegment(name)).toList();
    if (real.size() < names.size()) {
      saveTable();
    }
    if (!real.isEmpty()) {
      disk.syncTogether(real);
    }
  }

  @Override
  public long stamp(String name) throws IOException {
    return disk.stamp(name);
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  @Override
  public int sectorBytes() {
    return disk.sectorBytes();
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return disk.allocate(bytes);
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  /** The end of one chain of shared files. What has outlived a compaction gets its own. */
  private final class Appender {
    private @Nullable File file;
    private int number;
    private long end;

    synchronized void append(String segment, long position, ByteBuffer bytes) throws IOException {
      if (file == null) {
        synchronized (SortedLog.this) {
          number = nextFile++;
        }
        file = disk.openOrCreate(number + SUFFIX);
        end = 0;
      }
      Run run = new Run(segment, position, bytes.remaining(), number, end);
      file.write(bytes, end);
      end += run.length();
      synchronized (SortedLog.this) {
        table.put(run);
        unsynced.add(number);
        unsyncedBytes = Math.addExact(unsyncedBytes, run.length());
        if (end >= fileBytes) {
          fullFiles.put(number, end);
        }
      }
      if (end >= fileBytes) {
        file.close();
        file = null;
      }
    }
  }

  private final class SegmentView implements File {
    private final String name;
    private final Map<Integer, File> opened = new TreeMap<>();

    SegmentView(String name) {
      this.name = name;
    }

    @Override
    public void read(ByteBuffer into, long position) throws IOException {
      int start = into.position();
      try {
        readRuns(into, position);
      } catch (NoSuchFileException compactedMeanwhile) {
        readRuns(into.position(start), position);
      }
    }

    private void readRuns(ByteBuffer into, long position) throws IOException {
      long end = position + into.remaining();
      List<Run> runs;
      synchronized (SortedLog.this) {
        runs = table.find(name, position, end);
      }
      long at = position;
      for (Run whole : runs) {
        if (whole.position() > at) {
          return;
        }
        Run run = whole.between(at, Math.min(end, whole.end()));
        File file = opened.get(run.file());
        if (file == null) {
          file = disk.open(run.file() + SUFFIX);
          opened.put(run.file(), file);
        }
        file.read(into.slice(into.position(), run.length()), run.offset());
        into.position(into.position() + run.length());
        at = run.end();
      }
    }

    @Override
    public void write(ByteBuffer from, long position) throws IOException {
      swept.append(name, position, from);
    }

    @Override
    public long size() {
      synchronized (SortedLog.this) {
        return table.size(name);
      }
    }

    @Override
    public void sync() throws IOException {
      saveTable();
    }

    @Override
    public void close() throws IOException {
      for (File file : opened.values()) {
        file.close();
      }
    }
  }
}
