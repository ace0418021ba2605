package dev.keelson.http.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses one connection's input on demand. A parsed request can take thirty times its size, so
 * input stays as bytes until the connection asks for the next part. That is why Netty's decoder is
 * not in the channel's pipeline, where it would parse all input as it arrives.
 */
final class RequestParser {
  /** The limit on a request's headers, trailers and query parameters together. */
  static final int MAX_FIELDS = 100;

  /** The longest token fits as a Basic password, which Base64 makes a third longer. */
  private static final int MAX_HEADER_BYTES = 11 << 10;

  /** The memory of the objects that hold one parsed field, apart from its text. */
  private static final int FIELD_BYTES = 160;

  /** Netty's limits on the first line, the headers and the trailers add up to this. */
  private static final int MAX_TEXT_BYTES = (4 << 10) + 2 * MAX_HEADER_BYTES;

  /** An ordinary request is part of a connection's fixed cost, so it needs no accounting. */
  private static final int PREPAID_BYTES = 2 << 10;

  /** The decoder keeps a buffer as long as the longest line that it has seen. */
  private static final int MAX_KEPT_LINE_BYTES = 512;

  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final List<Object> parts = new ArrayList<>(2);
  private Decoder decoder = new Decoder();
  private ByteBuf unread = Unpooled.EMPTY_BUFFER;
  private boolean isUncopied;

  // The size of the current request.
  private long textBytes;
  private int fields;

  /** Takes {@code arrived} over. It is copied, at the latest by {@link #compact}, and released. */
  void add(ByteBuf arrived, boolean isOfBody) {
    if (isOfBody && !unread.isReadable()) {
      unread.release();
      unread = arrived;
      isUncopied = true;
      return;
    }
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(arrived));
    unread = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(HEAP, unread, copy);
    arrived.release();
  }

  boolean hasInput() {
    return unread.isReadable() || !parts.isEmpty();
  }

  /** A head or a piece of a body, for the caller to release. Null if more input is needed. */
  @Nullable HttpObject next() {
    while (parts.isEmpty() && unread.isReadable()) {
      int beforeBytes = unread.readableBytes();
      decoder.decodeOnce();
      int usedBytes = beforeBytes - unread.readableBytes();
      if (usedBytes == 0) {
        break;
      }
      textBytes += usedBytes;
      if (!parts.isEmpty() && parts.getFirst() instanceof HttpContent piece) {
        textBytes -= piece.content().readableBytes();
      }
    }
    return parts.isEmpty() ? null : (HttpObject) parts.removeFirst();
  }

  /** Says that a request has been read to its end and answered, and that nothing keeps its head. */
  void endRequest() {
    if (textBytes > MAX_KEPT_LINE_BYTES) {
      decoder = new Decoder();
    }
    textBytes = 0;
    fields = 0;
  }

  /**
   * Shrinks the input buffer to what is unread, and returns the bytes of memory that the parser
   * holds.
   */
  long compact() {
    if (!unread.isReadable()) {
      unread.release();
      unread = Unpooled.EMPTY_BUFFER;
    } else if (isUncopied || unread.capacity() > 2 * unread.readableBytes()) {
      ByteBuf exact = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(unread));
      unread.release();
      unread = exact;
    }
    isUncopied = false;
    // The text is in the decoder's buffer, and again in strings.
    long parsedBytes = 2 * Math.min(textBytes, MAX_TEXT_BYTES) + (long) FIELD_BYTES * fields;
    return unread.capacity() + Math.max(0, parsedBytes - PREPAID_BYTES);
  }

  /** Drops all input, and any request that is partly parsed. */
  void discard() {
    parts.forEach(ReferenceCountUtil::release);
    parts.clear();
    unread.skipBytes(unread.readableBytes());
    endRequest();
    compact();
  }

  private void countField() {
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("more than " + MAX_FIELDS + " fields");
    }
  }

  /**
   * Netty's decoder, counting fields. If an overridden method throws, Netty emits a part whose
   * decoding has failed.
   */
  private final class Decoder extends HttpRequestDecoder {
    Decoder() {
      super(
          new HttpDecoderConfig()
              .setMaxHeaderSize(MAX_HEADER_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE));
    }

    void decodeOnce() {
      try {
        decode(null, unread, parts); // It makes no use of a pipeline.
      } catch (Exception e) {
        throw new DecoderException(e);
      }
    }

    @Override
    protected HttpMessage createMessage(String[] firstLine) throws Exception {
      String address = firstLine[1];
      for (int i = 0; i < address.length(); i++) {
        fields += address.charAt(i) == '&' || address.charAt(i) == ';' ? 1 : 0;
      }
      if (fields > MAX_FIELDS) {
        throw new TooLongHttpLineException("more than " + MAX_FIELDS + " parameters");
      }
      return super.createMessage(firstLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
      countField();
      return super.splitHeaderName(line, start, length);
    }
  }
}
