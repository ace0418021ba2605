package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that grows from one replica to three never depends on one of the new ones. */
class GrowthFromOneTest {
  private Simulation cluster = Simulation.ofNodes(3);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void streamSurvivesTheLossOfANewVoter(int lost) {
    Raft raft = beginToGrow();
    cluster.await("more voters", () -> raft.membership().voters().size() > 1);

    cluster.node(lost).wipe();
    cluster.runFor(seconds(3));

    assertSaves();
  }

  @Test
  void controllerSurvivesTheLossOfANewVoter() {
    cluster = Simulation.setup(3).seedNodes(1).start();
    cluster.await("more voters", () -> cluster.votersOf(0).getLast().size() > 1);
    SimNode lost = cluster.node(cluster.votersOf(0).getLast().get(1));

    lost.wipe();
    lost.start();
    cluster.runFor(seconds(5));

    assertThat(cluster.submit(new Command.CreateTopics(List.of(NewTopic.named("scans")))))
        .isInstanceOf(CommandResult.Decided.class);
  }

  @Test
  void nodeThatIsDownDoesNotKeepTheStreamOnOneDisk() {
    Raft raft = beginToGrow();
    cluster.node(3).crash();

    cluster.runFor(seconds(3));

    assertThat(raft.committedMembership().voters()).hasSize(2);
  }

  @Test
  void firstVoterThatLosesTheChangeDoesNotLeadBesideTheOthers() {
    Raft raft = beginToGrow();
    SimNode first = cluster.node(1);
    cluster.await("both learners", () -> raft.committedMembership().learners().size() == 2);
    first.disk().freeze();
    cluster.await("the change", () -> raft.membership().voters().size() == 3);
    var publish = cluster.publish(first, "scans", "unsaved");
    cluster.runFor(millis(300));

    assertThat(publish.isSaved()).isFalse();
    assertThat(raftOn(2).membership().voters()).hasSize(1);

    first.cutPower();
    first.disk().thaw();
    first.start();
    cluster.await("three voters", () -> raftOn(2).committedMembership().voters().size() == 3);
    assertSaves();
  }

  private Raft beginToGrow() {
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 1, TopicSettings.DEFAULT, List.of(List.of(1)))));
    cluster.await("the publish", cluster.publish("scans", "first")::isSaved);
    var move = new Command.Reassignment(cluster.partitionOf("scans"), List.of(1, 2, 3));
    cluster.submit(new Command.Reassign(List.of(move)));
    return raftOn(1);
  }

  private Raft raftOn(int node) {
    return requireNonNull(cluster.node(node).core().raftOf(cluster.partitionOf("scans")));
  }

  private void assertSaves() {
    var publish = cluster.publish(cluster.node(1), "scans", "second");
    cluster.runFor(seconds(2));
    assertThat(publish.isSaved()).isTrue();
    assertThat(cluster.readAll("scans")).startsWith("first");
  }
}
