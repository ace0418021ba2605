package dev.keelson.record.decode;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** Unpacks the body of a compressed batch, a piece at a time, and without recursion. */
abstract sealed class Unpacker permits GzipMembers, Lz4Blocks, SnappyBlocks, ZstdFrames {
  /** Input can be costly though it unpacks to nothing, as a run of empty blocks does. */
  private static final int WORK_PER_PACKED_BYTE = 8;

  private static final int MIN_PIECE_BYTES = 1 << 10;
  private static final int MAX_PIECE_BYTES = 16 << 10;

  /** A longer block is unpacked in native memory, since no budget of the heap has room for it. */
  private static final int MAX_HEAP_BLOCK_BYTES = 256 << 10;

  /** What is left of the body. */
  final ByteBuffer in;

  /** The array behind {@link #in}. {@link #take} gives places in it. */
  final byte[] input;

  final DecodeLimits limits;
  private byte[] heapScratch = new byte[0];
  private @Nullable Arena nativeScratch;

  @SuppressWarnings("ByteBufferBackingArray") // take() adds the array's offset.
  Unpacker(ByteBuffer in, DecodeLimits limits) {
    this.in = in;
    this.input = in.array();
    this.limits = limits;
  }

  /** Null if the body is not compressed. */
  static @Nullable Unpacker of(CompressionType codec, ByteBuffer body, DecodeLimits limits)
      throws IOException {
    return switch (codec) {
      case NONE -> null;
      case GZIP -> new GzipMembers(onHeap(body, limits), limits);
      case SNAPPY -> new SnappyBlocks(onHeap(body, limits), limits);
      case LZ4 -> new Lz4Blocks(onHeap(body, limits), limits);
      case ZSTD -> new ZstdFrames(onHeap(body, limits), limits);
    };
  }

  private static ByteBuffer onHeap(ByteBuffer body, DecodeLimits limits) throws IOException {
    limits.chargeAtLeast((long) WORK_PER_PACKED_BYTE * body.remaining());
    return body.hasArray() ? body : ByteBuffer.allocate(body.remaining()).put(body).flip();
  }

  /**
   * The next piece, which may be empty and is valid until the next call, or null at the end. A call
   * that does not throw has consumed input or produced output.
   */
  abstract @Nullable ByteBuffer next() throws IOException;

  /** Frees native memory. */
  void close() {
    freeScratch();
  }

  /** Room for exactly that many bytes, in place of the last piece. */
  final ByteBuffer scratch(int bytes) throws IOException {
    limits.charge(bytes);
    freeScratch();
    if (bytes > MAX_HEAP_BLOCK_BYTES) {
      nativeScratch = Arena.ofConfined();
      return nativeScratch.allocate(bytes).asByteBuffer();
    }
    if (heapScratch.length < bytes) {
      heapScratch = new byte[bytes];
    }
    return ByteBuffer.wrap(heapScratch, 0, bytes);
  }

  /** The scratch of a codec that can stop anywhere in its output. It is on the heap. */
  final ByteBuffer streamScratch() throws IOException {
    return scratch(Math.clamp(4L * in.limit(), MIN_PIECE_BYTES, MAX_PIECE_BYTES));
  }

  private void freeScratch() {
    if (nativeScratch != null) {
      nativeScratch.close();
      nativeScratch = null;
    }
  }

  /** Moves past so many bytes of input, and returns where they begin in its array. */
  final int take(int bytes) throws IOException {
    if (bytes < 0 || bytes > in.remaining()) {
      throw new IOException("the compressed records are cut short");
    }
    int from = in.arrayOffset() + in.position();
    in.position(in.position() + bytes);
    return from;
  }

  /** Reads an unsigned number, lowest byte first. */
  final long takeNumber(int bytes) throws IOException {
    int from = take(bytes);
    long number = 0;
    for (int i = 0; i < bytes; i++) {
      number |= Byte.toUnsignedLong(input[from + i]) << (Byte.SIZE * i);
    }
    return number;
  }

  /** Call this at the end of a frame. Consumers differ in what they make of any more. */
  final boolean hasMoreFrames() throws IOException {
    if (in.hasRemaining()) {
      limits.refuseInPublish("there is more after the codec's first frame");
    }
    return in.hasRemaining();
  }
}
