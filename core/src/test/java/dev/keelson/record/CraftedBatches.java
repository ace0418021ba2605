package dev.keelson.record;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Batches that Java's client would not send. Each has the same two records, "a" and then "b", under
 * one key, at the times 1000 and 1001.
 */
public final class CraftedBatches {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final byte[] PLAIN =
      Utils.toArray(RecordBatches.build(keyed(1_000, "a"), keyed(1_001, "b")));

  private CraftedBatches() {}

  /** The two records, without a batch's header. */
  public static byte[] records() {
    return Arrays.copyOfRange(PLAIN, HEADER_BYTES, PLAIN.length);
  }

  /** The JDK's reader calls itself once for each empty member. */
  public static ByteBuffer afterEmptyGzipMembers(int members) {
    var parts = Collections.nCopies(members, packed(CompressionType.GZIP, new byte[0]));
    return of(
        CompressionType.GZIP,
        joined(parts.toArray(byte[][]::new)),
        packed(CompressionType.GZIP, records()));
  }

  /** Version 0.2.0 stored these, though each has more than one frame of its codec. */
  public static List<ByteBuffer> withSeveralFrames() {
    byte[] junk = "junk".getBytes(UTF_8);
    byte[] head = Arrays.copyOf(records(), 5);
    byte[] tail = Arrays.copyOfRange(records(), 5, records().length);
    byte[] skippable = hex("502a4d18020000000000");
    var gzip = CompressionType.GZIP;
    var zstd = CompressionType.ZSTD;
    return List.of(
        afterEmptyGzipMembers(2),
        of(gzip, packed(gzip, head), packed(gzip, tail)),
        of(gzip, packed(gzip, records()), junk),
        of(CompressionType.LZ4, packed(CompressionType.LZ4, records()), junk),
        of(zstd, packed(zstd, head), packed(zstd, new byte[0]), packed(zstd, tail)),
        of(zstd, skippable, packed(zstd, records()), skippable));
  }

  /** These are valid, and use the parts of each codec's framing that Java's client does not. */
  public static List<ByteBuffer> ofOtherClients() {
    return List.of(
        withLargeLz4Blocks(),
        of(CompressionType.LZ4, lz4WithSizeAndChecksums()),
        of(CompressionType.GZIP, gzipWithEveryField()),
        of(
            CompressionType.SNAPPY,
            new byte[] {(byte) records().length, (byte) ((records().length - 1) << 2)},
            records()),
        of(CompressionType.ZSTD, Zstd.compress(records(), 22)));
  }

  private static byte[] lz4WithSizeAndChecksums() {
    var sink = new ByteArrayOutputStream();
    try (var out =
        new LZ4FrameOutputStream(
            sink,
            LZ4FrameOutputStream.BLOCKSIZE.SIZE_256KB,
            records().length,
            Bits.BLOCK_INDEPENDENCE,
            Bits.BLOCK_CHECKSUM,
            Bits.CONTENT_SIZE,
            Bits.CONTENT_CHECKSUM)) {
      out.write(records());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sink.toByteArray();
  }

  /** The header has an extra field, a name, a comment and a checksum. */
  private static byte[] gzipWithEveryField() {
    byte[] header = hex("1f8b081e0000000000ff" + "02000000" + "6e00" + "6300");
    var crc = new CRC32();
    crc.update(header);
    byte[] usual = packed(CompressionType.GZIP, records());
    var checksum = new byte[] {(byte) crc.getValue(), (byte) (crc.getValue() >> 8)};
    return joined(header, checksum, Arrays.copyOfRange(usual, 10, usual.length));
  }

  /** Valid gzip of 27 KB, nearly all of which is blocks that have a Huffman code and no content. */
  public static ByteBuffer withEmptyDeflateBlocks() {
    byte[] usual = packed(CompressionType.GZIP, records());
    String fourBlocks =
        "04c081000000000090ff6b100007020000000040feaf41001c080000000000f9bf060170200000000000e4ff1a";
    return of(
        CompressionType.GZIP,
        Arrays.copyOf(usual, 10),
        hex(fourBlocks.repeat(600)),
        Arrays.copyOfRange(usual, 10, usual.length));
  }

  /** The frame says that its blocks may have 4 MiB, as those of some clients in Go do. */
  private static ByteBuffer withLargeLz4Blocks() {
    byte[] records = records();
    var literals = new byte[] {(byte) 0xf0, (byte) (records.length - 15)};
    byte[] length = ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(2 + records.length).array();
    return of(CompressionType.LZ4, hex("04224d18607073"), length, literals, records, new byte[4]);
  }

  /** The first record's length is written in two bytes instead of one, and is one too many. */
  public static ByteBuffer withPaddedWrongLength() {
    byte[] records = records();
    var length = new byte[] {(byte) (0x80 | (records[0] + 2)), 0};
    return of(CompressionType.NONE, length, Arrays.copyOfRange(records, 1, records.length));
  }

  /** A batch with a valid header for the two records, whatever its body is. */
  public static ByteBuffer of(CompressionType codec, byte[]... body) {
    ByteBuffer batch = ByteBuffer.wrap(joined(Arrays.copyOf(PLAIN, HEADER_BYTES), joined(body)));
    return resealed(batch.putShort(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES, codec.id));
  }

  /** Makes the length and the checksum match again, after a batch has been tampered with. */
  public static ByteBuffer resealed(ByteBuffer batch) {
    int from = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    var crc = new CRC32C();
    crc.update(batch.slice(from, batch.limit() - from));
    return batch
        .putInt(8, batch.limit() - 12)
        .putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());
  }

  /** As Kafka's Java client compresses. */
  public static byte[] packed(CompressionType codec, byte[] bytes) {
    var sink = new ByteBufferOutputStream(64);
    try (OutputStream out =
        Compression.of(codec).build().wrapForOutput(sink, RecordBatch.MAGIC_VALUE_V2)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Utils.toArray(sink.buffer().flip());
  }

  public static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  private static byte[] joined(byte[]... parts) {
    var all = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(all::writeBytes);
    return all.toByteArray();
  }

  private static SimpleRecord keyed(long timeMillis, String value) {
    return new SimpleRecord(timeMillis, "k".getBytes(UTF_8), value.getBytes(UTF_8));
  }

  /**
   * Two records in under 8 MiB of LZ4, the second of 10 MB. Its value is all matches of four bytes,
   * which quick compressors do not look for.
   */
  public static ByteBuffer ofShortestMatches() {
    int blocks = 3;
    int literalBytes = 60_000;
    int matches = 850_000;
    int valueBytes = blocks * (literalBytes + 4 * matches + 12);
    var first = new SimpleRecord(1, "a".getBytes(UTF_8), new byte[0]);
    var second = new SimpleRecord(1, "b".getBytes(UTF_8), new byte[valueBytes]);
    ByteBuffer plain = MemoryRecords.withRecords(Compression.NONE, first, second).buffer();
    int headBytes = plain.remaining() - HEADER_BYTES - valueBytes - 1;
    var random = new Random(1);
    var frame = ByteBuffer.allocate(8 << 20).order(LITTLE_ENDIAN).put(hex("04224d18607073"));
    frame.putInt(headBytes | Integer.MIN_VALUE).put(plain.slice(HEADER_BYTES, headBytes));
    for (int block = 0; block < blocks; block++) {
      int lengthAt = frame.position();
      frame.putInt(0).put((byte) 0xf0);
      IntStream.range(0, (literalBytes - 15) / 255).forEach(_ -> frame.put((byte) 255));
      frame.put((byte) ((literalBytes - 15) % 255));
      random.ints(literalBytes).forEach(each -> frame.put((byte) each));
      // Each match is followed by the next one's token, and the last by that of the closing
      // literals.
      random
          .ints(matches, 4, literalBytes)
          .forEach(back -> frame.putShort((short) back).put((byte) 0));
      frame.put(frame.position() - 1, (byte) 0xc0).put(new byte[12]);
      frame.putInt(lengthAt, frame.position() - lengthAt - Integer.BYTES);
    }
    frame.putInt(1 | Integer.MIN_VALUE).put((byte) 0).putInt(0);
    return of(CompressionType.LZ4, Arrays.copyOf(frame.array(), frame.position()));
  }
}
