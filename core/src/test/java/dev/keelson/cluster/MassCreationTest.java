package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.PartitionHistory;
import dev.keelson.store.StoreSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every node handles every new partition, so what matters is the number of partitions, not of
 * nodes. For the full size: {@code mvn test -Dtest=MassCreationTest -Dnodes=1000 -Dpartitions=16000
 * -Dtest.heap=48g}.
 */
@Tag("long")
class MassCreationTest {
  private static final int NODES = Integer.getInteger("nodes", 24);
  private static final int PARTITIONS = Integer.getInteger("partitions", 5_000);

  /**
   * A small machine whose JVM has compiled little. Half the nodes share such a core with another.
   */
  private static final int SLOWNESS = 30;

  private final Simulation cluster =
      Simulation.setup(NODES)
          .store(
              node ->
                  new StoreSettings(
                      node,
                      8 << 20,
                      16 << 10,
                      2 << 20,
                      1 << 20,
                      4 << 10,
                      8 << 20,
                      20 << 20,
                      seconds(60)))
          .start();
  private int lostLinks;

  @Test
  void smallMachinesElectOneLeaderForEachNewPartitionAndLoseNoLink() {
    create(
        IntStream.range(0, PARTITIONS).mapToObj(i -> Command.NewTopic.named("s" + i)).toList(),
        SLOWNESS);
  }

  /** A node applies such a topic in one cycle, which the smallest machines cannot do in time. */
  @Test
  void ordinaryMachinesElectOneLeaderForEachPartitionOfALargeTopicAndLoseNoLink() {
    create(List.of(new Command.NewTopic("wide", PARTITIONS, 3, TopicSettings.DEFAULT)), 3);
  }

  private void create(List<Command.NewTopic> topics, int slowness) {
    cluster.runFor(seconds(12));
    for (SimNode node : cluster.nodes()) {
      node.cpu().starve(node.id() % 2 == 0 ? 2 * slowness : slowness);
      node.disk().setSyncNanos(millis(2));
      countLostLinks(node);
    }
    long startNanos = cluster.nanos();
    long frames = sentFrames();

    List<CommandResult> answers =
        Stories.submitAndCarryOn(cluster.node(1), new Command.CreateTopics(topics));
    Stories.awaitCoarsely(
        cluster, "every partition to have a leader", () -> led() == PARTITIONS + 1);
    long tookNanos = cluster.nanos() - startNanos;
    cluster.runFor(seconds(8));

    int needless =
        cluster.history.partitions().stream().mapToInt(PartitionHistory::elections).sum() - led();
    System.out.printf(
        "%d nodes: all led after %d ms; %d needless elections, %d lost links, %d frames a node, longest cycle %d ms%n",
        NODES,
        Nanos.toMillis(tookNanos),
        needless,
        lostLinks,
        (sentFrames() - frames) / NODES,
        Nanos.toMillis(
            cluster.nodes().stream()
                .mapToLong(node -> node.cpu().longestCycleNanos())
                .max()
                .orElseThrow()));
    assertThat(answers).singleElement().isInstanceOf(CommandResult.Decided.class);
    assertThat(lostLinks).isZero();
    assertThat(needless).isZero();
  }

  private int led() {
    return (int) cluster.history.partitions().stream().filter(one -> one.elections() > 0).count();
  }

  private long sentFrames() {
    return cluster.nodes().stream().mapToLong(node -> node.host().sentFrames()).sum();
  }

  private void countLostLinks(SimNode node) {
    node.core()
        .peers()
        .addListener(
            new Peers.Listener() {
              @Override
              public void up(int peer) {}

              @Override
              public void down(int peer) {
                lostLinks++;
              }
            });
  }
}
