package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.SignIn;
import dev.keelson.sim.Simulation;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What RFC 9110 and RFC 9112 ask of any server. In a request, | stands for the end of a line. */
class SemanticsTest {
  private static final String MESSAGES = "/v1/streams/scans/messages";

  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient client = http.connect(cluster.node(1));

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          GET http://localhost:8080/healthz HTTP/1.1|Host: evil.example > 200
          GET HTTPS://localhost HTTP/1.1|Host: localhost > 200
          GET http://localhost? HTTP/1.1|Host: localhost > 200
          GET http://localhost?a=b HTTP/1.1|Host: localhost > 400
          GET http://evil.example/healthz HTTP/1.1|Host: localhost > 403
          GET http://ada@localhost/healthz HTTP/1.1|Host: localhost > 400
          GET http:///healthz HTTP/1.1|Host: localhost > 400
          GET healthz HTTP/1.1|Host: x > 400
          GET /%68ealthz HTTP/1.1|Host: x > 200
          |GET /healthz HTTP/1.1|hOST: x > 200
          GET /healthz HTTP/1.0 > 200
          GET /healthz HTTP/1.1 > 400
          GET /healthz HTTP/1.1|Host: x|Host: x > 400
          GET /healthz HTTP/1.1|Host: x y > 400
          GET /healthz HTTP/1.1|Host : x > 400
          GET /healthz HTTP/1.2|Host: x > 200
          GET /healthz HTTP/2.0|Host: x > 505
          get /healthz HTTP/1.1|Host: x > 501
          BREW /healthz HTTP/1.1|Host: x > 501
          OPTIONS /nowhere HTTP/1.1|Host: x > 404
          GET /healthz HTTP/1.1|Host: x|Expect: miracles > 417
          GET /healthz HTTP/1.0|Expect: 100-continue > 200
          GET /healthz HTTP/1.1|Host: x|Connection: Upgrade|Upgrade: h2c > 200
          """)
  void headGetsItsStatusAndADate(String head, int status) {
    ReceivedResponse answer = send(head + "||").answer();

    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.head()).containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.1|Host: x|Content-Length: 3|Transfer-Encoding: chunked||1|a|0||",
        "1.1|Host: x|Content-Length: 1|Content-Length: 2||ab",
        "1.1|Host: x|Content-Length: +1||a",
        "1.1|Host: x|Transfer-Encoding: chunked, gzip||1|a|0||",
        "1.1|Host: x|Transfer-Encoding: gzip||a",
        "1.1|Host: x|Transfer-Encoding: chunked||z|a|0||",
        "1.0|Transfer-Encoding: chunked||1|a|0||"
      })
  void bodyOfDoubtfulLengthIsRefusedAndEndsTheConnection(String rest) {
    send("POST " + MESSAGES + " HTTP/" + rest);

    assertThat(client.answer().head()).startsWith("HTTP/1.1 400").contains("connection: close");
    assertThat(cluster.readAll("scans")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.0|Content-Length: 2||ab",
        "1.1|Host: x|Transfer-Encoding: Chunked||1;note=x|a|1|b|0|Digest: y||"
      })
  void wellFramedBodyIsStored(String rest) {
    assertThat(send("POST " + MESSAGES + " HTTP/" + rest).answer().status()).isEqualTo(200);
    assertThat(cluster.readAll("scans")).containsExactly("ab");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          OPTIONS /v1/streams/scans/messages > 204 > GET, HEAD, POST, OPTIONS
          OPTIONS * > 204 > DELETE, GET, HEAD, PATCH, POST, PUT, OPTIONS
          PUT /healthz > 405 > GET, HEAD, OPTIONS
          """)
  void allowListsEveryMethod(String line, int status, String allow) {
    assertThat(client.call(line, "").head()).contains(" " + status + " ", "allow: " + allow);
  }

  @Test
  void longAddressAndLongHeadersHaveTheirOwnStatus() {
    assertThat(client.get("/" + "a".repeat(5_000)).status()).isEqualTo(414);
    assertThat(http.connect(cluster.node(1)).get("/", "A: " + "a".repeat(12_000)).status())
        .isEqualTo(431);
  }

  @Test
  void longestTokenFitsAsABasicPassword() {
    String basic = Base64.getEncoder().encodeToString(new byte[200 + SignIn.MAX_TOKEN_BYTES]);

    assertThat(client.get("/v1/streams", "Authorization: Basic " + basic).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          Text/Event-Stream > text/event-stream
          application/json;q=0.1, text/event-stream; charset=utf-8; q=0.5 > text/event-stream
          text/event-stream; q=0.0, application/json > application/json
          text/event-streams > application/json
          */* > application/json
          """)
  void headTellsTheTypeThatAcceptChoosesAndHasNoBody(String accept, String type) {
    send(
        "HEAD "
            + MESSAGES
            + (type.equals("application/json") ? "?wait=0" : "")
            + " HTTP/1.1|Host: x|Connection: TE, Close|Accept: "
            + accept
            + "||");
    cluster.await("the connection's end", () -> !client.isOpen());

    assertThat(client.received()).contains("content-type: " + type).endsWith("\r\n\r\n");
  }

  private SimHttpClient send(String request) {
    return client.send(request.replace("|", "\r\n"));
  }
}
