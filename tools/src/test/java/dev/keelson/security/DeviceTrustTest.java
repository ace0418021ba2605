package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.access.Claim;
import dev.keelson.access.Fleet;
import dev.keelson.access.Revocation;
import dev.keelson.http.ClientAuthorizer;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLHandshakeException;
import javax.security.auth.x500.X500Principal;
import org.apache.kafka.common.acl.AclOperation;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which certificates sign a device in. Like OpenSSL's plainest, these have no key identifiers. */
class DeviceTrustTest {
  private static final int DAY_SECONDS = 86_400;

  private record Holder(X509Certificate certificate, KeyPair keys) {}

  private int datedAheadSeconds = -60;
  private final Simulation cluster = Simulation.ofNodes(3).awaitReady();
  private final SimNode node = cluster.node(1);
  private final SignIn signIn = SimSignIn.on(node);

  @Test
  void renewedAuthorityOutlivesTheOldOne() throws Exception {
    Holder old = certify("CN=Fleet", newKeys(), null, true, 10);
    Holder renewed = certify("CN=Fleet", old.keys(), null, true, DAY_SECONDS);
    trust("trucks", old, renewed);
    cluster.runFor(seconds(20));

    assertThat(userOf(device("CN=early", old))).isEqualTo("trucks:early");
    assertThat(userOf(device("CN=late", renewed))).isEqualTo("trucks:late");
    trust("trucks", old);
    assertRefused(device("CN=early", old));
  }

  @Test
  void revocationByStartCoversACertificateThatIsDatedAheadOnlyIfItStartsBeforeThatTime()
      throws Exception {
    Holder root = authority("CN=Root", null);
    trust("trucks", root);
    datedAheadSeconds = 60;
    Holder stolen = device("CN=a", root);

    cluster.submit(new Revocation("trucks:a", null, signIn.accounts().wallMillis()).put());
    cluster.runFor(seconds(70));
    assertThat(userOf(stolen)).isEqualTo("trucks:a");

    cluster.submit(new Revocation("trucks:a", null, signIn.accounts().wallMillis()).put());
    cluster.runFor(seconds(1));

    assertThat(catchThrowable(() -> connect(stolen)))
        .as("the revoked device")
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void revocationByTimeLeavesACertificateThatIsMadeAMinuteLater() throws Exception {
    Holder root = authority("CN=Root", null);
    trust("trucks", root);
    datedAheadSeconds = 0;

    cluster.submit(new Revocation("trucks:a", null, signIn.accounts().wallMillis()).put());
    cluster.runFor(seconds(60));
    Holder renewed = device("CN=a", root);
    cluster.runFor(seconds(10));

    assertThat(userOf(renewed)).isEqualTo("trucks:a");
  }

  @Test
  void storedClaimOutlivesARenewalOfItsAuthorityButNotANamesake() throws Exception {
    Holder old = authority("CN=Fleet", null);
    trust("trucks", old);
    long anchor = fleetOf(old).anchorOf(Pem.of(old.certificate()));
    Claim stored =
        signIn.accounts().identify(new Claim("trucks:a", anchor, 0, "", 0, Claim.NEVER)).claim();

    trust("trucks", certify("CN=Fleet", old.keys(), null, true, 2 * DAY_SECONDS));
    assertThat(signIn.accounts().identify(stored).isRevoked()).isFalse();
    trust("trucks", authority("CN=Fleet", null));
    assertThat(signIn.accounts().identify(stored).isRevoked()).isTrue();
  }

  @Test
  void renewedAuthorityCannotTakeItsDevicesToAnotherFleet() throws Exception {
    Holder old = authority("CN=Fleet", null);
    Holder renewed = certify("CN=Fleet", old.keys(), null, true, 2 * DAY_SECONDS);

    assertThat(Issuers.overlap(fleetOf(old), fleetOf(renewed))).isTrue();
    assertThat(Issuers.overlap(fleetOf(old), fleetOf(authority("CN=Fleet", null)))).isFalse();
  }

  @Test
  void authoritiesOfOneNameAreToldApartByTheirKeys() throws Exception {
    Holder first = authority("CN=Fleet", null);
    Holder second = authority("CN=Fleet", null);
    trust("trucks", first);
    trust("vans", second);

    assertThat(userOf(device("CN=a", first))).isEqualTo("trucks:a");
    assertThat(userOf(device("CN=a", second))).isEqualTo("vans:a");
    assertRefused(device("CN=a", authority("CN=Fleet", null)));
  }

  @Test
  void chainMayComeInAnyOrderButEachLinkMustBeGenuine() throws Exception {
    Holder root = authority("CN=Root", null);
    Holder factory = authority("CN=Factory", root);
    Holder line = authority("CN=Line", factory);
    Holder truck = device("CN=a", line);
    trust("trucks", root);

    assertThat(userOf(truck, root, truck, factory, line)).isEqualTo("trucks:a");
    assertRefused(device("CN=a", authority("CN=Line", null)), factory, line);
    assertRefused(device("CN=b", truck), factory, line, truck);
  }

  @Test
  void commonNameMayShareItsPartOfTheSubjectButNotWithAnother() throws Exception {
    Holder root = authority("CN=Root", null);
    trust("trucks", root);

    assertThat(userOf(device("CN=a+SERIALNUMBER=0042", root))).isEqualTo("trucks:a");
    assertRefused(device("CN=a+CN=b", root));
    assertRefused(device("CN=a,CN=b+SERIALNUMBER=0042", root));
  }

  @Test
  void handshakeFitsAJavaClientHoweverManyAuthoritiesThereAre() throws Exception {
    var all = new Holder[100];
    for (int i = 0; i < all.length; i++) {
      all[i] = authority("CN=" + i + (",OU=" + "x".repeat(60)).repeat(6), null);
    }
    for (int i = 0; i < all.length; i += 4) {
      trust("fleet" + i, all[i], all[i + 1], all[i + 2], all[i + 3]);
    }

    assertThat(userOf(device("CN=a", all[0]))).isEqualTo("fleet0:a");
  }

  @Test
  void deviceWhoseHandshakeBeganBeforeTheNodeKnewItsFleetIsNotRefusedForGood() throws Exception {
    Holder root = authority("CN=Root", null);
    EmbeddedChannel early = connect(device("CN=a", root));
    trust("trucks", root);

    assertThat(decisionOn(early)).isInstanceOf(HttpAuthorizer.Busy.class);
    assertThat(decisionOn(connect(device("CN=a", authority("CN=Stranger", null)))))
        .isInstanceOf(HttpAuthorizer.Unidentified.class);
  }

  @Test
  void clientThatShowsNothingIsChallengedThoughTheControllerIsDown() throws Exception {
    trust("trucks", authority("CN=Root", null));
    cluster.node(2).crash();
    cluster.node(3).crash();

    assertThat(decisionOn(connect(device("CN=a", authority("CN=Stranger", null)))))
        .isInstanceOf(HttpAuthorizer.Unidentified.class);
  }

  private void trust(String fleet, Holder... authorities) throws Exception {
    cluster.submit(fleetOf(authorities).put(fleet));
    cluster.runFor(seconds(1));
  }

  private static Fleet fleetOf(Holder... authorities) throws Exception {
    var texts = new ArrayList<String>();
    for (Holder each : authorities) {
      texts.add(Pem.of(each.certificate()));
    }
    return new Fleet(texts, Fleet.NameField.CN, null);
  }

  private void assertRefused(Holder... chain) {
    assertThatThrownBy(() -> connect(chain)).hasCauseInstanceOf(SSLHandshakeException.class);
  }

  /** No device has a rule here, and the refusal says who has signed in. */
  private String userOf(Holder... chain) throws Exception {
    return ((HttpAuthorizer.Forbidden) decisionOn(connect(chain))).user();
  }

  private HttpAuthorizer.Decision decisionOn(EmbeddedChannel channel) {
    var authorizer = new ClientAuthorizer(signIn, node.door().confirmations(), channel);
    var toPublish = new Permission.OnStream(AclOperation.WRITE, "scans");
    var found = new ArrayList<HttpAuthorizer.Decision>();
    node.loop().execute(() -> authorizer.admit(null, toPublish, found::add));
    cluster.await("a decision", () -> !found.isEmpty());
    return found.getFirst();
  }

  /** Returns the node's end, after the handshake. */
  private EmbeddedChannel connect(Holder... chain) throws Exception {
    Holder own = authority("CN=Node", null);
    var trustInNode = Tls.trustIn(List.of(own.certificate()));
    var shown = Stream.of(chain).map(Holder::certificate).toList();
    SSLEngine client =
        Tls.context(Tls.keyManagers(shown, chain[0].keys().getPrivate()), trustInNode)
            .createSSLEngine();
    client.setUseClientMode(true);
    DeviceTrust trust = signIn.deviceTrust();
    SSLEngine server =
        new Tls(List.of(own.certificate()), own.keys().getPrivate(), trustInNode)
            .acceptClient(trust);
    var caller = new EmbeddedChannel(new SslHandler(client));
    var called = new EmbeddedChannel(new SslHandler(server));
    while (TlsTest.carry(caller, called) || TlsTest.carry(called, caller)) {}
    trust.noteDevice(called, server.getSession());
    return called;
  }

  private Holder authority(String name, @Nullable Holder issuer) throws Exception {
    return certify(name, newKeys(), issuer, true, DAY_SECONDS);
  }

  private Holder device(String name, Holder issuer) throws Exception {
    return certify(name, newKeys(), issuer, false, DAY_SECONDS);
  }

  private Holder certify(
      String name, KeyPair keys, @Nullable Holder issuer, boolean signs, int lifeSeconds)
      throws Exception {
    var subject = new X500Principal(name);
    Instant now = Instant.ofEpochMilli(signIn.accounts().wallMillis());
    var draft =
        new JcaX509v3CertificateBuilder(
                issuer == null ? subject : issuer.certificate().getSubjectX500Principal(),
                BigInteger.ONE,
                Date.from(now.plusSeconds(datedAheadSeconds)),
                Date.from(now.plusSeconds(lifeSeconds)),
                subject,
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(signs));
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build((issuer == null ? keys : issuer.keys()).getPrivate());
    return new Holder(new JcaX509CertificateConverter().getCertificate(draft.build(signer)), keys);
  }

  private static KeyPair newKeys() throws Exception {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }
}
