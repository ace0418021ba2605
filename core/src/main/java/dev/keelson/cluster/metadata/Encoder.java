package dev.keelson.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.peer.Address;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Writes the fields that {@link Decoder} reads. */
public final class Encoder {
  private ByteBuffer out = ByteBuffer.allocate(64);

  /** Writes a varint, which takes fewer bytes the nearer the value is to zero. */
  public Encoder number(long value) {
    ByteUtils.writeVarlong(value, room(10));
    return this;
  }

  public Encoder optionalNumber(@Nullable Number value) {
    flag(value != null);
    return value == null ? this : number(value.longValue());
  }

  /** Writes all eight bytes, which suits hashes and random ids better than a varint. */
  public Encoder bits(long value) {
    room(Long.BYTES).putLong(value);
    return this;
  }

  public Encoder flag(boolean value) {
    return number(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // Each enum that is sent says so, and grows only at its end.
  public Encoder constant(Enum<?> value) {
    return number(value.ordinal());
  }

  public Encoder bytes(ByteBuffer value) {
    number(value.remaining());
    room(value.remaining()).put(value.duplicate());
    return this;
  }

  public Encoder text(String value) {
    return bytes(ByteBuffer.wrap(value.getBytes(UTF_8)));
  }

  public Encoder uuid(UUID value) {
    return bits(value.getMostSignificantBits()).bits(value.getLeastSignificantBits());
  }

  public Encoder address(Address value) {
    return text(value.host()).number(value.port());
  }

  public <T> Encoder list(Collection<T> values, Consumer<T> writeOne) {
    number(values.size());
    values.forEach(writeOne);
    return this;
  }

  /** All that has been written so far. */
  public ByteBuffer written() {
    return out.slice(0, out.position());
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      out = ByteBuffer.allocate(out.capacity() * 2 + bytes).put(out.flip());
    }
    return out;
  }
}
