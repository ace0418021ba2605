package dev.keelson.bench.job;

import dev.keelson.security.client.ClientAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the generator's clients connect and behave.
 *
 * @param patienceSeconds how long to wait, once the load has ended, for answers and for reads
 * @param sourceAddresses local addresses to connect from, at random; empty to let the system choose
 * @param access turns on TLS and signing in
 */
public record ClientSettings(
    int requestTimeoutMillis,
    int connectTimeoutMillis,
    int patienceSeconds,
    List<String> sourceAddresses,
    @Nullable ClientAccess access,
    Consumers consumers) {
  public static final String CLIENT_ID = "bench";

  /** The default of the Java client's {@code socket.connection.setup.timeout.ms}. */
  public static final int JAVA_CONNECT_TIMEOUT_MILLIS = 10_000;

  /**
   * Which consumers run. Each of them reads every stream from where the run began.
   *
   * @param replayAtSecond when one more consumer starts, far behind
   * @param stallAtSecond when one more consumer asks for data and never takes it from its socket
   * @param reread whether one more consumer reads everything after the run
   */
  public record Consumers(
      int live, @Nullable Integer replayAtSecond, @Nullable Integer stallAtSecond, boolean reread) {
    public static final Consumers NONE = new Consumers(0, null, null, false);
  }
}
