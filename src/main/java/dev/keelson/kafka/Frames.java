package dev.keelson.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;

/** Kafka's framing: a length, a header and a message. */
final class Frames {
  static final int LENGTH_BYTES = 4;

  /** The length, API key and version, which are enough to judge a request by. */
  static final int PREFIX_BYTES = LENGTH_BYTES + 4;

  /** Twice the largest batch, so that one too large gets an error that says so. */
  static final int MAX_REQUEST_BYTES = 16 << 20;

  /** Enough to fetch from 16,000 topics at once. */
  private static final int MAX_FIELDS = 200_000;

  /** A produce request's topics go into a hash table, where equal names cost quadratic time. */
  private static final int MAX_PRODUCE_FIELDS = 20_000;

  /** Each group that a request names is a call to its coordinator, all made in one cycle. */
  private static final int MAX_GROUPS = 5_000;

  private Frames() {}

  /** Reads one request, of which it rations the fields: two bytes can decode to a whole object. */
  static Readable reader(ApiKeys api, ByteBuffer frame) {
    boolean namesGroups = api == ApiKeys.DESCRIBE_GROUPS || api == ApiKeys.DELETE_GROUPS;
    return new RationedReader(
        frame, api == ApiKeys.PRODUCE ? MAX_PRODUCE_FIELDS : namesGroups ? MAX_GROUPS : MAX_FIELDS);
  }

  static ByteBuf encode(
      ByteBufAllocator allocator, int correlationId, ApiMessage response, short version) {
    short headerVersion = ApiKeys.forId(response.apiKey()).responseHeaderVersion(version);
    var header = new ResponseHeaderData().setCorrelationId(correlationId);
    var sizes = new ObjectSerializationCache();
    int length = header.size(sizes, headerVersion) + response.size(sizes, version);
    int frameBytes = LENGTH_BYTES + length;
    ByteBuf frame = allocator.ioBuffer(frameBytes);
    try {
      var out = new ByteBufferAccessor(frame.internalNioBuffer(0, frameBytes));
      out.writeInt(length);
      header.write(out, sizes, headerVersion);
      response.write(out, sizes, version);
      return frame.writerIndex(frameBytes);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }

  private static final class RationedReader extends ByteBufferAccessor {
    private int fieldsLeft;

    RationedReader(ByteBuffer frame, int maxFields) {
      super(frame);
      fieldsLeft = maxFields;
    }

    private void spend() {
      if (--fieldsLeft < 0) {
        throw new IllegalArgumentException("the request has too many fields; split it");
      }
    }

    @Override
    public byte readByte() {
      spend();
      return super.readByte();
    }

    @Override
    public short readShort() {
      spend();
      return super.readShort();
    }

    @Override
    public int readInt() {
      spend();
      return super.readInt();
    }

    @Override
    public long readLong() {
      spend();
      return super.readLong();
    }

    @Override
    public int readUnsignedVarint() {
      spend();
      return super.readUnsignedVarint();
    }
  }
}
