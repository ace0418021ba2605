package dev.keelson.store.packing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.store.segment.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Lets tests look into a segment's file, packed or not. */
public final class PackedBytes {
  private PackedBytes() {}

  public static Source sourceOf(ByteBuffer file) {
    return (into, at) ->
        into.put(file.slice((int) at, (int) Math.min(into.remaining(), file.limit() - at)));
  }

  /** A place in the file at which damage would spoil the text, or -1. */
  public static int placeOf(String text, String name, ByteBuffer file) {
    var stamp = new FileStamp(Segment.serialIn(name), FileStamp.ANY_MARKER);
    try {
      long length = PackedFile.lengthOf(sourceOf(file), file.limit(), stamp);
      if (length < 0) {
        return ISO_8859_1.decode(file.duplicate()).toString().indexOf(text);
      }
      var packed = new PackedFile(sourceOf(file), file.limit(), stamp, 0, Source.EMPTY);
      var content = ByteBuffer.allocate((int) length);
      packed.read(content, 0);
      int at = ISO_8859_1.decode(content.flip()).toString().indexOf(text);
      return at < 0 ? -1 : (int) packed.places().before(at) + Block.HEADER_BYTES;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
