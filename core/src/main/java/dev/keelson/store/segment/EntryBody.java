package dev.keelson.store.segment;

import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;

/**
 * An entry as it is laid out in memory and in every kind of file: index, term, first offset, time,
 * number of records, kind, payload. A body is a whole buffer, from 0 to its limit.
 */
public final class EntryBody {
  public static final int HEADER_BYTES = 37;

  /** A bound on every length that is read from a file before a checksum has verified it. */
  public static final int MAX_BYTES = 32 << 20;

  private static final int TERM = 8;
  private static final int OFFSET = 16;
  private static final int TIME = 24;
  private static final int RECORDS = 32;
  private static final int KIND = 36;
  private static final Entry.Kind[] KINDS = Entry.Kind.values();

  private EntryBody() {}

  public static ByteBuffer putHeader(ByteBuffer into, Entry entry, long offset) {
    return into.putLong(entry.index())
        .putLong(entry.term())
        .putLong(offset)
        .putLong(entry.timeMillis())
        .putInt(entry.records())
        .put((byte) entry.kind().ordinal());
  }

  public static ByteBuffer encode(Entry entry, long offset) {
    ByteBuffer body = ByteBuffer.allocate(length(entry));
    return putHeader(body, entry, offset).put(entry.payload().duplicate()).flip();
  }

  public static int length(Entry entry) {
    return HEADER_BYTES + entry.payload().remaining();
  }

  /** Whether this is well formed, and is the entry that belongs at the given place. */
  public static boolean fits(ByteBuffer body, long index, long offset) {
    return body.limit() >= HEADER_BYTES
        && body.getLong(0) == index
        && body.getLong(OFFSET) == offset
        && records(body) >= 0
        && Byte.toUnsignedInt(body.get(KIND)) < KINDS.length;
  }

  /** The payload shares the bytes of {@code body}. */
  public static Entry decode(ByteBuffer body) {
    return new Entry(
        body.getLong(0),
        body.getLong(TERM),
        KINDS[body.get(KIND)],
        records(body),
        timeMillis(body),
        body.slice(HEADER_BYTES, body.limit() - HEADER_BYTES));
  }

  static int records(ByteBuffer body) {
    return body.getInt(RECORDS);
  }

  static long timeMillis(ByteBuffer body) {
    return body.getLong(TIME);
  }
}
