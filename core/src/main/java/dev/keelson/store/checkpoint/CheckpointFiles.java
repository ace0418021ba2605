package dev.keelson.store.checkpoint;

import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.disk.UnreadablePages;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint on disk. Everything else is found through it, so there are two copies. Either will
 * do: nothing that the older one needs is given up until both have been replaced.
 *
 * <p>A copy is a row of <i>sections</i>, each a length, a body and a checksum. The first has the
 * whole store, and each later one has what changed. A whole checkpoint is committed by renaming its
 * drafts, and a later section by writing its checksum. A copy from below feature level 5 is one
 * body with no length.
 */
public final class CheckpointFiles {
  /**
   * The header's version is this plus the folder's feature level, so that a release turns down a
   * checkpoint that is too new before it reads any more. Versions up to this one were never stable.
   */
  private static final int LAST_UNSTABLE_VERSION = 3;

  /** No checkpoint is written at a lower level, even in a folder that has yet to migrate. */
  public static final int FIRST_LEVEL_WITH_SECTIONS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
  private static final List<String> COPIES = List.of("a.checkpoint", "b.checkpoint");
  private static final List<String> DRAFTS = List.of("a.draft", "b.draft");

  /** The drafts and their fingerprint. */
  static final int NEW_FILES = DRAFTS.size() + 1;

  /** The header is the same in all versions: this, the version, the node's id, and a checksum. */
  private static final long MAGIC = 0x4b45454c534f4e00L;

  private static final int HEADER_BYTES = 20;
  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  /**
   * The sections of a copy up to the first that is not sound, and where they end. Copies that have
   * the same first checksum began alike.
   */
  private record Sections(String name, int count, long end, int firstChecksum, int lastChecksum) {}

  private record Unreadable(String name, UnusableFolderException failure) {}

  private final Disk disk;
  private final int nodeId;
  private final int bufferBytes;

  // The control loop and two disk threads use these without a lock, since only one checkpoint is
  // written at a time and the loop orders its steps.
  private long lastFingerprint;
  private int level;
  private long start;
  private long length;
  private int checksum;
  private boolean isWhole;
  private boolean isIntact;

  private @Nullable Sections loaded;
  private @Nullable Unreadable unreadable;

  /** No fingerprint file in the folder may have a higher number than {@code lastFingerprint}. */
  public CheckpointFiles(Disk disk, StoreSettings settings, long lastFingerprint) {
    this.lastFingerprint = lastFingerprint;
    this.disk = disk;
    this.nodeId = settings.nodeId();
    this.bufferBytes = settings.chunkBytes() / 2;
  }

  public static List<String> copiesAmong(List<String> names) {
    return COPIES.stream().filter(names::contains).toList();
  }

  public static List<String> copiesAndDraftsAmong(List<String> names) {
    return names.stream().filter(name -> COPIES.contains(name) || DRAFTS.contains(name)).toList();
  }

  /** About how much space the drafts of a checkpoint of {@code contents} would take. */
  static long estimateBytes(Map<String, byte[]> notes, long logBytes) {
    long bytes = FreeSpace.BLOCK_BYTES + logBytes;
    for (byte[] note : notes.values()) {
      bytes += note.length;
    }
    return DRAFTS.size() * bytes;
  }

  public void deleteDrafts() throws IOException {
    for (String name : DRAFTS) {
      disk.delete(name);
    }
  }

  private static int levelIn(Map<String, byte[]> notes) {
    return Math.max(
        FolderLevel.decode(notes.get(FolderLevel.NOTE)).level(), FIRST_LEVEL_WITH_SECTIONS);
  }

  /** Whether the next checkpoint of a store with these notes may hold only what has changed. */
  boolean takesChanges(Map<String, byte[]> notes) {
    return isIntact && level == levelIn(notes);
  }

  /** False if the last checkpoint found a copy deleted, cut or unreadable. */
  boolean isIntact() {
    return isIntact;
  }

  long bytes() {
    return COPIES.size() * length;
  }

  /**
   * Writes both copies, and returns about how many bytes the device must write. Recovery ignores
   * them until {@link #commit}.
   */
  public long writeDraft(Checkpoint checkpoint, boolean whole) throws IOException {
    isWhole = whole;
    if (whole) {
      deleteDrafts();
      level = levelIn(checkpoint.notes());
      length = 0;
    }
    start = length;
    FolderFingerprint fingerprint = FolderFingerprint.create(disk, ++lastFingerprint);
    try (var files = new Output(whole ? DRAFTS : COPIES, start)) {
      isIntact = files.endAt(start);
      if (whole) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putLong(MAGIC).putInt(LAST_UNSTABLE_VERSION + level).putInt(nodeId);
        files.write(header.putInt(Checksum.of(header, 0, CHECKED_BYTES)).array());
      }
      long sectionAt = files.position;
      var crc = new CRC32C();
      var out =
          new DataOutputStream(
              new BufferedOutputStream(new CheckedOutputStream(files, crc), bufferBytes));
      files.write(new byte[Long.BYTES]);
      CheckpointCodec.writeSection(checkpoint, fingerprint, level, out);
      out.flush();
      files.writeAt(
          sectionAt,
          ByteBuffer.allocate(Long.BYTES).putLong(0, files.position - sectionAt - Long.BYTES));
      checksum = (int) crc.getValue();
      files.write(bytesOf(whole ? checksum : ~checksum).array());
      length = files.position;
    }
    return COPIES.size() * (FreeSpace.BLOCK_BYTES + length - start);
  }

  private static ByteBuffer bytesOf(int checksum) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(0, checksum);
  }

  /** The files that {@link #writeDraft} has written, and from which byte. */
  public Map<String, Long> drafts() {
    Map<String, Long> written = new LinkedHashMap<>();
    (isWhole ? DRAFTS : COPIES).forEach(name -> written.put(name, start));
    written.put(FolderFingerprint.name(lastFingerprint), 0L);
    return written;
  }

  /**
   * Makes the new checkpoint count. The contents of its {@link #drafts}, and of all files that it
   * refers to, must be durable already.
   */
  public void commit() throws IOException {
    disk.syncFolder();
    if (isWhole) {
      for (int i = 0; i < COPIES.size(); i++) {
        disk.rename(DRAFTS.get(i), COPIES.get(i));
      }
      disk.syncFolder();
      disk.delete(FolderFingerprint.name(lastFingerprint - 1));
    } else {
      try (var files = new Output(COPIES, length - Integer.BYTES)) {
        isIntact &= files.endAt(length);
        files.write(bytesOf(checksum).array());
        disk.syncOpenFiles(List.of(files.first, files.second));
      }
      disk.delete(FolderFingerprint.name(lastFingerprint - 1));
      disk.syncFolder(); // See hasLostSections.
    }
  }

  /**
   * Damage to a later section looks like a checkpoint that was never committed. But one that was
   * committed has deleted the fingerprint of the section before it.
   */
  public boolean hasLostSections(CheckpointCodec.Loaded checkpoint, List<String> names) {
    long own = checkpoint.fingerprint().number();
    List<Long> present = FolderFingerprint.numbers(names);
    return loaded != null
        && !present.contains(own)
        && present.stream().anyMatch(each -> each > own);
  }

  /**
   * The checksum that committed the last section may be only in the page cache. So it is written
   * again before a start deletes what the section before it needs.
   */
  public void confirmLoaded() throws IOException {
    if (loaded != null && loaded.count > 1) {
      try (Disk.File file = disk.openOrCreate(loaded.name)) {
        file.write(bytesOf(loaded.lastChecksum), loaded.end - Integer.BYTES);
        file.sync();
      }
    }
  }

  public long lastFingerprint() {
    return lastFingerprint;
  }

  /**
   * The first sound copy among the files {@code present}, unless the second goes on further from
   * the same beginning. A copy that cannot be read is passed over if the other is sound. The caller
   * must then call {@link #giveUpUnreadableCopy} before it changes anything.
   */
  public CheckpointCodec.@Nullable Loaded load(List<String> present, Range featureLevels)
      throws UnusableFolderException {
    var readable = new ArrayList<String>();
    for (String name : copiesAmong(present)) {
      try (Disk.File file = disk.open(name)) {
        new Input(file).transferTo(OutputStream.nullOutputStream());
        readable.add(name);
      } catch (IOException e) {
        unreadable = new Unreadable(name, UnusableFolderException.unreadable(disk, name, e));
      }
    }
    CheckpointCodec.Loaded checkpoint = loadFirstSound(readable, featureLevels);
    if (checkpoint == null && unreadable != null) {
      throw unreadable.failure;
    }
    return checkpoint;
  }

  /**
   * Deletes the copy that could not be read. It may be the newer, and this start will delete what
   * it refers to, so no later start may use it. If the folder {@code isDamaged} that copy may be
   * what is missing, and the start fails instead.
   */
  public void giveUpUnreadableCopy(boolean isDamaged) throws IOException {
    if (unreadable != null) {
      if (isDamaged) {
        throw unreadable.failure;
      }
      LOG.warn(
          "Cannot read {} in {}, so its other copy is used. Check the disk.",
          unreadable.name,
          disk);
      disk.delete(unreadable.name);
      disk.syncFolder();
    }
  }

  private CheckpointCodec.@Nullable Loaded loadFirstSound(List<String> present, Range featureLevels)
      throws UnusableFolderException {
    for (String name : copiesAmong(present)) {
      try (Disk.File file = disk.open(name)) {
        InputStream in = new BufferedInputStream(new Input(file), bufferBytes);
        if (checkHeader(ByteBuffer.wrap(in.readNBytes(HEADER_BYTES)), featureLevels)
            < FIRST_LEVEL_WITH_SECTIONS) {
          return CheckpointCodec.read(in);
        }
        Sections sections = soundSections(name);
        CheckpointCodec.require(sections.count > 0);
        if (!name.equals(copiesAmong(present).getLast())) {
          Sections other = soundSections(COPIES.getLast());
          sections =
              other.firstChecksum == sections.firstChecksum && other.count > sections.count
                  ? other
                  : sections;
        }
        return read(sections);
      } catch (CheckpointCodec.DamagedException | EOFException _) {
        LOG.warn("Cannot use {} in {}: it is damaged", name, disk);
      } catch (UnusableFolderException e) {
        throw e;
      } catch (IOException e) {
        throw UnusableFolderException.unreadable(disk, name, e);
      }
    }
    return null;
  }

  private CheckpointCodec.Loaded read(Sections sections) throws IOException {
    try (Disk.File file = disk.open(sections.name)) {
      var in = new DataInputStream(new BufferedInputStream(new Input(file), bufferBytes));
      in.skipNBytes(HEADER_BYTES);
      CheckpointCodec.Loaded checkpoint = CheckpointCodec.readSections(in, sections.count);
      loaded = sections;
      return checkpoint;
    }
  }

  private Sections soundSections(String name) throws UnusableFolderException {
    var sound = new Sections(name, 0, HEADER_BYTES, 0, 0);
    try (Disk.File file = disk.open(name)) {
      var in = new DataInputStream(new BufferedInputStream(new Input(file), bufferBytes));
      in.skipNBytes(HEADER_BYTES);
      for (long bytes; (bytes = in.readLong()) > 0; ) {
        var crc = new CRC32C();
        new CheckedInputStream(in, crc).skipNBytes(bytes);
        int found = in.readInt();
        if (found != (int) crc.getValue()) {
          break;
        }
        long end = sound.end + Long.BYTES + bytes + Integer.BYTES;
        sound =
            new Sections(
                name, sound.count + 1, end, sound.count == 0 ? found : sound.firstChecksum, found);
      }
      return sound;
    } catch (EOFException _) {
      return sound;
    } catch (IOException e) {
      throw UnusableFolderException.unreadable(disk, name, e);
    }
  }

  /** Returns the feature level. */
  private int checkHeader(ByteBuffer header, Range featureLevels) throws IOException {
    if (header.limit() < HEADER_BYTES
        || header.getLong() != MAGIC
        || header.getInt(CHECKED_BYTES) != Checksum.of(header, 0, CHECKED_BYTES)) {
      throw new CheckpointCodec.DamagedException();
    }
    int level = header.getInt() - LAST_UNSTABLE_VERSION;
    if (level < Feature.FIRST_LEVEL) {
      throw new UnusableFolderException(
          disk
              + " was written before Keelson's formats were stable. Run the release that wrote it, or give this node an empty folder.");
    }
    FolderLevel.requireNotAbove(level, featureLevels, disk);
    int owner = header.getInt();
    if (owner != nodeId) {
      throw new UnusableFolderException(
          "%s belongs to node %d, but --id is %d. Use --id %d, or give node %d an empty folder."
              .formatted(disk, owner, nodeId, owner, nodeId));
    }
    return level;
  }

  /** Writes the same bytes to two files. */
  private final class Output extends OutputStream {
    final Disk.File first;
    final Disk.File second;
    long position;

    Output(List<String> names, long position) throws IOException {
      first = disk.openOrCreate(names.getFirst());
      second = disk.openOrCreate(names.getLast());
      this.position = position;
    }

    boolean endAt(long end) throws IOException {
      return first.size() == end && second.size() == end;
    }

    void writeAt(long at, ByteBuffer bytes) throws IOException {
      for (Disk.File copy : List.of(first, second)) {
        if (new UnreadablePages(disk, copy).overwrite(bytes.duplicate(), at)) {
          isIntact = false;
        }
      }
    }

    @Override
    public void close() throws IOException {
      try (first) {
        second.close();
      }
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      writeAt(position, ByteBuffer.wrap(bytes, offset, length));
      position += length;
    }
  }

  private static final class Input extends InputStream {
    private final Disk.File file;
    private long position;

    Input(Disk.File file) {
      this.file = file;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      ByteBuffer into = ByteBuffer.wrap(bytes, offset, length);
      file.read(into, position);
      int read = into.position() - offset;
      position += read;
      return read == 0 && length > 0 ? -1 : read;
    }
  }
}
