package dev.keelson.cli.common;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.client.ApiClient;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Where a cluster is, and how to sign in to it. One node's HTTP address serves every command. */
public final class ServerOptions {
  public static final String USUAL_SERVER = "127.0.0.1:8080";

  private static final int MAX_BOOTSTRAP_SERVERS = 5;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  CommandSpec command;

  @Option(
      names = {"-s", "--server"},
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The HTTP port of any node, or of several (default: " + USUAL_SERVER + ").")
  @Nullable List<String> servers;

  @Mixin AccessOptions signIn = new AccessOptions();

  public boolean isGiven() {
    return servers != null;
  }

  /** Null for a cluster that is not secured. */
  public @Nullable ClientAccess access() {
    return signIn.access();
  }

  public ApiClient client() throws IOException {
    return clientOf(Objects.requireNonNullElse(servers, List.of(USUAL_SERVER)));
  }

  /** A client of other nodes than those that {@code --server} names. */
  public ApiClient clientOf(List<String> addresses) throws IOException {
    List<URI> nodes = addresses.stream().map(String::strip).map(this::address).toList();
    ClientAccess access = access();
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

  /** Asks the cluster for a few Kafka addresses, as a client's {@code bootstrap.servers}. */
  public String bootstrapServers() throws IOException {
    return client()
        .get("/v1/nodes")
        .path("nodes")
        .valueStream()
        .sorted(Comparator.comparing((JsonNode node) -> !node.path("up").asBoolean()))
        .limit(MAX_BOOTSTRAP_SERVERS)
        .map(node -> node.path("kafka").asText())
        .collect(joining(","));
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

  private ParameterException misuse(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
