package dev.keelson.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Encoder} wrote, from bytes that may be corrupt or hostile. It throws only
 * {@link IllegalArgumentException}, allocates in proportion to the bytes that it has read, and
 * returns nothing that refers to its input, except from {@link #rest}.
 */
public final class Decoder {
  private final ByteBuffer in;
  private @Nullable Map<List<?>, List<?>> sharedLists;

  public Decoder(ByteBuffer bytes) {
    in = bytes.slice();
  }

  public static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException("malformed data: " + otherwise);
    }
  }

  /**
   * Reads the format number that begins a stored value. A number is raised only if the value must
   * change in a way that tagged fields cannot express.
   */
  public Decoder format(int known) {
    long format = number();
    if (format > known) {
      throw new TooNewException("format " + format);
    }
    require(format == known, "format " + format + " is from before the first stable release");
    return this;
  }

  /**
   * Reads a tagged field, or returns {@code absent} if the record has none with this tag. Call this
   * after the record's fixed fields, in rising order of tag.
   */
  public <T> T tagged(int tag, Supplier<T> read, T absent) {
    return Objects.requireNonNullElse(tagged(tag, read), absent);
  }

  /** As {@link #tagged(int, Supplier, Object)}, for a field that is null when it is absent. */
  public <T> @Nullable T tagged(int tag, Supplier<T> read) {
    if (!skipTo(tag)) {
      return null;
    }
    int recordLimit = in.limit();
    int length = length();
    in.limit(in.position() + length);
    T value = read.get();
    in.position(in.limit()).limit(recordLimit);
    return value;
  }

  /** As {@link #tagged(int, Supplier)}, for a field that every peer sends. */
  public <T> T required(int tag, Supplier<T> read) {
    T value = tagged(tag, read);
    require(value != null, "a field is missing");
    return Objects.requireNonNull(value);
  }

  /** Reads to the end of a record, and returns {@code record}, which was built from its fields. */
  public <T> T end(T record) {
    end();
    return record;
  }

  /** Reads to the end of a record. */
  public void end() {
    skipTo(Long.MAX_VALUE);
    number();
  }

  /**
   * Passes the fields with lower tags, which the caller does not know. If the next field has this
   * tag, returns true, with that field's length to be read next.
   */
  private boolean skipTo(long tag) {
    while (true) {
      int start = in.position();
      if (in.hasRemaining() && in.get(start) == 0) {
        return false; // Each absent field looks at the record's end again.
      }
      long next = integer();
      if (next == 0 || Math.abs(next) > tag) {
        in.position(start);
        return false;
      } else if (Math.abs(next) == tag) {
        return true;
      } else if (next > 0) {
        throw new TooNewException("field " + next);
      }
      int length = length();
      in.position(in.position() + length);
    }
  }

  public long number() {
    try {
      byte first = in.get();
      if (first >= 0) {
        return (first >> 1) ^ -(first & 1); // Most are tags and lengths, which take one byte.
      }
      in.position(in.position() - 1);
      return ByteUtils.readVarlong(in);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("malformed data: it ends early", e);
    }
  }

  public int integer() {
    long value = number();
    require(value == (int) value, "a number is out of range");
    return (int) value;
  }

  public long bits() {
    require(in.remaining() >= Long.BYTES, "it ends early");
    return in.getLong();
  }

  public boolean flag() {
    return number() != 0;
  }

  public <E extends Enum<E>> E constant(E[] values) {
    int ordinal = integer();
    require(ordinal >= 0, "a kind is negative");
    if (ordinal >= values.length) {
      throw new TooNewException(values[0].getDeclaringClass().getSimpleName() + " " + ordinal);
    }
    return values[ordinal];
  }

  public ByteBuffer bytes() {
    return ByteBuffer.wrap(array());
  }

  public String text() {
    return new String(array(), UTF_8);
  }

  public UUID uuid() {
    return new UUID(bits(), bits());
  }

  public double real() {
    return Double.longBitsToDouble(bits());
  }

  public <T> List<T> list(Supplier<T> readOne) {
    var values = new ArrayList<T>();
    for (int left = length(); left > 0; left--) {
      values.add(readOne.get());
    }
    return List.copyOf(values);
  }

  /**
   * Interns a list: returns an equal one that this decoder has already read, or else {@code list}.
   * This saves memory, since partitions created together have few different lists of replicas.
   */
  @SuppressWarnings("unchecked") // Equal lists have elements of the same type, or none.
  public <T> List<T> shared(List<T> list) {
    if (sharedLists == null) {
      sharedLists = new HashMap<>();
    }
    return (List<T>) sharedLists.computeIfAbsent(list, _ -> list);
  }

  /** The bytes that follow what has been read. They are shared with the input. */
  public ByteBuffer rest() {
    return in.slice();
  }

  /**
   * Reads a count of elements. Each takes at least a byte, so the count cannot exceed the bytes
   * left.
   */
  private int length() {
    int length = integer();
    require(length >= 0 && length <= in.remaining(), "a length runs past the end");
    return length;
  }

  private byte[] array() {
    byte[] bytes = new byte[length()];
    in.get(bytes);
    return bytes;
  }
}
