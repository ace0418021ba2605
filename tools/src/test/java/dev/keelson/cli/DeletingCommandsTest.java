package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the commands that can delete send to a node that would obey anything. */
class DeletingCommandsTest {
  private static final byte[] GROUP_WITH_A_MEMBER =
      "{\"members\":[{}],\"partitions\":[]}".getBytes(UTF_8);

  private final List<String> methods = new CopyOnWriteArrayList<>();
  private final HttpServer node;

  DeletingCommandsTest() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, GROUP_WITH_A_MEMBER.length);
          exchange.getResponseBody().write(GROUP_WITH_A_MEMBER);
          exchange.close();
        });
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void groupWhoseLastMemberMayBeLeavingIsNotDeletedUnasked() {
    Ran ran = keelson("group delete night");

    assertThat(methods).containsExactly("GET");
    assertThat(ran.err()).contains("1 member");
  }

  @Test
  void retentionThatMayMeanMonthsIsRefused() {
    assertThat(keelson("stream set scans --retention 6M").err()).contains("minutes or months");
    assertThat(keelson("stream create scans --retention 0.1M").exitCode()).isEqualTo(2);
    assertThat(methods).isEmpty();
  }

  @Test
  void newRetentionIsSaidInWords() {
    assertThat(keelson("stream set scans --retention 6m --yes").output()).contains("6 minutes");
  }

  private Ran keelson(String line) {
    return Ran.keelson((line + " --server 127.0.0.1:" + node.getAddress().getPort()).split(" "));
  }
}
