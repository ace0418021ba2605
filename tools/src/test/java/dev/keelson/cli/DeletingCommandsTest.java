package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        "--set cleanup.policy=compact"
      })
  void scriptNeedsYesToMakeAStreamKeepLess(String option) {
    assertThat(keelson("stream set scans " + option).err()).contains("delete", "--yes");
    assertThat(methods).containsExactly("GET");

    keelson("stream set scans --yes " + option).output();
    assertThat(methods).endsWith("PATCH");
  }

  @Test
  void twoSettingsMayHaveOneValue() {
    keelson("stream create scans --set segment.ms=1 --set flush.ms=1").output();

    assertThat(methods).containsExactly("PUT");
  }

  @Test
  void aResetThatWouldKeepLessIsNotSentAndTheCommandSaysSo() {
    answer = "{\"settings\":{\"retention.ms\":\"-1\"}}";

    assertThat(keelson("stream set scans --reset retention.ms --reset segment.ms").output())
        .contains("retention.ms stays at -1", "give a value");
    assertThat(bodies).endsWith("{\"settings\":{\"segment.ms\":null}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stream create scans --retention 90d --set retention.ms=1000",
        "stream create scans --set segment.ms=1 --set segment.ms=2",
        "stream set scans --max-message-size 1K --reset max.message.bytes",
        "defaults set --retention-size 1G --set retention.bytes=1"
      })
  void aSettingThatIsGivenTwiceIsRefused(String line) {
    assertThat(keelson(line).err()).contains("only once");
    assertThat(methods).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "set=retention.ms=1000, --retention 9s",
    "retention=1s, --set retention.ms=9000",
    "set=retention.ms=1000, --set retention.ms=9000"
  })
  void aFlagBeatsTheFileThoughItsOptionIsAnother(String setting, String flag, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("my.conf"), setting);

    keelson("stream create scans --config " + file + " " + flag).output();

    assertThat(bodies).singleElement().asString().contains("\"retention.ms\":\"9000\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--retention 5s", "--set delete.retention.ms=0"})
  void scriptNeedsYesForADefaultThatKeepsLessUnderEitherPolicy(String option) {
    for (String policy : List.of("compact", "delete")) {
      answer = "{\"settings\":{\"cleanup.policy\":\"" + policy + "\"}}";

      assertThat(keelson("defaults set " + option).err()).contains("fewer messages", "--yes");
    }
    assertThat(methods).containsOnly("GET");
  }

  @ParameterizedTest
  @ValueSource(strings = {"get scans G\ufffdteborg", "user grant ann --read scans/G\ufffdteborg"})
  void anArgumentThatTheLocaleCouldNotDecodeIsRefused(String line) {
    assertThat(keelson(line).err()).contains("not text in this locale");
    assertThat(methods).isEmpty();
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
