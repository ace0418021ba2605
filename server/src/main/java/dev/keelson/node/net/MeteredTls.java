package dev.keelson.node.net;

import dev.keelson.socket.CloseLog;
import dev.keelson.socket.TlsRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS on an accepted connection, which charges the connection for what the other end can make it
 * hold. That is part of a record, and whatever came of records with no data in them: the engine
 * keeps and parses handshake messages, and queues an answer to every request for a new key. The
 * engine does not tell what it holds, so that is estimated from the size of those records.
 *
 * <p>It charges for time too. A record of one byte costs almost as much as a full one, so records
 * wait for {@link DecodeTurns}: all of a stranger's, and what is unusual of a signed-in client's.
 */
final class MeteredTls extends SslHandler implements TlsRecords.Metered {
  /** Several times a handshake with a chain of certificates. Any more closes the connection. */
  static final int MAX_CONTROL_BYTES = 16 << 10;

  /** The keys and hashes of a handshake that is under way. */
  private static final int HANDSHAKE_BYTES = 8 << 10;

  /** A handshake message is copied twice, and its lists of short items are parsed into objects. */
  private static final int EXPANSION = 8;

  /** The buffer for an answer costs as much, however short the record that asked for it. */
  private static final int MIN_CONTROL_RECORD_BYTES = 64;

  /** A signed-in client's records take turns only beyond this many in one read. */
  private static final int FREE_RECORDS_PER_READ = 16;

  private final ConnectionBudget.Account account;
  private final Gate gate = new Gate();
  private final DecodeTurns strangers;
  private DecodeTurns.Taker taker;
  private boolean signedIn;
  private int recordsInRead;
  private final LongConsumer meter;
  private int controlBytes;
  private boolean established;
  private boolean recordHadData;

  private MeteredTls(SSLEngine engine, Executor tasks, ConnectionBudget.Account account) {
    super(engine, tasks);
    this.account = account;
    meter = account.newMeter();
    strangers = Objects.requireNonNull(account.turns());
    taker = strangers.new Taker(gate::open);
    // UnauthenticatedConnections closes a connection whose handshake takes too long.
    setHandshakeTimeoutMillis(0);
  }

  static void install(
      Channel channel,
      SSLEngine engine,
      ThreadPoolExecutor handshakes,
      ConnectionBudget.Account account) {
    if (!account.isCharged()) {
      Wire.abort(channel); // Its budget had no room for it.
      return;
    }
    var tasks = new HandshakeTasks(handshakes);
    var tls = new MeteredTls(engine, tasks, account);
    channel.closeFuture().addListener(_ -> tasks.cancel());
    channel.pipeline().addLast(tls.gate, tls, tls.new DataWatcher());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    recordsInRead = ((ByteBuf) message).isReadable() ? 0 : recordsInRead;
    super.channelRead(context, message);
    if (!account.isCharged()) {
      return;
    }
    // One byte of a record would otherwise keep the whole buffer that it was read into.
    ByteBuf partial = internalBuffer();
    if (partial.capacity() > 2 * partial.readableBytes()) {
      partial.discardReadBytes().capacity(partial.readableBytes());
    }
    boolean handshaking = !established && controlBytes > 0;
    meter.accept(
        partial.capacity() + (handshaking ? HANDSHAKE_BYTES : 0) + (long) EXPANSION * controlBytes);
  }

  /** What the engine may still hold of the records so far stays charged. */
  @Override
  public LongConsumer handOverMeter() {
    account.channel().pipeline().remove(DataWatcher.class);
    account.channel().pipeline().remove(gate);
    meter.accept((long) EXPANSION * controlBytes);
    return account.newShardMeter();
  }

  /** Netty decodes one record in each call. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    DecodeTurns turns = account.turns();
    if (turns != null && turns != strangers && !signedIn) {
      signedIn = true;
      taker = turns.new Taker(gate::open);
    }

    if (controlBytes > MAX_CONTROL_BYTES || !context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (turns == null || (signedIn && ++recordsInRead <= FREE_RECORDS_PER_READ)) {
      decodeRecord(context, in, out);
    } else if (gate.isShut || !taker.mayDecode()) {
      gate.shut();
    } else {
      Ticker clock = context.executor().ticker();
      long startNanos = clock.nanoTime();
      decodeRecord(context, in, out);
      taker.charge(clock.nanoTime() - startNanos, context.executor());
    }
  }

  private void decodeRecord(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    int beforeBytes = in.readableBytes();
    recordHadData = false;
    super.decode(context, in, out);
    int recordBytes = beforeBytes - in.readableBytes();
    if (recordBytes > 0 && !recordHadData) {
      controlBytes += Math.max(recordBytes, MIN_CONTROL_RECORD_BYTES);
      if (controlBytes > MAX_CONTROL_BYTES) {
        CloseLog.note(context.channel(), "it has sent too many TLS records with no data");
        context.close();
      }
    }
  }

  /**
   * Keeps the socket unread while the connection waits for its turn. The channel's auto-read
   * setting is left as it was, since it belongs to the protocol's handler.
   */
  private final class Gate extends ChannelOutboundHandlerAdapter {
    private @Nullable ChannelHandlerContext context;
    private boolean isShut;

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
      context = added;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removed) {
      taker.leave();
    }

    @Override
    public void read(ChannelHandlerContext own) {
      if (!isShut) {
        own.read();
      }
    }

    void shut() {
      isShut = true;
      // Turning the setting off ends the polling. Turning it on asks for a read, which stops here.
      ChannelConfig config = account.channel().config();
      boolean autoRead = config.isAutoRead();
      config.setAutoRead(true).setAutoRead(false).setAutoRead(autoRead);
    }

    void open() {
      if (context != null && !context.isRemoved() && context.channel().isOpen()) {
        isShut = false;
        context.fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
        if (context.channel().config().isAutoRead()) {
          context.channel().read();
        }
      }
    }
  }

  /** The engine takes data only between handshake messages, so then it keeps no part of one. */
  private final class DataWatcher extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
      recordHadData = true;
      if (controlBytes > 0 && (!established || hasSentAll(context.channel()))) {
        controlBytes = 0;
      }
      if (!established) {
        established = true;
        // Release the handshake's charge before the data is acted on. Signing in moves the account
        // to another budget, which may have no room for that charge.
        meter.accept(0);
      }
      context.fireChannelRead(data);
    }

    private static boolean hasSentAll(Channel channel) {
      ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
      return unsent == null || unsent.isEmpty();
    }
  }

  /**
   * Runs one connection's handshake tasks. A queued task keeps its engine in memory, so it is taken
   * out of the queue when the connection closes.
   */
  private static final class HandshakeTasks implements Executor {
    private final ThreadPoolExecutor threads;
    private volatile @Nullable Runnable queued;

    HandshakeTasks(ThreadPoolExecutor threads) {
      this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
      Runnable step =
          () -> {
            queued = null;
            task.run();
          };
      queued = step;
      threads.execute(step);
    }

    void cancel() {
      Runnable step = queued;
      if (step != null) {
        threads.remove(step);
      }
    }
  }
}
