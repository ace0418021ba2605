package dev.keelson.store;

import dev.keelson.store.WalFrame.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the write-ahead log at start-up, and judges how it ends. */
final class WalReader {
  /** Takes the records of a frame. False if they make no sense, which ends the log. */
  interface Visitor {
    boolean visit(long position, ByteBuffer records) throws IOException;
  }

  private static final int SCAN_BYTES = 1 << 20;
  private static final int MAX_PLAUSIBLE_FILE = 900_000_000;

  private final Disk disk;
  private final long salt;
  private final long fileBytes;
  private Place place;
  private int highestFile;
  private @Nullable String damage;

  WalReader(Disk disk, Checkpoint checkpoint) {
    this.disk = disk;
    this.salt = checkpoint.salt();
    this.fileBytes = checkpoint.walFileBytes();
    this.place = checkpoint.replayFrom();
  }

  /** The end of the longest sound prefix. */
  long end() {
    return place.position();
  }

  /** The highest number of a file that the log led to, whether or not it exists. */
  int highestFile() {
    return highestFile;
  }

  /** Why something that was once durable may be gone; null if at worst the tail was torn. */
  @Nullable String damage() {
    return damage;
  }

  void read(List<Integer> files, Visitor visitor) throws IOException {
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
      try (Disk.File file = disk.open(name)) {
        if (file.size() < fileBytes) {
          damage = name + " has been cut short";
        }
        more = readFrames(file, visitor);
      }
    }
    for (int i = 0; i < files.size() && damage == null; i++) {
      lookForLaterSync(files.get(i));
    }
  }

  /** True if the log goes on in another file. */
  private boolean readFrames(Disk.File file, Visitor visitor) throws IOException {
    long size = file.size();
    while (true) {
      WalFrame frame = WalFrame.parse(read(file, place.offset(), WalFrame.HEADER_BYTES), 0, salt);
      long bodyOffset = place.offset() + WalFrame.HEADER_BYTES;
      if (frame == null
          || frame.position() != place.position()
          || frame.length() > size - bodyOffset) {
        return false;
      }
      ByteBuffer body = read(file, bodyOffset, frame.length());
      if (Checksum.of(body, 0, body.limit()) != frame.bodyChecksum()) {
        return false;
      }
      if (!visitor.visit(place.position(), body)) {
        damage = "the write-ahead log makes no sense at position " + place.position();
        return false;
      }
      place = frame.placeOfNext(place);
      if (frame.nextFile() != WalFrame.SAME_FILE) {
        return true;
      }
    }
  }

  /**
   * A power cut can leave sound frames after a torn one, but none that was written after the torn
   * one's sync returned. Such a frame would be later in the same file, or early in another.
   */
  private void lookForLaterSync(int number) throws IOException {
    try (Disk.File file = disk.open(WalFiles.name(number))) {
      boolean last = number == place.file();
      long end = last ? file.size() : Math.min(file.size(), SCAN_BYTES);
      for (long from = last ? place.offset() : 0; from < end; from += SCAN_BYTES) {
        int length = (int) Math.min(end - from, SCAN_BYTES) + WalFrame.HEADER_BYTES;
        ByteBuffer bytes = read(file, from, length);
        for (int at = 0; at < bytes.limit(); at += WalFrame.ALIGNMENT) {
          WalFrame frame = WalFrame.parse(bytes, at, salt);
          if (frame != null && frame.durablePosition() > place.position()) {
            damage = WalFiles.name(place.file()) + " is damaged at byte " + place.offset();
            return;
          }
        }
      }
    }
  }

  private ByteBuffer read(Disk.File file, long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      file.read(bytes, offset);
    } catch (IOException e) {
      damage = "the write-ahead log cannot be read (" + e + ")";
    }
    return bytes.flip();
  }
}
