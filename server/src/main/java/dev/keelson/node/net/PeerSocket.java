package dev.keelson.node.net;

import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.Network;
import dev.keelson.peer.health.Packets;
import dev.keelson.socket.LoopSocket;
import dev.keelson.socket.TcpInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TCP connection between nodes. A frame is a 32-bit length and that many bytes. */
final class PeerSocket implements Network.Connection, LoopSocket.Handler {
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

  private final EventLoop control;
  private final Channel channel;
  private final LoopSocket socket;
  private Network.@Nullable Handler handler;
  private @Nullable Caller untrusted;
  private volatile boolean closed;
  private volatile long arrivedBytes;

  // These belong to the loop that is reading.
  private boolean broken;
  private @Nullable ShardLoop nextReader;

  /** The start of a frame, with its length, that the last read ended in. */
  private ByteBuf partial = Unpooled.EMPTY_BUFFER;

  /** What came behind the last frame before a move, for the new reader. */
  private ByteBuf leftOver = Unpooled.EMPTY_BUFFER;

  /** {@code caller} is null for a connection that this node opened. */
  PeerSocket(EventLoop control, Channel channel, RareWarning tlsWarning, @Nullable Caller caller) {
    this.control = control;
    this.channel = channel;
    this.untrusted = caller;
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2 << 10, PIECE_BYTES));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (cause instanceof NotYetConnectedException) {
                  // Netty has read for an event of the socket that last had this descriptor.
                  return;
                } else if (cause.getCause() instanceof SSLException refusal) {
                  tlsWarning.give(channel.remoteAddress(), String.valueOf(refusal.getMessage()));
                }
                context.fireExceptionCaught(cause);
                Wire.abort(channel);
              }
            });
    socket = new LoopSocket(channel, control, control.pollers(), this);
  }

  void attach(Network.Handler handler) {
    this.handler = handler;
  }

  @Override
  public void send(ByteBuffer frame) {
    int length = frame.remaining();
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES).putInt(0, length);
    if (closed || socket.trySendNow(Integer.BYTES + length, prefix, frame.duplicate())) {
      return;
    }
    int firstBytes = Math.min(length, PIECE_BYTES - Integer.BYTES);
    ByteBuf first = channel.alloc().ioBuffer(Integer.BYTES + firstBytes).writeInt(length);
    first.writeBytes(frame.slice(frame.position(), firstBytes));
    socket.send(firstBytes == length ? first : withRest(first, frame, firstBytes));
    socket.flush();
  }

  /** The pieces are sent as one buffer, so that no other loop's frame comes between them. */
  private ByteBuf withRest(ByteBuf first, ByteBuffer frame, int firstBytes) {
    CompositeByteBuf pieces =
        channel.alloc().compositeDirectBuffer(Integer.MAX_VALUE).addComponent(true, first);
    for (int from = firstBytes; from < frame.remaining(); from += PIECE_BYTES) {
      int bytes = Math.min(frame.remaining() - from, PIECE_BYTES);
      pieces.addComponent(
          true,
          channel.alloc().ioBuffer(bytes).writeBytes(frame.slice(frame.position() + from, bytes)));
    }
    return pieces;
  }

  /** The call usually comes from within a read, which must end before the shard's can begin. */
  @Override
  public void moveTo(ShardLoop shard) {
    nextReader = shard;
    control.atCycleEnd(
        () -> {
          nextReader = null;
          socket.moveTo(shard);
          socket.post(
              () -> {
                onBytes(Unpooled.EMPTY_BUFFER);
                socket.shareReading();
              });
        });
  }

  @Override
  public long queuedBytes() {
    return socket.unsentBytes();
  }

  @Override
  public boolean hasUnreadInput() {
    return TcpInfo.isReadable(channel);
  }

  @Override
  public Packets packets() {
    return TcpInfo.packetsOf(channel);
  }

  @Override
  public long arrivedBytes() {
    return arrivedBytes;
  }

  @Override
  public void close() {
    closed = true;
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
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop that reads adds to it.
  public void onBytes(ByteBuf arrived) {
    arrivedBytes += arrived.readableBytes();
    ByteBuf in = leftOver.isReadable() ? leftOver.writeBytes(arrived) : arrived.retain();
    leftOver = Unpooled.EMPTY_BUFFER;
    arrived.release();
    while (!closed && !broken && nextReader == null && in.isReadable()) {
      if (partial.isReadable() || !deliverWholeFrame(in)) {
        addToPartial(in);
      }
    }
    if (nextReader != null && in.isReadable()) {
      leftOver = Unpooled.buffer().writeBytes(in);
    }
    in.release();
    if (untrusted != null) {
      untrusted.meter().accept(partial.capacity());
    }
  }

  @Override
  public void onClosed() {
    partial.release();
    partial = Unpooled.EMPTY_BUFFER;
    broken = true;
    control.execute(
        () -> {
          if (!closed && handler != null) {
            closed = true;
            handler.closed();
          }
        });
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
      control.execute(() -> Wire.abort(channel));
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
    try {
      if (handler != null) {
        handler.received(frame);
      }
    } catch (Throwable failure) {
      control.fail(failure);
    }
    if (untrusted != null) {
      untrusted.onHandshakeFrame().run();
    }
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
      whole.release();
    }
  }
}
