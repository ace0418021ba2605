package dev.keelson.node;

import dev.keelson.security.Tls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;

/** How a node's connections are carried. */
sealed interface Wire {
  void acceptClient(Channel channel);

  void acceptPeer(Channel channel);

  void dialPeer(Channel channel);

  /** In the clear. */
  record Plain() implements Wire {
    @Override
    public void acceptClient(Channel channel) {}

    @Override
    public void acceptPeer(Channel channel) {}

    @Override
    public void dialPeer(Channel channel) {}
  }

  /**
   * Under TLS. A handshake's arithmetic runs off the loop, and that of peers never waits behind a
   * crowd of clients. A connection has one task at a time, so AcceptPace and the lobbies bound the
   * queues.
   */
  record Encrypted(Tls tls, ThreadPoolExecutor forClients, ThreadPoolExecutor forPeers)
      implements Wire {

    Encrypted(Tls tls) {
      this(tls, threads("keelson-tls-", 2), threads("keelson-peer-tls-", 1));
    }

    @Override
    public void acceptClient(Channel channel) {
      add(channel, tls.acceptClient(), forClients);
    }

    @Override
    public void acceptPeer(Channel channel) {
      add(channel, tls.acceptPeer(), forPeers);
    }

    @Override
    public void dialPeer(Channel channel) {
      add(channel, tls.dialPeer(), forPeers);
    }

    private static void add(Channel channel, SSLEngine engine, ThreadPoolExecutor handshakes) {
      var handler = new SslHandler(engine, handshakes);
      // The lobby and the links keep their own time.
      handler.setHandshakeTimeoutMillis(0);
      channel.pipeline().addLast(handler);
    }

    private static ThreadPoolExecutor threads(String name, int count) {
      var factory = Thread.ofPlatform().name(name, 0).daemon().factory();
      return new ThreadPoolExecutor(
          count, count, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    }
  }
}
