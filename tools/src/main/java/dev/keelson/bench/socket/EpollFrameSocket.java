package dev.keelson.bench.socket;

import dev.keelson.bench.job.Broker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Frames on a bare socket that the loop's epoll watches. A Netty channel is some twenty objects,
 * and among thousands of connections each of them is a cache miss for every message.
 */
final class EpollFrameSocket implements FrameSocket, EpollIoHandle {
  private final EventLoop loop;
  private final ByteBuf readBuffer;
  private final Framing framing;
  private final Listener listener;
  private final Socket socket;
  private @Nullable IoRegistration registration;
  private boolean connected;
  private boolean reading = true;

  /** The start of a frame whose rest has not come yet. */
  private @Nullable ByteBuf unfinished;

  /** What the kernel had no room for. */
  private @Nullable ByteBuf unsent;

  /**
   * @throws ChannelException if the process can open no more sockets
   */
  EpollFrameSocket(
      EventLoop loop,
      ByteBuf readBuffer,
      Broker broker,
      Framing framing,
      @Nullable InetSocketAddress source,
      int connectTimeoutMillis,
      Listener listener) {
    this.loop = loop;
    this.readBuffer = readBuffer;
    this.framing = framing;
    this.listener = listener;
    this.socket = Socket.newSocketStream();
    loop.execute(() -> connect(broker, source, connectTimeoutMillis));
  }

  private void connect(Broker broker, @Nullable InetSocketAddress source, int timeoutMillis) {
    if (!socket.isOpen()) {
      return;
    }
    try {
      socket.setTcpNoDelay(true);
      if (source != null) {
        socket.bind(source);
      }
      socket.connect(new InetSocketAddress(InetAddress.getByName(broker.host()), broker.port()));
    } catch (IOException e) {
      listener.failed("cannot connect");
      return;
    }
    // On the loop's own thread, registering is done by the time that it returns.
    registration = ((IoEventLoop) loop).register(this).syncUninterruptibly().getNow();
    watch();
    loop.schedule(this::failUnlessConnected, timeoutMillis, TimeUnit.MILLISECONDS);
  }

  private void failUnlessConnected() {
    if (!connected) {
      listener.failed("cannot connect");
    }
  }

  private void watch() {
    EpollIoOps ops = reading ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR;
    if (registration != null) {
      registration.submit(connected && unsent == null ? ops : ops.with(EpollIoOps.EPOLLOUT));
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration ignored, IoEvent event) {
    try {
      if (!connected) {
        finishConnecting();
      } else if (unsent != null && ((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLOUT)) {
        sendUnsent(unsent);
      } else {
        read();
      }
    } catch (IOException e) {
      listener.failed(connected ? DISCONNECTED : FrameSocket.causeOfFailedConnect(e));
    } catch (RuntimeException e) {
      listener.failed(e.getClass().getSimpleName());
    }
  }

  private void finishConnecting() throws IOException {
    connected = socket.finishConnect();
    if (connected) {
      watch();
      listener.connected();
    }
  }

  @Override
  public void send(ByteBuffer frame) {
    if (!socket.isOpen()) {
      return;
    }
    try {
      if (unsent == null) {
        frame.position(frame.position() + socket.send(frame, frame.position(), frame.limit()));
      }
    } catch (IOException e) {
      listener.failed(DISCONNECTED);
      return;
    }
    if (unsent != null) {
      unsent.writeBytes(frame);
    } else if (frame.hasRemaining()) {
      unsent = ByteBufAllocator.DEFAULT.directBuffer(frame.remaining()).writeBytes(frame);
      watch();
    }
  }

  private void sendUnsent(ByteBuf bytes) throws IOException {
    ByteBuffer view = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
    bytes.skipBytes(socket.send(view, view.position(), view.limit())).discardSomeReadBytes();
    if (!bytes.isReadable()) {
      bytes.release();
      unsent = null;
      watch();
    }
  }

  /** Reads once. If more is there, epoll says so again. */
  private void read() throws IOException {
    boolean resumed = unfinished != null;
    ByteBuf in = unfinished != null ? unfinished : readBuffer.clear().retain();
    unfinished = null;
    try {
      ByteBuffer room = in.internalNioBuffer(in.writerIndex(), in.writableBytes());
      int count = socket.recv(room, room.position(), room.limit());
      if (count < 0) {
        throw new EOFException();
      }
      in.writerIndex(in.writerIndex() + count);
      while (socket.isOpen() && in.isReadable()) {
        int bytes = framing.bytesOfNext(in);
        if (in.readableBytes() < bytes) {
          keepUnfinished(in, bytes, resumed);
          break;
        }
        listener.received(framing.take(in, bytes));
      }
    } finally {
      in.release();
    }
  }

  /** Keeps the bytes in a buffer with room for just that frame, so that they move only once. */
  private void keepUnfinished(ByteBuf in, int bytes, boolean resumed) {
    unfinished =
        resumed && in.readerIndex() == 0 && in.capacity() == bytes
            ? in.retain()
            : ByteBufAllocator.DEFAULT.directBuffer(bytes).writeBytes(in);
  }

  @Override
  public void stopReading() {
    reading = false;
    watch();
  }

  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    ReferenceCountUtil.release(unfinished);
    ReferenceCountUtil.release(unsent);
    registration = null;
    unfinished = null;
    unsent = null;
    try {
      socket.close();
    } catch (IOException e) {
      // Linux frees the descriptor even when closing it reports an error.
    }
  }
}
