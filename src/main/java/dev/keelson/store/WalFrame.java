package dev.keelson.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a run of whole records in a write-ahead log file.
 *
 * @param salt drawn anew at each start. With {@code position} it tells a frame from whatever a
 *     recycled file held before, and from any payload that imitates one.
 * @param durablePosition what was already synced when this was written. It proves that a bad frame
 *     before that position is damaged, not torn.
 * @param nextFile the file at whose start the log goes on, or {@link #SAME_FILE}
 */
record WalFrame(
    long salt, long position, long durablePosition, int length, int nextFile, int bodyChecksum) {
  static final int HEADER_BYTES = 40;
  static final int ALIGNMENT = Long.BYTES;
  static final int SAME_FILE = -1;

  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  /** Where a frame begins: in the log, and in its files. */
  record Place(long position, int file, long offset) {}

  /** The space that a frame takes in its file. */
  static int size(int length) {
    return HEADER_BYTES + Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  Place placeOfNext(Place place) {
    return nextFile == SAME_FILE
        ? new Place(position + length, place.file(), place.offset() + size(length))
        : new Place(position + length, nextFile, 0);
  }

  void putAtStart(ByteBuffer into) {
    into.putLong(0, salt)
        .putLong(8, position)
        .putLong(16, durablePosition)
        .putInt(24, length)
        .putInt(28, nextFile)
        .putInt(32, bodyChecksum)
        .putInt(CHECKED_BYTES, Checksum.of(into, 0, CHECKED_BYTES));
  }

  /** The header at {@code at}, if there is a sound one with this salt. */
  static @Nullable WalFrame parse(ByteBuffer bytes, int at, long salt) {
    if (at + HEADER_BYTES > bytes.limit()
        || bytes.getLong(at) != salt
        || bytes.getInt(at + CHECKED_BYTES) != Checksum.of(bytes, at, CHECKED_BYTES)) {
      return null;
    }
    int length = bytes.getInt(at + 24);
    if (length <= 0 || length > WalRecord.MAX_BYTES) {
      return null;
    }
    return new WalFrame(
        salt,
        bytes.getLong(at + 8),
        bytes.getLong(at + 16),
        length,
        bytes.getInt(at + 28),
        bytes.getInt(at + 32));
  }
}
