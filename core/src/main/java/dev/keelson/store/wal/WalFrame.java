package dev.keelson.store.wal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a run of whole records in a write-ahead log file. {@link WalSectors} lays them out.
 *
 * @param salt drawn anew at each start. It tells a header from one of an earlier start, and from
 *     any payload that imitates one.
 * @param durablePosition what was already synced when this was written. It proves that a frame
 *     before that position is damaged, even one that looks unfinished.
 * @param length of what is stored. It is written negated if the frame {@code isPacked} by {@link
 *     FramePacker}.
 * @param nextFile the file at whose start the log goes on, or {@link #SAME_FILE}
 */
public record WalFrame(
    long salt, long durablePosition, int length, boolean isPacked, int nextFile) {
  static final int HEADER_BYTES = 24;
  static final int SAME_FILE = -1;

  /** Where a frame begins: in the log, and in its files. */
  public record Place(long position, int file, long offset) {}

  /**
   * This frame is at {@code place}, has so many bytes of records, and takes {@code size} bytes of
   * its file.
   */
  Place placeOfNext(Place place, int recordBytes, int size) {
    return nextFile == SAME_FILE
        ? new Place(place.position() + recordBytes, place.file(), place.offset() + size)
        : new Place(place.position() + recordBytes, nextFile, 0);
  }

  void put(ByteBuffer into) {
    into.putLong(salt)
        .putLong(durablePosition)
        .putInt(isPacked ? -length : length)
        .putInt(nextFile);
  }

  /** The header with which {@code contents} begin, if there is one with this salt. */
  static @Nullable WalFrame parse(ByteBuffer contents, long salt) {
    boolean isPacked = contents.getInt(16) < 0;
    int length = isPacked ? -contents.getInt(16) : contents.getInt(16);
    return contents.getLong(0) != salt || length <= 0 || length > WalRecord.MAX_BYTES
        ? null
        : new WalFrame(salt, contents.getLong(8), length, isPacked, contents.getInt(20));
  }
}
