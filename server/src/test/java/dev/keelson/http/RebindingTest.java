package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node that asks nobody to sign in does with a web page whose name resolves to it. */
class RebindingTest {
  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
  private final SimHttp http = new SimHttp(cluster);

  private int status(String line, String host, String more) {
    String request = line + " HTTP/1.1\r\nHost: " + host + "\r\n" + more + "\r\n";
    return http.connect(cluster.node(1)).send(request).answer().status();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "evil.example:8080",
        "127.0.0.1.evil.example",
        "localhost.evil.example",
        "printer"
      })
  void pageOfAnotherNameCanNeitherReadNorDelete(String host) {
    assertThat(status("GET /v1/streams/scans/messages?wait=0", host, "Accept-Encoding: gzip\r\n"))
        .isEqualTo(403);
    assertThat(status("DELETE /v1/streams/scans", host, "Origin: http://" + host + "\r\n"))
        .isEqualTo(403);
    assertThat(cluster.metadata().topic("scans")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"127.0.0.1:8080", "[::1]:8080", "[::1]", "LocalHost:8080", "keelson:8080"})
  void browserMayUseAnAddressOrTheNodesOwnName(String host) {
    assertThat(status("GET /v1/streams/scans", host, "Accept-Encoding: gzip\r\n")).isEqualTo(200);
  }

  @Test
  void clientThatIsNoBrowserMaySendOneWord() {
    assertThat(status("GET /v1/streams/scans", "x", "")).isEqualTo(200);
    assertThat(status("GET /v1/streams/scans", "evil.example", "")).isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({
    "evil.example, gzip, 403",
    "'localhost, evil.example:80', gzip, 403",
    "printer, gzip, 403",
    "keelson:8443, gzip, 200",
    "'10.0.0.7, localhost', gzip, 200",
    "proxy.example, '', 200"
  })
  void browserIsJudgedByTheNameThatItsProxyPassesOn(String names, String encoding, int expected) {
    String more =
        "Via: 1.1 edge\r\nX-Forwarded-Host: %s\r\n".formatted(names)
            + (encoding.isEmpty() ? "" : "Accept-Encoding: " + encoding + "\r\n");

    assertThat(status("GET /v1/streams/scans", "127.0.0.1:8080", more)).isEqualTo(expected);
  }

  /** The proxy has removed the only sign that a page cannot hide. */
  @Test
  @KnownBug(id = "J34", failsWith = "the page's read")
  void pageOfAnotherNameCannotReadThroughAProxyThatReplacesTheHost() {
    String browser = "Accept-Encoding: gzip\r\nVia: 1.1 edge\r\n";

    assertThat(status("GET /v1/streams/scans/messages?wait=0", "127.0.0.1:8080", browser))
        .as("the page's read")
        .isEqualTo(403);
  }

  @Test
  void proxyMaySendOneWordForABrowser() {
    String browser = "Accept-Encoding: gzip\r\n";
    String old = "GET /v1/streams/scans HTTP/1.0\r\nHost: nodes\r\n" + browser + "\r\n";

    assertThat(http.connect(cluster.node(1)).send(old).answer().status()).isEqualTo(200);
    assertThat(status("GET /v1/streams/scans", "nodes", browser + "Via: 1.1 edge\r\n"))
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "https://localhost:8443, Sec-Fetch-Site: same-origin, 204",
    "http://10.0.0.7, X-Requested-With: console, 204",
    "http://10.0.0.7, X-Forwarded-Host: 10.0.0.7, 204",
    "http://10.0.0.8, X-Forwarded-Host: 10.0.0.7, 403",
    "http://localhost:3000, Sec-Fetch-Site: same-site, 403",
    "http://localhost:3000, Accept: */*, 403",
    "http://evil.example, Sec-Fetch-Site: same-origin, 403",
    "http://evil.example, X-Requested-With: console, 403"
  })
  void behindAProxyThatReplacesTheHostOnlyTheNodesOwnPageMayDelete(
      String origin, String header, int expected) {
    String more = "Origin: " + origin + "\r\n" + header + "\r\nIf-Match: *\r\n";

    assertThat(status("DELETE /v1/streams/scans", "127.0.0.1:8080", more)).isEqualTo(expected);
  }
}
