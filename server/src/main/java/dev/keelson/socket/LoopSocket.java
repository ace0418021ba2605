package dev.keelson.socket;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP connection that one loop reads, its <i>owner</i>, and that any loop may write to.
 *
 * <p>It begins as a Netty channel on the control loop, which makes the TLS handshake. When it moves
 * to a shard, it takes the socket and the TLS session from Netty as soon as it can. From then on
 * the loops make the system calls themselves, and Netty only closes the socket, once no loop can be
 * using it. Where there are no {@link Poller}s, the control loop goes on passing the bytes along.
 */
public final class LoopSocket {
  private static final Logger LOG = LoggerFactory.getLogger(LoopSocket.class);

  /** Hears what happens, on the socket's owner. But see {@link #shareReading}. */
  public interface Handler {
    /** It must release {@code bytes} before its task ends, and so copy what it keeps. */
    void onBytes(ByteBuf bytes);

    default int maxReadBytes() {
      return Integer.MAX_VALUE;
    }

    /** All has now been sent, of which {@link #flush} had left some. */
    default void onSent() {}

    /** Called once, whichever end has closed. */
    void onClosed();
  }

  public static final long NOT_BLOCKED = Long.MAX_VALUE;

  private static final int MAX_PIECES_PER_WRITE = 256;
  private static final long RECHECK_READER_NANOS = Nanos.millis(1);

  private static final FastThreadLocal<IovArray> PIECES =
      new FastThreadLocal<>() {
        @Override
        protected IovArray initialValue() {
          return new IovArray(MAX_PIECES_PER_WRITE);
        }
      };

  /** Enough for a full frame between nodes. */
  private static final int MAX_LENT_BYTES = 500 << 10;

  private static final FastThreadLocal<ByteBuf> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer();
        }
      };

  // Fields and not objects, since each object of a connection is a cache miss for each publish.
  private static final AtomicIntegerFieldUpdater<LoopSocket> WRITERS =
      AtomicIntegerFieldUpdater.newUpdater(LoopSocket.class, "writers");
  private static final AtomicIntegerFieldUpdater<LoopSocket> READERS =
      AtomicIntegerFieldUpdater.newUpdater(LoopSocket.class, "readers");
  private static final AtomicLongFieldUpdater<LoopSocket> UNSENT_BYTES =
      AtomicLongFieldUpdater.newUpdater(LoopSocket.class, "unsentBytes");

  private final Channel channel;
  private final Loop control;
  private final List<Poller> pollers;
  private final Handler handler;

  private volatile Loop owner;
  private volatile boolean reading = true;
  private volatile boolean closing;

  /** Null until it has been taken from Netty. */
  private volatile @Nullable Socket direct;

  private @Nullable TlsRecords tls;

  /** What Netty has read, on its way to the owner. */
  private final Queue<ByteBuf> unread = new ConcurrentLinkedQueue<>();

  /** Set by the owner once Netty has let go of the socket, and all that it read has come. */
  private boolean hasHadAllUnread;

  /** Set by the shard that is reading a shared socket. */
  @SuppressWarnings("UnusedVariable") // It is read through READERS.
  private volatile int readers;

  // Any loop adds to the queue. The loop that sets the flag writes for all, so none waits.
  private final Queue<ByteBuf> unsent = new ConcurrentLinkedQueue<>();

  @SuppressWarnings("UnusedVariable") // It is read through WRITERS.
  private volatile int writers;

  private volatile long unsentBytes;
  private final ArrayDeque<ByteBuf> encoded = new ArrayDeque<>(1);
  private volatile long blockedSinceNanos = NOT_BLOCKED;
  private volatile boolean ownerIsDone;

  // These belong to the control loop.
  private boolean leavingNetty;
  private @Nullable Runnable closeChannel;

  // These belong to the owner.
  private boolean isPublisher;
  private boolean mayBeShared;
  private boolean isShared;
  private @Nullable EpollSet watchedIn;
  private int watchedFor;
  private boolean toldOfClose;

  /**
   * Serves a channel, behind the handlers that it has. Only for the control loop.
   *
   * @param pollers one for each shard, or none
   */
  public LoopSocket(Channel channel, Loop control, List<Poller> pollers, Handler handler) {
    this.channel = channel;
    this.control = control;
    this.pollers = pollers;
    this.handler = handler;
    owner = control;
    channel.pipeline().addLast(new FromNetty());
    // Always later, because a write can fail, and close the channel, at once.
    channel.closeFuture().addListener(_ -> control.execute(this::onChannelClosed));
  }

  /** Any loop may ask. */
  public Loop owner() {
    return owner;
  }

  /** Runs {@code task} on the owner: now, if that is the caller's loop. Any loop may call. */
  public void execute(Runnable task) {
    if (owner.equals(control.loops().current())) {
      task.run();
    } else {
      post(task);
    }
  }

  /** As {@link #execute}, but always later. Any thread may call. */
  public void post(Runnable task) {
    owner.execute(() -> execute(task));
  }

  /** Gives the socket to a shard. Only the owner may call, and it must not use the socket again. */
  public void moveTo(ShardLoop shard) {
    owner.requireCurrent();
    boolean isFirstMove = owner.equals(control);
    unwatch();
    owner = shard;
    post(this::watch);
    if (isFirstMove) {
      leaveNettySoon();
    }
  }

  /** Says whether the client only publishes: see {@link Poller}. Only for the owner. */
  public void setPublisher(boolean value) {
    if (isPublisher != value) {
      unwatch();
      isPublisher = value;
      watch();
    }
  }

  /**
   * Lets every shard read the socket and call {@link Handler#onBytes}, one at a time. Only for the
   * owner, which must not move the socket or stop reading it from then on.
   */
  public void shareReading() {
    mayBeShared = true;
  }

  /** When the other end hangs up, the rest is read in any case. Only for the owner. */
  public void setReading(boolean value) {
    if (reading != value) {
      reading = value;
      if (direct == null) {
        onControl(() -> channel.config().setAutoRead(reading && !leavingNetty));
      }
      watch();
    }
  }

  public boolean isReading() {
    return reading;
  }

  /** Takes {@code bytes}, to be sent by the next flush. Any loop may call. */
  public void send(ByteBuf bytes) {
    if (closing) {
      bytes.release();
      return;
    }
    UNSENT_BYTES.addAndGet(this, bytes.readableBytes());
    unsent.add(bytes);
    // No sooner, since a loop that is still writing would send what follows the gap.
    if (!channel.isOpen()) {
      discardUnsent();
    }
  }

  /**
   * Sends and flushes bytes that the caller only lends, with no queue and no buffer of their own.
   * It does nothing and returns false if they are many, or others are ahead. Any loop may call.
   */
  public boolean trySendNow(int length, ByteBuffer... parts) {
    Socket socket = direct;
    if (socket == null
        || length > MAX_LENT_BYTES
        || unsentBytes > 0
        || !WRITERS.compareAndSet(this, 0, 1)) {
      return false;
    }
    boolean isFirstInLine = unsentBytes == 0 && !closing;
    if (isFirstInLine) {
      writeLent(socket, length, parts);
    }
    writers = 0;
    // Another loop may have found the flag set meanwhile, and left its work to this one.
    if (unsentBytes > 0 || ownerIsDone) {
      writeDirectly(socket);
    }
    return isFirstInLine;
  }

  private void writeLent(Socket socket, int length, ByteBuffer[] parts) {
    ByteBuf out = SCRATCH.get().clear();
    try {
      if (tls != null) {
        tls.encrypt(length, parts, out);
      } else {
        for (ByteBuffer part : parts) {
          out.writeBytes(part);
        }
      }
      out.skipBytes(socket.sendAddress(out.memoryAddress(), 0, out.writerIndex()));
      if (out.isReadable()) {
        UNSENT_BYTES.addAndGet(this, out.readableBytes());
        encoded.add(channel.alloc().directBuffer(out.readableBytes()).writeBytes(out));
      }
    } catch (IOException e) {
      blockedSinceNanos = control.nanos();
      UNSENT_BYTES.addAndGet(this, length); // Nothing may follow the gap.
      lose(e);
    }
  }

  /** Any loop may call. */
  public void flush() {
    Socket socket = direct;
    if (socket == null) {
      onControl(this::flushOnControl);
    } else if (unsentBytes > 0) {
      writeDirectly(socket);
    }
  }

  /** What the operating system has not yet taken. Any loop may ask. */
  public long unsentBytes() {
    return unsentBytes;
  }

  /**
   * Grows by what the other end acknowledges. Where that is not known, it grows by what the
   * operating system takes of the caller's {@code queuedBytes}, which on a slow link happens only
   * every few seconds.
   */
  public long deliveredBytes(long queuedBytes) {
    long acknowledgedBytes = TcpInfo.acknowledgedBytes(channel);
    return acknowledgedBytes > 0 ? acknowledgedBytes : queuedBytes - unsentBytes;
  }

  /** Since when the socket has had no room, or {@link #NOT_BLOCKED}. Any loop may ask. */
  public long blockedSinceNanos() {
    return blockedSinceNanos;
  }

  /** Closes the connection. What has been flushed leaves if there is room. Any loop may call. */
  public void close() {
    if (!control.equals(control.loops().current())) {
      PacedCloses.add(control, this::close);
    } else if (leavingNetty && direct == null && channel.isOpen()) {
      control.execute(this::close); // Nothing can be flushed until the socket has been taken over.
    } else {
      channel.close();
    }
  }

  /** As {@link #close}, but without waiting for the client to read TLS's close_notify. */
  public void abort() {
    onControl(() -> abort(channel));
  }

  /** Closes at once, bypassing any TLS handler, which would first try to send close_notify. */
  public static void abort(Channel channel) {
    ChannelHandlerContext handshaker = channel.pipeline().context(SslHandler.class);
    (handshaker == null ? channel : handshaker).close();
  }

  private void onControl(Runnable task) {
    if (control.equals(control.loops().current())) {
      task.run();
    } else {
      control.execute(task);
    }
  }

  // Through Netty, on the control loop.

  /** Flushes for a loop that could not, because the socket was still Netty's. */
  private void flushOnControl() {
    if (direct != null) {
      flush();
      if (unsentBytes == 0) {
        post(handler::onSent);
      }
    } else if (channel.isActive() && !leavingNetty && !unsent.isEmpty()) {
      long bytes = 0;
      ChannelFuture written = null;
      for (ByteBuf next; (next = unsent.poll()) != null; ) {
        bytes += next.readableBytes();
        written = channel.write(next);
      }
      channel.flush();
      if (written != null) {
        awaitWrite(written, bytes);
      }
    }
  }

  private void awaitWrite(ChannelFuture written, long bytes) {
    if (!written.isDone()) {
      blockedSinceNanos = Math.min(blockedSinceNanos, control.nanos());
    }
    written.addListener(
        _ -> {
          if (!written.isSuccess()) {
            channel.close();
          } else if (UNSENT_BYTES.addAndGet(this, -bytes) == 0) {
            post(handler::onSent);
          }
          if (isChannelIdle()) {
            blockedSinceNanos = NOT_BLOCKED;
            leaveNettySoon();
          }
        });
  }

  private void leaveNettySoon() {
    if (!owner.equals(control)) {
      control.execute(this::leaveNetty);
    }
  }

  private boolean isChannelIdle() {
    ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
    return waiting == null || waiting.isEmpty();
  }

  private void leaveNetty() {
    if (!leavingNetty
        && !owner.equals(control)
        && !pollers.isEmpty()
        && channel instanceof UnixChannel unix
        && unix.fd() instanceof Socket socket
        && channel.isActive()
        && isChannelIdle()) {
      leavingNetty = true;
      channel.config().setAutoRead(false);
      channel.deregister().addListener(_ -> takeOver(socket));
    }
  }

  private void takeOver(Socket socket) {
    SslHandler handshaken = channel.pipeline().get(SslHandler.class);
    if (!channel.isOpen()) {
      return;
    } else if (handshaken != null && !TlsRecords.canReplace(handshaken)) {
      CloseLog.note(channel, "its TLS session has ended, or is being negotiated again");
      channel.close();
      return;
    }
    tls = handshaken == null ? null : TlsRecords.replace(channel, handshaken);
    if (channel.isOpen()) {
      channel.pipeline().addFirst(new CloseWhenUnused(socket));
      direct = socket;
      post(this::watch);
      flushOnControl();
    }
  }

  private final class FromNetty extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      flushOnControl();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      unread.add((ByteBuf) bytes);
      execute(LoopSocket.this::deliverUnread);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof Error) {
        control.fail(cause); // Netty would carry on.
      }
      lose(cause);
    }
  }

  private void deliverUnread() {
    Loop caller = owner;
    for (ByteBuf bytes; caller.equals(owner) && (bytes = unread.poll()) != null; ) {
      handler.onBytes(bytes);
    }
    if (!caller.equals(owner)) {
      post(this::deliverUnread);
    }
  }

  private void lose(Throwable cause) {
    logLoss(cause);
    close();
  }

  /** Netty wraps what TLS throws. Its text for what is not TLS has all the bytes that came. */
  private void logLoss(Throwable thrown) {
    Throwable cause = thrown.getCause() instanceof SSLException inner ? inner : thrown;
    if (cause instanceof NotSslRecordException) {
      CloseLog.note(channel, "this port speaks only TLS");
    } else if (cause instanceof SSLException) {
      CloseLog.note(channel, "TLS failed: " + cause.getMessage());
    } else if (cause instanceof IOException) { // The other end, or the network, has ended it.
      LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), cause.toString());
    } else {
      CloseLog.note(channel, "an unexpected failure: " + cause);
    }
  }

  private void onChannelClosed() {
    closing = true;
    discardUnsent();
    execute(this::tellOfClose);
  }

  private void tellOfClose() {
    Loop caller = owner;
    deliverUnread();
    if (!caller.equals(owner)) {
      post(this::tellOfClose);
    } else if (!toldOfClose) {
      toldOfClose = true;
      handler.onClosed();
    }
  }

  private void discardUnsent() {
    for (ByteBuf next; (next = unsent.poll()) != null; ) {
      next.release();
    }
  }

  /**
   * The number of a closed socket may be given to another at once. So closing waits until the owner
   * has let go and nobody is using it. The other end is told first, since a shard may be stuck.
   */
  private final class CloseWhenUnused extends ChannelOutboundHandlerAdapter {
    private final Socket socket;

    CloseWhenUnused(Socket socket) {
      this.socket = socket;
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      channel.closeFuture().addListener(_ -> promise.trySuccess());
      if (closing) {
        return;
      }
      closing = true;
      closeChannel = context::close;
      try {
        sendCloseNotify(socket);
        socket.shutdown(false, true);
      } catch (IOException | NotYetConnectedException _) {
        // The other end has gone already.
      }
      post(() -> letGo(socket));
    }
  }

  private void letGo(Socket socket) {
    unwatch();
    if (isShared) {
      poller().shared.remove(this);
    }
    if (READERS.compareAndSet(this, 0, 1)) { // The flag stays set, so nobody reads again.
      ownerIsDone = true;
      writeDirectly(socket);
    } else {
      owner.schedule(RECHECK_READER_NANOS, () -> letGo(socket));
    }
  }

  /** After a gap in the records it would be garbage, so it is sent only if nothing is unsent. */
  private void sendCloseNotify(Socket socket) throws IOException {
    if (tls != null && WRITERS.compareAndSet(this, 0, 1)) {
      try {
        if (unsentBytes == 0) {
          encoded.add(tls.closeNotify());
          writeEncoded(socket);
        }
      } finally {
        writers = 0;
      }
    }
  }

  // Without Netty: reading, on the owner unless the socket is shared.

  private void watch() {
    Socket socket = direct;
    if (socket != null && !closing && owner instanceof ShardLoop) {
      int flags =
          Native.EPOLLRDHUP
              | (reading ? Native.EPOLLIN : 0)
              | (blockedSinceNanos == NOT_BLOCKED ? 0 : Native.EPOLLOUT);
      watchedIn = (isPublisher ? poller().publishers : poller().prompt).set;
      poller().sockets.put(socket.intValue(), this);
      watchFor(socket, watchedIn, toldOfClose ? 0 : flags);
    }
  }

  private Poller poller() {
    return pollers.get(control.loops().indexOf(owner));
  }

  private void unwatch() {
    Socket socket = direct;
    if (socket != null && watchedIn != null) {
      watchFor(socket, watchedIn, 0);
      watchedIn = null;
      poller().sockets.remove(socket.intValue());
    }
  }

  private void watchFor(Socket socket, EpollSet set, int flags) {
    try {
      if (flags != watchedFor) {
        set.change(socket.intValue(), watchedFor, flags);
        watchedFor = flags;
      }
    } catch (IOException e) {
      lose(e);
    }
  }

  /** Returns whether there is likely to be more to read. */
  boolean onEvent(int flags, ThreadPoller thread) {
    Socket socket = Objects.requireNonNull(direct);
    if ((flags & Native.EPOLLOUT) != 0 && blockedSinceNanos != NOT_BLOCKED) {
      blockedSinceNanos = NOT_BLOCKED;
      writeDirectly(socket);
      watch();
      if (unsentBytes == 0) {
        post(handler::onSent);
      }
    }
    boolean hungUp = (flags & ~(Native.EPOLLIN | Native.EPOLLOUT)) != 0;
    boolean wanted = hungUp || (reading && (flags & Native.EPOLLIN) != 0);
    // What Netty read comes first, and is on its way in the mailbox.
    hasHadAllUnread = hasHadAllUnread || unread.isEmpty();
    if (mayBeShared && hasHadAllUnread && !isShared && !closing) {
      isShared = true;
      poller().shared.add(this);
    }
    return wanted
        && !toldOfClose
        && (!hasHadAllUnread || (isShared ? tryRead(thread) : read(socket, thread)));
  }

  /** Reads a shared socket, unless another shard is doing so. Any shard may call. */
  boolean tryRead(ThreadPoller thread) {
    if (!READERS.compareAndSet(this, 0, 1)) {
      return false;
    }
    boolean hasMore = read(Objects.requireNonNull(direct), thread);
    readers = 0;
    return hasMore;
  }

  private boolean read(Socket socket, ThreadPoller thread) {
    ByteBuf bytes = thread.borrowReadBuffer(channel);
    int count;
    int maxBytes = 0;
    try {
      maxBytes = handler.maxReadBytes();
      if (tls != null) {
        tls.putPartial(bytes);
        maxBytes = Math.min(maxBytes, tls.maxReadBytes());
      }
      int from = bytes.writerIndex();
      maxBytes = Math.min(maxBytes, bytes.writableBytes());
      count = socket.recvAddress(bytes.memoryAddress(), from, from + maxBytes);
      bytes.writerIndex(from + Math.max(0, count));
      if (tls != null) {
        tls.decrypt(bytes);
        count = tls.hasInputEnded() ? -1 : count;
      }
    } catch (IOException e) {
      logLoss(e);
      bytes.clear();
      count = -1;
    }
    if (count < 0) {
      execute(this::unwatch);
      close();
    }
    handler.onBytes(bytes);
    return count == maxBytes;
  }

  // Without Netty: writing, on any loop.

  private void writeDirectly(Socket socket) {
    while (WRITERS.compareAndSet(this, 0, 1)) {
      if (ownerIsDone) {
        // The flag stays set, so nobody writes again.
        encoded.forEach(ByteBuf::release);
        encoded.clear();
        control.execute(() -> Objects.requireNonNull(closeChannel).run());
        return;
      }
      boolean sentAll = blockedSinceNanos == NOT_BLOCKED && !closing && tryWriteAll(socket);
      writers = 0;
      // Another loop may have found the flag set meanwhile, and left its work to this one.
      boolean mayWrite = blockedSinceNanos == NOT_BLOCKED && !closing;
      if (!ownerIsDone && !(mayWrite && (!sentAll || !unsent.isEmpty()))) {
        return;
      }
    }
  }

  private boolean tryWriteAll(Socket socket) {
    try {
      for (ByteBuf next; (next = unsent.poll()) != null; ) {
        encoded.add(encode(next));
      }
      if (writeEncoded(socket)) {
        return true;
      }
    } catch (IOException e) {
      lose(e);
    }
    blockedSinceNanos = control.nanos();
    post(this::watch);
    return false;
  }

  private ByteBuf encode(ByteBuf plain) throws IOException {
    if (tls != null) {
      int plainBytes = plain.readableBytes();
      ByteBuf records = tls.encrypt(plain);
      UNSENT_BYTES.addAndGet(this, records.readableBytes() - plainBytes);
      return records;
    }
    if (plain.isDirect()) {
      return plain;
    }
    // A replay's parts are on the heap.
    ByteBuf copy = channel.alloc().directBuffer(plain.readableBytes()).writeBytes(plain);
    plain.release();
    return copy;
  }

  /** Returns whether the socket took everything. */
  private boolean writeEncoded(Socket socket) throws IOException {
    while (!encoded.isEmpty()) {
      ByteBuf first = encoded.getFirst();
      long sentBytes =
          encoded.size() == 1 && first.hasMemoryAddress()
              ? socket.sendAddress(first.memoryAddress(), first.readerIndex(), first.writerIndex())
              : writeGathering(socket);
      if (sentBytes == 0 && first.isReadable()) {
        return false;
      }
      UNSENT_BYTES.addAndGet(this, -sentBytes);
      while (!encoded.isEmpty() && encoded.getFirst().readableBytes() <= sentBytes) {
        sentBytes -= encoded.getFirst().readableBytes();
        encoded.removeFirst().release();
      }
      if (sentBytes > 0) {
        encoded.getFirst().skipBytes((int) sentBytes);
      }
    }
    return true;
  }

  private long writeGathering(Socket socket) throws IOException {
    IovArray pieces = PIECES.get();
    pieces.clear();
    for (ByteBuf next : encoded) {
      if (!pieces.add(next, next.readerIndex(), next.readableBytes())) {
        break;
      }
    }
    return pieces.count() == 0
        ? 0
        : socket.writevAddresses(pieces.memoryAddress(0), pieces.count());
  }
}
