package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.keelson.cli.Ran;
import dev.keelson.node.ManyThreads;
import dev.keelson.peer.Address;
import dev.keelson.record.SenderRules;
import dev.keelson.security.setup.Authority;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.security.oauthbearer.JwtRetriever;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Devices sign in to real nodes with Java's client, librdkafka and curl. */
class DeviceIT {
  private static final TokenIssuer ISSUER = TokenIssuer.withKeyId("one");
  private static final Duration DAY = Duration.ofDays(1);

  private static SecureCluster cluster;
  private static Path scratch;
  private static Authority trucks;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    scratch = folder;
    cluster =
        new SecureCluster(folder.resolve("secrets"), ManyThreads.nodes(3).withMqtt(), _ -> {});
    Path names =
        Files.writeString(
            folder.resolve("trucks.csv"),
            "\ufefftruck-1\r\n\"truck-2\",\r\n\r\ntruck-3 \r\nstolen\r\nlost");
    assertThat(secureTrucks("--devices", names.toString())).contains("Issued 5 certificates.");
    trucks = cluster.keyring().fleet("trucks");
    cluster.keelson(
        "fleet add trucks --authority %s --issuer %s --audience %s --token-keys %s --write scans-* --write keyed/{device}"
            .formatted(
                cluster.keyring().fleetAuthorityFile("trucks"),
                TokenIssuer.ISSUER,
                TokenIssuer.AUDIENCE,
                Files.writeString(folder.resolve("keys.json"), ISSUER.publicKeys())));
    cluster.keelson("fleet revoke trucks --device revoked");
    for (String stream :
        List.of("scans-a", "scans-b", "scans-c", "scans-d", "scans-e", "scans-none", "keyed")) {
      cluster.attempt("stream create " + stream).output();
    }
  }

  @AfterAll
  static void nothingThatWasRefusedIsStored() throws Exception {
    try (var _ = cluster) {
      assertThat(cluster.read("scans-none")).isEmpty();
    }
  }

  @Test
  void consumerIsToldWhichDeviceSentEachMessageHoweverItSignedIn() throws Exception {
    send(ssl(file("truck-1")), new ProducerRecord<>("scans-a", "java"));
    send(bearer(token("van-1", 600)), new ProducerRecord<>("scans-a", "java"));
    send(plain("anything", token("van-2", 600)), new ProducerRecord<>("scans-a", "java"));
    kcat("scans-a", kcatSsl(file("truck-2"))).output();
    kcat("scans-a", kcatPlain("van-3", token("van-3", 600))).output();
    librdkafkaBearer("scans-a", token("van-4", 600)).output();
    assertThat(curl("scans-a/messages", "--cert", file("truck-3").toString())).endsWith("200");
    assertThat(curl("scans-a/messages", "--cert", file("truck-3").toString(), "--tls-max", "1.2"))
        .endsWith("200");
    assertThat(curl("scans-a/messages", "--oauth2-bearer", token("van-5", 600))).endsWith("200");
    send(plain("admin", cluster.admin().password()), new ProducerRecord<>("scans-a", "user"));

    assertThat(sendersIn("scans-a", 10))
        .containsExactly(
            "java trucks:truck-1",
            "java trucks:van-1",
            "java trucks:van-2",
            "kcat trucks:truck-2",
            "kcat trucks:van-3",
            "python trucks:van-4",
            "curl trucks:truck-3",
            "curl trucks:truck-3",
            "curl trucks:van-5",
            "user");
  }

  @Test
  void mosquittoSignsInByCertificateOrByTokenAndItsMessagesNameItsDevice() {
    for (String version : List.of("311", "5")) {
      mosquitto("scans-e", "-V " + version + " " + mosquittoTls(file("truck-1"))).output();
      mosquitto("scans-e", "-V " + version + " -u any -P " + token("van-1", 600)).output();
    }

    assertThat(sendersIn("scans-e", 4))
        .containsExactly(
            "mosquitto trucks:truck-1",
            "mosquitto trucks:van-1",
            "mosquitto trucks:truck-1",
            "mosquitto trucks:van-1");
  }

  @Test
  void devicesWithTheSameProducerIdAreTwoProducers() throws Exception {
    var answers = new ArrayList<String>();
    for (String device : List.of("truck-1", "truck-2", "truck-1")) {
      answers.add(
          curl(
              "scans-b/messages",
              "--cert",
              file(device).toString(),
              "-H",
              "Producer-Id: truck-1",
              "-H",
              "Sequence: 0"));
    }

    assertThat(answers)
        .map(answer -> answer.contains("\"duplicate\":true"))
        .containsExactly(false, false, true);
    assertThat(sendersIn("scans-b", 2))
        .containsExactly("curl trucks:truck-1", "curl trucks:truck-2");
  }

  @Test
  void deviceCanUseNeitherAnothersKeyNorAnothersStamp() throws Exception {
    var truck = ssl(file("truck-1"));
    var forged = new ProducerRecord<String, String>("scans-none", "forged");
    forged.headers().add(SenderRules.HEADER, "trucks:truck-2".getBytes(UTF_8));

    assertThatThrownBy(() -> send(truck, forged)).hasMessageContaining("Only Keelson sets");
    assertThatThrownBy(() -> send(truck, new ProducerRecord<>("keyed", "truck-10", "other")))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    assertThat(curl("keyed/messages?key=truck-2", "--cert", file("truck-1").toString()))
        .contains("with these keys")
        .endsWith("403");
    assertThat(mosquitto("keyed/truck-2", "-V 5 " + mosquittoTls(file("truck-1"))).err())
        .contains("Not authorized");
    send(truck, new ProducerRecord<>("keyed", "truck-1", "java"));
    assertThat(curl("keyed/messages?key=truck-1", "--cert", file("truck-1").toString()))
        .endsWith("200");
    assertThat(cluster.read("keyed")).containsExactly("java", "curl");
  }

  @Test
  void badTokensAreRefusedWithTheReason() {
    Map<String, String> byReason =
        Map.of(
            "expired", token("van-1", -1),
            "not signed by", TokenIssuer.withKeyId("one").sign(claims("van-1", 600)),
            "revoked", token("revoked", 600),
            "audience", ISSUER.sign(claims("van-1", 600).audience("other")));
    byReason.forEach(
        (reason, token) -> {
          assertThatThrownBy(
                  () ->
                      send(
                          reason.equals("expired") ? plain("van", token) : bearer(token),
                          new ProducerRecord<>("scans-none", "x")))
              .hasRootCauseInstanceOf(SaslAuthenticationException.class)
              .hasStackTraceContaining(reason);
          assertThat(kcat("scans-none", kcatPlain("van", token)).err()).contains(reason);
          assertThat(mosquitto("scans-none", "-u van -P " + token).err())
              .contains("bad user name or password");
          assertThat(curl("scans-none/messages", "--oauth2-bearer", token))
              .contains(reason)
              .endsWith("401");
        });
  }

  @Test
  void expiredForgedAndRevokedCertificatesFailTheHandshake() throws Exception {
    var forger = new Authority(trucks.certificate(), Authority.create().key());
    for (var bad :
        List.of(
            trucks.issueDevice("truck-1", Instant.now().minus(DAY).minusSeconds(1), DAY),
            trucks.issueDevice("truck-1", Instant.now().plus(DAY), DAY),
            forger.issueDevice("truck-1", Instant.now(), DAY),
            trucks.issueDevice("revoked", Instant.now(), DAY),
            trucks.issueDevice("#", Instant.now(), DAY))) {
      Path file = save(bad);

      assertThat(isServed(contextOf(bad))).isFalse();
      assertThat(kcat("scans-none", kcatSsl(file)).exitCode()).isNotZero();
      assertThat(mosquitto("scans-none", mosquittoTls(file)).exitCode()).isNotZero();
      assertThat(curl("scans-none/messages", "--cert", file.toString())).isEqualTo("000");
    }
  }

  @Test
  void nodesCertificateIsNoDevicesAndDevicesIsNoNodesEvenFromOneAuthority() throws Exception {
    Authority own = cluster.keyring().authority();
    var node = own.issue(List.of("depot", NodeTrust.MARK));
    assertThat(curl("scans-none/messages", "--cert", save(node).toString())).endsWith("401");

    cluster.keelson(
        "fleet add depots --name-from dns --write scans-* --authority "
            + cluster.keyring().authorityFile());
    var device = own.issue(List.of("depot"));

    assertThat(isServed(contextOf(device))).isTrue();
    assertThat(isServed(contextOf(node))).isFalse();
    Address peer = cluster.nodes().node(1).peer();
    for (var shown : List.of(device, trucks.issueDevice("truck-1", Instant.now(), DAY))) {
      try (var socket =
          contextOf(shown).getSocketFactory().createSocket(peer.host(), peer.port())) {
        socket.setSoTimeout(5_000);
        assertThatThrownBy(() -> new DataInputStream(socket.getInputStream()).readByte())
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void revocationClosesIdleConnectionsAndOutlastsAResumedSession() throws Exception {
    SSLContext stolen = contextOf(issuedTo("stolen"));
    Address http = cluster.nodes().node(3).http();
    try (var kafka = new KafkaWire(cluster.nodes().node(2).kafka(), cluster.admin(), stolen);
        var web = stolen.getSocketFactory().createSocket(http.host(), http.port())) {
      kafka.call(new MetadataRequestData(), 12);
      web.setSoTimeout(9_000);
      web.getOutputStream()
          .write(
              "POST /v1/streams/scans-c/messages HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx"
                  .getBytes(UTF_8));
      assertThat(web.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");

      cluster.keelson("fleet revoke trucks --device stolen");

      assertThat(web.getInputStream().readAllBytes()).asString(UTF_8).contains("offset");
      kafka.awaitEnd();
    }
    assertThat(isServed(stolen)).isFalse();
    assertThat(cluster.keelson("audit")).containsPattern("AddRevocation +trucks:stolen");
    cluster.keelson("fleet reinstate trucks --device stolen");
    assertThat(isServed(stolen)).isTrue();
  }

  @Test
  void replacementWorksWhileTheLostCertificateStaysRevoked() throws Exception {
    var first = issuedTo("lost");
    cluster.keelson("fleet revoke trucks --device lost --starts-before now");
    Thread.sleep(1_000); // A certificate's time is in whole seconds.
    secureTrucks("--device", "lost", "--renew");
    var second = issuedTo("lost");
    assertThat(isServed(contextOf(first))).isFalse();
    assertThat(isServed(contextOf(second))).isTrue();

    cluster.keelson(
        "fleet revoke trucks --serial %032X".formatted(second.certificate().getSerialNumber()));
    assertThat(isServed(contextOf(second))).isFalse();
    assertThat(cluster.keelson("fleet revocations"))
        .contains(second.certificate().getSerialNumber().toString(16));
  }

  @Test
  void javaClientSignsInAgainOnItsOpenConnectionAndLosesNothing() throws Exception {
    var settings = bearer("");
    settings.put("sasl.oauthbearer.jwt.retriever.class", ShortTokens.class);
    settings.put("sasl.login.refresh.min.period.seconds", "0");
    settings.put("sasl.login.refresh.buffer.seconds", "0");
    settings.put("sasl.login.refresh.window.factor", "0.5");

    int sent = 0;
    try (var producer = producer(settings)) {
      for (; reauthenticationsOf(producer) == 0; sent++) {
        assertThat(sent).as("publishes with no second sign-in").isLessThan(90);
        producer.send(new ProducerRecord<>("scans-d", "x")).get();
        Thread.sleep(300);
      }
    }
    assertThat(cluster.read("scans-d")).hasSize(sent);
  }

  private static double reauthenticationsOf(KafkaProducer<?, ?> producer) {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("successful-reauthentication-total"))
        .mapToDouble(metric -> (Double) metric.metricValue())
        .sum();
  }

  public static final class ShortTokens implements JwtRetriever {
    @Override
    public String retrieve() {
      return token("van-1", 6);
    }
  }

  @Test
  void connectionCannotOutliveItsTokenOrChangeItsDevice() throws Exception {
    Address node = cluster.nodes().node(1).kafka();
    try (var expiring = new KafkaWire(node, cluster.admin());
        var changing = new KafkaWire(node, cluster.admin())) {
      assertThat(signIn(changing, token("van-1", 600)).errorCode()).isZero();
      expiring.call(new ApiVersionsRequestData());
      long lifeMillis = signIn(expiring, token("van-1", 3)).sessionLifetimeMs();
      assertThat(lifeMillis).isBetween(1L, 3_000L);
      assertThat(signIn(changing, token("van-2", 600)).errorMessage()).contains("cannot change");
      Thread.sleep(lifeMillis);

      assertThatThrownBy(() -> expiring.call(new MetadataRequestData(), 12))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void userAndRulesAreManagedOverHttp() throws Exception {
    String admin = "admin:" + cluster.admin().password();
    String rule = "{\"add\":[{\"user\":\"ann\",\"operation\":\"write\",\"name\":\"scans-c\"}]}";
    assertThat(request("users/ann", "-u", admin, "-XPUT", "-d", "{\"password\":\"hers\"}"))
        .isEqualTo("204");
    assertThat(request("rules", "-u", admin, "-XPATCH", "-HIf-Match: *", "-d", rule))
        .isEqualTo("204");

    send(
        cluster.kafkaSettings(cluster.access("ann", "hers")), new ProducerRecord<>("scans-c", "x"));
    assertThat(request("users?prefix=an", "-u", admin))
        .contains("\"ann\"")
        .doesNotContain("\"admin\"");
    assertThat(request("users/ann", "-u", admin, "-XDELETE", "-HIf-Match: *")).isEqualTo("204");
    assertThat(curl("scans-none/messages", "-u", "ann:hers")).endsWith("401");
    assertThat(request("rules", "-u", admin)).contains("keyed/{device}").doesNotContain("\"ann\"");
  }

  private static SaslAuthenticateResponseData signIn(KafkaWire wire, String token)
      throws IOException {
    wire.call(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 1);
    return wire.prove(("n,,\1auth=Bearer " + token + "\1\1").getBytes(UTF_8));
  }

  private static boolean isServed(SSLContext device) throws IOException {
    try (var wire = new KafkaWire(cluster.nodes().node(2).kafka(), cluster.admin(), device)) {
      wire.call(new MetadataRequestData(), 12);
      return true;
    } catch (EOFException | SocketException | SSLException _) {
      return false;
    }
  }

  private static String secureTrucks(String... more) {
    var words =
        Stream.of("secure", "--out", scratch.resolve("secrets").toString(), "--fleet", "trucks");
    return Ran.keelson(Stream.concat(words, Stream.of(more)).toArray(String[]::new)).output();
  }

  private static Path file(String device) {
    return cluster.keyring().deviceFile("trucks", device);
  }

  private static Authority.Issued issuedTo(String device) throws Exception {
    X509Certificate certificate = Pem.certificates(file(device)).getFirst();
    return new Authority.Issued(certificate, Pem.privateKey(file(device), certificate));
  }

  private static Path save(Authority.Issued issued) throws Exception {
    return save(Pem.of(issued.certificate()) + Pem.of(issued.key()));
  }

  private static Path save(String text) throws IOException {
    return Files.writeString(Files.createTempFile(scratch, "", ""), text);
  }

  private static SSLContext contextOf(Authority.Issued issued) throws Exception {
    return Tls.context(
        Tls.keyManagers(List.of(issued.certificate()), issued.key()),
        Tls.trustIn(cluster.keyring().authorityFile()));
  }

  private static JWTClaimsSet.Builder claims(String device, long lifeSeconds) {
    return TokenIssuer.claims(device, System.currentTimeMillis(), lifeSeconds);
  }

  private static String token(String device, long lifeSeconds) {
    return ISSUER.sign(claims(device, lifeSeconds));
  }

  private static Map<String, Object> ssl(Path certificateAndKey) {
    var settings = cluster.kafkaSettings(cluster.admin());
    settings.keySet().removeIf(name -> name.startsWith("sasl."));
    settings.put("security.protocol", "SSL");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.location", certificateAndKey.toString());
    return settings;
  }

  private static Map<String, Object> plain(String user, String secret) {
    var settings = cluster.kafkaSettings(cluster.access(user, secret));
    settings.put("sasl.mechanism", "PLAIN");
    settings.put("compression.type", "lz4");
    settings.compute(
        "sasl.jaas.config",
        (_, line) -> String.valueOf(line).replace("scram.Scram", "plain.Plain"));
    return settings;
  }

  /** Clients with equal JAAS lines share a login, so each has its token in the line. */
  private static Map<String, Object> bearer(String token) {
    var settings = cluster.kafkaSettings(cluster.admin());
    settings.put("sasl.mechanism", "OAUTHBEARER");
    settings.put(
        "sasl.jaas.config",
        "%s required token=\"%s\";".formatted(OAuthBearerLoginModule.class.getName(), token));
    settings.put("sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class);
    settings.put("sasl.oauthbearer.jwt.retriever.class", GivenToken.class);
    return settings;
  }

  public static final class GivenToken implements JwtRetriever {
    private String token = "";

    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> lines) {
      token = String.valueOf(lines.getFirst().getOptions().get("token"));
    }

    @Override
    public String retrieve() {
      return token;
    }
  }

  private static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static void send(Map<String, Object> settings, ProducerRecord<String, String> message)
      throws Exception {
    try (var producer = producer(settings)) {
      producer.send(message).get();
    }
  }

  private static List<String> sendersIn(String stream, int count) {
    var found = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            cluster.kafkaSettings(cluster.admin()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(stream, 0)));
      consumer.seekToBeginning(consumer.assignment());
      for (int polls = 0; found.size() < count && polls < 30; polls++) {
        for (var message : consumer.poll(Duration.ofSeconds(1))) {
          var stamp = message.headers().lastHeader(SenderRules.HEADER);
          found.add(
              message.value() + (stamp == null ? "" : " " + new String(stamp.value(), UTF_8)));
        }
      }
    }
    return found;
  }

  private static String kcatSsl(Path file) {
    return "security.protocol=SSL ssl.certificate.location=%s ssl.key.location=%s"
        .formatted(file, file);
  }

  private static String kcatPlain(String user, String secret) {
    return "security.protocol=SASL_SSL sasl.mechanism=PLAIN sasl.username=%s sasl.password=%s"
        .formatted(user, secret);
  }

  private static Ran kcat(String stream, String settings) {
    String command =
        "kcat -P -t %s -b %s -X message.timeout.ms=20000 -X ssl.ca.location=%s -X %s"
            .formatted(
                stream,
                cluster.nodes().node(1).kafka(),
                cluster.keyring().authorityFile(),
                settings.replace(" ", " -X "));
    return Ran.program("kcat\n", command.split(" "));
  }

  private static String mosquittoTls(Path file) {
    return "--cert " + file + " --key " + file;
  }

  private static Ran mosquitto(String topic, String options) {
    Address node = cluster.nodes().node(3).mqtt();
    String command =
        "mosquitto_pub -h %s -p %d --cafile %s -q 1 -m mosquitto -t %s %s"
            .formatted(node.host(), node.port(), cluster.keyring().authorityFile(), topic, options);
    return Ran.program("", command.split(" "));
  }

  private static Ran librdkafkaBearer(String stream, String token) {
    String script =
        """
        import sys, time
        from confluent_kafka import Producer
        servers, authority, stream, token = sys.argv[1:]
        producer = Producer({
            'bootstrap.servers': servers, 'ssl.ca.location': authority, 'security.protocol': 'SASL_SSL',
            'sasl.mechanism': 'OAUTHBEARER', 'oauth_cb': lambda _: (token, time.time() + 600)})
        errors = []
        producer.produce(stream, 'python', on_delivery=lambda error, _: errors.append(error))
        producer.flush(30)
        assert errors == [None], errors
        """;
    return Ran.program(
        script,
        "/usr/bin/python3",
        "-",
        cluster.nodes().bootstrapServers(),
        cluster.keyring().authorityFile().toString(),
        stream,
        token);
  }

  private static String curl(String path, String... options) {
    return request(
        "streams/" + path,
        Stream.concat(Stream.of("-d", "curl"), Stream.of(options)).toArray(String[]::new));
  }

  /** The body and then the status, which is 000 if there was no answer. A 503 is tried again. */
  private static String request(String path, String... options) {
    var command =
        new ArrayList<>(
            List.of(
                "curl",
                "-s",
                "--noproxy",
                "*",
                "--retry",
                "5",
                "-w",
                "%{http_code}",
                "--cacert",
                cluster.keyring().authorityFile().toString()));
    command.addAll(List.of(options));
    command.add("https://" + cluster.nodes().node(2).http() + "/v1/" + path);
    return Ran.program(new byte[0], command).out();
  }
}
