package dev.keelson.bench.job;

import dev.keelson.security.client.ClientAccess;
import java.nio.file.Path;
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
    Consumers consumers,
    Devices devices) {
  public static final String CLIENT_ID = "bench";

  /** The default of the Java client's {@code socket.connection.setup.timeout.ms}. */
  public static final int JAVA_CONNECT_TIMEOUT_MILLIS = 10_000;

  public static final int JAVA_REQUEST_TIMEOUT_MILLIS = 30_000;

  /**
   * How the publishers behave that do not speak Kafka's protocol.
   *
   * @param keyring the folder from which each gets an identity of its own, or null for none
   * @param batchMessages how many messages each gathers, or 0 to send them singly
   */
  public record Devices(@Nullable Path keyring, boolean byToken, int batchMessages) {
    public static final Devices PLAIN = new Devices(null, false, 0);
  }

  public ClientSettings(
      int requestTimeoutMillis,
      int connectTimeoutMillis,
      int patienceSeconds,
      List<String> sourceAddresses,
      @Nullable ClientAccess access,
      Consumers consumers) {
    this(
        requestTimeoutMillis,
        connectTimeoutMillis,
        patienceSeconds,
        sourceAddresses,
        access,
        consumers,
        Devices.PLAIN);
  }

  public ClientSettings with(Devices others) {
    return new ClientSettings(
        requestTimeoutMillis,
        connectTimeoutMillis,
        patienceSeconds,
        sourceAddresses,
        access,
        consumers,
        others);
  }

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
