package dev.keelson.node.net;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Address;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerNamesTest {
  private static final Address PEER = new Address("depot.test", 7000);
  private static final String NONE = "none";

  private final Scheduler scheduler = new Scheduler(1);
  private final SimLoop loop = new SimLoop(scheduler);
  private final List<Runnable> lookUps = new ArrayList<>();
  private final List<String> found = new ArrayList<>();
  private List<String> inDns = List.of();
  private final PeerNames names = new PeerNames(loop, this::lookUp, lookUps::add);

  @Test
  void nameKeepsItsAddressWhileDnsFails() {
    dialWhileDnsHas("192.0.2.1");

    dialWhileDnsHas();

    assertThat(found).containsExactly("192.0.2.1", "192.0.2.1");
    assertThat(names.unresolved()).containsExactly("depot.test");
    dialWhileDnsHas("192.0.2.2");
    assertThat(found).endsWith("192.0.2.2");
    assertThat(names.unresolved()).isEmpty();
  }

  @Test
  void slowDnsHoldsUpOnlyTheFirstDialAndBriefly() {
    dialWhileDnsHas("192.0.2.1");

    dial();
    scheduler.runFor(millis(150));
    dial();

    assertThat(found).hasSize(3).containsOnly("192.0.2.1");
    scheduler.runFor(seconds(3));
    assertThat(names.unresolved()).containsExactly("depot.test");
  }

  @Test
  void nameThatNeverResolvesTakesOneThreadAndFailsEveryDial() {
    for (int i = 0; i < 100; i++) {
      dial();
      scheduler.runFor(millis(200));
    }

    assertThat(lookUps).hasSize(1);
    finishLookUp();
    assertThat(found).hasSize(100).containsOnly(NONE);
    scheduler.runFor(seconds(31));
    assertThat(names.unresolved()).isEmpty();
  }

  @Test
  void everyAddressGetsItsTurnThoughDnsChangesTheirOrder() {
    dialWhileDnsHas("192.0.2.1", "192.0.2.2", "192.0.2.3");
    names.passOver(PEER, InetAddress.ofLiteral("192.0.2.1"));
    names.passOver(PEER, InetAddress.ofLiteral("192.0.2.1"));
    dialWhileDnsHas("192.0.2.2", "192.0.2.1", "192.0.2.3");
    dialWhileDnsHas("192.0.2.3", "192.0.2.2", "192.0.2.1");
    names.passOver(PEER, InetAddress.ofLiteral("192.0.2.2"));
    dialWhileDnsHas("192.0.2.1", "192.0.2.2", "192.0.2.3");

    assertThat(found).containsExactly("192.0.2.1", "192.0.2.2", "192.0.2.2", "192.0.2.3");
  }

  @Test
  void theAddressInUseIsLeftWhenTheWrongNodeAnswers() {
    names.passOver(PEER);
    dialWhileDnsHas("192.0.2.1", "192.0.2.2");
    names.passOver(PEER);
    dialWhileDnsHas("192.0.2.1", "192.0.2.2");

    assertThat(found).containsExactly("192.0.2.1", "192.0.2.2");
  }

  private void dialWhileDnsHas(String... addresses) {
    inDns = List.of(addresses);
    dial();
    finishLookUp();
  }

  private void dial() {
    loop.execute(
        () ->
            names.find(
                PEER, address -> found.add(address == null ? NONE : address.getHostAddress())));
    scheduler.runFor(millis(1));
  }

  private void finishLookUp() {
    lookUps.removeFirst().run();
    scheduler.runFor(millis(1));
  }

  private InetAddress[] lookUp(String host) throws UnknownHostException {
    if (inDns.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return inDns.stream().map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
  }
}
