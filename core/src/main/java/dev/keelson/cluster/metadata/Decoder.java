package dev.keelson.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.peer.Address;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Encoder} wrote, from bytes that may be corrupt or hostile. It throws only
 * {@link IllegalArgumentException}, allocates in proportion to the bytes that it has read, and
 * returns nothing that refers to its input.
 */
public final class Decoder {
  private final ByteBuffer in;
  private final Map<List<?>, List<?>> sharedLists = new HashMap<>();

  public Decoder(ByteBuffer bytes) {
    in = bytes.slice();
  }

  public static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException("malformed cluster data: " + otherwise);
    }
  }

  /**
   * Reads the format number that begins each message or stored value, and refuses any but {@code
   * known}.
   */
  public Decoder format(int known) {
    long format = number();
    if (format != known) {
      throw new IllegalArgumentException(
          "cluster data has format %d, but this version of Keelson reads format %d. Run the release that wrote it."
              .formatted(format, known));
    }
    return this;
  }

  public long number() {
    try {
      return ByteUtils.readVarlong(in);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("malformed cluster data: it ends early", e);
    }
  }

  public int integer() {
    long value = number();
    require(value == (int) value, "a number is out of range");
    return (int) value;
  }

  public @Nullable Long optionalNumber() {
    return flag() ? number() : null;
  }

  public @Nullable Integer optionalInteger() {
    return flag() ? integer() : null;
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
    require(ordinal >= 0 && ordinal < values.length, "a kind is unknown");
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

  public Address address() {
    return new Address(text(), integer());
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
  <T> List<T> shared(List<T> list) {
    return (List<T>) sharedLists.computeIfAbsent(list, _ -> list);
  }

  /**
   * Reads a count of elements. Each takes at least a byte, so the count cannot exceed the bytes
   * left.
   */
  int length() {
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
