package dev.keelson.partition.produce;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import dev.keelson.sim.clients.SimBatches;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A self-named producer's used numbers, after compaction, a recovery, and during an upgrade. */
class RetryComparisonTest {

  private static final NewTopic COMPACTED =
      new NewTopic(
          "scans",
          1,
          3,
          TopicSettings.DEFAULT.with(
              List.of(
                  set(CLEANUP_POLICY, "compact"),
                  set(SEGMENT_MS, 100),
                  set(MIN_CLEANABLE_DIRTY_RATIO, 0))));

  @Test
  void numberWhoseMessageWasCompactedAwayIsOnlyCalledUsed() {
    Simulation cluster = Simulation.ofNodes(3).withTopics(List.of(COMPACTED));
    SimNode via = cluster.followersOf("scans").getFirst();
    for (int i = 0; i < 100; i++) {
      send(via, i, i == 5 ? "key:rare=5" : "key:busy=" + i);
      cluster.runFor(millis(300));
    }

    assertThat(send(via, 4, "key:busy=other")).isEqualTo(new Outcome.Used(100));
    assertThat(send(via, 4, "key:busy=4", "key:rare=5")).isEqualTo(new Outcome.Used(100));
    assertThat(send(via, 5, "key:rare=5")).isEqualTo(new Outcome.Duplicate(-1));
    assertThat(send(via, 4, "key:busy=4", "key:rare=other")).isEqualTo(new Outcome.Reused(5, 100));
  }

  @Test
  void retryThatIsComparedOnAFrozenDiskHoldsUpNoOtherPublishAfterTheHandOff() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode via = cluster.followersOf("scans").getFirst();
    send(via, 0, "first");
    send(via, 1, "second");
    cluster.producer("scans").sendSteadily(200, 1000);
    cluster.runFor(millis(10_000));

    leader.disk().freeze();
    Publish retry = start(via, 0, 0, "first");
    cluster.await("the hand-off", () -> leader.leadership(cluster.partitionOf("scans")) == null);
    cluster.runFor(millis(100));
    Publish other = cluster.publish(via, "scans", "other");
    cluster.runFor(millis(100));

    assertThat(other.isSaved()).isTrue();
    assertThat(retry.isSaved()).as("the retry is sent on").isTrue();
    assertThat(send(via, 0, "first")).isInstanceOf(Outcome.Duplicate.class);
  }

  @Test
  void lastMessageIsStillADuplicateOnceCompactionHasRemovedIt() {
    Simulation cluster = Simulation.ofNodes(3).withTopics(List.of(COMPACTED));
    send(cluster.leaderOf("scans"), 0, "key:busy=mine");
    for (int i = 0; i < 100; i++) {
      cluster.publish("scans", "key:busy=" + i);
      cluster.runFor(millis(300));
    }
    assertThat(cluster.readAll("scans")).doesNotContain("key:busy=mine");
    cluster.leaderOf("scans").crash();
    SimNode next = cluster.leaderOf("scans");

    assertThat(send(next, 0, "key:busy=mine")).isEqualTo(new Outcome.Duplicate(0));
    assertThat(send(next, 0, "key:busy=other")).isEqualTo(new Outcome.Used(1));
  }

  @Test
  void floodOfOneUsersOldRetriesDoesNotHoldUpAnothers() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    send(leader, 0, "a");
    for (int sequence = 1; sequence < 400; sequence++) {
      send(leader, sequence, SimBatches.noise(10_000));
    }

    List<Publish> flood = Stream.generate(() -> start(leader, 1, 0, "a")).limit(200).toList();
    Publish other = start(leader, 2, 0, "a");
    cluster.await("an answer", other::isAnswered);

    assertThat(other.isSaved()).isTrue();
    assertThat(flood)
        .filteredOn(retry -> retry.isAnswered() && retry.waitNanos() <= other.waitNanos())
        .hasSizeLessThan(5);
  }

  @Test
  void messageThatARecoveryGaveUpIsNoDuplicateOnceItsNumberIsTaken() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode survivor = cluster.replicasOf("scans").getFirst();
    List<SimNode> others = cluster.replicasOf("scans").subList(1, 3);
    send(survivor, 0, "a", "b");
    cluster.runFor(seconds(2));
    survivor.crash();
    for (int sequence = 2; sequence < 14; sequence++) {
      assertThat(send(cluster.leaderOf("scans"), sequence, "lost"))
          .isInstanceOf(Outcome.Saved.class);
    }
    cluster.runFor(seconds(2));
    others.forEach(SimNode::cutPower);
    survivor.start();
    cluster.runFor(seconds(2));
    var operator = new Operator(cluster);
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    assertThat(send(survivor, 2, "c")).isInstanceOf(Outcome.Saved.class);

    survivor.crash();
    SimNode cutBack = cluster.leaderOf("scans");

    assertThat(send(cutBack, 1, "b", "c")).isInstanceOf(Outcome.Duplicate.class);
    assertThat(send(cutBack, 1, "b", "lost")).isEqualTo(new Outcome.Reused(2, 3));
  }

  private static Outcome send(SimNode via, int sequence, String... texts) {
    Publish publish = start(via, 0, sequence, texts);
    via.simulation.await("an answer", publish::isAnswered);
    return requireNonNull(publish.outcome());
  }

  private static Publish start(SimNode via, int user, int sequence, String... texts) {
    Simulation cluster = via.simulation;
    var publish =
        new Publish(
            cluster, cluster.partitionOf("scans"), new Sequence(9, 0, sequence), texts.length);
    publish.isSelfNamed = true;
    publish.sender = new BatchSender(user);
    publish.send(via, Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList());
    return publish;
  }
}
