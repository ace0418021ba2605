package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Operator.partOf;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cover;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The old replica has only the first message, and its spare only the last. */
class SparesInRecoveryTest {
  private final Simulation cluster = Simulation.ofNodes(7).withStream("scans");
  private final Operator operator = new Operator(cluster);
  private final Cover cover = new Cover(cluster);
  private final SimNode old = cluster.followersOf("scans").getFirst();
  private final List<SimNode> whole =
      cluster.replicasOf("scans").stream().filter(node -> !node.equals(old)).toList();

  @BeforeEach
  void coverTheOldReplica() {
    operator.save("scans", "on the three whole replicas");
    cluster.runFor(seconds(10));
    old.crash();
    operator.save("scans", "on two");
    cover.awaitVotersOff(old);
    operator.save("scans", "on two and the spare");
    cluster.runFor(seconds(2));
  }

  @Test
  void spareAloneIsNoSurvivorButItsMessagesComeBack() {
    SimNode spare = cover.spareOf("scans");
    whole.forEach(SimNode::wipe);
    cluster.runFor(seconds(10));

    RecoveryPlan plan = operator.recover(spare);

    assertThat(partOf(plan, "scans").endOffset()).isZero();
    assertThat(partOf(plan, "scans").loss()).isEqualTo(Loss.CERTAIN);
    operator.save("scans", "after");
    assertThat(cluster.readAll("scans")).containsExactly("after");
    assertThat(operator.returnedOf("scans")).contains("on two and the spare");
  }

  @Test
  void oldReplicaSurvivesAndWhatOnlyTheSpareHasComesBack() {
    SimNode spare = cover.spareOf("scans");
    whole.forEach(SimNode::wipe);
    old.start();
    cluster.runFor(seconds(10));

    RecoveryPlan plan = operator.recover(spare);

    assertThat(partOf(plan, "scans").survivor()).isEqualTo(old.id());
    assertThat(partOf(plan, "scans").loss()).isEqualTo(Loss.CERTAIN);
    operator.save("scans", "after");
    assertThat(cluster.readAll("scans")).containsExactly("on the three whole replicas", "after");
    assertThat(operator.returnedOf("scans")).containsExactly("on two and the spare");
  }

  @Test
  void whatOnlyTheSpareHasIsJoinedToTheBestWholeLog() {
    SimNode leader = cluster.leaderOf("scans");
    SimNode spare = cover.spareOf("scans");
    List<String> saved = saveWithTheSpareAlone();

    RecoveryPlan plan = operator.recover(spare);

    assertThat(partOf(plan, "scans").endOffset()).isEqualTo(saved.size());
    assertThat(partOf(plan, "scans").loss()).isNotEqualTo(Loss.CERTAIN);
    assertThat(cluster.readAll("scans")).isEqualTo(saved);
    leader.start();
    operator.awaitWhole();
    assertThat(operator.returnedOf("scans")).isEmpty();
  }

  @Test
  void fullSurvivorHoldsUpOnlyItsOwnPartition() {
    SimNode spare = cover.spareOf("scans");
    List<String> saved = saveWithTheSpareAlone();
    List<SimNode> survivors = whole.stream().filter(SimNode::isRunning).toList();
    survivors.forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 16)));
    cluster.runFor(seconds(5));

    assertThat(operator.plan(spare).skipped())
        .containsExactly(new RecoveryPlan.Skipped("scans", 0, RecoveryPlan.Obstacle.DISK_FULL));
    assertThat(operator.tryToPlan(spare, new Recoveries.Scope("scans", 0)))
        .isInstanceOfSatisfying(
            Recoveries.Done.class,
            done -> assertThat(partOf(done.plan(), "scans").loss()).isEqualTo(Loss.CERTAIN));

    survivors.forEach(node -> node.disk().setCapacityBytes(1L << 40));
    cluster.runFor(seconds(5));
    operator.recover(spare);
    assertThat(cluster.readAll("scans")).isEqualTo(saved);
  }

  /** The leader saves the last messages with the spare alone, and then stays away. */
  private List<String> saveWithTheSpareAlone() {
    SimNode leader = cluster.leaderOf("scans");
    SimNode trailing =
        whole.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    var saved = new ArrayList<>(cluster.readAll("scans"));
    trailing.disk().freeze();
    for (int i = 0; i < 20; i++) {
      saved.add(i + " on the leader and the spare".repeat(2_000));
      operator.save("scans", saved.getLast());
    }
    whole.forEach(SimNode::cutPower);
    trailing.disk().thaw();
    trailing.start();
    old.start();
    cluster.runFor(seconds(25));
    return saved;
  }

  @Test
  void absentSpareIsNamedThoughTheSurvivorNeverHeardOfIt() {
    SimNode spare = cover.spareOf("scans");
    spare.crash();
    whole.forEach(SimNode::wipe);
    old.start();
    cluster.runFor(seconds(10));

    assertThat(partOf(operator.plan(old), "scans").unreachable()).contains(spare.id());
  }

  @Test
  void oneWholeVoterAndTheSpareNeedNoRecovery() {
    whole.getFirst().cutPower();
    cluster.runFor(seconds(3));

    operator.save("scans", "after");

    assertThat(cluster.readAll("scans")).hasSize(4);
  }
}
