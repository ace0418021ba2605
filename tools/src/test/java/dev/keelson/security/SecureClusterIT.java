package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.Ran;
import dev.keelson.group.Groups;
import dev.keelson.local.LocalNode;
import dev.keelson.peer.Address;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.client.ScramClient;
import dev.keelson.security.setup.Authority;
import dev.keelson.security.setup.Keyring;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What users and intruders meet on three secured nodes. */
@Timeout(180)
class SecureClusterIT {
  private static SecureCluster cluster;
  private static LocalNode node;

  @TempDir Path scratch;

  @BeforeAll
  static void start(@TempDir Path secrets) throws IOException {
    cluster = new SecureCluster(secrets, 3);
    node = cluster.nodes().node(1);
  }

  @AfterAll
  static void noSecretWasShown() {
    try (var _ = cluster) {
      String commandLine = ProcessHandle.of(node.pid()).orElseThrow().info().toString();
      assertThat(cluster.nodes().logs() + commandLine)
          .doesNotContain(cluster.admin().password(), "guess", "PRIVATE KEY", "ERROR");
    }
  }

  @Test
  void unauthenticatedClientsThatFillTheirBudgetsCloseOnlyEachOther() throws Exception {
    // The first 16,000 bytes of a handshake message that claims to have 32,000.
    var record = ByteBuffer.allocate(16_005).put((byte) 22).putShort((short) 0x0303);
    byte[] unfinished = record.putShort((short) 16_000).putInt(1 << 24 | 32_000).array();
    var crowd = new ArrayList<Socket>();
    try (var early = KafkaWire.signedIn(node.kafka(), cluster.admin())) {
      for (Address port : List.of(node.http(), node.kafka(), node.peer())) {
        for (int i = 0; i < 250; i++) {
          crowd.add(new Socket(port.host(), port.port()));
          crowd.getLast().getOutputStream().write(unfinished);
        }
      }

      while (cluster
          .http(cluster.admin(), "GET /metrics")
          .body()
          .contains("keelson_connections_evicted_total 0")) {
        Thread.sleep(50); // The node has yet to read what the crowd sent.
      }

      assertThat(early.call(new ApiVersionsRequestData())).isNotNull();
      KafkaWire.signedIn(node.kafka(), cluster.admin()).close();
      assertThat(cluster.http(cluster.admin(), "GET /metrics").body())
          .containsPattern("keelson_connections_evicted_total [1-9]");
      cluster.settle();
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  @Test
  void aScannerWritesItsStreamsAndReadsNothing() throws Exception {
    cluster.keelson("stream create scans-north");
    cluster.keelson("stream create orders");
    var scanner = cluster.addUser("scanner", "--write scans-*");
    var dispatch = cluster.addUser("dispatch", "--read scans-* --group dispatch");

    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(cluster.kafkaSettings(scanner), text, text)) {
      producer.send(new ProducerRecord<>("scans-north", "by Kafka")).get();
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("orders", "forged")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    assertThat(cluster.http(scanner, "POST /v1/streams/scans-north/messages").statusCode())
        .isEqualTo(200);
    assertThat(cluster.refusalOf(scanner, "GET /v1/streams/scans-north/messages")).isEqualTo(403);

    var settings = cluster.kafkaSettings(dispatch);
    settings.put("group.id", "dispatch");
    settings.put("auto.offset.reset", "earliest");
    var read = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("scans-north"));
      while (read.size() < 2) {
        consumer.poll(Duration.ofSeconds(1)).forEach(message -> read.add(message.value()));
      }
      consumer.commitSync();
    }
    assertThat(read).containsExactly("by Kafka", "parcel");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void messagesOfEverySizeComeBackAsTheyWereSent(String protocol) throws Exception {
    String stream = "sizes-" + protocol;
    cluster.keelson("stream create " + stream);
    var settings = cluster.kafkaSettings(cluster.admin());
    settings.put("ssl.enabled.protocols", protocol);

    var random = new Random(1);
    var sent = new ArrayList<ByteBuffer>();

    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      for (int i = 0; i < 100; i++) {
        byte[] message = new byte[random.nextInt(i % 10 == 0 ? 1_000_000 : 20_000)];
        random.nextBytes(message);
        sent.add(ByteBuffer.wrap(message));
        producer.send(new ProducerRecord<>(stream, message));
      }
    }

    var read = new ArrayList<ByteBuffer>();
    settings.put("auto.offset.reset", "earliest");
    settings.put("receive.buffer.bytes", 4_096);
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(new TopicPartition(stream, 0)));
      while (read.size() < sent.size()) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(each -> read.add(ByteBuffer.wrap(each.value())));
      }
    }
    assertThat(read).isEqualTo(sent);
  }

  @Test
  void aClientMayUpdateItsKeysBetweenPublishes() throws Exception {
    cluster.keelson("stream create rekeyed");
    try (var wire = KafkaWire.signedIn(node.kafka(), cluster.admin())) {
      for (int i = 0; i < 50; i++) {
        wire.updateKeys();
        assertThat(wire.call(GuardedRequests.produce("rekeyed", Uuid.ZERO_UUID, i))).isNotNull();
      }
    }
    assertThat(cluster.read("rekeyed")).isNotEmpty();
  }

  @Test
  void aNewUserIsReportedToPrograms() throws Exception {
    var added = new ObjectMapper().readTree(cluster.keelson("user add robot --monitor --json"));

    var robot = cluster.access(added.path("user").asText(), added.path("password").asText());
    assertThat(cluster.http(robot, "GET /metrics").statusCode()).isEqualTo(200);
  }

  @Test
  void aUserWhosePasswordCannotBeReadIsGivenNoRules() throws Exception {
    Ran added = cluster.attempt("user add ghost --monitor --new-password-file /missing");

    assertThat(added.exitCode()).isEqualTo(1);
    assertThat(cluster.keelson("user list")).doesNotContain("ghost");
  }

  @Test
  void aCommandThatCannotTrustTheNodeSaysSoAndDoesNotTryAgain() {
    String node = cluster.nodes().node(1).http().toString();
    String password = "--password-file=" + cluster.keyring().passwordFile();

    assertThat(Ran.keelson("publish", "scans", "7", "--user=admin", password, "-s", node).err())
        .isEqualTo(
            "keelson: cannot trust the node at " + node + ". Check --ca, and the node's name.\n");
  }

  @Test
  void kcatSignsInWithTheOtherMechanism() throws Exception {
    cluster.keelson("stream create tools");
    var user = cluster.addUser("kcat", "--sha-512 --write tools");
    Path settings =
        Files.writeString(
            scratch.resolve("kcat.conf"),
            """
            security.protocol=SASL_SSL
            sasl.mechanism=SCRAM-SHA-512
            sasl.username=kcat
            sasl.password=%s
            ssl.ca.location=%s
            """
                .formatted(user.password(), user.authorityFile()));
    String broker = node.kafka().toString();
    Ran.program("hello\n", "kcat", "-F", settings.toString(), "-b", broker, "-P", "-t", "tools")
        .output();

    assertThat(cluster.read("tools")).containsExactly("hello");
    assertThat(cluster.http(user, "POST /v1/streams/tools/messages").statusCode()).isEqualTo(200);
  }

  @Test
  void oneUserCannotTakeOverAnothersProducerId() throws Exception {
    cluster.keelson("stream create shared");
    var offsets = new ArrayList<Object>();
    for (String name : List.of("alice", "mallory")) {
      var user = cluster.addUser(name, "--write shared");
      var byHttp =
          cluster.http(
              user, "POST /v1/streams/shared/messages", "Producer-Id", "truck-7", "Sequence", "0");
      assertThat(byHttp.body()).contains("\"duplicate\":false");
      offsets.add(produceAsProducerSeven(user));
    }

    assertThat(offsets).containsExactly(1L, 3L);
  }

  private static long produceAsProducerSeven(ClientAccess user) throws IOException {
    while (true) {
      for (LocalNode candidate : cluster.nodes().nodes()) {
        try (var wire = KafkaWire.signedIn(candidate.kafka(), user)) {
          var response =
              (ProduceResponseData) wire.call(GuardedRequests.produce("shared", Uuid.ZERO_UUID, 7));
          var result = response.responses().iterator().next().partitionResponses().getFirst();
          if (result.errorCode() == 0) {
            return result.baseOffset();
          }
        }
      }
    }
  }

  @Test
  void aChangedPasswordARevokedRuleAndADeletedUserEachTakeEffectAtOnce() throws Exception {
    var before = cluster.addUser("leaver", "--monitor");
    try (var session = KafkaWire.signedIn(node.kafka(), before)) {
      assertThat(cluster.http(before, "GET /metrics").statusCode()).isEqualTo(200);

      var after = cluster.access("leaver", cluster.keelson("user password leaver").strip());
      assertThatThrownBy(() -> session.call(new ApiVersionsRequestData()))
          .isInstanceOf(IOException.class);
      assertThat(cluster.refusalOf(before, "GET /metrics")).isEqualTo(401);
      assertThat(cluster.http(after, "GET /metrics").statusCode()).isEqualTo(200);

      cluster.keelson("user revoke leaver --monitor");
      assertThat(cluster.refusalOf(after, "GET /metrics")).isEqualTo(403);

      assertThat(cluster.attempt("user delete leaver").err()).contains("add --yes");
      cluster.keelson("user delete leaver --yes");
      assertThat(cluster.refusalOf(after, "GET /metrics")).isEqualTo(401);
    }
    assertThat(cluster.attempt("user delete admin --yes").err()).contains("cannot be deleted");
  }

  @Test
  void rulesThatAnInterruptedDeletionLeftGoWithTheNextAndToNoNewUser() throws Exception {
    cluster.keelson("user grant gone --manage payroll");

    assertThat(cluster.attempt("user add gone --read news").err()).contains("payroll", "--yes");
    cluster.keelson("user delete gone --yes");

    assertThat(cluster.keelson("user list")).doesNotContain("gone");
    assertThat(cluster.attempt("user delete gone --yes").err()).contains("there is no user");
  }

  @Test
  void aUserThatCannotBeAddedIsGrantedNothing() throws Exception {
    assertThat(cluster.attempt("user add * --read salaries").err()).contains("A user's name");

    assertThat(cluster.keelson("user list")).doesNotContain("salaries");
  }

  @Test
  void aWrongPasswordAndAnUnknownUserLookAlike() throws IOException {
    for (String user : List.of("admin", "nobody")) {
      try (var admin = Admin.create(cluster.kafkaSettings(cluster.access(user, "guess")))) {
        assertThatThrownBy(() -> admin.listTopics().names().get())
            .cause()
            .isInstanceOf(SaslAuthenticationException.class)
            .hasMessage("The user or the password is wrong.");
      }
    }
    assertThat(saltOf("nobody", 1)).isEqualTo(saltOf("nobody", 2)).isNotEqualTo(saltOf("noone", 1));
  }

  @Test
  void aProofCannotBeReplayed() throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        replayAProof();
        return;
      } catch (EOFException | SocketException hungUp) {
        // A node that has just stood still hangs up instead of refusing.
        if (attempt == 10) {
          throw hungUp;
        }
        Thread.sleep(1_000);
      }
    }
  }

  private static void replayAProof() throws IOException {
    var scram = new ScramClient(cluster.admin());
    byte[] claim = scram.firstMessage();
    try (var genuine = new KafkaWire(node.kafka(), cluster.admin());
        var replay = new KafkaWire(node.kafka(), cluster.admin())) {
      byte[] proof = scram.finalMessage(claim, genuine.challenge(claim));
      replay.challenge(claim);

      assertThat(genuine.prove(proof).errorCode()).isZero();
      assertThat(replay.prove(proof).errorCode()).isNotZero();
    }
  }

  private static String saltOf(String user, int at) throws IOException {
    var access = cluster.access(user, "guess");
    try (var wire = new KafkaWire(cluster.nodes().node(at).kafka(), access)) {
      return new String(wire.challenge(new ScramClient(access).firstMessage()), UTF_8)
          .split(",", -1)[1];
    }
  }

  @Test
  void nobodyCanMakeTheStreamThatGroupsAreKeptIn() {
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var impostor = List.of(new NewTopic(Groups.TOPIC, 1, (short) 1));
      assertThatThrownBy(() -> admin.createTopics(impostor).all().get())
          .hasCauseInstanceOf(InvalidTopicException.class);
    }
  }

  @Test
  void anUnauthenticatedClientMaySendNeitherManyRequestsNorALargeOne() throws IOException {
    try (var wire = new KafkaWire(node.kafka(), cluster.admin())) {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 100; i++) {
                  wire.call(new ApiVersionsRequestData());
                }
              })
          .isInstanceOf(IOException.class);
    }
    try (var wire = new KafkaWire(node.kafka(), cluster.admin())) {
      var padded = new ApiVersionsRequestData().setClientSoftwareName("x".repeat(2_000));
      assertThatThrownBy(() -> wire.call(padded, 3)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void noPortSpeaksInTheClearOrPassesForAnotherClusters() throws Exception {
    var foreign = new Keyring(scratch);
    foreign.create("admin");
    var sockets = Tls.trusting(foreign.authorityFile()).getSocketFactory();
    for (Address port : List.of(node.kafka(), node.http(), node.peer())) {
      try (var plain = new Socket(port.host(), port.port());
          var wary = (SSLSocket) sockets.createSocket(port.host(), port.port())) {
        plain.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(Impostor.heardOn(plain)).doesNotContain("HTTP");
        assertThatThrownBy(wary::startHandshake).isInstanceOf(SSLHandshakeException.class);
      }
    }
  }

  @Test
  void thePeerPortGreetsOnlyAGenuineNode() throws Exception {
    Authority own = cluster.keyring().authority();
    var asNode = List.of("127.0.0.1", NodeTrust.MARK);
    var peerPort = new Impostor(node.peer(), cluster.keyring().authorityFile());

    assertThat(peerPort.greet(own.issue(asNode))).as("a node").contains("KLSN");
    assertThat(peerPort.greet(null)).as("no certificate").isEmpty();
    assertThat(peerPort.greet(own.issue(List.of("127.0.0.1")))).as("a client's").isEmpty();
    assertThat(peerPort.greet(Authority.create().issue(asNode))).as("a foreign one").isEmpty();
    var stolen = new Authority.Issued(own.issue(asNode).certificate(), own.issue(asNode).key());
    assertThat(peerPort.greet(stolen)).as("a node's, without its key").isEmpty();
    node.awaitLog("Every node needs a folder from the same `keelson secure`");
  }
}
