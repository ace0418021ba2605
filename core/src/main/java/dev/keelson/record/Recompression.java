package dev.keelson.record;

import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.jspecify.annotations.Nullable;

/**
 * A batch in the codec that its topic asks for, or the reason why it cannot be. The records are
 * streamed from one codec into the other unchanged, so memory is needed only for the result.
 *
 * @param scan what was found in the records. If they are unsound, {@code batch} is the original.
 */
public record Recompression(ByteBuffer batch, RecordScan.Result scan) {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int ATTRIBUTES_OFFSET = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final int CODEC_MASK = 0x07;

  /**
   * Checks a batch whose header is valid, and converts it if there is a codec. Never convert on a
   * loop.
   */
  public static Recompression of(
      ByteBuffer batch, RecordRules.@Nullable Codec codec, int maxBytes) {
    RecordScan.Result scan = RecordScan.of(batch);
    if (codec == null || scan instanceof RecordScan.Unsound) {
      return new Recompression(batch, scan);
    }
    ByteBuffer converted = convert(batch, codec, maxBytes);
    if (converted.remaining() <= maxBytes) {
      return new Recompression(converted, scan);
    }
    String reason =
        "In the topic's compression.type, the batch is longer than its max.message.bytes, which is %d."
            .formatted(maxBytes);
    return new Recompression(
        batch, new RecordScan.Unsound(new Refusal(Errors.MESSAGE_TOO_LARGE, reason)));
  }

  /** Stops soon after the result has grown beyond {@code maxBytes}. */
  private static ByteBuffer convert(ByteBuffer batch, RecordRules.Codec codec, int maxBytes) {
    var sink = new ByteBufferOutputStream(batch.remaining());
    sink.write(batch.slice(batch.position(), HEADER_BYTES));
    try (var records = RecordReader.ofStored(batch);
        OutputStream out = codec.compressInto(sink)) {
      RecordReader.Sink whileItFits =
          (bytes, from, length) -> out.write(bytes, from, sink.position() <= maxBytes ? length : 0);
      while (sink.position() <= maxBytes && records.copyNext(whileItFits)) {}
    } catch (IOException e) {
      throw new UncheckedIOException("records that have been scanned can be read again", e);
    }
    ByteBuffer converted = sink.buffer().flip();
    int attributes = (converted.getShort(ATTRIBUTES_OFFSET) & ~CODEC_MASK) | codec.type().id;
    converted.putShort(ATTRIBUTES_OFFSET, (short) attributes);
    converted.putInt(Records.SIZE_OFFSET, converted.limit() - Records.LOG_OVERHEAD);
    long checksum =
        Crc32C.compute(converted, ATTRIBUTES_OFFSET, converted.limit() - ATTRIBUTES_OFFSET);
    return converted.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum);
  }
}
