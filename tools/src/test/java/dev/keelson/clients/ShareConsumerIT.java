package dev.keelson.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.clients.consumer.AcknowledgeType.ACCEPT;
import static org.apache.kafka.clients.consumer.AcknowledgeType.REJECT;
import static org.apache.kafka.clients.consumer.AcknowledgeType.RELEASE;
import static org.apache.kafka.clients.consumer.AcknowledgeType.RENEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ShareGroupDescription;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What docs/queues.md says of Kafka's share consumer, admin client and tools. With {@code
 * -Dqueues.on=kafka} the same tests run against Kafka's own broker, from {@code
 * bin/kafka-classpath}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class ShareConsumerIT {
  private static final boolean IS_KAFKA = "kafka".equals(System.getProperty("queues.on"));
  private static final Map<String, Object> EXPLICIT =
      Map.of("share.acknowledgement.mode", "explicit");

  private final List<KafkaShareConsumer<String, String>> workers = new ArrayList<>();
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private String servers;
  private TopicsOf topics;

  /** Of the test's stream, and of its group. */
  private String name;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    if (IS_KAFKA) {
      Ports ports = Ports.free();
      started.push(ports.claim());
      started.push(KafkaProcesses.startBroker(folder, ports.kafka().port(), ports.peer().port()));
      servers = ports.kafka().toString();
    } else {
      LocalCluster cluster = LocalCluster.ofNodes(3).start();
      started.push(cluster);
      servers = cluster.bootstrapServers();
    }
    topics = new TopicsOf(servers);
    started.push(topics);
    TopicsOf.await(
        () -> !topics.admin.describeCluster().nodes().get().isEmpty(), started::toString);
  }

  @BeforeEach
  void makeQueue(TestInfo test) throws Exception {
    name = test.getTestMethod().orElseThrow().getName();
    create(name, Map.of());
    set("share.auto.offset.reset", "earliest");
    set("share.heartbeat.interval.ms", "500");
  }

  @AfterEach
  void closeWorkers() {
    workers.forEach(KafkaShareConsumer::close);
    workers.clear();
  }

  @AfterAll
  void stop() throws Exception {
    for (AutoCloseable each : started) {
      each.close();
    }
  }

  @Test
  void jobsAreAcceptedByTheNextPollAndNeverComeAgain() throws Exception {
    publish("a", "b", "c");
    var first = worker(Map.of());
    assertThat(texts(take(first, 3))).containsExactly("a#1", "b#1", "c#1");
    publish("d");
    assertThat(texts(take(first, 1))).containsExactly("d#1");
    assertSaved(first);
    first.close();

    publish("e");
    assertThat(texts(take(worker(Map.of()), 1))).containsExactly("e#1");
  }

  @Test
  void aNewGroupStartsAtTheEndUnlessItIsSetOtherwise() throws Exception {
    publish("old");
    alter(
        new AlterConfigOp(
            new ConfigEntry("share.auto.offset.reset", ""), AlterConfigOp.OpType.DELETE));
    var worker = worker(Map.of());
    List<ConsumerRecord<String, String>> got = new ArrayList<>();
    while (got.isEmpty()) {
      worker.poll(Duration.ofSeconds(1)).forEach(got::add);
      publish("new");
    }
    assertThat(texts(got)).containsOnly("new#1");
  }

  @Test
  void aReleasedJobComesAgainUntilItsLimitAndARejectedOneNever() throws Exception {
    set("share.delivery.count.limit", "3");
    publish("accept", "release", "reject");
    var worker = worker(EXPLICIT);
    List<String> seen = new ArrayList<>();
    while (seen.size() < 5) {
      for (var job : take(worker, 1)) {
        seen.add(text(job));
        worker.acknowledge(job, AcknowledgeType.valueOf(job.value().toUpperCase(Locale.ROOT)));
      }
      assertSaved(worker);
    }
    assertThat(seen).containsExactly("accept#1", "release#1", "reject#1", "release#2", "release#3");
    publish("next");
    assertThat(texts(take(worker, 1))).containsExactly("next#1");
  }

  @Test
  void aJobWhoseLockRunsOutGoesToAnotherAndTheLateAcknowledgmentFails() throws Exception {
    set("share.record.lock.duration.ms", "2000");
    publish("slow");
    var hung = worker(EXPLICIT);
    var job = take(hung, 1).getFirst();
    assertThat(hung.acquisitionLockTimeoutMs()).contains(2000);

    var other = worker(EXPLICIT);
    var again = take(other, 1).getFirst();
    assertThat(text(again)).isEqualTo("slow#2");
    hung.acknowledge(job, ACCEPT);
    assertThat(errorOf(hung)).containsInstanceOf(InvalidRecordStateException.class);
    other.acknowledge(again, ACCEPT);
    assertSaved(other);
  }

  @Test
  void aRenewedJobStaysWithItsWorker() throws Exception {
    set("share.record.lock.duration.ms", "3000");
    publish("long");
    var worker = worker(EXPLICIT);
    var job = take(worker, 1).getFirst();
    var idle = worker(Map.of());
    for (long end = System.nanoTime() + 5_000_000_000L; System.nanoTime() < end; ) {
      worker.acknowledge(job, RENEW);
      job = take(worker, 1).getFirst();
      assertThat(text(job)).isEqualTo("long#1");
      assertThat(idle.poll(Duration.ofMillis(300))).isEmpty();
    }
    worker.acknowledge(job, ACCEPT);
    assertSaved(worker);
  }

  @Test
  void renewalsCanBeTurnedOff() throws Exception {
    set("share.renew.acknowledge.enable", "false");
    publish("long");
    var worker = worker(EXPLICIT);
    worker.acknowledge(take(worker, 1).getFirst(), RENEW);
    assertThat(errorOf(worker)).containsInstanceOf(InvalidRecordStateException.class);
  }

  @Test
  void aWorkerThatClosesReleasesItsJobsAtOnce() throws Exception {
    set("share.record.lock.duration.ms", "60000");
    publish("done", "undone");
    var leaving = worker(EXPLICIT);
    leaving.acknowledge(take(leaving, 2).getFirst(), ACCEPT);
    long startNanos = System.nanoTime();
    leaving.close();

    assertThat(texts(take(worker(Map.of()), 1))).containsExactly("undone#2");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(55));
  }

  @Test
  void aRecordLimitIsStrictAndOtherwiseABatchIsFilled() throws Exception {
    publish("a", "b", "c", "d", "e");
    var strict = worker(Map.of("share.acquire.mode", "record_limit", "max.poll.records", 2));
    assertThat(texts(take(strict, 1))).containsExactly("a#1", "b#1");
    var other = worker(Map.of("max.poll.records", 2));
    assertThat(texts(take(other, 3))).containsExactly("c#1", "d#1", "e#1");
  }

  @Test
  void deadLettersHaveKafkasHeaders() throws Exception {
    assumeTrue(!IS_KAFKA || hasDeadLetters(), "Kafka has dead letters from 4.4 on");
    String letters = "dlq." + name;
    create(letters, Map.of("errors.deadletterqueue.group.enable", "true"));
    set("errors.deadletterqueue.topic.name", letters);
    set("errors.deadletterqueue.copy.record.enable", "true");
    set("share.delivery.count.limit", "2");
    publish("bad", "poison");
    var worker = worker(EXPLICIT);
    for (int deliveries = 0; deliveries < 3; ) {
      for (var job : take(worker, 1)) {
        worker.acknowledge(job, job.value().equals("bad") ? REJECT : RELEASE);
        deliveries++;
      }
      assertSaved(worker);
    }
    TopicsOf.await(() -> topics.readAll(letters).size() >= 2, started::toString);

    var stored = topics.readAll(letters);
    assertThat(stored).extracting(ConsumerRecord::value).containsExactly("bad", "poison");
    Map<String, String> headers = new TreeMap<>();
    stored.getLast().headers().forEach(h -> headers.put(h.key(), new String(h.value(), UTF_8)));
    assertThat(headers)
        .containsEntry("__dlq.errors.topic", name)
        .containsEntry("__dlq.errors.partition", "0")
        .containsEntry("__dlq.errors.offset", "1")
        .containsEntry("__dlq.errors.group", name)
        .containsEntry("__dlq.errors.delivery.count", "2")
        .containsKey("__dlq.errors.message");
  }

  @Test
  void workersGetNoAbortedJob() throws Exception {
    try (var producer = topics.producer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(TopicsOf.parse(name, "k=aborted")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(TopicsOf.parse(name, "k=committed"));
      producer.commitTransaction();
    }
    var worker = worker(Map.of());
    assertThat(texts(take(worker, 1))).containsExactly("committed#1");
    assertSaved(worker);
  }

  @Test
  void theAdminClientDescribesResetsAndDeletesAGroup() throws Exception {
    var partition = new TopicPartition(name, 0);
    publish("a", "b", "c");
    var worker = worker(EXPLICIT);
    take(worker, 3).forEach(job -> worker.acknowledge(job, job.offset() < 2 ? ACCEPT : RELEASE));
    assertSaved(worker);
    assertThat(describe().groupState()).isEqualTo(GroupState.STABLE);
    assertThat(describe().members())
        .singleElement()
        .satisfies(m -> assertThat(m.assignment().topicPartitions()).containsExactly(partition));
    assertThat(shareGroups()).contains(name);
    TopicsOf.await(() -> lagIn(partition).equals(Optional.of(1L)), started::toString);
    assertThatThrownBy(() -> topics.admin.deleteShareGroups(List.of(name)).all().get())
        .hasCauseInstanceOf(GroupNotEmptyException.class);
    assertThatThrownBy(
            () -> topics.admin.alterShareGroupOffsets(name, Map.of(partition, 1L)).all().get())
        .hasCauseInstanceOf(GroupNotEmptyException.class);

    worker.close();
    topics.admin.alterShareGroupOffsets(name, Map.of(partition, 1L)).all().get();
    var again = worker(Map.of());
    assertThat(texts(take(again, 2))).containsExactly("b#1", "c#1");
    assertSaved(again);
    again.close();

    topics.admin.deleteShareGroupOffsets(name, Set.of(name)).all().get();
    assertThat(lagIn(partition)).isEmpty();
    var afresh = worker(Map.of());
    assertThat(texts(take(afresh, 3))).containsExactly("a#1", "b#1", "c#1");
    afresh.close();
    topics.admin.deleteShareGroups(List.of(name)).all().get();
    assertThat(shareGroups()).doesNotContain(name);
    assertThatThrownBy(this::describe).hasCauseInstanceOf(GroupIdNotFoundException.class);
  }

  @Test
  void aConsumerGroupsNameIsRefused() throws Exception {
    var offsets = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(0));
    topics.admin.alterConsumerGroupOffsets(name, offsets).all().get();
    var worker = worker(Map.of());
    assertThatThrownBy(() -> take(worker, 1)).isInstanceOf(GroupIdNotFoundException.class);
  }

  @Test
  void settingsAreCheckedAndShown() throws Exception {
    assertThatThrownBy(() -> set("share.delivery.count.limit", "1"))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
    assertThatThrownBy(() -> set("share.colour", "red"))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
    var shown = topics.admin.describeConfigs(List.of(resource())).all().get().get(resource());
    assertThat(requireNonNull(shown).get("share.delivery.count.limit").value()).isEqualTo("5");
    assertThat(shown.get("share.auto.offset.reset").source())
        .isEqualTo(ConfigEntry.ConfigSource.DYNAMIC_GROUP_CONFIG);
  }

  @Test
  void kafkasToolsWork() throws Exception {
    publish("loaded", "departed");
    String group = " --group " + name;
    String both = group + " --topic " + name;
    assertThat(run("consumer.ConsoleShareConsumer", "--max-messages 2" + both))
        .contains("loaded\ndeparted");
    assertThat(shareTool("--list --state")).containsPattern(name + " +Empty");
    assertThat(shareTool("--reset-offsets --to-earliest --execute" + both))
        .containsPattern(name + " +0 +0");
    assertThat(shareTool("--describe" + group)).containsPattern(name + " +0 +0 +2");
    assertThat(run("ShareConsumerPerformance", "--num-records 2" + both)).contains(", 2, ");
    assertThat(run("ConfigCommand", "--describe" + group))
        .contains("share.auto.offset.reset=earliest");
    assertThat(shareTool("--delete-offsets" + both)).contains("Successful");
    assertThat(shareTool("--delete" + group)).contains("was successful");
  }

  private boolean hasDeadLetters() throws Exception {
    var shown = topics.admin.describeConfigs(List.of(resource())).all().get().get(resource());
    return requireNonNull(shown).get("errors.deadletterqueue.topic.name") != null;
  }

  private String shareTool(String options) throws Exception {
    return run("consumer.group.ShareGroupCommand", options);
  }

  private String run(String tool, String options) throws Exception {
    return KafkaToolsIT.runOn(servers, tool, options);
  }

  private void create(String topic, Map<String, String> settings) throws Exception {
    topics.create(topic, 1, IS_KAFKA ? 1 : 3, settings);
  }

  private ConfigResource resource() {
    return new ConfigResource(ConfigResource.Type.GROUP, name);
  }

  private void set(String key, String value) throws Exception {
    alter(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET));
  }

  private void alter(AlterConfigOp change) throws Exception {
    topics.admin.incrementalAlterConfigs(Map.of(resource(), List.of(change))).all().get();
  }

  private ShareGroupDescription describe() throws Exception {
    return requireNonNull(topics.admin.describeShareGroups(List.of(name)).all().get().get(name));
  }

  private List<String> shareGroups() throws Exception {
    return topics.admin.listGroups(ListGroupsOptions.forShareGroups()).all().get().stream()
        .map(group -> group.groupId())
        .toList();
  }

  private Optional<Long> lagIn(TopicPartition partition) throws Exception {
    var all = topics.admin.listShareGroupOffsets(Map.of(name, new ListShareGroupOffsetsSpec()));
    return Optional.ofNullable(all.partitionsToOffsetInfo(name).get().get(partition))
        .flatMap(info -> info.lag());
  }

  /** In one batch. */
  private void publish(String... values) throws Exception {
    try (var producer = topics.producer(Map.of("linger.ms", 60_000))) {
      var sent =
          IntStream.range(0, values.length)
              .mapToObj(i -> producer.send(TopicsOf.parse(name, "k=" + values[i])))
              .toList();
      producer.flush();
      sent.getLast().get();
    }
  }

  private KafkaShareConsumer<String, String> worker(Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.putAll(Map.of("bootstrap.servers", servers, "group.id", name));
    var worker =
        new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    workers.add(worker);
    worker.subscribe(List.of(name));
    return worker;
  }

  /** Polls until there are so many at least. */
  private static List<ConsumerRecord<String, String>> take(
      KafkaShareConsumer<String, String> worker, int count) {
    List<ConsumerRecord<String, String>> jobs = new ArrayList<>();
    while (jobs.size() < count) {
      worker.poll(Duration.ofMillis(200)).forEach(jobs::add);
    }
    return jobs;
  }

  private static Optional<KafkaException> errorOf(KafkaShareConsumer<String, String> worker) {
    return worker.commitSync().values().stream().flatMap(Optional::stream).findAny();
  }

  private static void assertSaved(KafkaShareConsumer<String, String> worker) {
    assertThat(errorOf(worker)).isEmpty();
  }

  private static String text(ConsumerRecord<String, String> job) {
    return job.value() + "#" + job.deliveryCount().orElseThrow();
  }

  private static List<String> texts(List<ConsumerRecord<String, String>> jobs) {
    return jobs.stream().map(ShareConsumerIT::text).toList();
  }
}
