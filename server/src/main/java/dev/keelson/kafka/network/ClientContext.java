package dev.keelson.kafka.network;

import dev.keelson.cluster.Actor;
import dev.keelson.loop.Lane;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.function.Function;

/** What the APIs know of the client at the other end of one connection. */
public final class ClientContext {
  /** The user of a client that has not signed in. */
  public static final String ANONYMOUS = "";

  private final Channel channel;

  private String user = ANONYMOUS;
  private boolean java;
  private boolean disconnecting;

  public ClientContext(Channel channel) {
    this.channel = channel;
  }

  public String user() {
    return user;
  }

  boolean isSignedIn() {
    return !user.equals(ANONYMOUS);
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

  Actor actorAt(int node, boolean ordinary) {
    return new Actor(user.equals(ANONYMOUS) ? "ANONYMOUS" : user, host(), "kafka", node, ordinary);
  }

  /** What an API remembers of this connection, made on first use. */
  public <T> T state(AttributeKey<T> key, Function<ClientContext, T> initial) {
    T state = channel.attr(key).get();
    if (state == null) {
      state = initial.apply(this);
      channel.attr(key).set(state);
    }
    return state;
  }

  public void onClose(Runnable task) {
    Lane.atNextPause(() -> channel.closeFuture().addListener(_ -> task.run()));
  }

  void disconnect() {
    disconnecting = true;
    Lane.serially(channel::close);
  }

  /** Whether the channel is closed, or will be in the next pause. */
  boolean isDisconnecting() {
    return disconnecting;
  }

  /** Whether this is Kafka's own client, which reads some errors differently from the others. */
  public boolean isJava() {
    return java;
  }

  void introduce(String softwareName) {
    java = softwareName.equals("apache-kafka-java");
  }
}
