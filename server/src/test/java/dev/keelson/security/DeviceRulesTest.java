package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Credential;
import dev.keelson.access.Fleet;
import dev.keelson.access.Identity;
import dev.keelson.access.Revocation;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Command;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.Json;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rules that are made over HTTP let a fleet's devices do. */
class DeviceRulesTest {
  private static final TokenIssuer ISSUER = TokenIssuer.withKeyId("one");

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans-1");
  private final SimNode node = cluster.node(1);
  private final SimHttp http = new SimHttp(cluster);
  private final Accounts accounts = SimSignIn.accountsOn(node);

  @BeforeEach
  void addFleet() {
    assertThat(putFleet("trucks")).isEqualTo(204);
  }

  @Test
  void ruleThatNamesTheDeviceGivesEachItsOwnStream() {
    assertThat(grant("trucks:*", "allow", "cmd-{device}", false)).isEqualTo(204);

    assertThat(List.of("cmd-truck-1", "cmd-truck-10", "cmd-truck-2", "cmd-{device}", "cmd-"))
        .filteredOn(
            stream -> device("truck-1").allow(AclOperation.WRITE, ResourceType.TOPIC, stream))
        .containsExactly("cmd-truck-1");
  }

  @Test
  void prefixesOfTwoDevicesNeverOverlap() {
    assertThat(grant("trucks:*", "allow", "cmd.{device}", true)).isEqualTo(400);
    assertThat(grant("trucks:*", "allow", "scans-1/{device}", true)).isEqualTo(400);
    grant("trucks:*", "allow", "cmd.{device}.", true);

    assertThat(List.of("a", "a.b", "ab"))
        .filteredOn(name -> device(name).allow(AclOperation.WRITE, ResourceType.TOPIC, "cmd.a.b.c"))
        .containsExactly("a");
  }

  @Test
  void ruleOnKeysShowsTheStreamButOpensOnlyThoseKeys() {
    grant("trucks:*", "allow", "scans-*/{device}/", true);
    Identity truck = device("truck-1");

    assertThat(truck.allow(AclOperation.DESCRIBE, ResourceType.TOPIC, "scans-1")).isTrue();
    assertThat(truck.allow(AclOperation.WRITE, ResourceType.TOPIC, "scans-1")).isFalse();
    assertThat(truck.allowSomeKey(AclOperation.WRITE, "scans-1")).isTrue();
    assertThat(truck.allowSomeKey(AclOperation.READ, "scans-1")).isFalse();
    assertThat(truck.allowSomeKey(AclOperation.WRITE, "payroll")).isFalse();
    assertThat(List.of("truck-1/gps", "truck-10/gps", "truck-1", ""))
        .filteredOn(key -> truck.allowKey(AclOperation.WRITE, "scans-1", key))
        .containsExactly("truck-1/gps");
  }

  @Test
  void ruleOnKeysCoversEveryStreamOnlyIfItNamesThemAllAndNoneIsDenied() {
    assertThat(grant("trucks:*", "allow", "scans-*/{device}", false)).isEqualTo(204);
    assertThat(device("a").allowSomeKeyOfEveryStream(AclOperation.WRITE)).isFalse();

    assertThat(grant("trucks:*", "allow", "*/{device}", false)).isEqualTo(204);
    assertThat(grant("trucks:b", "deny", "payroll", false)).isEqualTo(204);

    assertThat(List.of("a", "b"))
        .filteredOn(name -> device(name).allowSomeKeyOfEveryStream(AclOperation.WRITE))
        .containsExactly("a");
  }

  @Test
  void denialOfOneDeviceOutweighsItsFleetsGrant() {
    grant("trucks:*", "allow", "scans-1/{device}", false);
    grant("trucks:truck-1", "deny", "scans-1", false);

    assertThat(device("truck-1").allowKey(AclOperation.WRITE, "scans-1", "truck-1")).isFalse();
    assertThat(device("truck-10").allowKey(AclOperation.WRITE, "scans-1", "truck-10")).isTrue();
  }

  @Test
  void ruleForEveryUserDeniesDevicesButGrantsThemNothing() {
    grant("*", "allow", "notes", false);
    grant("*", "deny", "scans-1", false);
    grant("trucks:*", "allow", "scans-", true);

    assertThat(List.of("notes", "scans-1", "scans-2"))
        .filteredOn(stream -> device("truck-1").allowSomeKey(AclOperation.WRITE, stream))
        .containsExactly("scans-2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "PUT /v1/users/ann|{'password':'new'}",
        "DELETE /v1/users/ann|~~",
        "PATCH /v1/rules|{'remove':[{'user':'ann','operation':'write','name':'notes'}]}",
        "PATCH /v1/rules|{'add':[{'user':'ann','operation':'read','name':'notes'}]}",
        "DELETE /v1/fleets/trucks|~~",
        "PATCH /v1/revocations|{'remove':[{'fleet':'trucks','device':'stolen'}]}"
      })
  void accountIsReplacedWidenedOrRemovedOnlyWithATagFromAfterItsLastChange(
      String line, String body) {
    String old = ifAccountsUnchanged();
    String rule = "{'add':[{'user':'%s','operation':'write','name':'notes'}]}";
    assertThat(sendBare("PUT /v1/users/ann", "{'password':'hers'}")).isEqualTo(204);
    assertThat(sendBare("PATCH /v1/rules", rule.formatted("ann"), "If-Match: *")).isEqualTo(204);
    assertThat(sendBare("PATCH /v1/rules", rule.formatted("trucks:*"), "If-Match: *"))
        .isEqualTo(204);
    assertThat(sendBare("PATCH /v1/revocations", "{'add':[{'fleet':'trucks','device':'stolen'}]}"))
        .isEqualTo(204);
    String recent = ifAccountsUnchanged();
    assertThat(sendBare("PUT /v1/users/bob", "{'password':'his'}")).isEqualTo(204);

    assertThat(sendBare(line, body)).isEqualTo(428);
    assertThat(sendBare(line, body, old)).isEqualTo(412);
    assertThat(sendBare(line, body, "If-Match: \"other\"")).isEqualTo(412);
    assertThat(sendBare(line, body, recent)).isEqualTo(204);
  }

  @Test
  void fleetsKeysAreReplacedOnlyWithIfMatch() {
    String fleet = http.connect(node).get("/v1/fleets").body().replaceAll(".*?\\[(.*)].*", "$1");

    assertThat(sendBare("PUT /v1/fleets/trucks", fleet)).isEqualTo(428);
    String tag = ifAccountsUnchanged();
    assertThat(sendBare("PUT /v1/fleets/trucks", fleet, tag)).isEqualTo(204);
    assertThat(sendBare("PUT /v1/fleets/trucks", fleet, tag)).isEqualTo(412);
  }

  @Test
  void ruleThatMatchesNoStreamIsRefusedAndOneThatIsStoredIsMarkedUntilRemoved() {
    assertThat(grant("ann", "deny", "payroll ", false)).isEqualTo(400);
    cluster.submit(
        StoredAccounts.put(
            new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, "payroll ", PatternType.LITERAL),
                new AccessControlEntry(
                    "User:ann", "*", AclOperation.READ, AclPermissionType.DENY))));
    cluster.runFor(seconds(1));

    var stored = http.connect(node).get("/v1/rules?prefix=ann").json().at("/rules/0");
    assertThat(stored.path("fault").asText()).contains("space");
    assertThat(http.connect(node).get("/v1/status").text("/reason")).contains("rules for ann");
    assertThat(send("PATCH", "/v1/rules", "{\"remove\":[" + stored + "]}")).isEqualTo(204);
    cluster.runFor(seconds(11));
    assertThat(http.connect(node).get("/v1/status").text("/reason")).doesNotContain("rules");
  }

  private String ifAccountsUnchanged() {
    return "If-Match: " + http.connect(node).get("/v1/users").text("/etag");
  }

  private int sendBare(String line, String body, String... headers) {
    String request = SimHttpClient.bareRequest(line, body.replace('\'', '"'), headers);
    return http.connect(node).send(request).answer().status();
  }

  @Test
  void twoFleetsCannotShareAnIssuerAndAudience() {
    assertThat(putFleet("vans")).isEqualTo(409);
  }

  @Test
  void fleetThatIsAddedAgainHasLostItsRulesButNotItsRevocations() {
    grant("trucks:*", "allow", "scans-1", false);
    send("PATCH", "/v1/revocations", "{\"add\":[{\"fleet\":\"trucks\",\"device\":\"stolen\"}]}");
    Identity truck = device("truck-1");
    assertThat(send("DELETE", "/v1/fleets/trucks", "")).isEqualTo(204);
    assertThat(truck.isRevoked()).isTrue();
    putFleet("trucks");

    assertThat(truck.isCurrent()).isTrue();
    assertThat(truck.allowSomeKey(AclOperation.WRITE, "scans-1")).isFalse();
    assertThat(device("stolen").isRevoked()).isTrue();
  }

  @Test
  void ruleForEveryStreamOpensNoInternalOneAndNoneThatADeniedStreamHasBecome() {
    for (String rule :
        List.of("'permission':'allow','name':'*'", "'permission':'deny','name':'payroll'")) {
      String body = "{'add':[{'user':'trucks:*','operation':'read',%s}]}".formatted(rule);
      assertThat(send("PATCH", "/v1/rules", body.replace('\'', '"'))).isEqualTo(204);
    }

    assertThat(
            List.of(
                "__mqtt",
                "__mqtt.displaced",
                "__consumer_offsets.displaced-2",
                "__transaction_state",
                "__keelson_audit.displaced",
                "payroll",
                "payroll.displaced",
                "payroll.displaced-2.displaced",
                "payrolls",
                "scans.displaced",
                "__mqtt-bridge"))
        .filteredOn(name -> device("t").allow(AclOperation.READ, ResourceType.TOPIC, name))
        .containsExactly("payrolls", "scans.displaced", "__mqtt-bridge");
  }

  @Test
  void claimThatIsStoredHasNothingThatDerivesFromThePassword() {
    var claims = new ArrayList<Claim>();
    for (String password : List.of("spring", "summer")) {
      var credential =
          Credential.ofSalted(
              ScramMechanism.SCRAM_SHA_256, new byte[16], password.getBytes(UTF_8), 4_096);
      claims.add(accounts.identify(Claim.ofPassword("hr", credential)).claim());
    }
    Claim stored =
        accounts
            .identify(Claim.ofPassword("admin", accounts.credentials("admin").getFirst()))
            .claim();

    assertThat(claims.getFirst()).isEqualTo(claims.getLast());
    assertThat(stored)
        .isNotEqualTo(Claim.ofPassword("admin", accounts.credentials("admin").getFirst()));
    assertThat(accounts.identify(stored).isCurrent()).isTrue();
    assertThat(send("PUT", "/v1/users/admin", "{\"password\":\"another long password\"}"))
        .isLessThan(300);
    assertThat(accounts.identify(stored).isCurrent()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"a, a", "trucks:a, a trucks:a", "trucks:trucks:a, trucks:a"})
  void revocationTakesANameAsItIsAndAsLogsShowIt(String given, String revoked) {
    assertThat(revoke("device", given)).isEqualTo(204);

    assertThat(List.of("a", "trucks:a", "b", "trucks:b"))
        .filteredOn(name -> device(name).isRevoked())
        .containsExactly(revoked.split(" "));
  }

  @Test
  void nameAsLogsShowItIsStoredAsEveryReleaseReadsIt() {
    assertThat(revoke("device", "trucks:a")).isEqualTo(204);

    var put = (Command.PutValue) new Revocation("trucks:a", null, null).put();
    assertThat(cluster.node(1).core().cluster().metadata().values(put.key())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-65CE3B", "65:ce:3b", "9A31C5"})
  void negativeSerialNumberIsRevokedAsAnyToolPrintsIt(String given) {
    assertThat(revoke("serial", given)).isEqualTo(204);

    assertThat(List.of("-65ce3b", "-65ce3c", "9a31c4"))
        .filteredOn(serial -> device("t", Claim.SERIAL + serial).isRevoked())
        .containsExactly("-65ce3b");
  }

  @Test
  void revocationIsPendingWhileANodeMayLackIt() {
    String body = "{\"add\":[{\"fleet\":\"trucks\",\"device\":\"stolen\"}]}";
    cluster.cutOff(List.of(cluster.node(3)));
    cluster.runFor(Nanos.seconds(3));

    assertThat(send("PATCH", "/v1/revocations", body)).isEqualTo(202);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "{'fleet':'trucks'}",
        "{'fleet':'truks','device':'a'}",
        "{'fleet':'trucks','device':'*'}",
        "{'fleet':'trucks','serial':'xyz'}",
        "{'fleet':'trucks','serial':'1','tokenId':'2'}",
        "{'fleet':'trucks','issuedBefore':'yesterday'}"
      })
  void revocationThatWouldNotDoWhatWasMeantIsRefused(String revocation) {
    assertThat(
            send("PATCH", "/v1/revocations", "{\"add\":[" + revocation.replace('\'', '"') + "]}"))
        .isEqualTo(400);
  }

  @Test
  void timeOfIssueIsRefusedForCertificatesThoughAStoredOneStandsUntilItIsTakenBack() {
    String time = "2027-01-05T09:30:00Z";
    assertThat(revoke("startsBefore", time)).isEqualTo(400);
    assertThat(revoke("issuedBefore", time)).isEqualTo(204);
    Fleet trucks = requireNonNull(accounts.fleets().get("trucks"));
    cluster.submit(
        new Fleet(List.of("an authority"), trucks.nameField(), trucks.tokens()).put("trucks"));
    cluster.runFor(Nanos.seconds(1));

    assertThat(revoke("issuedBefore", "2027-02-05T09:30:00Z")).isEqualTo(400);
    assertThat(device("a", Claim.SERIAL + "1").isRevoked()).isTrue();

    String body = "{\"remove\":[{\"fleet\":\"trucks\",\"issuedBefore\":\"" + time + "\"}]}";
    assertThat(send("PATCH", "/v1/revocations", body)).isEqualTo(204);
    assertThat(device("a", Claim.SERIAL + "1").isRevoked()).isFalse();
    assertThat(revoke("startsBefore", time)).isEqualTo(204);
    assertThat(device("a", Claim.SERIAL + "1").isRevoked()).isTrue();
  }

  @Test
  @KnownBug(id = "GU11", failsWith = "the token that is dated ahead")
  void revocationByTimeCoversATokenWhoseIssuersClockWasTenMinutesAhead() {
    var tokens = requireNonNull(requireNonNull(accounts.fleets().get("trucks")).tokens());
    long nowMillis = accounts.wallMillis();
    var claim =
        new Claim(
            "trucks:a",
            tokens.anchorOf(tokens.keys().getFirst()),
            0,
            Claim.TOKEN_ID + "1",
            nowMillis + 600_000,
            Claim.NEVER);

    assertThat(revoke("issuedBefore", Instant.ofEpochMilli(nowMillis + 1).toString()))
        .isEqualTo(204);

    assertThat(accounts.identify(claim).isRevoked()).as("the token that is dated ahead").isTrue();
  }

  private int revoke(String field, String value) {
    var body = Map.of("add", List.of(Map.of("fleet", "trucks", field, value)));
    return send("PATCH", "/v1/revocations", new String(Json.write(body), UTF_8));
  }

  private Identity device(String name) {
    return device(name, "");
  }

  private Identity device(String name, String id) {
    var tokens = requireNonNull(requireNonNull(accounts.fleets().get("trucks")).tokens());
    return accounts.identify(
        new Claim(
            "trucks:" + name, tokens.anchorOf(tokens.keys().getFirst()), 0, id, 0, Claim.NEVER));
  }

  private int putFleet(String name) {
    var fleet =
        Map.of(
            "issuer",
            TokenIssuer.ISSUER,
            "audience",
            TokenIssuer.AUDIENCE,
            "keys",
            ISSUER.publicKeys());
    return send("PUT", "/v1/fleets/" + name, new String(Json.write(fleet), UTF_8));
  }

  private int grant(String user, String permission, String name, boolean isPrefix) {
    var rule =
        Map.of(
            "user",
            user,
            "permission",
            permission,
            "operation",
            "write",
            "name",
            name,
            "prefix",
            isPrefix);
    return send("PATCH", "/v1/rules", new String(Json.write(Map.of("add", List.of(rule))), UTF_8));
  }

  private int send(String method, String path, String body) {
    return http.connect(node).call(method + " " + path, body).status();
  }
}
