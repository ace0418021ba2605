package dev.keelson.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class S3BucketTest {
  @Test
  void anotherStoreGetsMd5ChecksumsAndNoTrailers() throws IOException {
    var requests = new CopyOnWriteArrayList<Headers>();
    var store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(exchange.getRequestHeaders());
            var _ = exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("<DeleteResult/>".getBytes(UTF_8));
          }
        });
    store.start();
    var settings =
        Map.of(
            "aws.endpointUrlS3", "http://localhost:" + store.getAddress().getPort(),
            "aws.region", "us-east-1",
            "aws.accessKeyId", "test",
            "aws.secretAccessKey", "test",
            "aws.disableEc2Metadata", "true");
    settings.forEach(System::setProperty);
    try {
      var bucket = new S3Bucket("history", "");
      bucket.put("scan", List.of(new byte[10]));
      bucket.delete(List.of("scan"));
    } finally {
      settings.keySet().forEach(System::clearProperty);
      store.stop(0);
    }

    assertThat(requests)
        .hasSize(2)
        .allMatch(
            headers -> headers.containsKey("Content-MD5") && !headers.containsKey("x-amz-trailer"));
  }
}
