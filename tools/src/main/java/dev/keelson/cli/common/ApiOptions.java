package dev.keelson.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** What the commands that call a node's HTTP port have in common. */
public final class ApiOptions extends Output {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Mixin ServerOptions server = new ServerOptions();

  private volatile boolean reached;

  public ApiClient client() throws IOException {
    return server.client();
  }

  public ApiClient clientOf(List<String> addresses) throws IOException {
    return server.clientOf(addresses);
  }

  /**
   * Repeats a request that is safe to repeat, for as long as a failover could take and more. An
   * address at which nothing has ever answered is more likely wrong, and fails at once.
   */
  public JsonNode persist(Callable<JsonNode> request) throws Exception {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (boolean first = true; ; first = false) {
      try {
        JsonNode answer = request.call();
        reached = true;
        return answer;
      } catch (IOException e) {
        if (!(e instanceof ConnectException)) {
          reached = true;
        }

        if (ApiException.isFinal(e) || !reached || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        if (first) {
          err().println("keelson: still trying: " + e.getMessage());
        }
      }
      Thread.sleep(RETRY_PAUSE);
    }
  }

  public boolean hasReachedANode() {
    return reached;
  }
}
