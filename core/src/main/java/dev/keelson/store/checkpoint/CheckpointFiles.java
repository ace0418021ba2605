package dev.keelson.store.checkpoint;

import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.FreeSpace;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint on disk. Everything else is found through it, so there are two copies. Either will
 * do: nothing that the older one needs is given up until both have been replaced.
 */
public final class CheckpointFiles {
  /**
   * The header's version is this plus the folder's feature level, so that a release turns down a
   * checkpoint that is too new before it reads any more. Versions up to this one were never stable.
   */
  private static final int LAST_UNSTABLE_VERSION = 3;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
  private static final List<String> COPIES = List.of("a.checkpoint", "b.checkpoint");
  private static final List<String> DRAFTS = List.of("a.draft", "b.draft");

  /** The drafts and their fingerprint. */
  static final int NEW_FILES = DRAFTS.size() + 1;

  /** The header is the same in all versions: this, the version, the node's id, and a checksum. */
  private static final long MAGIC = 0x4b45454c534f4e00L;

  private static final int HEADER_BYTES = 20;
  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  private final Disk disk;
  private final int nodeId;
  private final int bufferBytes;

  /**
   * The number of the newest {@link FolderFingerprint}. Two disk threads use it without a lock,
   * since only one checkpoint is written at a time and the loop orders its steps.
   */
  private long lastFingerprint;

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

  /** Writes both copies under temporary names. Recovery ignores them until {@link #commit}. */
  public void writeDraft(Checkpoint checkpoint) throws IOException {
    deleteDrafts();
    FolderFingerprint fingerprint = FolderFingerprint.create(disk, ++lastFingerprint);
    try (Disk.File first = disk.openOrCreate(DRAFTS.getFirst());
        Disk.File second = disk.openOrCreate(DRAFTS.getLast())) {
      var out = new BufferedOutputStream(new Output(List.of(first, second)), bufferBytes);
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      int level = FolderLevel.decode(checkpoint.notes().get(FolderLevel.NOTE)).level();
      header.putLong(MAGIC).putInt(LAST_UNSTABLE_VERSION + level).putInt(nodeId);
      out.write(header.putInt(Checksum.of(header, 0, CHECKED_BYTES)).array());
      CheckpointCodec.write(checkpoint, fingerprint, out);
      out.flush();
    }
  }

  /**
   * Syncs the drafts and renames them over the old checkpoint. The contents of all files that the
   * new checkpoint refers to must be durable already.
   */
  public void commit() throws IOException {
    disk.syncTogether(
        List.of(DRAFTS.getFirst(), DRAFTS.getLast(), FolderFingerprint.name(lastFingerprint)));
    disk.syncFolder();
    for (int i = 0; i < COPIES.size(); i++) {
      disk.rename(DRAFTS.get(i), COPIES.get(i));
    }
    disk.syncFolder();
    disk.delete(FolderFingerprint.name(lastFingerprint - 1));
  }

  public long lastFingerprint() {
    return lastFingerprint;
  }

  /**
   * The first sound copy among the files {@code present}, if there is one. A copy that cannot be
   * read is not passed over: it may be the newer, and a start from the older would delete what the
   * newer refers to.
   */
  public CheckpointCodec.@Nullable Loaded load(List<String> present, Range featureLevels)
      throws UnusableFolderException {
    for (String name : copiesAmong(present)) {
      try (Disk.File file = disk.open(name)) {
        InputStream in = new BufferedInputStream(new Input(file), bufferBytes);
        checkHeader(ByteBuffer.wrap(in.readNBytes(HEADER_BYTES)), featureLevels);
        return CheckpointCodec.read(in);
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

  private void checkHeader(ByteBuffer header, Range featureLevels) throws IOException {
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
  }

  private static final class Output extends OutputStream {
    private final List<Disk.File> files;
    private long position;

    Output(List<Disk.File> files) {
      this.files = files;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (Disk.File file : files) {
        file.write(ByteBuffer.wrap(bytes, offset, length), position);
      }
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
