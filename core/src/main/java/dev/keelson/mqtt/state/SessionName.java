package dev.keelson.mqtt.state;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Comparator;

/** A client id counts within its user, so that nobody can take over another user's session. */
public record SessionName(String user, String clientId) implements Comparable<SessionName> {
  private static final Comparator<SessionName> ORDER =
      Comparator.comparing(SessionName::clientId).thenComparing(SessionName::user);

  /** No client id has this character [MQTT-1.5.4-2]. */
  public static final char SEPARATOR = 0;

  /** Under which a connection's will is kept, once the session has gone on without it. */
  SessionName forWillOf(long connection) {
    return new SessionName(user, clientId + SEPARATOR + Long.toHexString(connection));
  }

  /**
   * Under which the shared subscriptions are kept that a connection's clean start has yet to leave.
   */
  SessionName forSharesEndedBy(long connection) {
    return new SessionName(user, forWillOf(connection).clientId + SEPARATOR);
  }

  boolean isForEndedShares() {
    return clientId.endsWith(String.valueOf(SEPARATOR));
  }

  /** Undoes {@link #forWillOf} and {@link #forSharesEndedBy}. */
  SessionName owner() {
    int end = clientId.indexOf(SEPARATOR);
    return end < 0 ? this : new SessionName(user, clientId.substring(0, end));
  }

  Encoder write(Encoder out) {
    return out.text(user).text(clientId);
  }

  static SessionName read(Decoder in) {
    return new SessionName(in.text(), in.text());
  }

  /** It chooses the session's partition, so it must never change. */
  public long hash() {
    return Hash.of(Hash.of(user), Hash.of(clientId));
  }

  /** Stands for the session in its own messages, which No Local must pass over. */
  public String mark() {
    return Long.toHexString(hash());
  }

  @Override
  public int compareTo(SessionName other) {
    return ORDER.compare(this, other);
  }
}
