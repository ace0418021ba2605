package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** Against a node that is cut off from the controller, and may have missed an upgrade. */
class FeatureCommandTest {
  private static final String LAST_HEARD =
      """
      {"level":3,"availableLevel":3,"waitingFor":[],"features":[]}""";

  private static final String REFUSAL =
      """
      {"detail":"This node cannot reach the controller."}""";

  @Test
  void raiseDoesNotSayThatThereIsNothingToDo() throws IOException {
    Ran ran = feature("raise");

    assertThat(ran.out()).isEmpty();
    assertThat(ran.err()).contains("cannot reach the controller");
    assertThat(ran.exitCode()).isOne();
  }

  @Test
  void listSaysThatTheLevelMayBeStale() throws IOException {
    Ran ran = feature("list");

    assertThat(ran.out()).contains("level 3").doesNotContain("The cluster is at");
    assertThat(ran.err()).contains("cannot reach the controller");
  }

  private static Ran feature(String command) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          boolean refuses = "confirmed=true".equals(exchange.getRequestURI().getQuery());
          byte[] body = (refuses ? REFUSAL : LAST_HEARD).getBytes(UTF_8);
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(refuses ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try {
      return Ran.keelson(
          "feature", command, "--server", "127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }
}
