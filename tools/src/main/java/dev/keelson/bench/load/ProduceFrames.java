package dev.keelson.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.bench.job.ClientSettings;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Writes a Produce request of one message, and reads the usual answer to it, without the objects
 * that Kafka's message classes would make. The bytes are the same as theirs.
 */
final class ProduceFrames {
  /** What {@link #savedOffset} returns for an answer that needs a full parser. */
  static final long UNUSUAL = -1;

  private static final byte[] CLIENT_ID = ClientSettings.CLIENT_ID.getBytes(UTF_8);
  private static final int MAX_OVERHEAD_BYTES = 512;
  private static final short FIRST_FLEXIBLE_VERSION = 9;
  private static final short ACKS_ALL = -1;
  private static final byte NO_TAGS = 0;
  private static final byte COMPACT_NULL = 0;
  private static final byte COMPACT_ONE = 2;

  private static final int BATCH_HEADER_BYTES = 61;
  private static final int BATCH_LENGTH_END = 12;
  private static final byte BATCH_MAGIC = 2;

  /** Attributes, the deltas of time and offset, a null key and no headers take a byte each. */
  private static final int RECORD_FIXED_BYTES = 5;

  // In an answer, counted from the end of the topic's name.
  private static final int ERROR_CODE_AT = 5;
  private static final int BASE_OFFSET_AT = 7;
  private static final int USUAL_BYTES_AFTER_NAME = 40;

  private final ByteBuffer frame;
  private final int timeoutMillis;
  private final CRC32C checksum = new CRC32C();

  ProduceFrames(int maxMessageBytes, int timeoutMillis) {
    this.frame = ByteBuffer.allocateDirect(maxMessageBytes + MAX_OVERHEAD_BYTES);
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * A request to partition 0, with its length in front and with 0 as its correlation ID, in a
   * buffer that the next call reuses.
   */
  ByteBuffer request(
      short version,
      byte[] topic,
      long producerId,
      short producerEpoch,
      int sequence,
      long epochMillis,
      ByteBuffer message) {
    int valueBytes = message.remaining();
    int recordBytes = RECORD_FIXED_BYTES + ByteUtils.sizeOfVarint(valueBytes) + valueBytes;
    int batchBytes = BATCH_HEADER_BYTES + ByteUtils.sizeOfVarint(recordBytes) + recordBytes;
    frame.clear().position(Integer.BYTES);
    putUpToBatch(version, topic, batchBytes);

    frame.putLong(0).putInt(batchBytes - BATCH_LENGTH_END); // The base offset, and the length.
    frame.putInt(-1).put(BATCH_MAGIC).putInt(0); // No leader epoch, and room for the checksum.
    int checkedFrom = frame.position();
    frame.putShort((short) 0).putInt(0); // The attributes, and the delta of the last offset.
    frame.putLong(epochMillis).putLong(epochMillis);
    frame.putLong(producerId).putShort(producerEpoch).putInt(sequence).putInt(1);
    putRecord(recordBytes, message);
    checksum.reset();
    checksum.update(frame.flip().position(checkedFrom));
    frame.limit(frame.capacity()).putInt(checkedFrom - Integer.BYTES, (int) checksum.getValue());

    if (version >= FIRST_FLEXIBLE_VERSION) {
      frame.put(NO_TAGS).put(NO_TAGS).put(NO_TAGS); // Of the partition, the topic and the request.
    }
    return frame.putInt(0, frame.position() - Integer.BYTES).flip();
  }

  /** The header, a null transactional ID, the settings, and the one topic and partition. */
  private void putUpToBatch(short version, byte[] topic, int batchBytes) {
    frame.putShort(ApiKeys.PRODUCE.id).putShort(version).putInt(0);
    frame.putShort((short) CLIENT_ID.length).put(CLIENT_ID);
    if (version >= FIRST_FLEXIBLE_VERSION) {
      frame.put(NO_TAGS).put(COMPACT_NULL).putShort(ACKS_ALL).putInt(timeoutMillis);
      ByteUtils.writeUnsignedVarint(topic.length + 1, frame.put(COMPACT_ONE));
      frame.put(topic).put(COMPACT_ONE).putInt(0);
      ByteUtils.writeUnsignedVarint(batchBytes + 1, frame);
    } else {
      frame.putShort((short) -1).putShort(ACKS_ALL).putInt(timeoutMillis);
      frame.putInt(1).putShort((short) topic.length).put(topic);
      frame.putInt(1).putInt(0).putInt(batchBytes);
    }
  }

  private void putRecord(int recordBytes, ByteBuffer message) {
    ByteUtils.writeVarint(recordBytes, frame);
    frame.put((byte) 0).put((byte) 0).put((byte) 0); // The attributes, and the two deltas.
    ByteUtils.writeVarint(-1, frame); // A null key.
    ByteUtils.writeVarint(message.remaining(), frame);
    frame.put(message).put((byte) 0); // No headers.
  }

  /**
   * The offset in an answer that says only that the message was saved, or else {@link #UNUSUAL}.
   *
   * @param answer what follows the correlation ID
   */
  static long savedOffset(short version, int topicBytes, ByteBuf answer) {
    int start = answer.readerIndex();
    // The header's tags, the number of topics and the length of the name take a byte each.
    int nameEnd = start + 3 + topicBytes;
    boolean usual =
        version >= FIRST_FLEXIBLE_VERSION
            && answer.writerIndex() == nameEnd + USUAL_BYTES_AFTER_NAME
            && answer.getByte(start) == NO_TAGS
            && answer.getByte(start + 1) == COMPACT_ONE
            && answer.getByte(start + 2) == topicBytes + 1
            && answer.getByte(nameEnd) == COMPACT_ONE
            && answer.getShort(nameEnd + ERROR_CODE_AT) == 0;
    return usual ? answer.getLong(nameEnd + BASE_OFFSET_AT) : UNUSUAL;
  }
}
