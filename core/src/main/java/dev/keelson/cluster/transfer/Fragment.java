package dev.keelson.cluster.transfer;

import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;

/**
 * A part of an encoded {@link MetadataUpdate}. An update that is not cut stands for itself.
 *
 * @param version the update's
 */
public record Fragment(long version, int totalBytes, int offset, ByteBuffer bytes) {
  public static final int MAX_BYTES = 256 << 10;

  /** Stands where an update has its own format. */
  private static final int FORMAT = MetadataUpdate.FORMAT + 1;

  /** The encoded fragments of an update. */
  public static List<ByteBuffer> cut(ByteBuffer update) {
    int total = update.remaining();
    if (total <= MAX_BYTES) {
      return List.of(update);
    }
    long version = MetadataUpdate.versionOf(update);
    return new AbstractList<>() {
      @Override
      public ByteBuffer get(int index) {
        int offset = index * MAX_BYTES;
        var out = new Encoder().number(FORMAT).number(version).number(total).number(offset).end();
        return out.rest(
                update.slice(update.position() + offset, Math.min(MAX_BYTES, total - offset)))
            .written();
      }

      @Override
      public int size() {
        return Math.ceilDiv(total, MAX_BYTES);
      }
    };
  }

  /** The result shares the bytes. */
  public static Fragment decode(ByteBuffer encoded) {
    var in = new Decoder(encoded);
    if (in.number() != FORMAT) {
      return new Fragment(
          MetadataUpdate.versionOf(encoded), encoded.remaining(), 0, encoded.slice());
    }
    var fragment = new Fragment(in.number(), in.integer(), in.end(in.integer()), in.rest());
    Decoder.require(
        fragment.offset >= 0
            && fragment.bytes.hasRemaining()
            && (long) fragment.offset + fragment.bytes.remaining() <= fragment.totalBytes,
        "a fragment lies outside its update");
    return fragment;
  }

  public boolean isLast() {
    return offset + bytes.remaining() == totalBytes;
  }
}
