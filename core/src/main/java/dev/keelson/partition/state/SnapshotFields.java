package dev.keelson.partition.state;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tagged fields of a snapshot. Sections name them in any order, and they are stored by tag. */
final class SnapshotFields {
  private record Field(Consumer<Encoder> write, Consumer<Decoder> read) {}

  private final Map<Integer, Field> byTag = new TreeMap<>();

  /** See {@link Encoder#tagged}. {@code read} is called only if the snapshot has the field. */
  <T> void tagged(
      int tag,
      @Nullable T value,
      @Nullable T absent,
      BiConsumer<T, Encoder> write,
      Consumer<Decoder> read) {
    add(tag, new Field(out -> out.tagged(tag, value, absent, all -> write.accept(all, out)), read));
  }

  /** See {@link Encoder#ignorable}. */
  <T> void ignorable(
      int tag,
      @Nullable T value,
      @Nullable T absent,
      BiConsumer<T, Encoder> write,
      Consumer<Decoder> read) {
    add(
        tag,
        new Field(out -> out.ignorable(tag, value, absent, all -> write.accept(all, out)), read));
  }

  /** A field that an earlier release wrote, and that has no effect. */
  void retired(int tag) {
    add(tag, new Field(_ -> {}, _ -> {}));
  }

  private void add(int tag, Field field) {
    if (byTag.put(tag, field) != null) {
      throw new IllegalStateException("two sections use tag " + tag);
    }
  }

  ByteBuffer write() {
    var out = new Encoder();
    byTag.values().forEach(field -> field.write.accept(out));
    return out.end().written();
  }

  /** Leaves the buffer's position after the fields. */
  void read(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    byTag.forEach(
        (tag, field) ->
            in.tagged(
                tag,
                () -> {
                  field.read.accept(in);
                  return field;
                }));
    in.end();
    bytes.position(bytes.limit() - in.rest().remaining());
  }
}
