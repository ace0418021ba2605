package dev.keelson.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Writes the records that {@link Decoder} reads. The package's description has an example. */
public final class Encoder {
  private ByteBuffer out = ByteBuffer.allocate(64);

  /** The latest tag of the record that is being written, or 0 if it has had none yet. */
  private int lastTag;

  /** Writes a varint, which takes fewer bytes the nearer the value is to zero. */
  public Encoder number(long value) {
    if (value >>> 6 == 0) {
      room(1).put((byte) (value << 1)); // Most are tags and lengths, which take one byte.
    } else {
      ByteUtils.writeVarlong(value, room(10));
    }
    return this;
  }

  /** As {@link #number(long)}. With both, {@code out::number} suits a field of either type. */
  public Encoder number(int value) {
    return number((long) value);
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

  /** Writes bytes with no length, behind the last record. {@link Decoder#rest} reads them. */
  public Encoder rest(ByteBuffer value) {
    room(value.remaining()).put(value.duplicate());
    return this;
  }

  public Encoder text(String value) {
    return bytes(ByteBuffer.wrap(value.getBytes(UTF_8)));
  }

  public Encoder uuid(UUID value) {
    return bits(value.getMostSignificantBits()).bits(value.getLeastSignificantBits());
  }

  public Encoder real(double value) {
    return bits(Double.doubleToLongBits(value));
  }

  public <T> Encoder list(Collection<T> values, Consumer<T> writeOne) {
    number(values.size());
    values.forEach(writeOne);
    return this;
  }

  /**
   * Writes a field that was added after the record was released, unless it equals {@code absent}. A
   * release that does not know the tag refuses the whole record, so any other value needs a feature
   * level.
   *
   * @param tag from 1, higher than the record's earlier tags, and never used for anything else
   * @param write writes the value to this encoder
   */
  public <T> Encoder tagged(int tag, @Nullable T value, @Nullable T absent, Consumer<T> write) {
    return field(tag, false, value, absent, write);
  }

  /**
   * As {@link #tagged}, but a release that does not know the tag skips the field, and leaves it out
   * of whatever it writes again. This suits hints and reports, and needs no feature level.
   */
  public <T> Encoder ignorable(int tag, @Nullable T value, @Nullable T absent, Consumer<T> write) {
    return field(tag, true, value, absent, write);
  }

  /** Ends a record. */
  public Encoder end() {
    lastTag = 0;
    return number(0);
  }

  /** A field is its tag, negated if it is ignorable, then its length, then its value. */
  private <T> Encoder field(
      int tag, boolean ignorable, @Nullable T value, @Nullable T absent, Consumer<T> write) {
    if (tag <= lastTag) {
      throw new IllegalStateException("tag " + tag + " follows tag " + lastTag);
    }
    if (!Objects.equals(value, absent)) {
      ByteBuffer record = out;
      out = ByteBuffer.allocate(16);
      lastTag = 0;
      write.accept(Objects.requireNonNull(value));
      ByteBuffer field = out.flip();
      out = record;
      number(ignorable ? -tag : tag).bytes(field);
    }
    lastTag = tag;
    return this;
  }

  /** All that has been written so far. */
  public ByteBuffer written() {
    return out.slice(0, out.position());
  }

  /** A copy of all that has been written so far. */
  public byte[] toArray() {
    byte[] bytes = new byte[out.position()];
    out.get(0, bytes);
    return bytes;
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      out = ByteBuffer.allocate(out.capacity() * 2 + bytes).put(out.flip());
    }
    return out;
  }
}
