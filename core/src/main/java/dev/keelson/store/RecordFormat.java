package dev.keelson.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What compaction must know of the payloads of data entries, which the store otherwise does not
 * read. Disk threads call it, so it has no state. Payloads are on the heap.
 */
public interface RecordFormat {
  /** Both halves of the key of a marker, which replaces no other. */
  long MARKER_KEY = -1;

  long NO_WRITER = -1;

  /** Decides on each record that has a key. Records without one are always kept. */
  interface Filter {
    /** The key is given as 128 bits of a cryptographic digest. */
    boolean keeps(long offset, long keyHigh, long keyLow, boolean isTombstone);

    /**
     * A transaction's marker goes as a tombstone does: once no replica has a batch that needs it.
     */
    default boolean keepsMarker(long offset) {
      return keeps(offset, MARKER_KEY, MARKER_KEY, true);
    }

    /** Is told the unpacked length of every record that is read. */
    default void unpacked(int bytes) {}
  }

  /**
   * The payload with only the records that are kept, at their old offsets; null if none is.
   *
   * @throws IOException if the records cannot be read, or those kept cannot be stored
   */
  @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException;

  /** Who numbered the payload's records, or {@link #NO_WRITER} if nobody, or it is superseded. */
  long writer(ByteBuffer payload);

  /**
   * The payload with a mark that its writer has a later one. Without the mark it would pass for its
   * writer's last, once compaction has removed the later one.
   */
  ByteBuffer supersede(ByteBuffer payload);

  /** A payload with no records, which tells a consumer to go on from {@code endOffset}. */
  ByteBuffer placeholder(long endOffset);

  boolean isPlaceholder(ByteBuffer payload);

  /** The offset after the last record that the payload had when it was published. */
  long endOffset(ByteBuffer payload);

  /** The newest timestamp among its records. */
  long timeMillis(ByteBuffer payload);
}
