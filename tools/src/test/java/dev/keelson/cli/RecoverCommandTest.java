package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** Against a node of 0.3.0, whose plan lacks the addresses of the nodes that it gives up. */
class RecoverCommandTest {
  private static final String PLAN =
      """
      {"id":"deadb9894b2bb619","unreachable":[2,3],"absent":[%s],"rivals":[],
       "partitions":[%s],"skipped":[]}""";

  private static final String PARTITION =
      """
      {"stream":"scans","partition":0,"survivor":1,"savedOffset":2,"endOffset":2,"loss":"unknown",
       "unreachable":[2,3],"empty":[],"replicas":[1,2,3],"minCopies":1}""";

  @Test
  void theOperatorIsToldToStopTheUnreachableNodes() throws IOException {
    Ran ran = recover(PLAN.formatted("2,3", PARTITION));

    assertThat(ran.out()).contains("make sure that they are stopped");
    assertThat(ran.err()).contains("add --lost 2,3 --confirm deadb9894b2bb619");
  }

  @Test
  void theOperatorIsToldWhichReadersToTakeBackOnlyIfSomeOffsetsAreInDoubt() throws IOException {
    String doubtful = PARTITION.replace("savedOffset\":2", "savedOffset\":1");

    assertThat(recover(PLAN.formatted("2,3", doubtful)).out()).contains("back to SAFE BELOW");
    assertThat(recover(PLAN.formatted("2,3", PARTITION)).out())
        .doesNotContain("back to SAFE BELOW");
  }

  @Test
  void theOperatorIsToldThatRetainedMessagesGoBack() throws IOException {
    String ofMqtt = PARTITION.replace("scans", "__mqtt");

    assertThat(recover(PLAN.formatted("2,3", ofMqtt)).out()).contains("retained messages go back");
    assertThat(recover(PLAN.formatted("2,3", PARTITION)).out()).doesNotContain("retained");
  }

  @Test
  void anEmptyPlanGivesNoNodeUp() throws IOException {
    assertThat(recover(PLAN.formatted("", "")).output()).doesNotContain("--lost");
  }

  private static Ran recover(String plan) throws IOException {
    byte[] body = plan.getBytes(UTF_8);
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try {
      return Ran.keelson("recover", "--server", "127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }
}
