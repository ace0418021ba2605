package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.loop.Nanos;
import dev.keelson.node.ManyThreads;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.setup.Keyring;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Real nodes, secured as an operator would secure them, and ways to reach them. */
public final class SecureCluster implements AutoCloseable {
  /** Hears of each node before the cluster has formed. */
  public interface Watcher {
    void listening(LocalNode node) throws IOException;
  }

  private final Keyring keyring;
  private final LocalCluster nodes;
  private final ClientAccess admin;
  private final HttpClient http;

  public SecureCluster(Path folder, int size) throws IOException {
    this(folder, size, _ -> {});
  }

  public SecureCluster(Path folder, int size, Watcher watcher) throws IOException {
    this(folder, ManyThreads.nodes(size), watcher);
  }

  public SecureCluster(Path folder, LocalCluster.Builder plan, Watcher watcher) throws IOException {
    Ran.keelson("secure", "--out", folder.toString(), "127.0.0.1").output();
    keyring = new Keyring(folder);
    admin = access("admin", Files.readString(keyring.passwordFile()).strip());
    http = HttpClient.newBuilder().sslContext(admin.sslContext()).build();
    String secrets = folder.resolve("nodes/127.0.0.1").toString();
    nodes = plan.flags("--security", secrets, "--faults").build();
    try {
      for (LocalNode node : nodes.nodes()) {
        node.startWithoutFounding();
        watcher.listening(node);
      }
      nodes.startAll();
    } catch (IOException | RuntimeException e) {
      nodes.close();
      throw e;
    }
  }

  public LocalCluster nodes() {
    return nodes;
  }

  public Keyring keyring() {
    return keyring;
  }

  public ClientAccess admin() {
    return admin;
  }

  public ClientAccess access(String user, String password) {
    return new ClientAccess(keyring.authorityFile(), user, password);
  }

  public ClientAccess addUser(String user, String... grants) throws IOException {
    return access(user, keelson("user add " + user + " " + String.join(" ", grants)).strip());
  }

  /** Runs a command as the administrator, and waits until every node knows of what it changed. */
  public String keelson(String words) throws IOException {
    String out = attempt(words).output();
    settle();
    return out;
  }

  public Ran attempt(String line) {
    var words = new ArrayList<>(List.of(line.split(" +")));
    words.addAll(List.of("--config", keyring.commandSettings().toString()));
    words.addAll(List.of("--server", nodes.node(1).http().toString()));
    return Ran.keelson(words.toArray(String[]::new));
  }

  /** A node answers a change only once its metadata shows that, and so everything before it. */
  public void settle() throws IOException {
    for (LocalNode node : nodes.nodes()) {
      if (node.isRunning()) {
        assertThat(changeThrough(node)).isEqualTo(Errors.NONE);
      }
    }
  }

  /**
   * A node that a busy machine has stopped for a moment loses its links, and sends its clients away
   * until it has them back. So this tries again, as Kafka's own clients do.
   */
  private Errors changeThrough(LocalNode node) throws IOException {
    long deadlineNanos = System.nanoTime() + Nanos.millis(KafkaWire.HANG_MILLIS);
    for (; ; LockSupport.parkNanos(Nanos.millis(100))) {
      boolean isLastTry = System.nanoTime() - deadlineNanos > 0 || !node.isRunning();
      try (var wire = KafkaWire.signedIn(node.kafka(), admin)) {
        var response = (CreateAclsResponseData) wire.call(GuardedRequests.createAcls("barrier"));
        Errors error = Errors.forCode(response.results().getFirst().errorCode());
        if (isLastTry || !(error.exception() instanceof RetriableException)) {
          return error;
        }
      } catch (EOFException | SocketException | SSLException closed) {
        if (isLastTry) {
          throw closed;
        }
      }
    }
  }

  public Map<String, Object> kafkaSettings(ClientAccess access) {
    var settings = new HashMap<String, Object>(access.kafkaSettings());
    settings.put("bootstrap.servers", nodes.bootstrapServers());
    return settings;
  }

  /** Sends a request such as {@code GET /metrics} to node 1, with headers as names and values. */
  public HttpResponse<String> http(@Nullable ClientAccess access, String line, String... headers)
      throws IOException, InterruptedException {
    return http(nodes.node(1), access, line, headers);
  }

  public HttpResponse<String> http(
      LocalNode node, @Nullable ClientAccess access, String line, String... headers)
      throws IOException, InterruptedException {
    String[] words = line.split(" ", 2);
    var request =
        HttpRequest.newBuilder(URI.create("https://" + node.http() + words[1]))
            .method(
                words[0],
                words[0].equals("POST") && !words[1].matches(".*/(take|queues)\\b.*")
                    ? BodyPublishers.ofString("parcel")
                    : BodyPublishers.noBody());
    if (access != null) {
      request.header("Authorization", access.basicAuthorization());
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /**
   * The status of a request that should be refused. A node that has just stood still, or has not
   * heard from the controller, first says to try again.
   */
  public int refusalOf(ClientAccess access, String line) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Nanos.seconds(30);
    HttpResponse<String> answer = http(access, line);
    while (answer.statusCode() == 503
        && answer.body().contains("cannot check a password or a right")
        && System.nanoTime() < deadlineNanos) {
      Thread.sleep(100);
      answer = http(access, line);
    }
    return answer.statusCode();
  }

  /** Runs a line such as {@code mosquitto_sub -t scans} as the administrator. */
  public String mosquitto(LocalNode node, String line) {
    String access =
        " -h %s -p %d --cafile %s -u admin -P %s"
            .formatted(
                node.mqtt().host(), node.mqtt().port(), keyring.authorityFile(), admin.password());
    return Ran.program("", (line + access).split(" ", -1)).output().strip();
  }

  /** The messages of a stream that has one partition. */
  public List<String> read(String stream) throws IOException, InterruptedException {
    String page = http(admin, "GET /v1/streams/" + stream + "/messages?from=0").body();
    return new ObjectMapper()
        .readTree(page)
        .path("messages")
        .valueStream()
        .map(message -> message.path("value").asText())
        .toList();
  }

  @Override
  public void close() {
    http.shutdownNow();
    nodes.close();
  }
}
