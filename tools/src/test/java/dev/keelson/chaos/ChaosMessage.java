package dev.keelson.chaos;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A message is known by a number, from which every byte of it follows. */
public final class ChaosMessage {
  /** The id that stands for bytes which no client sent. */
  public static final long GARBLED = -1;

  private ChaosMessage() {}

  public static byte[] bytes(long id) {
    var random = new SplittableRandom(id);
    byte[] bytes = new byte[Long.BYTES + random.nextInt(random.nextInt(200) == 0 ? 40_000 : 300)];
    random.nextBytes(bytes);
    ByteBuffer.wrap(bytes).putLong(id);
    return bytes;
  }

  public static long idOf(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length < Long.BYTES) {
      return GARBLED;
    }
    long id = ByteBuffer.wrap(bytes).getLong();
    return Arrays.equals(bytes, bytes(id)) ? id : GARBLED;
  }
}
