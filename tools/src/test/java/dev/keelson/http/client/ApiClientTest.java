package dev.keelson.http.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ApiClientTest {
  @Test
  void requestPassesOverANodeThatAcceptsButNeverAnswers() throws IOException {
    InetAddress here = InetAddress.getLoopbackAddress();
    var methods = new CopyOnWriteArrayList<String>();
    var well = HttpServer.create(new InetSocketAddress(here, 0), 0);
    well.createContext(
        "/v1",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    well.start();
    try (var paused = new ServerSocket(0, 10, here)) {
      var nodes =
          Stream.of(paused.getLocalPort(), well.getAddress().getPort())
              .map(port -> URI.create("http://localhost:" + port))
              .toList();

      new ApiClient(nodes, HttpClient.newBuilder(), Map.of()).send("DELETE", "/v1/streams/a", null);

      assertThat(methods).containsExactly("DELETE");
    } finally {
      well.stop(0);
    }
  }

  @Test
  void requestReachesANodeThatLeftItsFirstConnectionWaiting() throws IOException {
    InetAddress here = InetAddress.getLoopbackAddress();
    var methods = new CopyOnWriteArrayList<String>();
    var crowded = HttpServer.create(new InetSocketAddress(here, 0), 0);
    crowded.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          if (methods.size() > 1) {
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
          }
        });
    crowded.start();
    try (var down = new Socket()) {
      down.bind(new InetSocketAddress(here, 0));
      var nodes =
          Stream.of(down.getLocalPort(), crowded.getAddress().getPort())
              .map(port -> URI.create("http://localhost:" + port))
              .toList();

      new ApiClient(nodes, HttpClient.newBuilder(), Map.of()).send("DELETE", "/v1/streams/a", null);

      assertThat(methods).containsOnlyOnce("DELETE");
    } finally {
      crowded.stop(0);
    }
  }
}
