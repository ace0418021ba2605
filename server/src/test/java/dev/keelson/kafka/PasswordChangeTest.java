package dev.keelson.kafka;

import static org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_256;
import static org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_512;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.Credential;
import dev.keelson.loop.Nanos;
import dev.keelson.security.Passwords;
import dev.keelson.security.SignIn;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka's tools set a user's password for one mechanism at a time. */
class PasswordChangeTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode node = cluster.node(1);
  private final Passwords passwords =
      new Passwords(SimSignIn.accountsOn(node), Runnable::run, node.loop());

  @ParameterizedTest
  @EnumSource
  void aChangeForOneMechanismEndsTheOldPasswordForBoth(ScramMechanism changed) throws Exception {
    set(SCRAM_SHA_256, "old");
    set(SCRAM_SHA_512, "old");
    assertThat(works("old")).isTrue();

    set(changed, "new");

    assertThat(works("old")).as("the old password").isFalse();
    assertThat(works("new")).isTrue();
    assertThat(mechanisms()).containsExactly(changed);
  }

  @Test
  void aChangeForEachInTurnLeavesBothThoughARequestIsRepeated() throws Exception {
    for (String password : List.of("old", "new")) {
      set(SCRAM_SHA_256, password);
      set(SCRAM_SHA_512, password);
      set(SCRAM_SHA_512, password);
    }

    assertThat(mechanisms()).containsExactly(SCRAM_SHA_256, SCRAM_SHA_512);
    assertThat(works("old")).isFalse();
  }

  @Test
  void aPasswordThatIsAddedForTheSecondMechanismWorksOverEveryProtocol() throws Exception {
    set(SCRAM_SHA_256, "first");
    set(SCRAM_SHA_512, "second");

    assertThat(works("second")).isTrue();
    assertThat(works("first")).isTrue();
    assertThat(works("third")).isFalse();
  }

  @Test
  void changesForBothMechanismsAtOnceLeaveBoth() throws Exception {
    SimNode other = cluster.addNode();
    // One of these cuts falls between the other request's plan and its commands.
    for (int micros = 0; micros < 3_000; micros += 50) {
      set(SCRAM_SHA_256, "old");
      set(SCRAM_SHA_512, "old");
      cluster.runFor(Nanos.seconds(5));
      EmbeddedChannel channel = SimKafka.connectForAccounts(other, Runnable::run);

      SimKafka.send(other, channel, (short) 0, request(SCRAM_SHA_512, "new"));
      cluster.after(Nanos.micros(micros), () -> cluster.cutOff(List.of(other)));
      cluster.after(Nanos.millis(50), cluster.network()::heal);
      cluster.runFor(Nanos.millis(5));
      set(SCRAM_SHA_256, "new");
      cluster.await("the other answer", () -> !channel.outboundMessages().isEmpty());
      channel.releaseOutbound();

      assertThat(SimSignIn.accountsOn(node).credentials("eve"))
          .hasSize(2)
          .allMatch(each -> each.accepts("new"));
    }
  }

  @Test
  void aSignInAfterAChangeSharesNoCheckThatBeganBeforeIt() throws Exception {
    var hashes = new ArrayList<Runnable>();
    var busy = new Passwords(SimSignIn.accountsOn(node), hashes::add, node.loop());
    var findings = new ArrayList<SignIn.Finding>();
    set(SCRAM_SHA_256, "old");
    node.loop().execute(() -> busy.check("eve", "new", _ -> {}));
    set(SCRAM_SHA_256, "new");

    node.loop().execute(() -> busy.check("eve", "new", findings::add));
    cluster.runFor(Nanos.millis(10));
    hashes.forEach(node.loop()::execute);
    cluster.runFor(Nanos.millis(10));

    assertThat(findings).singleElement().isInstanceOf(SignIn.Admitted.class);
  }

  private void set(ScramMechanism mechanism, String password) throws GeneralSecurityException {
    assertThat(
            SimKafka.askAboutAccounts(cluster, node, Runnable::run, request(mechanism, password))
                .errorCounts())
        .containsOnlyKeys(Errors.NONE);
  }

  private static AlterUserScramCredentialsRequestData request(
      ScramMechanism mechanism, String password) throws GeneralSecurityException {
    byte[] salt = ScramFormatter.toBytes(mechanism + password);
    var upsertion =
        new ScramCredentialUpsertion()
            .setName("eve")
            .setMechanism(mechanism.type())
            .setIterations(4_096)
            .setSalt(salt)
            .setSaltedPassword(new ScramFormatter(mechanism).saltedPassword(password, salt, 4_096));
    return new AlterUserScramCredentialsRequestData().setUpsertions(List.of(upsertion));
  }

  private boolean works(String password) {
    var findings = new ArrayList<SignIn.Finding>();
    node.loop().execute(() -> passwords.check("eve", password, findings::add));
    cluster.await("a finding", () -> !findings.isEmpty());
    return findings.getFirst() instanceof SignIn.Admitted;
  }

  private List<ScramMechanism> mechanisms() {
    return SimSignIn.accountsOn(node).credentials("eve").stream()
        .map(Credential::mechanism)
        .toList();
  }
}
