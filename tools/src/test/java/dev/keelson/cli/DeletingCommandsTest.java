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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands that can delete send to a node that would obey anything. */
class DeletingCommandsTest {
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final List<String> conditions = new CopyOnWriteArrayList<>();
  private final HttpServer node;
  private volatile String answer = "{\"settings\":{\"retention.ms\":\"-1\"}}";

  DeletingCommandsTest() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          conditions.addAll(exchange.getRequestHeaders().getOrDefault("If-Match", List.of()));
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(200, answer.length());
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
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
    answer = "{\"members\":[{}],\"partitions\":[]}";

    Ran ran = keelson("group delete night");

    assertThat(methods).containsExactly("GET");
    assertThat(ran.err()).contains("1 member");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stream delete scans --erase --yes",
        "stream erase scans --yes",
        "stream list --deleted"
      })
  void nodeThatWouldOnlyDeleteIsNotAskedToErase(String line) {
    answer = "{\"settings\":{},\"partitions\":[]}";
    node.createContext(
        "/v1/deleted-streams",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
          exchange.sendResponseHeaders(404, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });

    assertThat(keelson(line).err()).contains("0.5.0", "--server");
    assertThat(methods).doesNotContain("DELETE");
  }

  @Test
  void streamThatWasRestoredFromTheBucketIsNotCalledExact() {
    answer =
        """
        {"done":true,"partitions":[{"stream":"scans","partition":0,"endOffset":5,"resumeOffset":9}]}""";

    assertThat(keelson("stream restore scans --as scans").output())
        .contains("ENDS AT", "are lost")
        .doesNotContain("as it was");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--retention 1s",
        "--retention-size 1K",
        "--set retention.ms=1000",
        "--set retention.bytes=1000",
        "--set cleanup.policy=compact",
        "--reset retention.ms"
      })
  void scriptNeedsYesToMakeAStreamKeepLess(String option) {
    assertThat(keelson("stream set scans " + option).err()).contains("delete", "--yes");
    assertThat(methods).containsExactly("GET");

    keelson("stream set scans --yes " + option).output();
    assertThat(methods).endsWith("PATCH");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--retention 8d", "--retention 7d", "--max-message-size 1K"})
  void scriptNeedsNoYesToMakeAStreamKeepAsMuch(String option) {
    answer = "{\"settings\":{}}";

    keelson("stream set scans " + option).output();

    assertThat(methods).endsWith("PATCH");
  }

  @ParameterizedTest
  @CsvSource({"90, 90, true", "1h, 51, true", "latest, 50, true", "50, 50, false", "1h, 9, false"})
  void scriptNeedsYesOnlyForAResetThatMaySkipMessages(String to, long offset, boolean isRefused) {
    answer =
        "{\"partitions\":[{\"stream\":\"s\",\"previousOffset\":50,\"offset\":" + offset + "}]}";

    Ran ran = keelson("group reset night --to " + to);

    assertThat(ran.err().contains("--yes")).isEqualTo(isRefused);
    assertThat(bodies.getLast()).contains("\"dryRun\":" + isRefused);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stream set scans --retention 1s --yes",
        "stream add-partitions scans --total 2",
        "stream unpin scans",
        "stream delete scans --yes",
        "group reset night --to earliest",
        "group delete night --yes",
        "node dead 4 --yes",
        "recover --resume-cleanup"
      })
  void changeNamesTheVersionThatItWasMadeAgainst(String line) {
    answer =
        """
        {"etag":"v7","previousEtag":"v7","settings":{},"members":[],"partitions":[]}""";

    keelson(line).output();

    assertThat(conditions).containsExactly("v7");
  }

  @Test
  void revocationHasOnlyTheFieldsThatWereGiven() {
    keelson("fleet revoke trucks --device truck-7").output();

    assertThat(bodies).containsExactly("{\"add\":[{\"fleet\":\"trucks\",\"device\":\"truck-7\"}]}");
  }

  private Ran keelson(String line) {
    return Ran.keelson((line + " --server 127.0.0.1:" + node.getAddress().getPort()).split(" "));
  }
}
