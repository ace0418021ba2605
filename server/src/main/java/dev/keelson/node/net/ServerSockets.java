package dev.keelson.node.net;

import dev.keelson.peer.Address;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens listening sockets. Only for start-up, since it may look up a name. */
public final class ServerSockets {
  /** The kernel lowers this to its own limit. */
  static final int BACKLOG = 65_535;

  private ServerSockets() {}

  /** {@code flag} is the option that gave the address. */
  static Channel bind(EventLoop loop, Address address, String flag, Consumer<Channel> onAccept) {
    ChannelFuture bound =
        loop.serverSocket()
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    onAccept.accept(channel);
                  }
                })
            .bind(resolve(address, flag));
    loop.complete(bound);
    if (!bound.isSuccess()) {
      String reason = String.valueOf(bound.cause().getMessage()).replaceFirst(".*: ", "");
      throw new CannotStartException(
          "cannot listen on %s (%s). Free that address, or choose another with %s."
              .formatted(address, reason, flag));
    }
    return bound.channel();
  }

  public static InetSocketAddress resolve(Address address, String flag) {
    var resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw new CannotStartException(
          "no host is called %s. Correct %s.".formatted(address.host(), flag));
    }
    return resolved;
  }
}
