package dev.keelson.kafka.network;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Requester;
import dev.keelson.kafka.dialect.Dialect;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.loop.Loop;
import dev.keelson.quota.Quotas;
import dev.keelson.socket.ClientAddress;
import dev.keelson.socket.TcpState;
import dev.keelson.transaction.ProducerConnection;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the APIs know of the client at the other end of one connection. Any loop may ask. */
public final class ClientContext {
  /** The user of a client that has not signed in. */
  public static final String ANONYMOUS = "";

  private static final AttributeKey<ProducerConnection> PRODUCER =
      AttributeKey.valueOf("keelson.producerConnection");

  private final Channel channel;

  private final String host;
  private volatile String user = ANONYMOUS;
  private volatile Dialect dialect = Dialect.UNNAMED;
  private volatile long handshakeNanos = Long.MIN_VALUE;
  private volatile int namelessHandshakeVersion = -1;
  private volatile long firstCorrelationId = Long.MIN_VALUE;
  private volatile long connectedNanos;
  private volatile Use use = Use.UNKNOWN;
  private @Nullable Runnable onClose;

  /** Each publish needs this, and a channel's attributes are four cache misses away. */
  private @Nullable Object producerState;

  /** A request may be held for minutes, and must not keep a closed connection in memory. */
  private final AtomicReference<@Nullable ClientContext> whileOpen = new AtomicReference<>(this);

  /** It belongs to the control loop, and is drawn when it is first needed. */
  private long requesterId;

  private volatile String rack = "";
  private boolean fillsTable;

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

  public boolean isSignedIn() {
    return !user.equals(ANONYMOUS);
  }

  /** As the other listeners name the user. */
  String quotaUser() {
    return isSignedIn() ? user : Quotas.ANONYMOUS;
  }

  String address() {
    return ClientAddress.of(channel);
  }

  public void signIn(String user) {
    this.user = user;
  }

  /** When the client was last let in: it connected, or signed in. */
  public long connectedNanos() {
    return connectedNanos;
  }

  public void noteConnected(long nowNanos) {
    connectedNanos = nowNanos;
  }

  void noteRequest(int correlationId) {
    if (firstCorrelationId == Long.MIN_VALUE) {
      firstCorrelationId = correlationId;
    }
  }

  /** Whether it counts this connection's requests from 1, as kafka-python does. */
  public boolean hasCountedFromOneTo(int correlationId) {
    return firstCorrelationId == 1 && correlationId > 1;
  }

  /** The version of its ApiVersions, or -1 if it has sent none, or has given a name. */
  public int namelessHandshakeVersion() {
    return namelessHandshakeVersion;
  }

  /** The client's IP address. No name is looked up. */
  public String host() {
    return host;
  }

  Actor actorAt(int node, boolean ordinary) {
    return new Actor(user.equals(ANONYMOUS) ? "ANONYMOUS" : user, host(), "kafka", node, ordinary);
  }

  /** See {@link Call#requester}. Only for the control loop. */
  Requester requester(
      Loop control, long version, long startedNanos, Predicate<ClientContext> isAllowed) {
    if (requesterId == 0) {
      requesterId = control.random().nextLong(1, Long.MAX_VALUE);
    }
    long arrivedNanos =
        Math.min(startedNanos, control.nanos() - TcpState.of(channel).silentNanos());
    var open = whileOpen;
    return new Requester(
        requesterId,
        version,
        arrivedNanos,
        () -> holds(open.get(), client -> TcpState.of(client.channel).isOpen()),
        () -> holds(open.get(), isAllowed));
  }

  /** Only for the control loop. */
  boolean isConnected() {
    return TcpState.of(channel).isOpen();
  }

  private static boolean holds(@Nullable ClientContext client, Predicate<ClientContext> test) {
    return client != null && test.test(client);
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

  /** As {@link #state}, for Produce. Only for the connection's own loop. */
  public <T> T producerState(Class<T> type, Function<ClientContext, T> initial) {
    if (producerState == null) {
      producerState = initial.apply(this);
    }
    return type.cast(producerState);
  }

  /** Adds to what runs once the client has gone. Only for the connection's own loop. */
  public void onClose(Runnable task) {
    Runnable earlier = onClose;
    onClose =
        earlier == null
            ? task
            : () -> {
              earlier.run();
              task.run();
            };
  }

  /** If so, nothing that is given to {@link #onClose} will run any more. */
  public boolean hasClosed() {
    return whileOpen.get() == null;
  }

  void closed() {
    whileOpen.set(null);
    Runnable task = onClose;
    onClose = null;
    if (task != null) {
      task.run();
    }
  }

  /** What the client has shown that it uses the connection for. */
  public enum Use {
    UNKNOWN,
    NUMBERED_PUBLISHES,
    READS
  }

  public Use use() {
    return use;
  }

  /** A connection that both publishes and reads counts as reading. */
  public void noteUse(Use seen) {
    if (use != seen && use != Use.READS) {
      use = seen;
    }
  }

  /** The rack of a consumer that would not leave a dead follower by itself; otherwise empty. */
  public String clingsToRack() {
    return rack;
  }

  public void noteClingsToRack(String given) {
    rack = given;
  }

  /** Whether it is one of the consumers with which Kafka Streams fills its stores. */
  public boolean fillsTable() {
    return fillsTable;
  }

  /** Streams names those consumers itself. */
  public void noteFetcher(String clientId) {
    fillsTable = clientId.endsWith("-restore-consumer") || clientId.endsWith("-global-consumer");
  }

  public boolean has(Quirk quirk) {
    return dialect.has(quirk);
  }

  /** Some clients give no software name, but their default client id begins with one. */
  boolean has(Quirk quirk, String clientId) {
    return has(quirk)
        || Dialect.of(clientId.substring(0, Math.min(clientId.length(), 32))).has(quirk);
  }

  Dialect dialect() {
    return dialect;
  }

  public boolean hasAskedForVersions() {
    return handshakeNanos != Long.MIN_VALUE;
  }

  /** The part that transactions keep. It is made on first use. */
  public ProducerConnection asProducer(Loop loop) {
    return state(
        PRODUCER,
        _ ->
            new ProducerConnection(
                loop.random().nextLong(1, Long.MAX_VALUE),
                () ->
                    hasAskedForVersions()
                        ? loop.loops().nanos() - handshakeNanos
                        : Long.MAX_VALUE));
  }

  /** A client awaits the answer to its first ApiVersions before it sends anything else. */
  void introduce(int version, String softwareName, String softwareVersion, long nowNanos) {
    handshakeNanos = hasAskedForVersions() ? handshakeNanos : nowNanos;
    namelessHandshakeVersion = softwareName.isEmpty() ? version : -1;
    dialect = Dialect.of(version, softwareName, softwareVersion);
  }
}
