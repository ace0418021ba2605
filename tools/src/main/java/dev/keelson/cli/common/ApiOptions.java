package dev.keelson.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that call a node's HTTP port have in common. */
public final class ApiOptions extends Output {
  public static final String USUAL_SERVER = "127.0.0.1:8080";

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Option(
      names = {"-s", "--server"},
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The HTTP port of any node, or of several (default: " + USUAL_SERVER + ").")
  List<String> servers = List.of(USUAL_SERVER);

  @Mixin AccessOptions signIn = new AccessOptions();

  private boolean reached;

  public ApiClient client() throws IOException {
    List<URI> nodes = servers.stream().map(this::address).toList();
    ClientAccess access = signIn.access();
    if (access == null) {
      return new ApiClient(nodes, HttpClient.newBuilder(), Map.of());
    }
    if (nodes.stream().anyMatch(node -> node.getScheme().equals("http"))) {
      throw misuse("http:// would send the password in the clear");
    }
    return new ApiClient(
        nodes,
        HttpClient.newBuilder().sslContext(access.sslContext()),
        Map.of("Authorization", access.basicAuthorization()));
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
        reached |= !(e instanceof ConnectException);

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

  private URI address(String server) {
    try {
      String scheme = signIn.user == null ? "http://" : "https://";
      String port = server.matches(".*:\\d+") ? "" : ":8080";
      URI uri = URI.create(server.contains("://") ? server : scheme + server + port);
      if (uri.getHost() != null && uri.getScheme().matches("https?")) {
        return uri;
      }
    } catch (IllegalArgumentException e) {
      // The message thrown below also covers this failure.
    }
    throw misuse("--server is '" + server + "', which is neither HOST:PORT nor an http(s) address");
  }
}
