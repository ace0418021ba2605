package dev.keelson.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One connection to a simulated node's HTTP listener. It sends and receives raw text. */
public final class SimHttpClient {
  private static final Pattern LENGTH = Pattern.compile("content-length: (\\d+)");

  private static final Pattern MAY_DESTROY =
      Pattern.compile("(DELETE|PATCH) .*|PUT /v1/(users|fleets)/.*|.*/(reset|dead|resume-cleanup)");

  private final Simulation cluster;
  private final SimLoop loop;
  private final EmbeddedChannel channel = new EmbeddedChannel(new Socket());
  private final StringBuilder received = new StringBuilder();
  private final List<ChannelPromise> unread = new ArrayList<>();
  private boolean reading = true;
  private long heldBytes;

  SimHttpClient(
      Simulation cluster, SimLoop loop, HttpListener listener, HttpAuthorizer authorizer) {
    this(cluster, loop, listener, authorizer, _ -> {});
  }

  SimHttpClient(
      Simulation cluster,
      SimLoop loop,
      HttpListener listener,
      HttpAuthorizer authorizer,
      Consumer<Channel> prepare) {
    prepare.accept(channel);
    this.cluster = cluster;
    this.loop = loop;
    loop.execute(() -> listener.serve(channel, authorizer, bytes -> heldBytes = bytes));
    channel.closeFuture().addListener(_ -> failUnread());
  }

  /**
   * {@code line} is a method and a path. A change that may need If-Match has {@code *} there,
   * unless it is given one.
   */
  public static String request(String line, String body, String... headers) {
    var all = new ArrayList<>(List.of(headers));
    if (MAY_DESTROY.matcher(line).matches()
        && all.stream().noneMatch(header -> header.startsWith("If-Match"))) {
      all.add("If-Match: *");
    }
    return bareRequest(line, body, all.toArray(String[]::new));
  }

  /** A request with no header that it was not given, but for its host and length. */
  public static String bareRequest(String line, String body, String... headers) {
    var text = new StringBuilder(line + " HTTP/1.1\r\nHost: keelson\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    return text + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  public ReceivedResponse call(String line, String body, String... headers) {
    return send(request(line, body, headers)).answer();
  }

  public ReceivedResponse get(String path, String... headers) {
    return call("GET " + path, "", headers);
  }

  public SimHttpClient send(String text) {
    loop.execute(() -> channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1)));
    return this;
  }

  /** Runs the simulation until the next whole answer has come. */
  public ReceivedResponse answer() {
    cluster.await("an answer", () -> received.indexOf("\r\n\r\n") >= 0);
    int bodyAt = received.indexOf("\r\n\r\n") + 4;
    String head = received.substring(0, bodyAt);
    Matcher length = LENGTH.matcher(head);
    int end = bodyAt + (length.find() ? Integer.parseInt(length.group(1)) : 0);
    var answer = ReceivedResponse.of(head, received.substring(bodyAt, end));
    received.delete(0, end);
    return answer;
  }

  /** What has come and is not yet taken as an answer. */
  public String received() {
    return received.toString();
  }

  public void awaitText(String text) {
    cluster.await(text + " to arrive", () -> received.indexOf(text) >= 0);
  }

  /**
   * From now on the socket accepts one write and never completes it, like that of a client that has
   * stopped reading.
   */
  void stopReading() {
    reading = false;
  }

  /** What the node charges to this connection, beyond its fixed cost. */
  long heldBytes() {
    return heldBytes;
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  boolean isBeingRead() {
    return channel.config().isAutoRead();
  }

  public void hangUp() {
    loop.execute(channel::close);
  }

  private void failUnread() {
    var failed = List.copyOf(unread);
    unread.clear();
    failed.forEach(write -> write.setFailure(new IllegalStateException("closed")));
  }

  private final class Socket extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise written) {
      var bytes = (ByteBuf) message;
      received.append(bytes.toString(ISO_8859_1));
      bytes.release();
      if (reading) {
        written.setSuccess();
      } else {
        unread.add(written);
      }
    }
  }
}
