package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.node.memory.Memory;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.socket.ClientBuffers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real network between nodes. */
public final class TcpNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(TcpNetwork.class);

  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private final EventLoop loop;
  private final Wire wire;
  private final UnauthenticatedConnections pending;
  private final ConnectionBudget callers;
  private final RareWarning tlsWarning;
  private final PeerNames names;

  private final Set<Channel> channels = new HashSet<>();
  private @Nullable Function<Connection, Handler> acceptor;
  private boolean closed;

  /**
   * Takes the port at once, so that a node which cannot have it does not start. Connections that it
   * accepts are charged to {@code callers} until they are trusted.
   */
  public TcpNetwork(EventLoop loop, Address listenAddress, Wire wire, ConnectionBudget callers) {
    this.callers = callers;
    this.loop = loop;
    this.wire = wire;
    this.pending = new UnauthenticatedConnections(loop, FileTable.MAX_UNAUTHENTICATED_PEERS);
    this.tlsWarning =
        new RareWarning(
            loop,
            LOG,
            "TLS with {} failed ({}). Every node needs a folder from the same `keelson secure`,"
                + " and a clock that is not past the end of any node's certificate.");
    Channel listener = ServerSockets.bind(loop, listenAddress, "--peer-listen", this::accept);
    if (wire instanceof Wire.Encrypted encrypted) {
      AcceptThrottle.impose(loop, listener, () -> !encrypted.forPeers().getQueue().isEmpty(), null);
    }
    track(listener);

    names = new PeerNames(loop);
  }

  @Override
  public void listen(Function<Connection, Handler> acceptor) {
    this.acceptor = acceptor;
  }

  private void accept(Channel channel) {
    if (acceptor == null) {
      channel.close();
      return;
    }
    configure(channel);
    ConnectionBudget.Account account = callers.open(channel);
    account.charge(Memory.PEER_CONNECTION_BYTES + wire.connectionBytes());
    ByteBufAllocator pooled = channel.alloc();
    channel
        .config()
        .setAllocator(ClientBuffers.INSTANCE); // Until the caller is known to be a node.
    wire.acceptPeer(channel, account);
    pending.enter(channel);
    var caller =
        new PeerSocket.Caller(
            account,
            () -> {
              pending.leave(channel);
              channel.config().setAllocator(pooled);
            });
    var socket = new PeerSocket(loop, channel, tlsWarning, caller);
    socket.attach(acceptor.apply(socket));
  }

  @Override
  public Connection dial(Address address, Handler handler) {
    if (closed) {
      return new FailedConnection(loop, handler);
    }
    Channel channel;
    try {
      channel = loop.newSocket();
    } catch (IOException e) {
      LOG.warn("Cannot open a socket to {}: {}", address, e.getMessage());
      return new FailedConnection(loop, handler);
    }
    configure(channel);
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    wire.dialPeer(channel);
    var socket = new PeerSocket(loop, channel, tlsWarning, null);
    socket.attach(handler);
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      loop.execute(() -> connect(channel, new InetSocketAddress(literal, address.port())));
    } else {
      names.find(address, found -> loop.execute(() -> connect(channel, socket, address, found)));
    }
    return socket;
  }

  /** Resets every connection. Exiting would not, while a thread is stuck in a frozen disk. */
  public void close() {
    closed = true;
    List.copyOf(channels).forEach(Channel::close);
  }

  /**
   * Resets every connection, so that each peer must show its certificate again. A peer whose
   * authority is no longer trusted would otherwise keep its link for ever.
   */
  public void reauthenticatePeers() {
    LOG.info("An authority is no longer trusted, so every link to a peer is made again");
    channels.stream()
        .filter(channel -> !(channel instanceof ServerChannel))
        .toList()
        .forEach(Wire::abort);
  }

  @Override
  public void passOver(Address address) {
    names.passOver(address);
  }

  /** The peers' names for which DNS has lately given no address. */
  public List<String> unresolvedNames() {
    return names.unresolved();
  }

  /** A seed's name may stand for many nodes, of which some are down or have yet to join. */
  private void connect(
      Channel channel, PeerSocket socket, Address named, @Nullable InetAddress found) {
    if (found == null) {
      channel.close();
    } else if (channel.isOpen()) {
      channel
          .closeFuture()
          .addListener(
              _ ->
                  loop.execute(
                      () -> {
                        if (socket.arrivedBytes() == 0) {
                          names.passOver(named, found);
                        }
                      }));
      connect(channel, new InetSocketAddress(found, named.port()));
    }
  }

  private static void connect(Channel channel, InetSocketAddress address) {
    if (channel.isOpen()) {
      channel
          .connect(address)
          .addListener(
              attempt -> {
                if (!attempt.isSuccess()) {
                  channel.close();
                }
              });
    }
  }

  private void configure(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    // Closing, or dying, sends a reset: the other end hears at once, however much is unsent.
    channel.config().setOption(ChannelOption.SO_LINGER, 0);

    track(channel);
  }

  private void track(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(_ -> channels.remove(channel));
  }

  /** A dial that got no socket, as when the process has too many files open. */
  private static final class FailedConnection implements Connection {
    private final Loop.Timer report;

    FailedConnection(Loop loop, Handler handler) {
      report = loop.schedule(0, handler::closed);
    }

    @Override
    public void send(ByteBuffer frame) {}

    @Override
    public void moveTo(ShardLoop shard) {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public long arrivedBytes() {
      return 0;
    }

    @Override
    public void close() {
      report.cancel();
    }
  }
}
