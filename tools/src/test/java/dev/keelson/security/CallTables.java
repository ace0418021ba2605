package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.http.HttpListener;
import dev.keelson.peer.Address;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;

/** Every call that a node serves, from its own tables, so that no test misses a new one. */
final class CallTables {
  private CallTables() {}

  /** As in {@code GET /v1/streams/{name}}. Another test holds the file to the listener's routes. */
  static List<String> httpRoutes() throws IOException {
    var routes = new ArrayList<String>();
    try (var file = requireNonNull(HttpListener.class.getResourceAsStream("routes/openapi.yaml"))) {
      String path = "";
      for (String line : new String(file.readAllBytes(), UTF_8).lines().toList()) {
        if (line.startsWith("  /")) {
          path = line.strip().replace(":", "");
        } else if (line.matches("    (get|put|post|patch|delete):")) {
          routes.add(line.strip().replace(":", " ").toUpperCase(Locale.ROOT) + path);
        }
      }
    }
    routes.add("GET /");
    return routes;
  }

  static Stream<ApiVersion> kafkaApis(Address node, ClientAccess access) throws IOException {
    try (var wire = new KafkaWire(node, access)) {
      return ((ApiVersionsResponseData) wire.call(new ApiVersionsRequestData())).apiKeys().stream();
    }
  }
}
