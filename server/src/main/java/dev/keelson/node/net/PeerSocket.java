package dev.keelson.node.net;

import dev.keelson.loop.Lane;
import dev.keelson.peer.Network;
import dev.keelson.socket.DirectSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection between nodes. A frame is a 32-bit length and that many bytes.
 *
 * <p>Once it has moved to a lane, that lane reads and writes the socket itself if it can. Netty, in
 * serial code, is left with what the socket has no room for.
 */
final class PeerSocket extends ChannelInboundHandlerAdapter implements Network.Connection {
  /** The limit on a caller's frames, until the layer above has found that it is a node. */
  static final int MAX_HANDSHAKE_BYTES = 16 << 10;

  /**
   * The other end of an accepted connection, until it is trusted. {@code onHandshakeFrame} runs
   * after each of its frames.
   */
  record Caller(ConnectionBudget.Account account, LongConsumer meter, Runnable onHandshakeFrame) {
    Caller(ConnectionBudget.Account account, Runnable onHandshakeFrame) {
      this(account, account.newMeter(), onHandshakeFrame);
    }
  }

  /**
   * A longer frame is sent in pieces, which come from the pool. One buffer of megabytes would be
   * allocated and zeroed for each frame, while the link's other messages wait.
   */
  private static final int PIECE_BYTES = 512 << 10;

  private static final int MIN_READ_BYTES = DirectSocket.MIN_BUFFER_BYTES;
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(PeerSocket.class);

  private final EventLoop loop;
  private final Channel channel;
  private final RareWarning tlsWarning;
  private final ArrayDeque<ByteBuf> untilConnected = new ArrayDeque<>(2);
  private Network.@Nullable Handler handler;
  private @Nullable Caller untrusted;
  private boolean closed;
  private boolean broken;
  private long arrivedBytes;
  private @Nullable Lane lane;
  private @Nullable DirectSocket socket;
  private int readBytes = MIN_READ_BYTES;
  private final AtomicLong lentBytes = new AtomicLong();

  /**
   * Frames that were left to Netty, and that it has not written yet. Later ones must follow them.
   */
  private int channelWrites;

  /** The start of a frame, with its length, that the last read ended in. */
  private ByteBuf partial = Unpooled.EMPTY_BUFFER;

  /** {@code caller} is null for a connection that this node opened. */
  PeerSocket(EventLoop loop, Channel channel, RareWarning tlsWarning, @Nullable Caller caller) {
    this.tlsWarning = tlsWarning;
    this.loop = loop;
    this.channel = channel;
    this.untrusted = caller;
  }

  void attach(Network.Handler handler) {
    this.handler = handler;
    // A frame that spans two reads is copied, so large reads mean few copies.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2 << 10, MAX_READ_BYTES));
    // This goes through the executor because a send can fail, and close the channel, at once.
    channel.closeFuture().addListener(_ -> loop.execute(this::lost));
    channel.pipeline().addLast(this);
  }

  @Override
  public void send(ByteBuffer frame) {
    if (closed) {
      return;
    }
    int length = frame.remaining();
    int firstBytes = Math.min(length, PIECE_BYTES - Integer.BYTES);
    ByteBuf first = channel.alloc().ioBuffer(Integer.BYTES + firstBytes).writeInt(length);
    sendPiece(first.writeBytes(frame.slice(frame.position(), firstBytes)));
    for (int from = firstBytes; from < length; from += PIECE_BYTES) {
      int bytes = Math.min(length - from, PIECE_BYTES);
      sendPiece(
          channel.alloc().ioBuffer(bytes).writeBytes(frame.slice(frame.position() + from, bytes)));
    }
  }

  private void sendPiece(ByteBuf plain) {
    ByteBuf framed = socket == null ? plain : socket.encode(plain);
    if (socket != null && channelWrites == 0) {
      socket.write(List.of(framed));
    }
    if (framed.isReadable()) {
      channelWrites++;
      Lane.serially(() -> sendByChannel(framed));
    } else {
      framed.release();
    }
  }

  private void sendByChannel(ByteBuf frame) {
    if (closed) {
      frame.release();
    } else if (channel.isActive() && untilConnected.isEmpty()) {
      write(frame);
    } else {
      untilConnected.add(frame);
    }
  }

  private void write(ByteBuf frame) {
    channel
        .writeAndFlush(frame)
        .addListener(
            written -> {
              channelWrites--;
              if (!written.isSuccess()) {
                Wire.abort(channel);
              }
            });
  }

  @Override
  public void moveTo(Lane newLane) {
    lane = newLane;
    // This call comes from within a read, and the TLS handler cannot be replaced in one.
    loop.atCycleEnd(() -> socket = DirectSocket.of(channel, loop.poller(), newLane, this::read));
  }

  @Override
  public long lentBytes() {
    return lentBytes.get();
  }

  private void read() {
    if (socket == null || closed) {
      return;
    }
    ByteBuf in = channel.alloc().directBuffer(readBytes);
    try {
      socket.read(in, readBytes);
    } catch (IOException e) {
      LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), e.toString());
      Lane.serially(() -> Wire.abort(channel));
    }
    int wanted =
        in.isWritable()
            ? Math.max(2 * in.readableBytes(), readBytes - readBytes / 8)
            : 4 * readBytes;
    readBytes = Math.clamp(wanted, MIN_READ_BYTES, MAX_READ_BYTES);
    arrivedBytes += in.readableBytes();
    take(in);
  }

  @Override
  public long queuedBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    long bytes = unsent == null ? 0 : unsent.totalPendingWriteBytes();
    for (ByteBuf frame : untilConnected) {
      bytes += frame.readableBytes();
    }
    return bytes;
  }

  @Override
  public long arrivedBytes() {
    return arrivedBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    var in = (ByteBuf) bytes;
    arrivedBytes += in.readableBytes();
    take(in);
    if (untrusted != null) {
      untrusted.meter().accept(partial.capacity());
    }
  }

  private void take(ByteBuf in) {
    int bytes = in.readableBytes();
    while (!closed && !broken && in.isReadable()) {
      if (lane != null && Lane.current() == null) {
        lane.post(() -> take(in));
        return;
      }
      if (partial.isReadable() || !deliverWholeFrame(in)) {
        addToPartial(in);
      }
    }
    releaseWhenRead(in, bytes);
  }

  /** Other lanes read frames in place, after {@link #deliver} has returned. */
  private void releaseWhenRead(ByteBuf frames, int bytes) {
    Lane current = Lane.current();
    if (current == null) {
      frames.release();
      return;
    }
    lentBytes.addAndGet(bytes);
    current.afterPostedTasks(
        () -> {
          lentBytes.addAndGet(-bytes);
          frames.release();
        });
  }

  @Override
  public void close() {
    closed = true;
    if (socket != null) {
      socket.watch().cancel();
    }
    untilConnected.forEach(ByteBuf::release);
    untilConnected.clear();
    partial.release();
    partial = Unpooled.EMPTY_BUFFER;
    Wire.abort(channel);
  }

  @Override
  public void trust() {
    if (untrusted != null) {
      untrusted.onHandshakeFrame().run();
      untrusted.account().moveTo(null);
      untrusted = null;
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    for (ByteBuf frame; (frame = untilConnected.poll()) != null; ) {
      write(frame);
    }
  }

  /**
   * The size of the frame that {@code in} begins with, or of its length if that is not whole. An
   * impossible frame closes the socket.
   */
  private int frameBytes(ByteBuf in) {
    if (in.readableBytes() < Integer.BYTES) {
      return Integer.BYTES;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0
        || length > (untrusted == null ? Network.MAX_FRAME_BYTES : MAX_HANDSHAKE_BYTES)) {
      broken = true;
      Lane.serially(() -> Wire.abort(channel));
      return -1;
    }
    return Integer.BYTES + length;
  }

  private boolean deliverWholeFrame(ByteBuf in) {
    int bytes = frameBytes(in);
    if (bytes < 0 || in.readableBytes() < bytes) {
      return false;
    }
    ByteBuffer frame = in.nioBuffer(in.readerIndex() + Integer.BYTES, bytes - Integer.BYTES);
    in.skipBytes(bytes);
    deliver(frame);
    return true;
  }

  /**
   * Copies no more than belongs to the partial frame, so that the frames behind it stay in place.
   */
  private void addToPartial(ByteBuf in) {
    int bytes = frameBytes(partial.isReadable() ? partial : in);
    if (bytes < 0) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (partial.capacity() < bytes) {
      ByteBuf larger = channel.alloc().ioBuffer(bytes).writeBytes(partial);
      partial.release();
      partial = larger;
    }
    partial.writeBytes(in, Math.min(in.readableBytes(), bytes - partial.readableBytes()));
    if (partial.readableBytes() == frameBytes(partial)) {
      ByteBuf whole = partial;
      partial = Unpooled.EMPTY_BUFFER;
      deliverWholeFrame(whole);
      releaseWhenRead(whole, whole.writerIndex());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.fail(cause);
    } else if (cause.getCause() instanceof SSLException refusal) {
      tlsWarning.give(channel.remoteAddress(), String.valueOf(refusal.getMessage()));
    }
    LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), cause.toString());
    Wire.abort(channel);
  }

  private void deliver(ByteBuffer frame) {
    try {
      if (handler != null) {
        handler.received(frame);
      }
    } catch (Throwable failure) {
      loop.fail(failure);
    }
    if (untrusted != null) {
      untrusted.onHandshakeFrame().run();
    }
  }

  private void lost() {
    if (!closed && lane != null) {
      loop.lanes().drain(); // The last frames may still wait in the lane.
    }
    if (!closed && handler != null) {
      close();
      handler.closed();
    }
  }
}
