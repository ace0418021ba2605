package dev.keelson.cluster.controller;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A node's last start that was not clean, as a value in the metadata.
 *
 * @param continuity see {@link dev.keelson.store.Store#continuity}. A clone has its own.
 * @param afterVersion has all that the controller had committed before that start
 */
public record RecordedStart(int incarnation, long continuity, long afterVersion) {
  public static String keyOf(int node) {
    return "started/" + node;
  }

  public boolean isOf(int otherIncarnation, long otherContinuity) {
    return incarnation == otherIncarnation && continuity == otherContinuity;
  }

  public ByteBuffer encode() {
    var out = new Encoder().number(incarnation).bits(continuity).number(afterVersion);
    return ByteBuffer.wrap(out.end().toArray());
  }

  public static @Nullable RecordedStart decode(@Nullable ByteBuffer value) {
    if (value == null) {
      return null;
    }
    var in = new Decoder(value);
    return in.end(new RecordedStart(in.integer(), in.bits(), in.number()));
  }
}
