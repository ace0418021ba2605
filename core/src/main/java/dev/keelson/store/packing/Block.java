package dev.keelson.store.packing;

import dev.keelson.store.disk.Checksum;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One block of a packed file: a checksum, the file's marker, the position and the length of its
 * content, the stored length, and the stored bytes. Those are the content itself if the two lengths
 * are equal, and otherwise a Zstandard frame. Blocks lie in the order of their content.
 *
 * @param position where the content lies among the file's unpacked bytes
 * @param beginsItem whether a reader of the content can begin here, after damage. It is the top bit
 *     of the content's length.
 */
record Block(long filePosition, long position, int bytes, int storedBytes, boolean beginsItem)
    implements Stretch {
  static final int HEADER_BYTES = 24;
  static final int LEAST_FILE_BYTES = HEADER_BYTES + 1;

  /** No block has more content, so that bounds the memory for reading one. */
  static final int MAX_BYTES = 256 << 10;

  private static final int MARKER = 4;
  private static final int POSITION = 8;
  private static final int BYTES = 16;
  private static final int STORED_BYTES = 20;

  /** What a header claims, if that is possible. The checksum is yet to be checked. */
  static @Nullable Block claimedBy(ByteBuffer in, int at, long filePosition, FileStamp stamp) {
    if (!stamp.accepts(in.getInt(at + MARKER))) {
      return null;
    }
    long position = in.getLong(at + POSITION);
    int bytes = in.getInt(at + BYTES) & Integer.MAX_VALUE;
    int storedBytes = in.getInt(at + STORED_BYTES);
    return storedBytes > 0
            && storedBytes <= bytes
            && bytes <= MAX_BYTES
            && Checksum.arePlausible(position)
        ? new Block(filePosition, position, bytes, storedBytes, in.getInt(at + BYTES) < 0)
        : null;
  }

  /** How many places to pass, if no header begins here. No marker begins with a zero. */
  static int placesWithoutHeader(ByteBuffer in, int at) {
    int from = at + MARKER;
    int to = in.limit() - (HEADER_BYTES - MARKER);
    int next = from;
    while (next <= to && in.getLong(next) == 0) {
      next += Long.BYTES;
    }
    return Math.max(1, next - from);
  }

  void write(ByteBuffer stored, FileStamp stamp, ByteBuffer into) {
    int at = into.position();
    into.putInt(0).putInt(stamp.marker()).putLong(position);
    into.putInt(beginsItem ? bytes | Integer.MIN_VALUE : bytes).putInt(storedBytes);
    into.put(stored).putInt(at, checksum(into, at, stamp));
  }

  boolean isSound(ByteBuffer in, int at, FileStamp stamp) {
    return in.getInt(at) == checksum(in, at, stamp);
  }

  /**
   * The one bit that keeps {@code in} from being a sound block, if there is one. The block is taken
   * to fill all of it, since the bit may be in the header.
   */
  static @Nullable FlippedBit flippedBitIn(ByteBuffer in, long filePosition, FileStamp stamp) {
    int length = in.limit() - MARKER;
    int actual = Checksum.of(in, MARKER, length);
    int serial = Long.hashCode(stamp.serial());
    var mended = ByteBuffer.allocate(in.limit()).put(0, in, 0, in.limit());
    if (Integer.bitCount(in.getInt(0) ^ (actual + serial)) == 1) {
      mended.putInt(0, actual + serial);
    } else {
      int bit = Checksum.bitThatChangesIt(actual ^ (in.getInt(0) - serial), length);
      if (bit < 0) {
        return null;
      }
      int at = MARKER + bit / Byte.SIZE;
      mended.put(at, (byte) (in.get(at) ^ (1 << (bit % Byte.SIZE))));
    }
    Block block = claimedBy(mended, 0, filePosition, stamp);
    int at = mended.mismatch(in);
    return block == null || block.fileBytes() != in.limit()
        ? null
        : new FlippedBit(filePosition + at, mended.get(at), block);
  }

  private int checksum(ByteBuffer bytes, int at, FileStamp stamp) {
    return Checksum.of(bytes, at + MARKER, fileBytes() - MARKER) + Long.hashCode(stamp.serial());
  }

  int fileBytes() {
    return HEADER_BYTES + storedBytes;
  }

  @Override
  public long end() {
    return position + bytes;
  }

  @Override
  public long fileEnd() {
    return filePosition + fileBytes();
  }
}
