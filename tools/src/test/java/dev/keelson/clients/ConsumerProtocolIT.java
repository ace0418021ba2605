package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Java consumers with {@code group.protocol=consumer}, on real nodes. They commit before they give
 * up a partition, so every message must be read exactly once, and no partition may have two owners.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsumerProtocolIT {
  private static final StringDeserializer TEXT = new StringDeserializer();
  private static final Map<String, String> NEW = Map.of("group.protocol", "consumer");
  private static final Map<String, String> EAGER = Map.of("heartbeat.interval.ms", "200");
  private static final Map<String, String> COOPERATIVE =
      Map.of(
          "heartbeat.interval.ms",
          "200",
          "partition.assignment.strategy",
          CooperativeStickyAssignor.class.getName());

  private final LocalCluster cluster =
      LocalCluster.ofNodes(3).flags("--consumer-session-timeout", "30").build();
  private final String servers = cluster.bootstrapServers();
  private final Map<TopicPartition, Reader> owners = new ConcurrentHashMap<>();
  private final Queue<String> read = new ConcurrentLinkedQueue<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final List<String> published = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    cluster.startAll();
    List.of(read, violations, published, readers).forEach(Collection::clear);
  }

  @AfterEach
  void everyMessageWasReadOnceByItsOnlyOwner() {
    readers.forEach(Reader::stop);
    assertThat(violations).isEmpty();
    assertThat(read).containsExactlyInAnyOrderElementsOf(published);
  }

  @AfterAll
  void stopNodes() {
    cluster.close();
  }

  @Test
  void groupChangesProtocolAndBackOneProcessAtATime() throws Exception {
    createTopic("rolling");
    Reader first = new Reader("rolling", EAGER);
    Reader second = new Reader("rolling", EAGER);
    settle("rolling", GroupType.CLASSIC, first, second);

    first.stop();
    first = new Reader("rolling", NEW);
    settle("rolling", GroupType.CONSUMER, first, second);
    second.stop();
    second = new Reader("rolling", COOPERATIVE);
    settle("rolling", GroupType.CONSUMER, first, second);
    Reader third = new Reader("rolling", NEW);
    settle("rolling", GroupType.CONSUMER, first, second, third);

    first.stop();
    third.stop();
    settle("rolling", GroupType.CLASSIC, second);
  }

  @Test
  void rebalanceOutlivesItsCoordinator() throws Exception {
    createTopic("failover");
    Reader first = new Reader("failover", NEW);
    settle("failover", GroupType.CONSUMER, first);

    Reader second = new Reader("failover", NEW);
    Reader third = new Reader("failover", NEW);
    await("a second member", () -> describe("failover").members().size() > 1);
    var coordinator = cluster.node(describe("failover").coordinator().id());
    coordinator.kill();
    settle("failover", GroupType.CONSUMER, first, second, third);

    cluster.startAll();
    String members =
        KafkaToolsIT.runOn(
            servers,
            "consumer.group.ConsumerGroupCommand",
            "--describe --group failover --members --verbose");
    assertThat(members.lines().filter(line -> line.matches("failover .* failover:\\d,\\d.*")))
        .hasSize(3);
    assertThat(Ran.keelson("group", "list", "-s", coordinator.http().toString()).output())
        .containsPattern("failover +consumer +stable +3 ");
  }

  @Test
  void staticMemberWithARegexRestartsUnnoticedAndFindsANewTopic() throws Exception {
    createTopic("static");
    var north = Map.of("group.protocol", "consumer", "group.instance.id", "north");
    Reader before = new Reader("static", north);
    Reader other = new Reader("static", NEW);
    settle("static", GroupType.CONSUMER, before, other);
    Set<TopicPartition> share = Set.copyOf(before.partitions);
    int othersChanges = other.changes.get();

    before.stop();
    Reader after = new Reader("static", north);
    settle("static", GroupType.CONSUMER, after, other);
    assertThat(after.partitions).isEqualTo(share);
    assertThat(other.changes).hasValue(othersChanges);

    createTopic("static-too");
    publishAndAwait("static-too");
  }

  /** Waits until the readers share the topic's six partitions, and have read some new messages. */
  private void settle(String name, GroupType type, Reader... members) throws Exception {
    publishAndAwait(name);
    await(
        "an even share",
        () ->
            List.of(members).stream().allMatch(m -> m.partitions.size() == 6 / members.length)
                && describe(name).groupState() == GroupState.STABLE
                && describe(name).type() == type);
    publishAndAwait(name);
  }

  private void publishAndAwait(String topic) throws Exception {
    var values = IntStream.range(0, 60).mapToObj(i -> "scan-" + (published.size() + i)).toList();
    new JavaClient(Map.of()).publish(servers, topic, values);
    published.addAll(values);
    await("the messages to be read", () -> read.containsAll(values));
  }

  private void createTopic(String name) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin.createTopics(List.of(new NewTopic(name, 6, (short) 3))).all().get();
    }
  }

  private ConsumerGroupDescription describe(String group) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      return admin.describeConsumerGroups(List.of(group)).all().get().values().iterator().next();
    }
  }

  private void await(String what, Callable<Boolean> done) throws Exception {
    long hangNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(120);
    while (!done.call()) {
      readers.forEach(reader -> reader.polling.getNow(null));
      if (System.nanoTime() > hangNanos) {
        throw new AssertionError("Waited for " + what + "\n" + owners + "\n" + cluster.logs());
      }
      Thread.sleep(20);
    }
  }

  /** A consumer on a thread of its own. Its group and its topic share a name. */
  private final class Reader implements ConsumerRebalanceListener {
    final Set<TopicPartition> partitions = ConcurrentHashMap.newKeySet();
    final CompletableFuture<Void> polling;
    final AtomicInteger changes = new AtomicInteger();
    private Runnable beforeRevoking = () -> {};
    private volatile boolean stopping;

    Reader(String name, Map<String, String> own) {
      var settings = new HashMap<String, Object>(own);
      settings.putAll(Map.of("bootstrap.servers", servers, "group.id", name));
      settings.put("auto.offset.reset", "earliest");
      polling =
          CompletableFuture.runAsync(
              () -> poll(name, settings), Thread.ofPlatform().daemon()::start);
      readers.add(this);
    }

    private void poll(String topic, Map<String, Object> settings) {
      try (var consumer = new KafkaConsumer<>(settings, TEXT, TEXT)) {
        // A cooperative classic consumer commits by itself only before it joins, and then reads on
        // until it is told what to give up. The other kinds stop reading first.
        if (settings.containsValue(CooperativeStickyAssignor.class.getName())) {
          beforeRevoking = consumer::commitSync;
        }
        if (settings.containsKey("group.instance.id")) {
          consumer.subscribe(new SubscriptionPattern(topic + ".*"), this);
        } else {
          consumer.subscribe(List.of(topic), this);
        }
        while (!stopping) {
          consumer.poll(Duration.ofMillis(50)).forEach(record -> read.add(record.value()));
        }
      }
    }

    void stop() {
      stopping = true;
      polling.join();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> added) {
      for (TopicPartition partition : added) {
        if (owners.put(partition, this) != null) {
          violations.add(partition + " has two owners");
        }
      }
      partitions.addAll(added);
      changes.incrementAndGet();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> removed) {
      beforeRevoking.run();
      release(removed);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> lost) {
      violations.add("a member was put out of its group, and lost " + lost);
      release(lost);
    }

    private void release(Collection<TopicPartition> removed) {
      removed.forEach(partition -> owners.remove(partition, this));
      partitions.removeAll(removed);
    }
  }
}
