package dev.keelson.store.wal;

import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import dev.keelson.store.wal.WalFrame.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the write-ahead log at start-up, and decides whether it ends in a torn write, which is
 * harmless, or in damage.
 */
public final class WalReader {
  /** Takes the records of a frame. False if they make no sense, which ends the log. */
  public interface Visitor {
    boolean visit(long position, ByteBuffer records) throws IOException;
  }

  private static final int SCAN_BYTES = 1 << 20;
  private static final int MAX_PLAUSIBLE_FILE = 900_000_000;

  private final Disk disk;
  private final WalSectors sectors;
  private final long salt;
  private final long fileBytes;
  private final List<Integer> filesRead = new ArrayList<>();
  private Place place;

  /** A frame is a few kilobytes, and each read costs a volume one operation. */
  private ByteBuffer readAhead = ByteBuffer.allocate(0);

  private int readAheadFile = -1;
  private long readAheadOffset;
  private int highestFile;
  private @Nullable String damage;

  /**
   * Reads the frames with {@code salt} from {@code start} on, in files of {@code fileBytes} or
   * more.
   */
  public WalReader(Disk disk, long salt, long fileBytes, Place start) {
    this.disk = disk;
    this.sectors = new WalSectors(disk);
    this.salt = salt;
    this.fileBytes = fileBytes;
    this.place = start;
  }

  /** The end of the longest sound prefix. */
  public long end() {
    return place.position();
  }

  /** The highest number of a file that the log led to, whether or not it exists. */
  public int highestFile() {
    return highestFile;
  }

  /** Why something that was once durable may be gone; null if at worst the tail was torn. */
  public @Nullable String damage() {
    return damage;
  }

  /** The files that the log goes through, in order. */
  public List<Integer> filesRead() {
    return filesRead;
  }

  /** Reads as far as the frames are sound. {@link #lookForLaterSync} completes the verdict. */
  public void read(List<Integer> files, Visitor visitor) throws IOException {
    boolean more = true;
    while (more) {
      if (place.file() < MAX_PLAUSIBLE_FILE) {
        highestFile = Math.max(highestFile, place.file());
      }
      String name = WalFiles.name(place.file());
      if (!files.contains(place.file())) {
        damage = name + " is missing";
        return;
      }
      filesRead.add(place.file());
      try (Disk.File file = open(place.file())) {
        if (file.size() < fileBytes) {
          damage = name + " has been cut short";
        }
        more = readFrames(file, visitor);
      }
    }
  }

  /** True if the log goes on in another file. */
  private boolean readFrames(Disk.File file, Visitor visitor) throws IOException {
    while (true) {
      ByteBuffer first = readFrame(file, sectors.sectorBytes);
      if (!isSound(first, 0)) {
        return false;
      }
      WalFrame frame = WalFrame.parse(sectors.contents(first, 0), salt);
      if (frame == null) {
        return malformed();
      }
      ByteBuffer stored = readStored(file, frame.length());
      if (stored == null) {
        return false;
      }
      ByteBuffer records = frame.isPacked() ? FramePacker.unpack(stored) : stored;
      if (records == null || !visitor.visit(place.position(), records)) {
        return malformed();
      }
      place = frame.placeOfNext(place, records.limit(), sectors.size(frame.length()));
      if (frame.nextFile() != WalFrame.SAME_FILE) {
        return true;
      }
    }
  }

  /** Null unless every sector of the frame is sound. */
  private @Nullable ByteBuffer readStored(Disk.File file, int length) throws IOException {
    // One sector beyond the end of the file is enough to fail on, whatever length is claimed.
    long left = file.size() - place.offset() + sectors.sectorBytes;
    int count = (int) (Math.min(sectors.size(length), left) / sectors.sectorBytes);
    ByteBuffer bytes = readFrame(file, count * sectors.sectorBytes);
    ByteBuffer contents = ByteBuffer.allocate(count * sectors.contentBytes);
    for (int index = 0; index < count; index++) {
      if (!isSound(bytes, index)) {
        return null;
      }
      contents.put(sectors.contents(bytes, index * sectors.sectorBytes));
    }
    return count * sectors.sectorBytes < sectors.size(length)
        ? null
        : contents.slice(WalFrame.HEADER_BYTES, length);
  }

  /**
   * Whether a sector is sound; if it is damaged, records that. The first sector that is not sound
   * decides how the log ends. Syncs count only in order, so if the write of that sector never
   * finished, nothing from there on was reported as durable.
   */
  private boolean isSound(ByteBuffer frame, int index) {
    int at = index * sectors.sectorBytes;
    WalSectors.State state = sectors.classify(frame, at, place.position(), index);
    if (state == WalSectors.State.DAMAGED) {
      damagedAt(place.offset() + at);
    }
    return state == WalSectors.State.SOUND;
  }

  private boolean malformed() {
    damage = "the write-ahead log makes no sense at position " + place.position();
    return false;
  }

  private void damagedAt(long offset) {
    if (damage == null) {
      damage = WalFiles.name(place.file()) + " is damaged at byte " + offset;
    }
  }

  /**
   * Looks for proof that the frame at which reading stopped had been synced. A sector that the disk
   * has zeroed, or never stored, looks like an unfinished write. A power cut can leave sound frames
   * after an unfinished sector, but no frame that was written after that sector's sync returned.
   * Such a frame may be anywhere in the rest of the last file or in one that reading did not reach,
   * since one write can fill many files.
   */
  public void lookForLaterSync(List<Integer> files) throws IOException {
    for (int number : files) {
      if (damage == null && (number == place.file() || !filesRead.contains(number))) {
        lookForLaterSync(number, number == place.file() ? place.offset() : 0);
      }
    }
  }

  private void lookForLaterSync(int number, long start) throws IOException {
    try (Disk.File file = open(number)) {
      long end = file.size();
      for (long from = start; from < end; from += SCAN_BYTES) {
        ByteBuffer bytes = read(number, file, from, (int) Math.min(end - from, SCAN_BYTES));
        for (int at = 0; at + sectors.sectorBytes <= bytes.limit(); at += sectors.sectorBytes) {
          WalFrame frame = WalFrame.parse(sectors.contents(bytes, at), salt);
          if (frame != null
              && frame.durablePosition() > place.position()
              && sectors.isWhole(bytes, at)) {
            damagedAt(place.offset());
            return;
          }
        }
      }
    }
  }

  private Disk.File open(int number) throws IOException {
    try {
      return disk.open(WalFiles.name(number));
    } catch (IOException e) {
      throw UnusableFolderException.unreadable(disk, WalFiles.name(number), e);
    }
  }

  /** So many bytes from where the next frame begins. */
  private ByteBuffer readFrame(Disk.File file, int length) throws IOException {
    long at = place.offset() - readAheadOffset;
    if (readAheadFile != place.file() || at < 0 || at + length > readAhead.limit()) {
      int bytes = Math.max(length, Math.clamp(file.size() - place.offset(), 0, SCAN_BYTES));
      readAhead = read(place.file(), file, place.offset(), bytes);
      readAheadFile = place.file();
      readAheadOffset = place.offset();
      at = 0;
    }
    return readAhead.slice((int) at, length);
  }

  /** What lies beyond the end of the file reads as zeros: a large frame may have had to grow it. */
  private ByteBuffer read(int number, Disk.File file, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      new UnreadablePages(disk, file).readAround(bytes, offset, WalSectors.UNREADABLE);
    } catch (IOException e) {
      throw UnusableFolderException.unreadable(disk, WalFiles.name(number), e);
    }
    return bytes.clear();
  }
}
