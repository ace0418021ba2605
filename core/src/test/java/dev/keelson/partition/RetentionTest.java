package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.PublishAssert.assertThat;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final int MESSAGE_BYTES = 1_000;

  private final Simulation cluster = Simulation.ofNodes(3);

  @Test
  void limitOnSizeKeepsTheNewestOnEveryReplica() {
    create(-1, 100_000);

    publish(0, 1_000);
    cluster.runFor(seconds(1));

    for (SimNode node : cluster.nodes()) {
      assertThat(requireNonNull(node.log(cluster.partitionOf("scans"))).sizeBytes())
          .isBetween(100_000L, 125_000L);
      assertThat(replicaOn(node).sizeBytes()).as("packed").isLessThan(25_000L);
    }
    assertThat(cluster.readAll("scans")).endsWith(text(999)).doesNotContain(text(850));
  }

  @Test
  void limitOnAgeDropsTheOldThenAllAndThePartitionGoesOnFromItsEnd() {
    create(10_000, -1);
    publish(0, 100);
    cluster.runFor(seconds(7));
    publish(100, 110);
    assertThat(cluster.readAll("scans")).hasSize(110);

    cluster.runFor(seconds(5));
    assertThat(cluster.readAll("scans")).hasSize(10).startsWith(text(100));

    cluster.runFor(seconds(10));
    assertThat(cluster.nodes()).allMatch(node -> replicaOn(node).startOffset() == 110);
    assertThat(send(109)).isDuplicateOf(109);
    assertThat(send(110)).isSavedAt(110);
  }

  @Test
  void replicaBehindTheStartOfTheLogIsBroughtUpAndKnowsTheProducers() {
    create(-1, 50_000);
    SimNode leader = cluster.leaderOf("scans");
    SimNode absent = cluster.followersOf("scans").getFirst();
    SimNode present = cluster.followersOf("scans").getLast();
    absent.crash();
    publish(0, 500);
    cluster.runFor(seconds(1));
    assertThat(replicaOn(leader).startOffset()).isGreaterThan(400);

    absent.start();
    cluster.runFor(seconds(5));
    present.crash();
    assertThat(send(500)).isSavedAt(500);
    leader.crash();
    present.start();

    assertThat(cluster.leaderOf("scans")).isEqualTo(absent);
    assertThat(cluster.readAll("scans")).hasSizeGreaterThan(40).endsWith(text(499), text(500));
    assertThat(send(3)).hasOutcome(new Outcome.Duplicate(-1));
  }

  @Test
  void clocksThatJumpByHoursChangeNothing() {
    cluster.withStream("scans");
    var producer = cluster.producer("scans").sendSteadily(200, 100);

    for (int jump = 0; jump < 12; jump++) {
      long hours = jump % 2 == 0 ? 10 : -10;
      cluster.node(1 + jump % 3).loop().jumpWallClock(Duration.ofHours(hours).toMillis());
      cluster.runFor(seconds(1));
    }
    producer.stop();
    cluster.runFor(millis(20));

    assertThat(cluster.electionsOf("scans")).isOne();
    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(20));
    assertThat(cluster.readAll("scans")).hasSameSizeAs(producer.timings());
  }

  private void create(long retentionMillis, long retentionBytes) {
    var settings = new TopicSettings(retentionMillis, retentionBytes, 1 << 20, false);
    cluster.withTopics(List.of(new NewTopic("scans", 1, 3, settings)));
  }

  private void publish(int from, int to) {
    for (int sequence = from; sequence < to; sequence++) {
      assertThat(send(sequence)).isSavedAt(sequence);
    }
  }

  private Publish send(int sequence) {
    var publish =
        cluster.publish(
            cluster.leaderOf("scans"), "scans", new Sequence(1, 0, sequence), text(sequence));
    cluster.await("an answer", publish::isAnswered);
    return publish;
  }

  private static String text(int sequence) {
    return sequence + " ".repeat(MESSAGE_BYTES);
  }

  private ReplicaStatus replicaOn(SimNode node) {
    return node.replicas().statuses().stream()
        .filter(replica -> replica.partitionId() == cluster.partitionOf("scans"))
        .findFirst()
        .orElseThrow();
  }
}
