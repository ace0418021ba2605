package dev.keelson.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.node.ManyThreads;
import dev.keelson.peer.Address;
import dev.keelson.security.SecureCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients publish, read and administer side by side, each on one connection, while the shards keep
 * changing threads.
 */
@Timeout(180)
class HttpOnShardsIT {
  private static final int CLIENTS = 24;
  private static final int ROUNDS = 40;

  @Test
  void inTheClear() throws Exception {
    try (var cluster = ManyThreads.nodes(1).start()) {
      runClients(SocketFactory.getDefault(), cluster.node(1).http(), "none");
    }
  }

  @Test
  void underTls(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      runClients(
          cluster.admin().sslContext().getSocketFactory(),
          cluster.nodes().node(1).http(),
          cluster.admin().basicAuthorization());
    }
  }

  /** A connection's requests are done in order, so a publish behind the reads shows their end. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void fewPagesAreMadeForAClientThatReadsNothing() throws Exception {
    String stream = "/v1/streams/scans";
    int pages = 6;
    try (var cluster = ManyThreads.nodes(1).start();
        var socket = new Socket();
        var other = new Socket(cluster.node(1).http().host(), cluster.node(1).http().port())) {
      var watcher = new Client(other, "none");
      watcher.send("PUT " + stream, "{\"replicas\":1}");
      watcher.answer(201);
      watcher.send("POST " + stream + "/messages", "x".repeat(200_000));
      watcher.answer(200);
      socket.setReceiveBufferSize(64 << 10);
      socket.connect(other.getRemoteSocketAddress());
      var stalled = new Client(socket, "none");
      for (int i = 0; i < pages; i++) {
        stalled.send("GET " + stream + "/messages?from=0", "");
      }
      stalled.send("POST " + stream + "/messages", "behind the pages");

      watcher.send("GET " + stream + "/messages?from=1&wait=3", "");
      assertThat(watcher.answer(200).findValuesAsText("value")).isEmpty();

      for (int i = 0; i < pages; i++) {
        stalled.answer(200);
      }
      assertThat(stalled.answer(200).path("offset").asInt()).isOne();
    }
  }

  private static void runClients(SocketFactory sockets, Address node, String authorization)
      throws Exception {
    var clients = new ArrayList<Callable<Boolean>>();
    for (int i = 0; i < CLIENTS; i++) {
      int number = i;
      clients.add(
          () -> {
            try (Socket socket = sockets.createSocket(node.host(), node.port())) {
              var client = new Client(socket, authorization);
              converse(client, number);
              wander(client, number);
              return true;
            }
          });
    }
    try (var threads = Executors.newFixedThreadPool(CLIENTS)) {
      for (Future<Boolean> client : threads.invokeAll(clients)) {
        assertThat(client.get()).isTrue();
      }
    }
  }

  /**
   * Each round's requests are pipelined, and go to a shard and to the control loop in turn. Some
   * clients begin with a long publish, so that they move to a shard in the middle of its body.
   */
  private static void converse(Client client, int number) throws IOException {
    String stream = "/v1/streams/scans-" + number;
    client.send("PUT " + stream, "{\"replicas\":1}");
    client.answer(201);
    List<String> values =
        IntStream.range(0, ROUNDS)
            .mapToObj(i -> i + "x".repeat(i % 8 == number % 8 ? 300_000 : i))
            .toList();
    for (int i = 0; i < ROUNDS; i++) {
      client.send("POST " + stream + "/messages", values.get(i));
      client.send("GET /v1/node", "");
      client.send("GET " + stream + "/messages?from=" + i, "");

      assertThat(client.answer(200).path("offset").asInt(-1)).isEqualTo(i);
      client.answer(200);
      assertThat(client.answer(200).findValuesAsText("value")).containsExactly(values.get(i));
    }
  }

  /** Keeps to each partition for long enough that the connection follows it to its shard. */
  private static void wander(Client client, int number) throws IOException {
    String stream = "/v1/streams/parcels-" + number;
    client.send("PUT " + stream, "{\"replicas\":1,\"partitions\":3}");
    client.answer(201);
    for (int partition = 0; partition < 3; partition++) {
      String messages = stream + "/messages?partition=" + partition;
      List<String> values = IntStream.range(0, 18).mapToObj(i -> messages + " " + i).toList();
      for (String value : values) {
        client.send("POST " + messages, value);
        client.answer(200);
      }
      client.send("GET " + messages + "&from=0", "");
      assertThat(client.answer(200).findValuesAsText("value")).isEqualTo(values);
    }
  }

  private static final class Client {
    private static final String LENGTH = "content-length: ";

    private final Socket socket;
    private final String authorization;
    private final BufferedReader in;

    Client(Socket socket, String authorization) throws IOException {
      this.socket = socket;
      this.authorization = authorization;
      socket.setTcpNoDelay(true);
      in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    void send(String line, String body) throws IOException {
      String head = line + " HTTP/1.1\r\nHost: x\r\nAuthorization: " + authorization + "\r\n";
      String request = head + LENGTH + body.length() + "\r\n\r\n" + body;
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    }

    JsonNode answer(int status) throws IOException {
      String statusLine = in.readLine();
      char[] body = {};
      for (String header = in.readLine(); !header.isEmpty(); header = in.readLine()) {
        if (header.startsWith(LENGTH)) {
          body = new char[Integer.parseInt(header.substring(LENGTH.length()))];
        }
      }
      for (int at = 0; at < body.length; ) {
        int count = in.read(body, at, body.length - at);
        assertThat(count).as("more of the body").isPositive();
        at += count;
      }
      assertThat(statusLine).as("%.300s", new String(body)).startsWith("HTTP/1.1 " + status);
      return new ObjectMapper().readTree(new String(body));
    }
  }
}
