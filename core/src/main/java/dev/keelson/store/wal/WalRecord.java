package dev.keelson.store.wal;

import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.segment.EntryBody;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One change in the write-ahead log, laid out as its whole length, its type, and its fields. */
public sealed interface WalRecord {
  /** The longest record, and so the longest frame that recovery accepts. */
  int MAX_BYTES = EntryBody.MAX_BYTES;

  /** What precedes the {@link EntryBody} in an {@link Append}. */
  int APPEND_PREFIX_BYTES = 21;

  /** The key of the note that a {@link Commit} is written as. */
  String COMMIT_KEY = "commit";

  /** The key of the note that a {@link Repair} is written as. */
  String REPAIR_KEY = "repair";

  /** The ordinal is stored, so new types go at the end. */
  enum Type {
    APPEND,
    TRUNCATE,
    CREATE,
    RESET,
    DELETE,
    NOTE,
    INCARNATION,
    PROBE,
    GENERATION,
    RESET_WITH_RETAINED_DATA
  }

  /**
   * A new entry, with the log's commit index at that time. The commit index is written after the
   * entries that it covers, so a recovered one is never ahead of the recovered entries.
   */
  record Append(long log, long commitIndex, ByteBuffer body) implements WalRecord {
    /** Appending is the hot path, so its fields go to memory without passing through a record. */
    static ByteBuffer putPrefix(ByteBuffer into, long log, long commitIndex, int bodyBytes) {
      return begin(into, Type.APPEND, APPEND_PREFIX_BYTES + bodyBytes)
          .putLong(log)
          .putLong(commitIndex);
    }
  }

  /** Any change but an append. */
  sealed interface Control extends WalRecord {}

  record Truncate(long log, long afterIndex) implements Control {}

  /**
   * A commit index that no {@link Append} may follow to tell of. A start is right without it, so it
   * is laid out as a note, which earlier releases pass over.
   */
  record Commit(long log, long index) implements Control {}

  /**
   * A packed segment is about to be repaired. Its new blocks may lie before the end that the last
   * checkpoint has for its file, and yet hold later entries. So a start must not let it grow from
   * that end.
   */
  record Repair(long serial) implements Control {}

  record Create(long log, long generation) implements Control {}

  /** Retained data lies from {@code startOffset} to the base, and has yet to be copied. */
  record Reset(long log, Base base, long startOffset, Snapshot snapshot) implements Control {}

  record Delete(long log) implements Control {}

  record Generation(long log, long generation) implements Control {}

  record Note(String key, ByteBuffer value) implements Control {}

  record Incarnation(int number) implements Control {}

  record Probe() implements Control {}

  static ByteBuffer encode(Control record) {
    ByteBuffer bytes =
        switch (record) {
          case Truncate(long log, long index) ->
              allocate(Type.TRUNCATE, 16).putLong(log).putLong(index);
          case Create(long log, long generation) ->
              allocate(Type.CREATE, 16).putLong(log).putLong(generation);
          case Reset reset -> encodeReset(reset);
          case Generation(long log, long generation) ->
              allocate(Type.GENERATION, 16).putLong(log).putLong(generation);
          case Delete(long log) -> allocate(Type.DELETE, 8).putLong(log);
          case Note(String key, ByteBuffer value) ->
              beginNote(key, value.remaining()).put(value.duplicate());
          case Commit(long log, long index) ->
              beginNote(COMMIT_KEY, 16).putLong(log).putLong(index);
          case Repair(long serial) -> beginNote(REPAIR_KEY, 8).putLong(serial);
          case Incarnation(int number) -> allocate(Type.INCARNATION, 4).putInt(number);
          case Probe _ -> allocate(Type.PROBE, 0);
        };
    return bytes.flip();
  }

  /**
   * Whether the next record of a frame is whole, but is of a type, or holds a kind of entry, that
   * this release does not know. The frame has passed its checksums, so a later release wrote it.
   */
  static boolean isNextOfUnknownKind(ByteBuffer frame) {
    int at = frame.position();
    int length = frame.remaining() > Integer.BYTES ? frame.getInt(at) : 0;
    if (length <= Integer.BYTES || length > frame.remaining()) {
      return false;
    }
    int type = Byte.toUnsignedInt(frame.get(at + Integer.BYTES));
    Type[] types = Type.values();
    return type >= types.length
        || (types[type] == Type.APPEND
            && length >= APPEND_PREFIX_BYTES + EntryBody.HEADER_BYTES
            && !EntryBody.isOfKnownKind(frame, at + APPEND_PREFIX_BYTES));
  }

  /** Takes the next record from {@code frame}, or returns null if it is malformed. */
  static @Nullable WalRecord decode(ByteBuffer frame) {
    try {
      ByteBuffer in = take(frame, frame.getInt() - Integer.BYTES);
      return switch (Type.values()[in.get()]) {
        case APPEND -> new Append(in.getLong(), in.getLong(), in.slice());
        case TRUNCATE -> new Truncate(in.getLong(), in.getLong());
        case CREATE -> new Create(in.getLong(), in.getLong());
        case RESET -> decodeReset(in, false);
        case RESET_WITH_RETAINED_DATA -> decodeReset(in, true);
        case GENERATION -> new Generation(in.getLong(), in.getLong());
        case DELETE -> new Delete(in.getLong());
        case NOTE -> {
          String key = new String(copy(take(in, in.getInt())), StandardCharsets.UTF_8);
          yield switch (key) {
            case COMMIT_KEY -> new Commit(in.getLong(), in.getLong());
            case REPAIR_KEY -> new Repair(in.getLong());
            default -> new Note(key, in.slice());
          };
        }
        case INCARNATION -> new Incarnation(in.getInt());
        case PROBE -> new Probe();
      };
    } catch (BufferUnderflowException | IndexOutOfBoundsException malformed) {
      return null;
    }
  }

  /** The bytes from position to limit. */
  static byte[] copy(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(bytes.position(), copy);
    return copy;
  }

  private static ByteBuffer beginNote(String key, int valueBytes) {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    return allocate(Type.NOTE, 4 + name.length + valueBytes).putInt(name.length).put(name);
  }

  private static ByteBuffer encodeReset(Reset reset) {
    Base base = reset.base();
    byte[] state = reset.snapshot().state();
    boolean hasRetainedData = reset.startOffset() < base.offset();
    ByteBuffer out =
        hasRetainedData
            ? allocate(Type.RESET_WITH_RETAINED_DATA, 48 + state.length)
            : allocate(Type.RESET, 40 + state.length);
    out.putLong(reset.log()).putLong(base.index()).putLong(base.term()).putLong(base.offset());
    if (hasRetainedData) {
      out.putLong(reset.startOffset());
    }
    return out.putLong(reset.snapshot().index()).put(state);
  }

  private static Reset decodeReset(ByteBuffer in, boolean hasRetainedData) {
    long log = in.getLong();
    Base base = new Base(in.getLong(), in.getLong(), in.getLong());
    long startOffset = hasRetainedData ? in.getLong() : base.offset();
    return new Reset(log, base, startOffset, new Snapshot(in.getLong(), copy(in)));
  }

  private static ByteBuffer take(ByteBuffer from, int length) {
    ByteBuffer taken = from.slice(from.position(), length);
    from.position(from.position() + length);
    return taken;
  }

  private static ByteBuffer allocate(Type type, int fieldBytes) {
    int length = Integer.BYTES + 1 + fieldBytes;
    return begin(ByteBuffer.allocate(length), type, length);
  }

  private static ByteBuffer begin(ByteBuffer into, Type type, int length) {
    if (length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "cannot store %d bytes at once; the limit is %d".formatted(length, MAX_BYTES));
    }
    return into.putInt(length).put((byte) type.ordinal());
  }
}
