package dev.keelson.kafka.network;

import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Kafka's framing: a length, a header and a message. */
public final class Frames {
  static final int LENGTH_BYTES = 4;

  /** The length, API key and version, which are enough to judge a request by. */
  static final int PREFIX_BYTES = LENGTH_BYTES + 4;

  private Frames() {}

  /**
   * {@code allocator} is given the room that the frame needs, and may throw if there is no room for
   * it.
   */
  static ByteBuf encode(
      IntFunction<ByteBuf> allocator, int correlationId, ApiMessage response, short version) {

    short headerVersion = ApiKeys.forId(response.apiKey()).responseHeaderVersion(version);
    var header = new ResponseHeaderData().setCorrelationId(correlationId);
    var sizes = new ObjectSerializationCache();
    int length = header.size(sizes, headerVersion) + response.size(sizes, version);
    int frameBytes = LENGTH_BYTES + length;
    ByteBuf frame = allocator.apply(frameBytes);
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
}
