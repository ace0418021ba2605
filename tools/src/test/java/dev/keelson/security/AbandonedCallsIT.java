package dev.keelson.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.peer.Address;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Repeats every Kafka API, HTTP route and MQTT packet under new names, and hangs up half way, on
 * small nodes whose rooms are full. No node ends, and other clients keep their connections.
 */
class AbandonedCallsIT {
  /** For each call. Raise it with -Dabandoned.connections to look for a slow leak. */
  private static final int CONNECTIONS = Integer.getInteger("abandoned.connections", 8);

  private static final int CALLS_PER_CONNECTION = 25;
  private static final int PATIENCE_MILLIS = 50;
  private static final AtomicInteger NAMES = new AtomicInteger();

  private static SecureCluster cluster;
  private static LocalNode node;
  private static NamedCalls calls;
  private static KafkaWire otherKafka;
  private static Socket otherHttp;
  private static Socket otherMqtt;

  private interface Opening {
    Socket open() throws IOException;
  }

  @BeforeAll
  static void start(@TempDir Path secrets) throws Exception {
    cluster =
        new SecureCluster(
            secrets, LocalCluster.ofNodes(3).withMqtt().flags("--memory", "256m"), _ -> {});
    node = cluster.nodes().node(1);
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var stream = new NewTopic(NamedCalls.STREAM, NamedCalls.PARTITIONS, (short) 3);
      var id = admin.createTopics(List.of(stream)).topicId(NamedCalls.STREAM).get();
      calls = new NamedCalls(cluster.admin(), id);
      // These make the coordinators' topics.
      admin
          .alterConsumerGroupOffsets(
              "first", Map.of(new TopicPartition(NamedCalls.STREAM, 0), new OffsetAndMetadata(0)))
          .all()
          .get();
      admin.fenceProducers(List.of("first")).all().get();
    }
    otherMqtt = mqttClient();
    assertThat(otherMqtt.getInputStream().readNBytes(4)).as("CONNACK").containsExactly(32, 2, 0, 0);
    fillRooms();
    otherKafka = KafkaWire.signedIn(node.kafka(), cluster.admin());
    otherHttp = connect(node.http());
    othersAreServed();
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = cluster;
        var _ = otherKafka;
        var _ = otherHttp;
        var _ = otherMqtt) {
      assertThat(cluster.nodes().nodes())
          .noneMatch(each -> each.log().contains("\tat dev.keelson"));
    }
  }

  private static String newName() {
    return "name-" + NAMES.incrementAndGet() + "-" + "x".repeat(200);
  }

  /** The rooms share one heap, so those that come last find less of it. */
  private static void fillRooms() throws IOException {
    try (var device = mqttClient()) {
      int id = 1;
      do {
        device
            .getOutputStream()
            .write(NamedCalls.retained(newName(), MqttQoS.AT_LEAST_ONCE, id++, 20_000));
      } while (device.getInputStream().readNBytes(4).length == 4);
      assertThat(id).as("retained messages before the refusal").isGreaterThan(10);
    }
    try (var wire = KafkaWire.signedIn(node.kafka(), cluster.admin())) {
      repeatUntil(
          codeOf(Errors.INVALID_COMMIT_OFFSET_SIZE), wire, () -> calls.offsets(newName(), 100), 8);
      repeatUntil(
          ProducerLimits.NO_ROOM, wire, () -> calls.newProducer(NAMES.incrementAndGet()), 9);
      repeatUntil(
          codeOf(Errors.POLICY_VIOLATION), wire, () -> NamedCalls.creation(newName(), 1_000), 7);
    }
  }

  private static String codeOf(Errors error) {
    return "errorCode=" + error.code();
  }

  private static void repeatUntil(
      String refusal, KafkaWire wire, Supplier<ApiMessage> request, int version)
      throws IOException {
    String answer = "";
    for (int tries = 0; !answer.contains(refusal); tries++) {
      assertThat(tries).as("tries for %s, the last with %.500s", refusal, answer).isLessThan(3_000);
      answer = wire.call(request.get(), version).toString();
    }
  }

  @TestFactory
  Stream<DynamicTest> kafka() throws IOException {
    return CallTables.kafkaApis(node.kafka(), cluster.admin())
        .map(
            served -> {
              ApiKeys api = ApiKeys.forId(served.apiKey());
              // Clients send no later version, which is for brokers.
              int version = api == ApiKeys.ADD_PARTITIONS_TO_TXN ? 3 : served.maxVersion();
              return flood(
                  api.name,
                  () -> KafkaWire.signedIn(node.kafka(), cluster.admin()).socket,
                  name -> KafkaWire.frame(calls.kafka(api, version, name), version));
            });
  }

  @TestFactory
  Stream<DynamicTest> http() throws IOException {
    return CallTables.httpRoutes().stream()
        .map(route -> flood(route, () -> connect(node.http()), name -> calls.http(route, name)));
  }

  @TestFactory
  Stream<DynamicTest> mqtt() {
    return Stream.of(MqttMessageType.values())
        .map(
            type ->
                flood(type.name(), AbandonedCallsIT::mqttClient, name -> calls.mqtt(type, name)));
  }

  private static DynamicTest flood(String title, Opening opening, Function<String, byte[]> call) {
    Callable<Integer> client = () -> abandon(opening.open(), call);
    return dynamicTest(
        title,
        () -> {
          try (var clients = Executors.newFixedThreadPool(8)) {
            for (var sent : clients.invokeAll(Collections.nCopies(CONNECTIONS, client))) {
              assertThat(sent.get()).as("calls sent").isPositive();
            }
          }
          othersAreServed();
        });
  }

  /** Reads answers until one is late, and then leaves with calls under way and half of another. */
  private static int abandon(Socket socket, Function<String, byte[]> call) {
    int sent = 0;
    try (socket) {
      socket.setSoTimeout(PATIENCE_MILLIS);
      for (boolean reads = true; sent < CALLS_PER_CONNECTION; ) {
        byte[] request = call.apply(newName());
        sent++;
        socket.getOutputStream().write(request);
        reads = reads && isAnsweredSoon(socket);
      }
      byte[] last = call.apply(newName());
      socket.getOutputStream().write(last, 0, last.length / 2);
    } catch (IOException _) {
      // A node may close the connection of a client that behaves so.
    }
    return sent;
  }

  private static boolean isAnsweredSoon(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read(new byte[1 << 14]) > 0;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }

  private static void othersAreServed() throws IOException {
    for (LocalNode each : cluster.nodes().nodes()) {
      assertThat(each.isRunning()).as(each::log).isTrue();
    }
    otherKafka.call(new DescribeClusterRequestData());
    otherMqtt.getOutputStream().write(calls.mqtt(MqttMessageType.PINGREQ, ""));
    assertThat(otherMqtt.getInputStream().readNBytes(2)).as("PINGRESP").containsExactly(0xD0, 0);
    otherHttp.getOutputStream().write(calls.http("GET /v1/settings", ""));
    var answer = new BufferedReader(new InputStreamReader(otherHttp.getInputStream(), ISO_8859_1));
    assertThat(answer.readLine()).startsWith("HTTP/1.1 200");
    long length = 0;
    for (String line = answer.readLine(); !line.isEmpty(); line = answer.readLine()) {
      if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
        length = Long.parseLong(line.substring(line.indexOf(':') + 1).strip());
      }
    }
    assertThat(answer.skip(length)).isEqualTo(length);
  }

  private static Socket connect(Address address) throws IOException {
    var tls = cluster.admin().sslContext().getSocketFactory();
    Socket socket = tls.createSocket(address.host(), address.port());
    socket.setSoTimeout(KafkaWire.HANG_MILLIS);
    socket.setTcpNoDelay(true);
    ((SSLSocket) socket).startHandshake();
    return socket;
  }

  private static Socket mqttClient() throws IOException {
    Socket socket = connect(node.mqtt());
    socket.getOutputStream().write(calls.mqtt(MqttMessageType.CONNECT, newName()));
    return socket;
  }
}
