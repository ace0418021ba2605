package dev.keelson.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Against a mock of the service, on loopback. */
class S3BucketTest {
  private record Received(String query, Headers headers, String body) {}

  private final List<Received> requests = new CopyOnWriteArrayList<>();
  private final HttpServer store;
  private final Map<String, String> settings;
  private final S3Bucket bucket = new S3Bucket("history", "");
  private volatile int status = 200;
  private volatile String answer = "<DeleteResult/>";

  S3BucketTest() throws IOException {
    store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String query = String.valueOf(exchange.getRequestURI().getQuery());
            requests.add(new Received(query, exchange.getRequestHeaders(), body));
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
          }
        });
    store.start();
    settings =
        Map.of(
            "aws.endpointUrlS3", "http://localhost:" + store.getAddress().getPort(),
            "aws.region", "us-east-1",
            "aws.accessKeyId", "test",
            "aws.secretAccessKey", "test",
            "aws.disableEc2Metadata", "true");
    settings.forEach(System::setProperty);
  }

  @AfterEach
  void stop() {
    settings.keySet().forEach(System::clearProperty);
    store.stop(0);
  }

  @Test
  void anotherStoreGetsMd5ChecksumsAndNoTrailers() throws IOException {
    bucket.put("scan", List.of(new byte[10]));
    bucket.delete(List.of("scan"));

    assertThat(requests)
        .map(Received::headers)
        .hasSize(2)
        .allMatch(
            headers -> headers.containsKey("Content-MD5") && !headers.containsKey("x-amz-trailer"));
  }

  @Test
  void aThousandNamesAtMostAreListedOrDeletedAtOnce() throws IOException {
    bucket.delete(IntStream.range(0, 2_001).mapToObj(i -> "scan-" + i).toList());
    answer = "<ListBucketResult/>";
    bucket.list("scans/", "");

    assertThat(requests)
        .map(request -> request.body.split("<Key>", -1).length - 1)
        .containsExactly(1_000, 1_000, 1, 0);
    assertThat(requests.getLast().query).contains("max-keys=1000");
  }

  @Test
  void aDenialIsToldInTheServicesOwnWords() {
    status = 403;
    answer = "<Error><Code>AccessDenied</Code><Message>Key 7 is\nnot yours</Message></Error>";

    assertThatThrownBy(() -> bucket.put("scan", List.of(new byte[10])))
        .hasMessageContainingAll("(Key 7 is not yours)", "s3:PutObject", "kms:GenerateDataKey");
  }

  @Test
  void aDirectoryBucketIsRefused() {
    assertThatThrownBy(() -> Buckets.open("s3://history--usw2-az1--x-s3/keelson"))
        .hasMessageContaining("general purpose bucket");
  }
}
