package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.Accounts;
import dev.keelson.access.Credential;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Command;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a node may go by the users on its disk. Nodes 1 to 3 are a majority of the controller. */
class SignInAfterRestartTest {
  private final Simulation cluster = Simulation.ofNodes(6).awaitReady();
  private final SimNode node = cluster.node(6);

  @BeforeEach
  void addAnn() {
    addUser("ann");
    cluster.runFor(seconds(5));
  }

  @Test
  void restartedProcessLetsUsersInThoughTheControllerIsDown() {
    stopController();

    node.restart();

    Accounts accounts = SimSignIn.on(node).accounts();
    assertThat(cluster.runUntil(accounts::areConfirmed, seconds(10))).isTrue();
    assertThat(accounts.credentials("ann")).isNotEmpty();
  }

  @Test
  void nodeThatLostPowerWaitsForTheControllerHoweverOftenItRestarts() {
    stopController();

    node.cutPower();
    node.start();
    assertThat(letsUsersIn()).isFalse();
    node.restart();
    assertThat(letsUsersIn()).isFalse();
  }

  @Test
  void nodeThatWasDeclaredDeadLetsNobodyInUntilAPeerHasBroughtItUpToDate() {
    node.crash();
    cluster.runFor(seconds(10));
    cluster.submit(cluster.node(1), new Command.DeclareDead(6));
    addUser("bob");
    cluster.runFor(seconds(1));
    stopController();
    cluster.cutOff(List.of(node));

    node.start();
    assertThat(letsUsersIn()).isFalse();

    cluster.network().heal();
    assertThat(letsUsersIn()).isTrue();
    assertThat(SimSignIn.on(node).accounts().credentials("bob")).isNotEmpty();
  }

  @Test
  void twoNodesThatWereDeclaredDeadDoNotVouchForEachOther() {
    List<SimNode> pair = List.of(cluster.node(5), node);
    pair.forEach(SimNode::crash);
    cluster.runFor(seconds(10));
    pair.forEach(dead -> cluster.submit(cluster.node(1), new Command.DeclareDead(dead.id())));
    cluster.cutOff(pair);

    pair.forEach(SimNode::start);

    assertThat(letsUsersIn()).isFalse();
  }

  private boolean letsUsersIn() {
    return cluster.runUntil(SimSignIn.on(node).accounts()::areConfirmed, seconds(30));
  }

  private void stopController() {
    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    cluster.runFor(seconds(10));
  }

  private void addUser(String name) {
    var password = Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "secret");
    cluster.submit(cluster.node(1), StoredAccounts.put(name, password));
  }
}
