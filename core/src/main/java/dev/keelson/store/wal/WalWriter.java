package dev.keelson.store.wal;

import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.wal.WalFrame.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work of the write-ahead log's threads. Each job is a group commit: one write and one sync for
 * what has been appended so far.
 */
final class WalWriter {

  /**
   * What one job made durable, and the files that it moved on to.
   *
   * @param hasWritten false if it found nothing to write, and so made no sync
   */
  record Synced(Place next, List<Integer> enteredFiles, boolean hasWritten) {}

  private final Disk disk;
  private final WalMemory memory;
  private final WalFiles files;
  private final FramePacker packer;
  private final WalSectors sectors;
  private final HighWaterMark mark;
  private final long salt;
  private final int frameBytes;
  private final int pieceBytes;
  private final long rollOffset;
  private final ByteBuffer buffer;
  private final List<Handle> handles = new ArrayList<>();

  private volatile long confirmed;
  private volatile Place place;

  WalWriter(
      Disk disk,
      StoreSettings settings,
      WalMemory memory,
      WalFiles files,
      FramePacker packer,
      long salt,
      Place start,
      HighWaterMark mark) {
    this.disk = disk;
    this.memory = memory;
    this.files = files;
    this.packer = packer;
    this.sectors = new WalSectors(disk);
    this.mark = mark;
    this.salt = salt;
    this.frameBytes = settings.chunkBytes();
    this.rollOffset = settings.walFileBytes() - settings.walFileBytes() / 16;
    this.buffer = disk.allocate(sectors.size(frameBytes) + sectors.pageBytes);
    this.pieceBytes = sectors.size(frameBytes);

    this.confirmed = start.position();
    this.place = start;
    while (handles.size() <= DiskWorkers.WAL_THREADS) {
      handles.add(new Handle());
    }
  }

  /** Called once this position and all before it are known to be durable. */
  void confirm(long position) {
    confirmed = position;
  }

  /** About how much more fits in the present file. */
  long bytesLeftInFile() {
    return Math.max(0, rollOffset - place.offset());
  }

  /**
   * One job, which writes up to the position that {@code takeEnd} gives when its turn has come. The
   * threads write one at a time, but their syncs may overlap.
   */
  Synced writeAndSync(int thread, LongSupplier takeEnd) throws IOException {
    Handle handle = handles.get(thread);
    Synced synced = write(handle, takeEnd);
    handle.sync();
    long end = synced.next().position();
    long durable = confirmed;
    mark.synced(thread, end, durable >= handle.startPosition ? end : durable);
    return synced;
  }

  private synchronized Synced write(Handle handle, LongSupplier takeEnd) throws IOException {
    long end = takeEnd.getAsLong();
    handle.startPosition = place.position();
    WalMemory.View view = memory.view();
    List<Integer> entered = new ArrayList<>(0);
    boolean hasWritten = place.position() < end;
    while (place.position() < end) {
      Disk.File file = handle.forWriting(place.file());
      handle.unsynced = true;
      int length = (int) (view.endOfRecords(place.position(), end, frameBytes) - place.position());
      Place at = place;
      WalFrame frame = writeFrame(file, view, length, end);
      place = frame.placeOfNext(at, length, sectors.size(frame.length()));
      if (frame.nextFile() != WalFrame.SAME_FILE) {
        entered.add(place.file());
      }
    }
    return new Synced(place, entered, hasWritten);
  }

  /** The frame that fills a file names the next, so moving on costs no write or sync of its own. */
  private WalFrame writeFrame(Disk.File into, WalMemory.View view, int length, long end)
      throws IOException {
    long position = place.position();
    ByteBuffer packed = packer.pack(view, position, length);
    WalSectors.Stored stored =
        packed == null ? new PlainRecords(view, position) : new PackedRecords(packed);
    int storedBytes = packed == null ? length : packed.limit();
    int size = sectors.size(storedBytes);

    int nextFile =
        place.offset() + size >= rollOffset
            ? files.take(end - place.position())
            : WalFrame.SAME_FILE;
    WalFrame frame = new WalFrame(salt, confirmed, storedBytes, packed != null, nextFile);
    for (int written = 0; written < size; written += pieceBytes) {
      long offset = place.offset() + written;
      buffer.clear().limit(pieceBytes);
      sectors.encode(frame, position, written / sectors.sectorBytes, stored, buffer);
      sectors.padPage(buffer, offset);
      into.write(buffer.flip(), offset);
    }
    return frame;
  }

  private record PlainRecords(WalMemory.View view, long position) implements WalSectors.Stored {
    @Override
    public void copy(int from, int length, ByteBuffer into) {
      view.copy(position + from, length, into);
    }
  }

  private record PackedRecords(ByteBuffer packed) implements WalSectors.Stored {
    @Override
    public void copy(int from, int length, ByteBuffer into) {
      into.put(into.position(), packed, from, length).position(into.position() + length);
    }
  }

  /**
   * One thread's own file descriptor. The kernel reports a failed write once to each descriptor, so
   * with a shared one a sync could succeed because another had taken its error.
   */
  private final class Handle {
    /** Files that this job has filled. They are synced once the other thread is free to write. */
    private final List<Disk.File> filled = new ArrayList<>();

    private Disk.@Nullable File file;
    private int number;
    private boolean unsynced;

    /** Where the present job began to write. */
    private long startPosition;

    Disk.File forWriting(int wanted) throws IOException {
      if (file == null || number != wanted) {
        if (file != null && unsynced) {
          filled.add(file);
        } else if (file != null) {
          file.close();
        }
        file = disk.openOrCreate(WalFiles.name(wanted));
        number = wanted;
      }
      return file;
    }

    /** On a slow disk, syncs in a row would each lengthen the backlog that the next job finds. */
    void sync() throws IOException {
      if (file == null || !unsynced) {
        return;
      } else if (filled.isEmpty()) {
        file.sync();
      } else {
        disk.syncOpenFiles(Stream.concat(filled.stream(), Stream.of(file)).toList());
        for (Disk.File earlier : filled) {
          earlier.close();
        }
        filled.clear();
      }
      unsynced = false;
    }
  }
}
