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
        && records(body, 0) >= 0
        && isOfKnownKind(body, 0);
  }

  /** Whether this release knows the kind of the entry whose body starts at {@code at}. */
  public static boolean isOfKnownKind(ByteBuffer bytes, int at) {
    return Byte.toUnsignedInt(bytes.get(at + KIND)) < KINDS.length;
  }

  /** The payload shares the bytes of {@code body}. */
  public static Entry decode(ByteBuffer body) {
    return decode(body, 0, body.limit());
  }

  /** As {@link #decode(ByteBuffer)}, for a body that is part of a larger buffer. */
  public static Entry decode(ByteBuffer bytes, int at, int length) {
    return new Entry(
        bytes.getLong(at),
        bytes.getLong(at + TERM),
        KINDS[bytes.get(at + KIND)],
        records(bytes, at),
        timeMillis(bytes, at),
        bytes.slice(at + HEADER_BYTES, length - HEADER_BYTES));
  }

  static long index(ByteBuffer body) {
    return body.getLong(0);
  }

  static long offset(ByteBuffer bytes, int at) {
    return bytes.getLong(at + OFFSET);
  }

  static int records(ByteBuffer bytes, int at) {
    return bytes.getInt(at + RECORDS);
  }

  static long timeMillis(ByteBuffer bytes, int at) {
    return bytes.getLong(at + TIME);
  }
}
