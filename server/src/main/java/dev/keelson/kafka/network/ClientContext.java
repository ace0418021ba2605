package dev.keelson.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the APIs know of the client at the other end of one connection. */
public final class ClientContext {
  /** The user of a client that has not signed in. */
  public static final String ANONYMOUS = "";

  private final Channel channel;
  private final @Nullable Socket bareSocket;
  private String user = ANONYMOUS;
  private boolean java;

  public ClientContext(Channel channel) {
    this.channel = channel;
    this.bareSocket =
        channel instanceof UnixChannel unix
                && unix.fd() instanceof Socket socket
                && channel.pipeline().get(SslHandler.class) == null
            ? socket
            : null;
  }

  public String user() {
    return user;
  }

  public void signIn(String user) {
    this.user = user;
  }

  /** The client's IP address. No name is looked up. */
  public String host() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "unknown";
  }

  /** What an API remembers of this connection, made on first use. */
  public <T> T state(AttributeKey<T> key, Supplier<T> initial) {
    T state = channel.attr(key).get();
    if (state == null) {
      state = initial.get();
      channel.attr(key).set(state);
    }
    return state;
  }

  /** Null if the answer must go through the channel, as it must under TLS. */
  ResponseWriters.@Nullable SocketWrite socketWrite(ByteBuf answer) {
    return bareSocket != null && bareSocket.isOpen() && answer.hasMemoryAddress()
        ? new ResponseWriters.SocketWrite(bareSocket, answer)
        : null;
  }

  public void onClose(Runnable task) {
    channel.closeFuture().addListener(_ -> task.run());
  }

  void disconnect() {
    channel.close();
  }

  /** Whether this is Kafka's own client, which reads some errors differently from the others. */
  public boolean isJava() {
    return java;
  }

  void introduce(String softwareName) {
    java = softwareName.equals("apache-kafka-java");
  }
}
