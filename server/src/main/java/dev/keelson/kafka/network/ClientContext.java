package dev.keelson.kafka.network;

import dev.keelson.cluster.Actor;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the APIs know of the client at the other end of one connection. Any loop may ask. */
public final class ClientContext {
  /** The user of a client that has not signed in. */
  public static final String ANONYMOUS = "";

  private final Channel channel;

  private final String host;
  private volatile String user = ANONYMOUS;
  private volatile boolean java;
  private volatile boolean named;
  private @Nullable Runnable onClose;

  public ClientContext(Channel channel) {
    this.channel = channel;
    host =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? address.getHostString()
            : "unknown";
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
    return host;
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

  /** Sets what runs once the client has gone. Only for the connection's own loop. */
  public void onClose(Runnable task) {
    onClose = task;
  }

  void closed() {
    Runnable task = onClose;
    onClose = null;
    if (task != null) {
      task.run();
    }
  }

  /** Whether this is Kafka's own client, which reads some errors differently from the others. */
  public boolean isJava() {
    return java;
  }

  /** Whether it has said what software it is, as every current library does. */
  public boolean isNamed() {
    return named;
  }

  void introduce(String softwareName) {
    named = !softwareName.isEmpty();
    java = softwareName.equals("apache-kafka-java");
  }
}
