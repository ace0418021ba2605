package dev.keelson.partition.archive;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The record in a {@link Chain.Copy}: a list of payloads. In a packed copy that list is empty, and
 * field 1 has the plain record in blocks. Only a job for the bucket may call.
 */
final class CopyFormat {
  /** While a copy is made: its payloads, its blocks, and two encoders that may be half empty. */
  static final long HEAP_PER_BYTE = 6;

  private static final int BLOCK_BYTES = 256 << 10;

  /** More than any copy has: see {@code ArchiveSettings.copyBytes}. */
  private static final int MAX_BYTES = 64 << 20;

  private record Block(int bytes, ByteBuffer stored) {}

  private CopyFormat() {}

  static Encoder encode(List<ByteBuffer> payloads) {
    var plain = new Encoder();
    plain.list(payloads, plain::bytes).end();

    ByteBuffer record = plain.written();
    var blocks = new ArrayList<Block>();
    try (var packer = new ObjectPacker()) {
      for (int at = 0; at < record.limit(); at += BLOCK_BYTES) {
        byte[] content =
            ObjectPacker.arrayOf(record.slice(at, Math.min(BLOCK_BYTES, record.limit() - at)));
        blocks.add(new Block(content.length, ByteBuffer.wrap(packer.pack(content))));
      }
    }
    var out = new Encoder();
    return out.list(List.<ByteBuffer>of(), out::bytes)
        .tagged(1, blocks, null, all -> out.list(all, b -> out.number(b.bytes).bytes(b.stored)))
        .end();
  }

  static List<ByteBuffer> decode(Decoder in) {
    List<ByteBuffer> payloads = in.list(in::bytes);
    List<Block> blocks = in.tagged(1, () -> in.list(() -> new Block(in.integer(), in.bytes())));
    in.end();
    if (blocks == null) {
      return payloads;
    }
    var plain = new Decoder(unpack(blocks));
    return plain.end(plain.list(plain::bytes));
  }

  private static ByteBuffer unpack(List<Block> blocks) {
    long bytes = blocks.stream().mapToLong(block -> Integer.toUnsignedLong(block.bytes)).sum();
    if (bytes > MAX_BYTES) {
      throw new IllegalArgumentException("it claims to have " + bytes + " bytes");
    }
    var record = ByteBuffer.allocate((int) bytes);
    try (var packer = new ObjectPacker()) {
      for (Block block : blocks) {
        byte[] content = packer.unpack(ObjectPacker.arrayOf(block.stored), block.bytes);
        if (content == null) {
          throw new IllegalArgumentException("a block cannot be unpacked");
        }
        record.put(content);
      }
    }
    return record.flip();
  }
}
