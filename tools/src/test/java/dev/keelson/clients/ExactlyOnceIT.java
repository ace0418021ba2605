package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.local.LocalCluster;
import java.lang.reflect.Field;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Produced;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients with transactions. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExactlyOnceIT {
  private static final String WORKER = "org.apache.kafka.connect.cli.ConnectDistributed";
  private static final Map<String, Object> COMMITTED = Map.of("isolation.level", "read_committed");

  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf topics = new TopicsOf(cluster.bootstrapServers());
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  /** Never started. It only holds free ports. */
  @AutoClose private final LocalCluster spare = LocalCluster.ofNodes(1).build();

  /**
   * Connect reads numbers from a file, librdkafka copies them and aborts some copies, and Streams
   * sums them.
   */
  @Test
  void aPipelineOfConnectLibrdkafkaAndStreamsIsExactThroughAKillOfEachNode(@TempDir Path folder)
      throws Exception {
    topics.create("lines", 3, 3, Map.of());
    topics.create("copies", 3, 3, Map.of());
    topics.create("sums", 1, 3, Map.of());
    Path source = Files.createFile(folder.resolve("source.txt"));
    var written = new AtomicLong();
    var copier =
        List.of(
            "/usr/bin/python3",
            "tools/src/test/python/exactly_once.py",
            cluster.bootstrapServers());
    try (Program worker = startWorker(folder);
        var librdkafka = new Program(copier);
        KafkaStreams streams = summer(folder)) {
      Supplier<String> logs =
          () -> "%s%n%s%n%s%n%s".formatted(worker, librdkafka, streams.state(), cluster.logs());
      streams.start();
      addSource(worker, source);
      feedUntilItFlows(source, written, logs);
      for (int node = 1; node <= 3; node++) {
        cluster.node(node).kill();
        feedUntilItFlows(source, written, logs);
        cluster.startAll();
        feedUntilItFlows(source, written, logs);
      }
      TopicsOf.await(() -> sum() >= sumUpTo(written.get()), logs);
    }

    List<String> numbers =
        LongStream.rangeClosed(1, written.get()).mapToObj(Long::toString).sorted().toList();
    assertThat(committed("lines").stream().sorted()).isEqualTo(numbers);
    assertThat(committed("copies").stream().sorted()).isEqualTo(numbers);
    assertThat(topics.readAll("copies")).as("with the aborted").hasSizeGreaterThan(numbers.size());
    assertThat(sum()).isEqualTo(sumUpTo(written.get()));
  }

  @Test
  void anOperatorFindsAndAbortsTheTransactionThatHoldsHttpReadersBack() throws Exception {
    topics.create("orders", 1, 3, Map.of());
    var orders = new TopicPartition("orders", 0);
    try (var forgetful = transactor("forgetful");
        var tidy = transactor("tidy")) {
      write(tidy, "first").commitTransaction();
      write(tidy, "aborted").abortTransaction();
      write(forgetful, "forgotten");
      write(tidy, "last").commitTransaction();
      TopicsOf.await(() -> ordersOverHttp().contains("first"), cluster::logs);
      assertThat(ordersOverHttp()).doesNotContain("aborted", "forgotten", "last");
      assertThat(committed("orders")).containsExactly("first");

      assertThat(tool("list")).containsPattern("forgetful.*Ongoing").contains("tidy");
      assertThat(tool("describe --transactional-id forgetful")).contains("orders-0");
      long startOffset =
          topics
              .admin
              .describeProducers(List.of(orders))
              .partitionResult(orders)
              .get()
              .activeProducers()
              .stream()
              .flatMapToLong(each -> each.currentTransactionStartOffset().stream())
              .min()
              .orElseThrow();
      tool("abort --topic orders --partition 0 --start-offset " + startOffset);
      assertThatThrownBy(forgetful::commitTransaction).isInstanceOf(ProducerFencedException.class);

      write(tidy, "terminated");
      tool("forceTerminateTransaction --transactionalId tidy");
      assertThatThrownBy(tidy::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
    assertThat(committed("orders")).containsExactly("first", "last");
    assertThat(ordersOverHttp())
        .contains("first", "last")
        .doesNotContain("aborted", "forgotten", "terminated");
  }

  private String tool(String arguments) throws Exception {
    return KafkaToolsIT.runOn(cluster.bootstrapServers(), "TransactionsCommand", arguments);
  }

  private String ordersOverHttp() throws Exception {
    var uri =
        URI.create("http://" + cluster.node(2).http() + "/v1/streams/orders/messages?from=start");
    return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  @Test
  void javasCommitHasAMessageThatWasSentJustBeforeIt() throws Exception {
    commitWhileTheSenderIsHeld("unflushed", KafkaProducer::commitTransaction);
  }

  @Test
  void javasCommitHasAMessageThatWasFlushedJustBeforeIt() throws Exception {
    commitWhileTheSenderIsHeld(
        "flushed",
        producer -> {
          producer.flush();
          producer.commitTransaction();
        });
  }

  /**
   * The client's own locks hold its sender after it has seen no unfinished batch, and before it
   * picks its next request. The commit goes as far as it can meanwhile, and is then called again.
   */
  private void commitWhileTheSenderIsHeld(
      String topic, Consumer<KafkaProducer<String, String>> commit) throws Exception {
    topics.create(topic, 1, 3, Map.of());
    try (var producer = transactor(topic)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, "first")).get();
      var sender = (Thread) fieldOf(producer, "ioThread");
      var accumulator = (RecordAccumulator) fieldOf(producer, "accumulator");
      // The sender answers a send before it lets go of the batch, which takes the same lock.
      TopicsOf.await(() -> !accumulator.hasIncomplete(), () -> "the first batch is unfinished");
      Object batches = fieldOf(fieldOf(accumulator, "incomplete"), "incomplete");
      Object transactions = fieldOf(producer, "transactionManager");
      var isHeld = new CompletableFuture<Boolean>();
      var mayGoOn = new CompletableFuture<Boolean>();
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                synchronized (batches) {
                  isHeld.complete(true);
                  mayGoOn.join();
                }
              });
      try {
        isHeld.join();
        ((Sender) fieldOf(producer, "sender")).wakeup();
        awaitBlockedIn(sender, "isEmpty");
        synchronized (transactions) {
          mayGoOn.complete(true);
          awaitBlockedIn(sender, "nextRequest");
          var _ = producer.send(new ProducerRecord<>(topic, "last"));
          Thread.currentThread().interrupt();
          assertThatThrownBy(() -> commit.accept(producer)).isInstanceOf(InterruptException.class);
        }
      } finally {
        Thread.interrupted();
        mayGoOn.complete(true);
      }
      commit.accept(producer);
      producer.close(Duration.ZERO); // It would wait for ever for a batch that was left out.

      assertThat(committed(topic))
          .as("what was sent before the commit")
          .containsExactly("first", "last");
    }
  }

  private static void awaitBlockedIn(Thread thread, String method) throws Exception {
    TopicsOf.await(
        () ->
            thread.getState() == Thread.State.BLOCKED
                && thread.getStackTrace()[0].getMethodName().equals(method),
        () -> List.of(thread.getStackTrace()).toString());
  }

  private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private KafkaProducer<String, String> transactor(String id) {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                cluster.bootstrapServers(),
                "transactional.id",
                id,
                "transaction.timeout.ms",
                3_600_000),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  private static KafkaProducer<String, String> write(
      KafkaProducer<String, String> producer, String value) throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("orders", value)).get();
    return producer;
  }

  /**
   * Writes numbers until the first of them has come out of the pipeline, and so ends with others
   * inside it.
   */
  private void feedUntilItFlows(Path source, AtomicLong written, Supplier<String> logs)
      throws Exception {
    long wanted = sumUpTo(written.get() + 1);
    TopicsOf.await(
        () -> {
          Files.write(
              source,
              Stream.generate(() -> Long.toString(written.incrementAndGet())).limit(10).toList(),
              StandardOpenOption.APPEND);
          return sum() >= wanted;
        },
        logs);
  }

  private static long sumUpTo(long last) {
    return last * (last + 1) / 2;
  }

  private long sum() {
    return committed("sums").stream().mapToLong(Long::parseLong).max().orElse(0);
  }

  private List<String> committed(String topic) {
    return topics.readAll(topic, COMMITTED).stream().map(ConsumerRecord::value).toList();
  }

  private KafkaStreams summer(Path folder) {
    var builder = new StreamsBuilder();
    builder.stream("copies", Consumed.with(Serdes.String(), Serdes.String()))
        .groupBy((_, _) -> "all", Grouped.with(Serdes.String(), Serdes.String()))
        .reduce((sum, number) -> Long.toString(Long.parseLong(sum) + Long.parseLong(number)))
        .toStream()
        .to("sums", Produced.with(Serdes.String(), Serdes.String()));
    var settings = new Properties();
    settings.put("application.id", "summer");
    settings.put("bootstrap.servers", cluster.bootstrapServers());
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("state.dir", folder.resolve("state").toString());
    return new KafkaStreams(builder.build(), settings);
  }

  private Program startWorker(Path folder) throws Exception {
    String settings =
        """
        bootstrap.servers=%s
        listeners=http://%s
        exactly.once.source.support=enabled
        group.id=exact
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        config.storage.topic=exact-configs
        offset.storage.topic=exact-offsets
        status.storage.topic=exact-status
        plugin.discovery=service_load
        """
            .formatted(cluster.bootstrapServers(), spare.node(1).http());
    return KafkaProcesses.start(
        WORKER, Files.writeString(folder.resolve("worker.properties"), settings));
  }

  private void addSource(Program worker, Path file) throws InterruptedException {
    String config =
        """
        {"connector.class": "FileStreamSource", "topic": "lines", "file": "%s", "exactly.once.support": "required"}
        """
            .formatted(file);
    var uri = URI.create("http://" + spare.node(1).http() + "/connectors/lines/config");
    var request =
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(config))
            .build();
    TopicsOf.await(
        () -> http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() / 100 == 2,
        worker::toString);
  }
}
