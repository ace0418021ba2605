package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.SimUsers.PASSWORD;
import static dev.keelson.mqtt.listener.SimUsers.as;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.keelson.access.Credential;
import dev.keelson.access.Fleet;
import dev.keelson.access.Revocation;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Command;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.security.Issuers;
import dev.keelson.security.TokenIssuer;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rights are judged when a message is stored or sent, and not only when a client connects. */
class MqttRightsTest {
  private final Simulation cluster =
      Simulation.ofNodes(3).withStream("orders").withStream("payroll");
  private final SimMqtt mqtt = SimMqtt.secured(cluster);

  MqttRightsTest() {
    change(StoredAccounts.put("seven", PASSWORD));
    change(StoredAccounts.put(ruleOnOwnKey(AclOperation.READ)));
    change(StoredAccounts.put(ruleOnOwnKey(AclOperation.WRITE)));
  }

  private static AclBinding ruleOnOwnKey(AclOperation operation) {
    return SimUsers.rule(AclPermissionType.ALLOW, operation, "orders/7");
  }

  private void change(Command command) {
    cluster.submit(command);
    cluster.runFor(Nanos.millis(500));
  }

  private static MqttConnectMessage withWill(String topic) {
    return as("seven").willFlag(true).willTopic(topic).willMessage("gone".getBytes(UTF_8)).build();
  }

  private void retain(String... topics) {
    SimMqttClient admin = mqtt.connect(1, as("admin").clientId("").build());
    Stream.of(topics)
        .forEach(
            topic -> admin.send(Packets.message(topic, "m", 1, 1).retained(true).build()).next());
  }

  @Test
  void aClientWithNoCredentialOrAWrongOneIsRefused() {
    assertThat(mqtt.attempt(1, Packets.connect(MQTT_5, "a").build()).untilClosed())
        .containsExactly("CONNACK 0x87");
    assertThat(
            mqtt.attempt(1, as("seven").password(new byte[3]).build())
                .send(Packets.publish("orders/7", "m", 1, 1))
                .untilClosed())
        .containsExactly("CONNACK 0x86");
    assertThat(mqtt.values("orders")).isEmpty();
  }

  @Test
  void aClientPublishesOnlyUnderItsOwnKey() {
    SimMqttClient client = mqtt.connect(2, as("seven").build());

    client.send(
        Packets.publish("orders/8", "a", 1, 1),
        Packets.publish("orders/7", "b", 1, 2),
        Packets.message("orders/8", "c", 2, 3).retained(true).build());

    assertThat(client.soon()).containsExactly("PUBACK 1 0x87", "PUBACK 2", "PUBREC 3 0x87");
    assertThat(mqtt.values("orders")).containsExactly("b");
    assertThat(mqtt.connect(1, as("admin").build()).subscribe(1, "#").soon()).isEmpty();
  }

  @Test
  void aWildcardBringsOnlyWhatTheClientMayRead() {
    retain("orders/7", "orders/8", "payroll/7");
    SimMqttClient client =
        mqtt.connect(2, as("seven").properties(MqttProperties.NO_PROPERTIES).build());

    assertThat(client.send(Packets.subscribe(0, "orders/8", "payroll/#", "#")).soon())
        .containsExactly("SUBACK 87 87 0", "PUBLISH orders/7 m");
    retain("orders/7", "orders/8", "payroll/7");

    assertThat(client.soon()).containsExactly("PUBLISH orders/7 m");
  }

  @Test
  void aMessageThatWasSkippedStaysSkippedThoughItsNodeDiesBeforeAGrant() {
    mqtt.connect(2, as("seven").build()).subscribe(1, "orders/#");
    cluster.runFor(Nanos.seconds(3));
    mqtt.connect(1, as("admin").build()).send(Packets.publish("orders/8", "m", 1, 1)).next();
    cluster.runFor(Nanos.seconds(3));
    cluster.node(2).restart();
    cluster.runFor(Nanos.seconds(12));

    change(StoredAccounts.put(SimUsers.reading("orders")));

    assertThat(mqtt.connect(3, as("seven").build()).takeAll()).isEmpty();
  }

  @Test
  void whatWaitedForASessionIsNotSentOnceItsRuleIsGone() {
    mqtt.connect(2, as("seven").build()).subscribe(1, "orders/7").hangUp();
    retain("orders/7");

    change(StoredAccounts.delete(ruleOnOwnKey(AclOperation.READ)));

    assertThat(mqtt.connect(3, as("seven").build()).soon()).isEmpty();
  }

  @Test
  void noMessageIsPassedOverBecauseATokenHasExpired() throws GeneralSecurityException {
    TokenIssuer issuer = trustFleet();
    SimMqttClient first = mqtt.connect(2, withToken(issuer, 2).build()).subscribe(1, "orders/7");
    SimMqttClient admin = mqtt.connect(1, as("admin").build());
    var sent = new ArrayList<String>();
    while (first.isOpen()) {
      admin.send(Packets.publish("orders/7", "m" + sent.size(), 1, 1)).next();
      sent.add("PUBLISH orders/7 m" + sent.size());
      cluster.runFor(Nanos.millis(20));
    }

    assertThat(first.received()).hasSizeLessThan(sent.size());
    assertThat(mqtt.connect(2, withToken(issuer, 600).build()).acknowledgeAll()).isEqualTo(sent);
  }

  @Test
  void noMessageIsPassedOverBecauseTheSessionsNodeHasBeenRemoved() {
    int leaving = cluster.addNode().id();
    cluster.runFor(Nanos.seconds(5));
    SimMqttClient first = mqtt.connect(leaving, as("seven").build()).subscribe(1, "orders/7");
    change(new Command.DrainNode(leaving));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(leaving) == 0);
    change(new Command.RemoveNode(leaving));
    assertThat(cluster.metadata().node(leaving)).isNull();

    mqtt.connect(1, as("admin").build())
        .send(Packets.publish("orders/7", "after the removal", 1, 1))
        .soon();
    boolean wasSentAway = !first.isOpen();
    first.leave();

    assertThat(mqtt.connect(2, as("seven").build()).soon())
        .containsExactly("PUBLISH orders/7 after the removal");
    assertThat(wasSentAway).isTrue();
  }

  @Test
  void theWillOfATokenThatHasOnlyExpiredIsPublished() throws GeneralSecurityException {
    MqttConnectMessage connect =
        withToken(trustFleet(), 2)
            .properties(MqttProperties.NO_PROPERTIES)
            .willFlag(true)
            .willTopic("orders/7")
            .willMessage(new byte[1])
            .build();

    assertThat(mqtt.connect(2, connect).untilClosed()).containsExactly("DISCONNECT 0x87");
    cluster.runFor(Nanos.seconds(15));

    assertThat(mqtt.values("orders")).hasSize(1);
    assertThat(cluster.nodes())
        .allMatch(node -> mqtt.listenerOf(node).broker.state().usedBytes() == 0);
  }

  /** Only node 2 has fetched the key, and the others keep most of the sessions. */
  @ParameterizedTest
  @CsvSource({"false,20", "true,0"})
  void aWillWaitsUntilItsKeeperKnowsWhetherItsKeyIsNewOrWithdrawn(boolean isWithdrawn, int wills)
      throws Exception {
    var issuer = TokenIssuer.withKeyId("new");
    var published = new AtomicReference<>(issuer.publicKeys());
    var site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(requireNonNull(published.get()).getBytes(UTF_8));
          exchange.close();
        });
    site.start();
    try {
      trustFleet("http://localhost:" + site.getAddress().getPort() + "/keys");
      mqtt.pollIssuers(cluster.node(2));
      List<SimMqttClient> trucks =
          Stream.generate(() -> connectWithWill(issuer)).limit(20).toList();
      if (isWithdrawn) {
        published.set(TokenIssuer.withKeyId("other").publicKeys());
        cluster.runFor(Nanos.seconds(301));
        mqtt.pollIssuers(cluster.node(2));
      }
      trucks.forEach(SimMqttClient::hangUp);
      cluster.runFor(Nanos.seconds(20));

      cluster.nodes().forEach(mqtt::pollIssuers);
      cluster.runFor(Nanos.seconds(5));
    } finally {
      site.stop(0);
    }

    assertThat(mqtt.values("orders")).hasSize(wills);
    assertThat(cluster.nodes())
        .allMatch(node -> mqtt.listenerOf(node).broker.state().usedBytes() == 0);
  }

  @Test
  void aWillOutlivesTheRestatementOfItsKey() throws GeneralSecurityException {
    TokenIssuer issuer = trustFleet();
    SimMqttClient truck = connectWithWill(issuer);

    trustFleet(issuer.publicKeys().replace("\"one\"", "\"renamed\""));
    truck.hangUp();
    cluster.runFor(Nanos.seconds(2));

    assertThat(mqtt.values("orders")).hasSize(1);
  }

  @Test
  void aWillEndsWithTheReplacementOfItsKey() throws GeneralSecurityException {
    SimMqttClient truck = connectWithWill(trustFleet());

    trustFleet();
    cluster.runFor(Nanos.seconds(2));

    assertThat(truck.isOpen()).isFalse();
    assertThat(mqtt.values("orders")).isEmpty();
  }

  @Test
  void aUserWithNoRightToAnyStreamGetsLittleOfTheRoom() {
    change(StoredAccounts.put("nobody", PASSWORD));
    String[] filters =
        IntStream.range(0, 40)
            .mapToObj(i -> "no stream/" + "f".repeat(990) + i)
            .toArray(String[]::new);

    for (int i = 0; i < 40; i++) {
      mqtt.attempt(1, as("nobody").clientId("idler-" + i).build())
          .send(Packets.subscribe(1, filters))
          .leave();
    }

    assertThat(
            cluster.nodes().stream()
                .mapToLong(node -> mqtt.listenerOf(node).broker.state().usedBytes())
                .sum())
        .isLessThan(300_000);
    mqtt.connect(1, as("seven").build()).subscribe(1, filters);
  }

  @Test
  void aRevokedDeviceGivesBackTheRoomThatItHasFilled() throws GeneralSecurityException {
    TokenIssuer issuer = trustFleet();
    String[] filters =
        IntStream.range(0, 60)
            .mapToObj(i -> "orders/+/" + "f".repeat(990) + i)
            .toArray(String[]::new);
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> new SessionName("trucks:7", "idler-" + i))
        .filter(name -> Math.floorMod(name.hash(), 16) == 0)
        .limit(14)
        .forEach(
            name ->
                mqtt.attempt(2, withToken(issuer, 600).clientId(name.clientId()).build())
                    .send(Packets.subscribe(1, filters))
                    .leave());
    cluster.runFor(Nanos.seconds(30));
    assertThat(fullness()).isGreaterThan(0.6);

    change(new Revocation("trucks:7", null, null).put());
    cluster.runFor(Nanos.seconds(30));

    assertThat(fullness()).isLessThan(0.02);
  }

  private double fullness() {
    return cluster.nodes().stream()
        .mapToDouble(node -> mqtt.listenerOf(node).broker.state().fullness())
        .max()
        .orElseThrow();
  }

  private SimMqttClient connectWithWill(TokenIssuer issuer) {
    return mqtt.connect(
        2,
        withToken(issuer, 600)
            .clientId("")
            .properties(MqttProperties.NO_PROPERTIES)
            .willFlag(true)
            .willTopic("orders/7")
            .willMessage(new byte[1])
            .build());
  }

  @Test
  void anIdlePublisherIsClosedOnceItsPasswordHasChanged() {
    SimMqttClient client = mqtt.connect(2, as("seven").build());
    client.send(Packets.publish("orders/7", "m", 1, 1)).next();
    cluster.runFor(Nanos.seconds(2));

    change(
        StoredAccounts.put("seven", Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "other")));

    assertThat(client.isOpen()).isFalse();
  }

  private TokenIssuer trustFleet() throws GeneralSecurityException {
    var issuer = TokenIssuer.withKeyId("one");
    trustFleet(issuer.publicKeys());
    return issuer;
  }

  private void trustFleet(String keys) throws GeneralSecurityException {
    var tokens =
        new Fleet.Tokens(TokenIssuer.ISSUER, TokenIssuer.AUDIENCE, "sub", Issuers.keysIn(keys));
    change(new Fleet(List.of(), Fleet.NameField.CN, tokens).put("trucks"));
    change(
        StoredAccounts.put(
            new AclBinding(
                ruleOnOwnKey(AclOperation.ALL).pattern(),
                new AccessControlEntry(
                    "User:trucks:*", "*", AclOperation.ALL, AclPermissionType.ALLOW))));
  }

  private MqttMessageBuilders.ConnectBuilder withToken(TokenIssuer issuer, long lifeSeconds) {
    String token =
        issuer.sign(TokenIssuer.claims("7", cluster.node(2).loop().wallMillis(), lifeSeconds));
    return as("").password(token.getBytes(UTF_8));
  }

  @Test
  void keelsonsOwnTopicsAreNeitherSentNorWritten() {
    SimMqttClient admin = mqtt.connect(1, as("admin").build()).subscribe(1, "#", "__mqtt/#");

    mqtt.connect(2, as("seven").build());

    assertThat(admin.send(Packets.publish("__mqtt/x", "m", 1, 1)).soon())
        .containsExactly("PUBACK 1 0x90");
  }

  @Test
  void anotherUserWithTheSameClientIdHasASessionOfItsOwn() {
    SimMqttClient first = mqtt.connect(1, as("admin").build());

    assertThat(mqtt.connect(2, as("seven").build()).connAck().isSessionPresent()).isFalse();
    assertThat(first.soon()).isEmpty();
  }

  @Test
  void aWillNeedsItsRuleBothWhenItIsLeftAndWhenItIsDue() {
    assertThat(mqtt.attempt(1, withWill("orders/8")).untilClosed()).containsExactly("CONNACK 0x87");
    mqtt.connect(1, withWill("orders/7")).hangUp();
    SimMqttClient client = mqtt.connect(1, withWill("orders/7"));

    change(StoredAccounts.delete("seven", ScramMechanism.SCRAM_SHA_256));

    assertThat(client.untilClosed()).containsExactly("DISCONNECT 0x87");
    cluster.runFor(Nanos.seconds(20));
    assertThat(mqtt.values("orders")).containsExactly("gone");
  }
}
