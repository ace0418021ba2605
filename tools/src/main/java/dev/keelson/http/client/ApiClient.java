package dev.keelson.http.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.NodeStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A client of the HTTP API that calls the first reachable node of a list. Threads may share it. */
public final class ApiClient {
  /** Longer than any node takes to answer, even with "outcome unknown". */
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * In a crowd a node begins with its newest connections, so many short attempts get in where one
   * long one does not.
   */
  private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(2);

  /** How many such attempts are made, at all nodes together, once each node has had a long one. */
  private static final int MAX_KNOCKS = 15;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private final List<URI> nodes;
  private final HttpClient http;
  private final Map<String, String> headers;
  private final AtomicInteger current = new AtomicInteger();
  private volatile @Nullable URI answering;

  /** Plain HTTP, and no sign-in. */
  public ApiClient(URI node) {
    this(List.of(node), HttpClient.newBuilder(), Map.of());
  }

  /** {@code headers} go with every request. */
  public ApiClient(List<URI> nodes, HttpClient.Builder http, Map<String, String> headers) {
    this.nodes = List.copyOf(nodes);
    // This includes a cold JVM's TLS handshake, so it is short only if there is another node to
    // try.
    Duration connectTimeout = Duration.ofSeconds(nodes.size() > 1 ? 3 : 10);
    this.http = http.version(HttpClient.Version.HTTP_1_1).connectTimeout(connectTimeout).build();
    this.headers = Map.copyOf(headers);
  }

  public ClusterStatus status() throws IOException {
    return as(ClusterStatus.class, get("/v1/status"));
  }

  /** Every page of a list of the streams or groups whose names begin with {@code prefix}. */
  public List<JsonNode> pages(String path, String prefix) throws IOException {
    var pages = new ArrayList<JsonNode>();
    for (String after = ""; after != null; after = pages.getLast().path("next").textValue()) {
      pages.add(get(path + "?limit=500&prefix=" + escape(prefix) + "&after=" + escape(after)));
    }
    return pages;
  }

  /** The status of whichever node answers. */
  public NodeStatus nodeStatus() throws IOException {
    return as(NodeStatus.class, get("/v1/node"));
  }

  public void slowDisk(int node, Duration syncDelay, double percent) throws IOException {
    send("PUT", fault(node), Map.of("syncDelayMillis", syncDelay.toMillis(), "percent", percent));
  }

  public void stallDisk(int node) throws IOException {
    send("PUT", fault(node), Map.of("stall", true));
  }

  public void healDisk(int node) throws IOException {
    send("DELETE", fault(node), null);
  }

  /** This and the other faults of the network and the CPU must be sent to the node itself. */
  public void cutOff(int node) throws IOException {
    send("PUT", fault(node) + "/network", Map.of("cut", true));
  }

  public void losePackets(int node, double percent) throws IOException {
    send("PUT", fault(node) + "/network", Map.of("lossPercent", percent));
  }

  public void delayPackets(int node, long millis) throws IOException {
    send("PUT", fault(node) + "/network", Map.of("delayMillis", millis));
  }

  public void healNetwork(int node) throws IOException {
    send("DELETE", fault(node) + "/network", null);
  }

  public void stutter(int node, long millis) throws IOException {
    send("PUT", fault(node) + "/cpu", Map.of("stutterMillis", millis));
  }

  public void starve(int node, int factor) throws IOException {
    send("PUT", fault(node) + "/cpu", Map.of("starveFactor", factor));
  }

  public void healCpu(int node) throws IOException {
    send("DELETE", fault(node) + "/cpu", null);
  }

  private static String fault(int node) {
    return "/v1/nodes/" + node + "/fault";
  }

  public static String streamPath(String name) {
    return "/v1/streams/" + escape(name);
  }

  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public static <T> T as(Class<T> type, JsonNode json) throws IOException {
    return JSON.treeToValue(json, type);
  }

  public JsonNode get(String path) throws IOException {
    return send("GET", path, null);
  }

  public JsonNode send(String method, String path, @Nullable Object body) throws IOException {
    return send(method, path, Map.of(), body);
  }

  /**
   * Sends a change that holds only for what had {@code etag}, or for anything if no node gave one.
   */
  public JsonNode change(String method, String path, JsonNode etag, @Nullable Object body)
      throws IOException {
    return send(method, path, Map.of("If-Match", etag.asText("*")), body);
  }

  /** The tag that holds a change to what the list at {@code path} has now. */
  public JsonNode tagOf(String path) throws IOException {
    return get(path).path("etag");
  }

  /**
   * Sends {@code body} as JSON. The request is retried on another node only if no connection was
   * made, so it is never carried out twice. After any failure that may be the node's fault, the
   * next request starts at another node.
   */
  public JsonNode send(
      String method, String path, Map<String, String> moreHeaders, @Nullable Object body)
      throws IOException {
    var request = HttpRequest.newBuilder().timeout(TIMEOUT);
    headers.forEach(request::header);
    moreHeaders.forEach(request::header);
    if (body == null) {
      request.method(method, BodyPublishers.noBody());
    } else {
      request.header("Content-Type", "application/json");
      request.method(method, BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
    }
    var silent = new ArrayDeque<URI>();
    for (int first = current.get(), tried = 0; tried < nodes.size() + MAX_KNOCKS; tried++) {
      boolean isKnock = tried >= nodes.size();
      URI node = isKnock ? silent.poll() : nodes.get((first + tried) % nodes.size());
      if (node == null) {
        break;
      }
      try {
        // A paused node still accepts connections. So where there is a choice, it must answer
        // first.
        if (isKnock || (nodes.size() > 1 && !node.equals(answering))) {
          probe(node, isKnock ? KNOCK_TIMEOUT : PROBE_TIMEOUT);
        }
        return bodyOf(exchange(request.uri(uriOf(node, path)).build(), node), node);
      } catch (HttpConnectTimeoutException _) {
        silent.add(node);
      } catch (ConnectException _) {
        // Nothing listens there, so it is not tried again.
      }
    }
    throw new ConnectException(
        "no node answers at %s. %s"
            .formatted(
                nodes.stream().map(URI::getAuthority).collect(Collectors.joining(", ")),
                silent.isEmpty()
                    ? "Start one with 'keelson dev', or name one with --server."
                    : "It may be paused, out of reach, or busy with a crowd that signs in. Try again, or name others with --server."));
  }

  private static URI uriOf(URI node, String path) {
    return URI.create(node.toString().replaceFirst("/$", "") + path);
  }

  /** Fails as {@link #exchange} does. A node that is silent counts as not connected in time. */
  private void probe(URI node, Duration timeout) throws IOException {
    try {
      exchange(HttpRequest.newBuilder(uriOf(node, "/healthz")).timeout(timeout).build(), node);
      answering = node;
    } catch (IOException e) {
      throw e.getCause() instanceof HttpTimeoutException
          ? new HttpConnectTimeoutException(node + " is silent")
          : e;
    }
  }

  /**
   * Nothing was sent if it throws {@link ConnectException} or {@link HttpConnectTimeoutException}.
   */
  private HttpResponse<byte[]> exchange(HttpRequest request, URI node) throws IOException {
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (ConnectException | HttpConnectTimeoutException e) {
      moveOn(node);
      throw e;
    } catch (IOException e) {
      moveOn(node);
      throw explain(e, request);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private static IOException explain(IOException failure, HttpRequest request) {
    String node = request.uri().getAuthority();
    String said = String.valueOf(failure.getMessage());
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return ApiException.beforeSending(
            "cannot trust the node at " + node + ". Check --ca, and the node's name.");
      }
    }
    if (failure instanceof SSLException && said.contains("plaintext")) {
      return ApiException.beforeSending(node + " is not secured. Leave out --user.");
    }
    return new IOException(
        "%s gave no answer (%s)%s. If it never does, check that it is an HTTP port; a secured one needs --user."
            .formatted(
                node, said, request.method().equals("GET") ? "" : ", so the outcome is unknown"),
        failure);
  }

  private JsonNode bodyOf(HttpResponse<byte[]> response, URI node) throws IOException {
    int status = response.statusCode();
    if (status == 204) {
      return JSON.createObjectNode();
    }
    if (!response.headers().firstValue("Content-Type").orElse("").endsWith("json")) {
      throw new ApiException(
          status,
          "%s answered %d, and not as Keelson would. --server wants a node's HTTP port."
              .formatted(node.getAuthority(), status));
    }
    JsonNode body = JSON.readTree(response.body());
    if (status < 300) {
      return body;
    }
    var refusal = new ApiException(status, body);
    if (refusal.isTransient()) {
      moveOn(node);
    }
    throw refusal;
  }

  private void moveOn(URI failed) {
    answering = null;
    current.set((nodes.indexOf(failed) + 1) % nodes.size());
  }
}
