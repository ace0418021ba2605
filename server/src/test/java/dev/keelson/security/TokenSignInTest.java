package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.keelson.access.Claim;
import dev.keelson.access.Fleet;
import dev.keelson.access.Identity;
import dev.keelson.access.Revocation;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.http.ClientAuthorizer;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenSignInTest {
  private static final TokenIssuer ISSUER = TokenIssuer.withKeyId("one");

  private final Simulation cluster = Simulation.ofNodes(3).awaitReady();
  private final SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
  private final SimNode node = cluster.node(controller.id() % 3 + 1);
  private int checksOffTheLoop;
  private final SignIn signIn =
      SimSignIn.on(
          node,
          check -> {
            checksOffTheLoop++;
            check.run();
          });

  @BeforeEach
  void addFleet() throws Exception {
    trust(ISSUER.publicKeys());
  }

  @Test
  void deviceCalledAdminIsNotTheAdministrator() {
    Identity device = admitted(ISSUER.sign(claims("admin")));

    assertThat(device.user()).isEqualTo("trucks:admin");
    assertThat(device.allow(AclOperation.DESCRIBE, ResourceType.CLUSTER, Resource.CLUSTER_NAME))
        .isFalse();
  }

  @Test
  void tokenIsCheckedOnceHoweverOftenItIsSent() {
    String token = ISSUER.sign(claims("truck-7"));
    for (int i = 0; i < 10; i++) {
      admitted(token);
      cluster.runFor(seconds(20));
    }

    assertThat(checksOffTheLoop).isOne();
    cluster.runFor(seconds(120));
    assertThat(signIn.heapBytes()).isZero();
  }

  @Test
  void tokenWithAWrongOrMissingClaimIsRefusedForThatReason() {
    assertThat(refusalOf(claims("t").audience("other"))).contains("audience");
    assertThat(refusalOf(claims("t").claim("aud", null))).contains("audience");
    assertThat(refusalOf(claims("t").issuer("other"))).contains("issuer");
    assertThat(refusalOf(claims("t").claim("exp", null))).contains("(exp)");
    assertThat(refusalOf(claims("t").claim("exp", nowMillis() / 1_000))).contains("expired");
    assertThat(refusalOf(claims("t").claim("nbf", nowMillis() / 1_000 + 600))).contains("(nbf)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "*", "+", "#", "a/b", "{device}", "a b", "a\n"})
  void nameThatCouldWidenARuleIsRefused(String name) {
    assertThat(refusalOf(claims(name))).contains("names no device");
  }

  @Test
  void forgedTokensAreRefused() throws Exception {
    var withPublicKeyAsSecret =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims("t").build());
    withPublicKeyAsSecret.sign(new MACSigner(ISSUER.key().toPublicKey().getEncoded()));
    String own = ISSUER.sign(claims("truck-7"));
    String others = ISSUER.sign(claims("truck-8"));
    String unsigned = others.substring(0, others.lastIndexOf('.') + 1);

    for (String forged :
        List.of(
            TokenIssuer.withKeyId("one").sign(claims("t")),
            new PlainJWT(claims("t").build()).serialize(),
            withPublicKeyAsSecret.serialize(),
            unsigned + own.substring(own.lastIndexOf('.') + 1),
            unsigned + "A".repeat(86),
            unsigned,
            "eyJ..",
            own.repeat(100))) {
      assertThat(findingFor(forged)).as(forged).isInstanceOf(SignIn.Refused.class);
    }
  }

  @Test
  void rememberedTokenIsRefusedOnceItHasExpired() {
    String token = ISSUER.sign(TokenIssuer.claims("truck-7", nowMillis(), 5));
    Identity device = admitted(token);
    cluster.runFor(seconds(6));

    assertThat(device.isCurrent()).isFalse();
    assertThat(findingFor(token)).isInstanceOf(SignIn.Refused.class);
  }

  @Test
  void tokenThatExpiresJustAfterItsCheckGets401() {
    String token = ISSUER.sign(TokenIssuer.claims("truck-7", nowMillis(), 5));
    var checks = new ArrayList<Runnable>();
    var authorizer =
        new ClientAuthorizer(
            SimSignIn.on(node, checks::add), node.door().confirmations(), new EmbeddedChannel());
    var decisions = new ArrayList<HttpAuthorizer.Decision>();
    var needed = new Permission.OnStream(AclOperation.READ, "scans");
    node.loop().execute(() -> authorizer.admit("Bearer " + token, needed, decisions::add));
    cluster.runFor(seconds(1));

    node.pause();
    checks.forEach(Runnable::run);
    cluster.runFor(seconds(6));
    node.resume();
    cluster.await("a decision", () -> !decisions.isEmpty());

    assertThat(decisions).singleElement().isInstanceOf(HttpAuthorizer.Unidentified.class);
  }

  @Test
  void revocationCoversOnlyWhatItNames() {
    Identity seven = admitted(ISSUER.sign(claims("truck-7")));
    Identity seventy = admitted(ISSUER.sign(claims("truck-70")));
    Identity stolen = admitted(ISSUER.sign(claims("truck-8").jwtID("a")));
    Identity spare = admitted(ISSUER.sign(claims("truck-8").jwtID("ab")));
    change(new Revocation("trucks:truck-7", null, null).put());
    change(new Revocation("trucks:*", Claim.TOKEN_ID + "a", null).put());
    assertThat(List.of(seven, seventy, stolen, spare))
        .filteredOn(Identity::isCurrent)
        .containsExactly(seventy, spare);

    change(new Revocation("trucks:truck-8", null, nowMillis()).put());
    cluster.runFor(seconds(300));
    Identity renewed = admitted(ISSUER.sign(claims("truck-8")));
    change(new Revocation("trucks:truck-7", null, null).delete());
    assertThat(List.of(seven, seventy, spare, renewed))
        .filteredOn(Identity::isCurrent)
        .containsExactly(seven, seventy, renewed);
  }

  @Test
  void addingAKeyDisturbsNoDeviceAndRemovingOneShutsOutOnlyItsOwn() throws Exception {
    Identity old = admitted(ISSUER.sign(claims("truck-7")));
    var next = TokenIssuer.withKeyId("two");
    trust(new JWKSet(List.<JWK>of(next.key(), ISSUER.key())).toString());
    Identity young = admitted(next.sign(claims("truck-8")));
    assertThat(old.isCurrent()).isTrue();

    trust(next.publicKeys());
    assertThat(old.isCurrent()).isFalse();
    assertThat(young.isCurrent()).isTrue();
  }

  @Test
  void nodeThatMayHaveMissedANewKeySaysToTryAgain() throws Exception {
    cluster.cutOff(List.of(node));
    var next = TokenIssuer.withKeyId("two");
    trust(next.publicKeys());

    assertThat(findingFor(next.sign(claims("truck-8")))).isEqualTo(new SignIn.NotNow());
  }

  @Test
  void rsaKeyInPemChecksATokenWhateverItsKeyId() throws Exception {
    RSAKey key = new RSAKeyGenerator(2_048).generate();
    trust(
        "-----BEGIN PUBLIC KEY-----\r\n%s\r\n-----END PUBLIC KEY-----\r\n"
            .formatted(Base64.getMimeEncoder().encodeToString(key.toPublicKey().getEncoded())));
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("any").build(),
            claims("truck-7").build());
    token.sign(new RSASSASigner(key));

    assertThat(admitted(token.serialize()).user()).isEqualTo("trucks:truck-7");
  }

  @Test
  void privateKeysAndAddressesInTheClearAreNotTakenAsKeys() {
    assertThatThrownBy(() -> Issuers.keysIn(ISSUER.key().toJSONString()))
        .hasMessageContaining("private");
    assertThatThrownBy(() -> Issuers.keysIn("http://id.example.com/keys"))
        .hasMessageContaining("https");
  }

  @Test
  void revocationByTimeCoversATokenWhoseIssuersClockIsAhead() {
    String token = ISSUER.sign(TokenIssuer.claims("truck-7", nowMillis() + 290_000, 3_600));
    Identity device = admitted(token);

    change(new Revocation("trucks:truck-7", null, nowMillis()).put());

    assertThat(device.isRevoked()).isTrue();
    assertThat(findingFor(token)).isInstanceOf(SignIn.Refused.class);
  }

  @Test
  void keyThatCannotBeReadDoesNotSpoilItsSet() throws Exception {
    trust(
        ISSUER
            .publicKeys()
            .replace("[", "[{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AQ\",\"y\":\"AQ\"},7,"));

    assertThat(admitted(ISSUER.sign(claims("truck-7"))).user()).isEqualTo("trucks:truck-7");
  }

  @Test
  void tokenIsToldFromAPasswordWhateverWhiteSpaceItsHeaderHas() {
    assertThat(List.of("{\"alg\":\"ES256\"}", "{ \"alg\":\"ES256\"}", " {\r\n\"alg\":\"ES256\"}"))
        .allMatch(header -> TokenCheck.looksLikeToken(Base64URL.encode(header) + ".e30.c2ln"));
    assertThat(List.of("correct.horse.battery", "ewe.and.ram", "e30.e30.e30", ".."))
        .noneMatch(TokenCheck::looksLikeToken);
  }

  @Test
  void publishedKeysAreFetchedAgainForAnUnknownKeyButSeldomAndOutliveTheirIssuer()
      throws Exception {
    var published = new AtomicReference<>(ISSUER.publicKeys());
    var fetches = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          fetches.incrementAndGet();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(requireNonNull(published.get()).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    var keys = new PublishedKeys(signIn.accounts());
    var check = new TokenCheck(signIn.accounts(), keys);
    var next = TokenIssuer.withKeyId("two");
    String rotated = next.sign(claims("truck-8"));
    try {
      trust("http://localhost:" + server.getAddress().getPort() + "/keys");
      assertThat(check.of(rotated)).isEqualTo(new SignIn.NotNow());
      for (int i = 0; i < 5; i++) {
        keys.poll(Runnable::run);
        assertThat(check.of(rotated)).isInstanceOf(SignIn.Refused.class);
      }
      assertThat(fetches).hasValue(1);

      Identity old = ((SignIn.Admitted) check.of(ISSUER.sign(claims("truck-7")))).identity();
      published.set(next.publicKeys());
      cluster.runFor(seconds(11));
      keys.poll(Runnable::run);
      assertThat(old.isRevoked()).as("a session whose key was withdrawn is revoked").isTrue();
      assertThat(check.of(rotated)).isInstanceOf(SignIn.Admitted.class);

      published.set("<html>Back soon</html>");
      cluster.runFor(seconds(301));
      keys.poll(Runnable::run);
      assertThat(fetches).hasValue(3);
      assertThat(check.of(rotated)).isInstanceOf(SignIn.Admitted.class);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void issuerThatNeverEndsItsAnswerHoldsUpNoOtherAndIsReported() throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/slow", exchange -> exchange.sendResponseHeaders(200, 0));
    server.createContext(
        "/quick",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(ISSUER.publicKeys().getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    String site = "http://localhost:" + server.getAddress().getPort();
    var keys = new PublishedKeys(signIn.accounts());
    var fetches = new ArrayList<Runnable>();
    try {
      var slow = new Fleet.Tokens("other", "other", "sub", List.of(site + "/slow"));
      change(new Fleet(List.of(), Fleet.NameField.CN, slow).put("barges"));
      trust(site + "/quick");
      keys.poll(fetches::add);
      keys.poll(fetches::add);
      assertThat(fetches).hasSize(2);

      fetches.getLast().run();
      keys.poll(fetches::add);
      assertThat(new TokenCheck(signIn.accounts(), keys).of(ISSUER.sign(claims("truck-7"))))
          .isInstanceOf(SignIn.Admitted.class);
      fetches.getFirst().run();
      keys.poll(fetches::add);
    } finally {
      server.stop(0);
    }
    cluster.runFor(seconds(11));
    keys.poll(Runnable::run);

    assertThat(keys.failingAddresses()).containsExactly(site + "/slow");
  }

  private void trust(String keys) throws GeneralSecurityException {
    var tokens =
        new Fleet.Tokens(TokenIssuer.ISSUER, TokenIssuer.AUDIENCE, "sub", Issuers.keysIn(keys));
    change(new Fleet(List.of(), Fleet.NameField.CN, tokens).put("trucks"));
  }

  private void change(Command command) {
    cluster.submit(controller, command);
    cluster.runFor(seconds(2));
  }

  private long nowMillis() {
    return signIn.accounts().wallMillis();
  }

  private JWTClaimsSet.Builder claims(String device) {
    return TokenIssuer.claims(device, nowMillis(), 3_600);
  }

  private Identity admitted(String token) {
    return ((SignIn.Admitted) findingFor(token)).identity();
  }

  private String refusalOf(JWTClaimsSet.Builder claims) {
    return ((SignIn.Refused) findingFor(ISSUER.sign(claims))).reason();
  }

  private SignIn.Finding findingFor(String token) {
    var found = new ArrayList<SignIn.Finding>();
    node.loop().execute(() -> signIn.byToken(token, found::add));
    cluster.await("a finding", () -> !found.isEmpty());
    return found.getFirst();
  }

  @Test
  void revocationByTimeCoversATokenWhoseDateCannotBeTrue() {
    Identity device = admitted(ISSUER.sign(claims("truck-7").claim("iat", nowMillis())));

    change(new Revocation("trucks:truck-7", null, nowMillis()).put());

    assertThat(device.isRevoked()).isTrue();
  }

  @Test
  void tokenDatedFurtherAheadThanARevocationReachesIsRefused() {
    String token =
        ISSUER.sign(
            claims("truck-7")
                .claim("iat", nowMillis() / 1_000 + 320)
                .claim("exp", nowMillis() / 1_000 + 3_600));

    assertThat(findingFor(token)).isInstanceOf(SignIn.Refused.class);
  }
}
