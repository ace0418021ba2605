package dev.keelson.door;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can see of one connection. The connection's loop counts, and the control loop
 * reads the counts with no lock: one that it reads late is only in the next period's rates.
 */
public final class ConnectedClient {
  /** The ordinal is sent between nodes. */
  public enum Protocol {
    KAFKA,
    HTTP,
    MQTT
  }

  /** What the control loop may ask of the connection. */
  public interface Connection {
    void disconnect();

    /** What tells its hold on an MQTT session from any other's, or 0 if it holds none. */
    default long sessionTag() {
      return 0;
    }

    /** {@code done} may run on any loop. */
    default void describe(Consumer<Subscriptions> done) {
      done.accept(Subscriptions.NONE);
    }
  }

  /** Who is connected. {@code clientId} is the client's own choice, and empty for HTTP. */
  public record Listing(
      Protocol protocol, String user, String clientId, String address, Connection connection) {}

  private final ConnectedClients all;

  // These belong to the connection's loop.
  private @Nullable String user;
  private boolean isClosed;
  private long messagesIn;
  private long bytesIn;
  private long messagesOut;
  private long bytesOut;

  ConnectedClient(ConnectedClients all) {
    this.all = all;
  }

  public boolean isListedAs(String name) {
    return name.equals(user);
  }

  /** Lists the client once it has signed in, and again whenever it turns into another user. */
  public void list(
      Protocol protocol, String name, String clientId, String address, Connection connection) {
    if (!isClosed) {
      user = name;
      all.onListed(this, new Listing(protocol, name, clientId, address, connection), counts());
    }
  }

  void published(int messages, int bytes) {
    messagesIn += messages;
    bytesIn += bytes;
  }

  public void fetched(String stream, long messages, long bytes) {
    if (messages > 0 || bytes > 0) {
      all.sentCounts().add(stream, messages, bytes);
    }
    messagesOut += messages;
    bytesOut += bytes;
  }

  public void close() {
    if (!isClosed && user != null) {
      all.onClosed(this, counts());
    }
    isClosed = true;
  }

  Rates counts() {
    return new Rates(
        (double) messagesIn, (double) bytesIn, (double) messagesOut, (double) bytesOut);
  }
}
