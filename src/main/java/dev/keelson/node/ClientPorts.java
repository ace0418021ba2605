package dev.keelson.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ports that clients connect to: how many get in, how fast, and for how long as strangers. */
final class ClientPorts {
  /** What speaks a port's protocol. */
  interface Door {
    /** {@code onSignIn} is to be run when the client has shown who it is. */
    void serve(Channel channel, Runnable onSignIn);
  }

  private static final Logger log = LoggerFactory.getLogger(ClientPorts.class);

  /** Kept from clients, who could otherwise leave the store unable to open a file. */
  private static final long RESERVED_FILES = 2_048;

  /** At this pace, the least that a stranger has before a full lobby expels it is two seconds. */
  private static final long ACCEPT_INTERVAL_NANOS = Nanos.millis(1);

  private static final long WARNING_INTERVAL_NANOS = Nanos.seconds(10);

  private final EventLoop loop;
  private final Wire wire;
  private final long maxClients;
  private final List<Channel> listeners = new ArrayList<>();
  private int clients;
  private long nextWarningNanos;

  ClientPorts(EventLoop loop, Wire wire, Memory memory) {
    this.loop = loop;
    this.wire = wire;
    long files = maxOpenFiles();
    this.maxClients =
        Math.min(
            memory.maxClients(wire instanceof Wire.Encrypted),
            Math.max(files / 2, files - RESERVED_FILES));
  }

  void open(Address address, String flag, Door door) {
    var lobby = new Lobby(loop);
    Channel listener = Listener.bind(loop, address, flag, client -> accept(client, lobby, door));
    listeners.add(listener);
    if (wire instanceof Wire.Encrypted encrypted) {
      listener.config().setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator());
      listener.pipeline().addFirst(new Pace(listener, encrypted));
    }
  }

  void close() {
    listeners.forEach(Channel::close);
  }

  private void accept(Channel client, Lobby lobby, Door door) {
    if (clients >= maxClients) {
      warnOfCrowd();
      client.close();
      return;
    }
    clients++;
    client.closeFuture().addListener(_ -> clients--);
    if (wire instanceof Wire.Encrypted) {
      lobby.enter(client);
    }
    wire.acceptClient(client);
    door.serve(client, () -> lobby.leave(client));
  }

  private void warnOfCrowd() {
    if (loop.nanos() >= nextWarningNanos) {
      nextWarningNanos = loop.nanos() + WARNING_INTERVAL_NANOS;
      log.warn(
          "Refusing clients beyond {}. Raise --memory and the limit on open files, or add nodes.",
          maxClients);
    }
  }

  private static long maxOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /**
   * Takes one connection at a time. The rest wait in the kernel, where they cost the loop nothing.
   */
  private final class Pace extends ChannelInboundHandlerAdapter {
    private final Channel listener;
    private final Wire.Encrypted handshakes;

    Pace(Channel listener, Wire.Encrypted handshakes) {
      this.listener = listener;
      this.handshakes = handshakes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object client) {
      listener.config().setAutoRead(false);
      loop.schedule(ACCEPT_INTERVAL_NANOS, this::resume);
      context.fireChannelRead(client);
    }

    private void resume() {
      if (handshakes.isKeepingUp()) {
        listener.config().setAutoRead(true);
      } else {
        loop.schedule(ACCEPT_INTERVAL_NANOS, this::resume);
      }
    }
  }
}
