package dev.keelson.socket;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** Where a client connects from, as an operator is shown it. No name is looked up. */
public final class ClientAddress {
  private ClientAddress() {}

  /** HOST:PORT, or empty if the channel has no such address. */
  public static String of(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress from
        ? NetUtil.toSocketAddressString(from)
        : "";
  }
}
