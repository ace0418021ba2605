package dev.keelson.socket;

import dev.keelson.logging.BoundedLog;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Says why this node closes a connection. Every limit and guard of every port reports here, since
 * the client often sees nothing but a closed socket. Any thread may call.
 */
public final class CloseLog {
  private static final BoundedLog LOG = new BoundedLog(LoggerFactory.getLogger(CloseLog.class));

  private CloseLog() {}

  public static void note(String protocol, @Nullable Object address, String reason) {
    LOG.info("Closing the " + protocol + " connection from " + address, reason);
  }

  /** For the layers below the protocols. */
  public static void note(Channel channel, String reason) {
    LOG.info(
        "Closing the connection between "
            + channel.remoteAddress()
            + " and "
            + channel.localAddress(),
        reason);
  }

  /** Notes the reason, and closes the channel at once. */
  public static void abort(Channel channel, String reason) {
    note(channel, reason);
    LoopSocket.abort(channel);
  }
}
