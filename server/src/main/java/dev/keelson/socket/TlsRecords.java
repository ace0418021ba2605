package dev.keelson.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * A connection's TLS once its handshake is over. It takes the place of Netty's {@link SslHandler},
 * which only the control loop may use. Whichever loop is reading decrypts, and whichever is writing
 * encrypts. It is in the pipeline only for the input that the old handler still held.
 */
public final class TlsRecords extends ChannelInboundHandlerAdapter {
  /** An {@link SslHandler} that charges its connection for the memory that it holds. */
  public interface Metered {
    /** Stops charging, and returns a meter of held bytes that a shard may use. */
    LongConsumer handOverMeter();
  }

  /**
   * How much may arrive with no data in it, while nothing is sent. An honest sender has only key
   * updates to send so, gigabytes apart. The engine queues an answer to each until the next write.
   */
  static final int MAX_CONTROL_BYTES = 2 << 10;

  private static final int MIN_CONTROL_RECORD_BYTES = 64;

  /** What the engine holds for each byte of such records, as an estimate. */
  private static final int CONTROL_EXPANSION = 8;

  /**
   * A record costs about the same however little is in it. So once one read has had more than this
   * many, which hold less than {@link #TINY_DATA_BYTES} on average, the connection is read in
   * pieces of {@link #TINY_READ_BYTES}. Other sockets are served between the pieces.
   */
  private static final int MAX_TINY_RECORDS = 256;

  private static final int TINY_DATA_BYTES = 32;
  static final int TINY_READ_BYTES = 8 << 10;

  private static final int HEADER_BYTES = 5;
  private static final int LENGTH_OFFSET = 3;

  /** RFC 5246, section 6.2.3. TLS 1.3 allows less. */
  private static final int MAX_RECORD_BYTES = HEADER_BYTES + (16 << 10) + 2_048;

  /** Enough for what each record adds, in all the suites that are enabled. */
  private static final int OVERHEAD_BYTES = 40;

  private static final int USUAL_RECORD_BYTES = 16_000;
  private static final byte[] NO_BYTES = {};

  /** The engine works in place in a record, and its ciphers are quick only on arrays. */
  private static final ThreadLocal<ByteBuffer> RECORD =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(MAX_RECORD_BYTES));

  private final Channel channel;
  private final SSLEngine engine;
  private final LongConsumer meter;

  /** The start of a record, which the last read ended in. */
  private byte[] partial = NO_BYTES;

  private int controlBytes;
  private boolean lastRecordHadData;

  /** Whether anything has been sent since the last record with no data. */
  private volatile boolean hasSent;

  private boolean inputEnded;
  private boolean sendsTinyRecords;

  private TlsRecords(Channel channel, SSLEngine engine, LongConsumer meter) {
    this.channel = channel;
    this.engine = engine;
    this.meter = meter;
  }

  static boolean canReplace(SslHandler handler) {
    SSLEngine engine = handler.engine();
    return handler.handshakeFuture().isSuccess()
        && engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING
        && !engine.isInboundDone()
        && !engine.isOutboundDone();
  }

  /**
   * All that was written must have been flushed, and the call must not come from within a read. As
   * the old handler goes, Netty passes on the part of a record that it holds.
   */
  static TlsRecords replace(Channel channel, SslHandler handler) {
    LongConsumer meter = handler instanceof Metered metered ? metered.handOverMeter() : _ -> {};
    var records = new TlsRecords(channel, handler.engine(), meter);
    channel.pipeline().replace(handler, null, records);
    return records;
  }

  /** Writes what is left of earlier reads into a buffer, for new bytes to follow. */
  void putPartial(ByteBuf into) {
    into.writeBytes(partial);
  }

  int maxReadBytes() {
    return sendsTinyRecords ? TINY_READ_BYTES : Integer.MAX_VALUE;
  }

  boolean hasInputEnded() {
    return inputEnded;
  }

  /**
   * Replaces the records, which begin with {@link #putPartial}, by their data. Even if this throws,
   * the buffer then holds nothing but data that was authenticated.
   */
  void decrypt(ByteBuf bytes) throws SSLException {
    int end = bytes.writerIndex();
    // Data is shorter than its record, so it never overwrites a record that is still to come.
    ByteBuffer data = bytes.nioBuffer(0, end).slice();
    int at = 0;
    int records = 0;
    try {
      while (!inputEnded && end - at >= HEADER_BYTES) {
        int recordBytes = HEADER_BYTES + bytes.getUnsignedShort(at + LENGTH_OFFSET);
        if (recordBytes > MAX_RECORD_BYTES) {
          throw new SSLException("a record of " + recordBytes + " bytes");
        } else if (recordBytes > end - at) {
          break;
        }
        ByteBuffer record = RECORD.get().clear().limit(recordBytes);
        bytes.getBytes(at, record.array(), record.arrayOffset(), recordBytes);
        unwrap(record, data);
        at += recordBytes;
        sendsTinyRecords |=
            ++records > MAX_TINY_RECORDS && data.position() < records * TINY_DATA_BYTES;
      }
    } catch (SSLException | RuntimeException e) {
      inputEnded = true;
      throw e instanceof SSLException failure ? failure : new SSLException(e);
    } finally {
      partial = inputEnded || at == end ? NO_BYTES : ByteBufUtil.getBytes(bytes, at, end - at);
      bytes.writerIndex(data.position());
      reportHeldBytes();
    }
  }

  private void unwrap(ByteBuffer record, ByteBuffer data) throws SSLException {
    SSLEngineResult result = engine.unwrap(record, data);
    // The engine takes data only between handshake messages, so then it keeps no part of one.
    if (controlBytes > 0 && lastRecordHadData && hasSent) {
      controlBytes = 0;
    }
    lastRecordHadData = result.bytesProduced() > 0;
    if (!lastRecordHadData) {
      hasSent = false;
      controlBytes += Math.max(result.bytesConsumed(), MIN_CONTROL_RECORD_BYTES);
    }
    if (result.getStatus() == Status.CLOSED) {
      inputEnded = true;
    } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
      throw new SSLException("renegotiation is not supported");
    } else if (result.getStatus() != Status.OK || record.hasRemaining()) {
      throw new SSLException("a record was not taken: " + result.getStatus());
    } else if (controlBytes > MAX_CONTROL_BYTES) {
      throw new SSLException("too many records with no data");
    }
  }

  private void reportHeldBytes() {
    meter.accept(partial.length + (long) CONTROL_EXPANSION * controlBytes);
  }

  /** Takes {@code data}, and returns the records for it, which must be sent next. */
  ByteBuf encrypt(ByteBuf data) throws SSLException {
    int bytes = data.readableBytes();
    ByteBuf records =
        channel.alloc().ioBuffer(bytes + OVERHEAD_BYTES * (1 + bytes / USUAL_RECORD_BYTES));
    try {
      encrypt(bytes, data.nioBuffers(), records);
      return records;
    } catch (SSLException e) {
      records.release();
      throw e;
    } finally {
      data.release();
    }
  }

  /** As {@link #encrypt(ByteBuf)}, but the buffers stay the caller's. */
  void encrypt(int length, ByteBuffer[] parts, ByteBuf records) throws SSLException {
    for (int leftBytes = length; leftBytes > 0; ) {
      ByteBuffer record = RECORD.get().clear();
      SSLEngineResult result = engine.wrap(parts, record);
      if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("no record was made: " + result.getStatus());
      }
      records.writeBytes(record.array(), record.arrayOffset(), result.bytesProduced());
      leftBytes -= result.bytesConsumed();
    }
    if (!hasSent) {
      hasSent = true;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    var arrived = (ByteBuf) message;
    ByteBuf bytes = context.alloc().ioBuffer(partial.length + arrived.readableBytes());
    putPartial(bytes);
    bytes.writeBytes(arrived);
    arrived.release();
    try {
      decrypt(bytes);
    } finally {
      context.fireChannelRead(bytes);
    }
    if (inputEnded) {
      channel.close();
    }
  }

  /** The records that end the session. */
  ByteBuf closeNotify() throws SSLException {
    engine.closeOutbound();
    ByteBuffer records = RECORD.get().clear();
    while (engine.wrap(ByteBuffer.wrap(NO_BYTES), records).bytesProduced() > 0) {
      // An answer to a request for new keys may come first.
    }
    return channel.alloc().ioBuffer(records.position()).writeBytes(records.flip());
  }
}
