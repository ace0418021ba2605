package dev.keelson.store.packing;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Zstandard, for the blocks of segments and of the bucket's objects. It is slow enough that no loop
 * may use it. See journal/store-packing.md for the choice of codec and level.
 */
public final class Compressor implements AutoCloseable {
  /**
   * The most that is packed at once. A compressor keeps two arrays of that size, which must stay
   * below half of the collector's smallest region, or each would take a whole one.
   */
  public static final int MAX_BYTES = Block.MAX_BYTES;

  private static final int LEVEL = 1;
  private static final int QUICK_LEVEL = -1;

  private static final int LEAST_GAIN = 8;

  private static final int MAGIC = 0xFD2FB528;

  /** The library's tables take as long to make as a small block takes to pack. */
  private static final ThreadLocal<Compressor> OF_THREAD = ThreadLocal.withInitial(Compressor::new);

  private final ZstdCompressCtx packer = new ZstdCompressCtx();
  private final ZstdDecompressCtx unpacker = new ZstdDecompressCtx();
  private byte[] packed = new byte[0];
  private byte[] unpacked = new byte[0];

  /** For one thread at a time. It holds native memory until it is closed. */
  public Compressor() {}

  /** Only for a thread that lasts, since this one is never closed. */
  public static Compressor ofThisThread() {
    return OF_THREAD.get();
  }

  /**
   * The bytes in packed form, which is valid until the next call; null if that is longer than
   * {@code mostBytes}. The result has been unpacked and compared, since the original will be given
   * up for it.
   *
   * @param length up to {@link #MAX_BYTES}
   */
  public @Nullable ByteBuffer pack(byte[] bytes, int from, int length, int mostBytes) {
    int packedBytes = compress(LEVEL, bytes, from, length);
    return packedBytes <= mostBytes ? checked(packedBytes, bytes, from, length) : null;
  }

  /**
   * As {@link #pack}, but whether or not they shrink. The packed pieces of something longer can be
   * joined, and {@link #unpack} then takes them as one.
   *
   * @param isQuick takes less time, and gives a larger size
   */
  public @Nullable ByteBuffer packPiece(byte[] bytes, int from, int length, boolean isQuick) {
    return checked(
        compress(isQuick ? QUICK_LEVEL : LEVEL, bytes, from, length), bytes, from, length);
  }

  /** A smaller gain is not worth unpacking at every read. */
  public static int mostWorthStoring(int length) {
    return length - length / LEAST_GAIN;
  }

  private int compress(int level, byte[] bytes, int from, int length) {
    assert length <= MAX_BYTES;
    packer.setLevel(level);
    if (unpacked.length < length) {
      unpacked = new byte[length];
      packed = new byte[(int) Zstd.compressBound(length)];
    }
    return length == 0
        ? 0
        : packer.compressByteArray(packed, 0, packed.length, bytes, from, length);
  }

  private @Nullable ByteBuffer checked(int packedBytes, byte[] bytes, int from, int length) {
    return unpack(packed, 0, packedBytes, unpacked, 0, length)
            && Arrays.equals(unpacked, 0, length, bytes, from, from + length)
        ? ByteBuffer.wrap(packed, 0, packedBytes)
        : null;
  }

  /**
   * False unless the input unpacks to exactly {@code length} bytes. It takes no memory, whatever
   * the input says. The magic number keeps the formats from before version 1.0 away from the
   * library.
   */
  public boolean unpack(byte[] input, int from, int packedBytes, byte[] into, int at, int length) {
    try {
      return packedBytes >= Integer.BYTES
          && ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN).getInt(from) == MAGIC
          && unpacker.decompressByteArray(into, at, length, input, from, packedBytes) == length;
    } catch (ZstdException _) {
      return false;
    }
  }

  @Override
  public void close() {
    packer.close();
    unpacker.close();
  }
}
