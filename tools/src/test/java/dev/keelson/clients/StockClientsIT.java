package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.clients.StockClient.Member;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.node.ManyThreads;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StockClientsIT {
  private final LocalCluster cluster = ManyThreads.nodes(3).build();
  private final String servers = cluster.bootstrapServers();

  @BeforeEach
  void startNodes() {
    cluster.startAll();
  }

  @AfterAll
  void stopNodes() {
    cluster.close();
  }

  @Test
  void javaClient() throws Exception {
    readsThroughRebalanceAndCoordinatorsDeath(new JavaClient(Map.of()), "java");
  }

  @Test
  void javaClientThatRebalancesCooperatively() throws Exception {
    var assignor =
        Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    readsThroughRebalanceAndCoordinatorsDeath(new JavaClient(assignor), "cooperative");
  }

  @Test
  void kcat() throws Exception {
    readsThroughRebalanceAndCoordinatorsDeath(ScriptedClient.KCAT, "kcat");
  }

  @Test
  void kafkajs() throws Exception {
    readsThroughRebalanceAndCoordinatorsDeath(ScriptedClient.KAFKAJS, "kafkajs");
  }

  @Test
  void kafkajsLosesNothingWhileEachNodeIsStoppedAndKilled() throws Exception {
    createTopic("restarts");
    var command = List.of("node", "tools/src/test/kafkajs/sender.js", servers, "restarts", "4");
    List<String> sent;
    try (var sender = new Program(command)) {
      for (LocalNode node : cluster.nodes()) {
        for (Runnable end : List.<Runnable>of(node::stop, node::kill)) {
          long before = commitsOf(sender);
          await("more commits", () -> commitsOf(sender) > before + 40);
          end.run();
          cluster.startAll();
        }
      }
      sender.stop();
      sent = sender.lines().stream().filter(line -> line.startsWith("sent ")).toList();
    }

    List<String> values = sent.stream().map(line -> line.substring("sent ".length())).toList();
    try (Member reader = ScriptedClient.KAFKAJS.join(servers, "restarts", "restarts")) {
      await("all that was sent", () -> new HashSet<>(reader.read()).containsAll(values));
      assertThat(reader.read().stream().filter(value -> !value.startsWith("plain")))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  @KnownBug(id = "LD2", failsWith = "the topics of a sendBatch")
  void kafkajsLosesNoTopicThoughItsGatewayStallsAsItConnectsAndThenDies() throws Exception {
    createTopic("split-a");
    createTopic("split-b");
    String seed = cluster.node(1).kafka().toString();
    try (var sender =
        new Program(
            List.of("node", "tools/src/test/kafkajs/split.js", seed, "split-a", "split-b"))) {
      String connecting = awaitLine(sender, "connecting");
      LocalNode gateway =
          cluster.nodes().stream()
              .filter(node -> connecting.endsWith(" " + node.kafka().port()))
              .findAny()
              .orElseThrow();
      gateway.pause();
      try {
        awaitLine(sender, "answered");
      } finally {
        gateway.kill();
      }

      assertThat(awaitLine(sender, "saved"))
          .as("the topics of a sendBatch")
          .isIn("saved split-a,split-b", "saved nothing");
    }
  }

  private String awaitLine(Program program, String word) throws Exception {
    await(word, () -> program.lines().stream().anyMatch(line -> line.startsWith(word)));
    return program.lines().stream().filter(line -> line.startsWith(word)).findFirst().orElseThrow();
  }

  private static long commitsOf(Program sender) {
    return sender.lines().stream().filter(line -> line.startsWith("sent transactional")).count();
  }

  /** The topic and the group share {@code name}. */
  private void readsThroughRebalanceAndCoordinatorsDeath(StockClient client, String name)
      throws Exception {
    createTopic(name);
    client.publish(servers, name, scans(0, 100));
    try (Member first = client.join(servers, name, name)) {
      await("one member reads all", () -> hasRead(scans(0, 100), first), first);

      try (Member second = client.join(servers, name, name)) {
        await("a rebalance", () -> shareEvenly(first, second), first, second);
        client.publish(servers, name, scans(100, 200));
        await("two members read all", () -> hasRead(scans(0, 200), first, second), first, second);
        assertThat(second.read()).isNotEmpty().doesNotContainAnyElementsOf(first.read());

        coordinatorOf(name).kill();
        client.publish(servers, name, scans(200, 300));
        await("they read on", () -> hasRead(scans(0, 300), first, second), first, second);

        await("they commit", () -> committedMessages(name) == 300, first, second);

        second.leave();
        await("one member takes over", () -> first.partitions().size() == 4, first);
        client.publish(servers, name, scans(300, 400));
        await("it reads the rest", () -> hasRead(scans(0, 400), first, second), first, second);
      }
      first.leave();
    }
    assertThat(committedMessages(name)).isEqualTo(400);
  }

  @Test
  void staticMemberRestartsWithoutRebalance() throws Exception {
    createTopic("static");
    var north = new JavaClient(Map.of("group.instance.id", "north"));
    var south = new JavaClient(Map.of("group.instance.id", "south"));
    try (var before = north.join(servers, "static", "static");
        var other = south.join(servers, "static", "static")) {
      await("a rebalance", () -> shareEvenly(before, other));
      int generation = other.generation();

      before.leave();
      try (var after = north.join(servers, "static", "static")) {
        north.publish(servers, "static", scans(0, 100));
        await("both read", () -> hasRead(scans(0, 100), after, other));

        assertThat(after.partitions()).isEqualTo(before.partitions());
        assertThat(after.generation()).isEqualTo(generation);
      }
    }
  }

  private static List<String> scans(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "scan-" + i).toList();
  }

  private static boolean hasRead(List<String> values, Member... members) {
    return Stream.of(members).flatMap(m -> m.read().stream()).toList().containsAll(values);
  }

  private static boolean shareEvenly(Member first, Member second) {
    return first.partitions().size() == 2 && second.partitions().size() == 2;
  }

  private void createTopic(String name) throws Exception {
    try (Admin admin = admin()) {
      admin.createTopics(List.of(new NewTopic(name, 4, (short) 3))).all().get();
    }
  }

  private LocalNode coordinatorOf(String group) throws Exception {
    try (Admin admin = admin()) {
      ConsumerGroupDescription description =
          admin
              .describeConsumerGroups(List.of(group))
              .describedGroups()
              .values()
              .iterator()
              .next()
              .get();
      return cluster.node(description.coordinator().id());
    }
  }

  private long committedMessages(String group) throws Exception {
    try (Admin admin = admin()) {
      var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
      return offsets.values().stream().mapToLong(OffsetAndMetadata::offset).sum();
    }
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", servers));
  }

  private void await(String what, Callable<Boolean> done, Member... members) throws Exception {
    long hangNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(120);
    while (!done.call()) {
      if (System.nanoTime() > hangNanos) {
        throw new AssertionError("Waited for: " + what + "\n" + List.of(members) + cluster.logs());
      }
      Thread.sleep(20);
    }
  }
}
