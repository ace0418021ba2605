package dev.keelson.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.bench.audit.RecentAcks;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.socket.Framing;
import dev.keelson.security.client.ClientAccess;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One device that publishes over HTTP, with a {@code Producer-Id} and a {@code Sequence}.
 *
 * <p>It keeps one connection to a node chosen at random, as a load balancer would choose, and has
 * one request on it at a time. After any failure it backs off, connects to a random node again, and
 * repeats the message under the same number.
 */
final class HttpPublisher extends Publisher implements OrderedConnection.Listener {

  private static final String SAVED_AT = "{\"offset\":";
  private static final int STATUS_AT = "HTTP/1.1 ".length();

  /** A node closes a connection that sends no request in its first seconds. */
  private static final byte[] FIRST_REQUEST =
      "GET /healthz HTTP/1.1\r\nHost: keelson\r\n\r\n".getBytes(ISO_8859_1);

  private final byte[] headUpToSequence;

  private @Nullable OrderedConnection connection;
  private @Nullable Runnable ready;
  private boolean idle;
  private boolean stopped;
  private int failures;

  HttpPublisher(ClientLoop loop, Target target, RecentAcks recentAcks, int number) {
    super(loop, target, recentAcks, number);
    ClientAccess access = loop.job().clients().access();
    // The start offset keeps the ID apart from those of earlier runs on the same stream.
    headUpToSequence =
        ("POST /v1/streams/%s/messages HTTP/1.1\r\nHost: keelson\r\n%s"
                + "Producer-Id: bench-%d-%d-%d\r\nSequence: ")
            .formatted(
                target.topic(),
                access == null ? "" : "Authorization: " + access.basicAuthorization() + "\r\n",
                target.index(),
                number,
                target.startOffset())
            .getBytes(ISO_8859_1);
  }

  @Override
  public void start(Runnable ready) {
    this.ready = ready;
    connect();
  }

  private void connect() {
    if (!stopped) {
      List<Broker> nodes = loop.job().httpNodes();
      Broker node = nodes.get(loop.random().nextInt(nodes.size()));
      int timeoutMillis = loop.job().clients().requestTimeoutMillis();
      connection = new OrderedConnection(loop, node, Framing.HTTP, timeoutMillis, this);
    }
  }

  @Override
  public void opened() {
    if (connection != null) {
      connection.send(loop.httpRequest().clear().put(FIRST_REQUEST).flip(), _ -> greeted());
    }
  }

  private void greeted() {
    idle = true;
    if (ready != null) {
      ready.run();
      ready = null;
    }
    advance();
  }

  /** A message stays first in the backlog until it is saved. */
  @Override
  void advance() {
    if (idle && connection != null && !backlog.isEmpty()) {
      idle = false;
      ByteBuffer message = message(acked().count(), backlog.peekLong());
      String restOfHead =
          acked().count() + "\r\nContent-Length: " + message.remaining() + "\r\n\r\n";
      ByteBuffer request = loop.httpRequest().clear().put(headUpToSequence);
      request.put(restOfHead.getBytes(ISO_8859_1)).put(message);
      connection.send(request.flip(), this::answered);
    }
  }

  private void answered(ByteBuf answer) {
    String text = answer.toString(ISO_8859_1);
    if (!text.startsWith("200", STATUS_AT)) {
      lost(text.substring(STATUS_AT, STATUS_AT + 3));
      return;
    }
    int digits = text.lastIndexOf(SAVED_AT) + SAVED_AT.length();
    if (text.startsWith("null", digits)) {
      // A partition knows the offset of a producer's latest message, and the check needs it.
      lost("no offset");
      return;
    }
    long offset = Long.parseLong(text, digits, text.indexOf(',', digits), 10);
    measureAck(offset, backlog.pollLong());
    foldNextOffset(offset);
    failures = 0;
    idle = true;
    advance();
  }

  @Override
  public void lost(String cause) {
    loop.measurements().error(backlog.isEmpty() ? "idle" : "produce", cause);
    if (!backlog.isEmpty()) {
      loop.measurements().retry();
    }
    disconnect();
    loop.after(loop.backOffNanos(failures++), this::connect);
  }

  @Override
  public void stop() {
    stopped = true;
    disconnect();
  }

  private void disconnect() {
    idle = false;
    if (connection != null) {
      connection.close();
    }
  }
}
