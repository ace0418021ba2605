package dev.keelson.bench;

import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.ClientSettings.Consumers;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Numbers;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Slice;
import dev.keelson.bench.result.Workload;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Times the moving of old messages, and the publishes beside it. The streams are first filled with
 * single messages, as devices would fill them. The usual checked load then runs three times: alone,
 * while Java consumers replay what one node leads, and while a node with a new disk is refilled.
 */
public final class HistoryBench {
  private static final int PRODUCERS = 600;
  private static final int WARMUP_SECONDS = 3;

  /** {@code delayMillis} is added each way to the links of the node that is refilled. */
  public record Plan(
      int streams,
      double gigabytes,
      int fillRate,
      int rate,
      int seconds,
      int consumers,
      int delayMillis,
      Workload.Sizes sizes) {}

  private record Moved(long bytes, Instant from, Instant to) {}

  /** Work that ends by the given time. */
  private interface Work {
    Moved run(List<Target> streams, Instant end)
        throws IOException, InterruptedException, ExecutionException;
  }

  private final LocalCluster cluster;
  private final Plan plan;
  private final Consumer<String> say;

  public HistoryBench(LocalCluster cluster, Plan plan, Consumer<String> say) {
    this.cluster = cluster;
    this.plan = plan;
    this.say = say;
  }

  /** Returns the figures as {@code name=value}. Throws if any answer was wrong. */
  public String run() throws IOException, InterruptedException {
    try (var topics = new Topics(cluster.bootstrapServers(), null, "bench", plan.streams)) {
      topics.create(3, Map.of());
      Work none = (_, end) -> new Moved(0, Instant.now(), end);
      int fillSeconds = (int) (plan.gigabytes * 1e6 / plan.fillRate) - 2 * WARMUP_SECONDS / 3;
      beside(topics, plan.fillRate, Math.max(1, fillSeconds), "fill", none);
      return String.join(
          " ",
          "history_mb=" + segmentBytes(cluster.node(1)) / 1_000_000,
          beside(topics, plan.rate, Math.min(plan.seconds, 5), "calm", none),
          beside(topics, plan.rate, Math.min(plan.seconds, 10), "replay", this::replay),
          beside(topics, plan.rate, plan.seconds, "refill", this::refill));
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }

  private String beside(Topics topics, int rate, int seconds, String name, Work work)
      throws IOException, InterruptedException, ExecutionException {
    say.accept("Publishing %d messages a second: %s...".formatted(rate, name));
    Job job = job(topics, rate, seconds);
    try (var threads = Executors.newCachedThreadPool();
        var generator = new Generator(job)) {
      Instant start = Instant.now().plusMillis(200);
      Instant from = start.plusSeconds(WARMUP_SECONDS);
      Future<Moved> moving =
          threads.submit(
              () -> {
                Thread.sleep(Duration.between(Instant.now(), from));
                return work.run(job.targets(), from.plusSeconds(seconds));
              });
      Result result =
          new Testbed(cluster, null, List.of(), say)
              .run(
                  generator,
                  job.workload(),
                  start,
                  t -> say.accept(ProgressLine.line(t, List.of())));
      if (result.findings().violationCount() > 0 || result.findings().hasUnread()) {
        throw new IOException("the check failed: " + result.findings().examples());
      }
      return figures(name, result, from, moving.get());
    }
  }

  private Job job(Topics topics, int rate, int seconds) throws IOException, InterruptedException {
    var workload =
        new Workload(
            plan.streams,
            Math.max(PRODUCERS, plan.streams),
            rate,
            0.6,
            WARMUP_SECONDS,
            seconds,
            plan.sizes,
            Workload.Bursts.NONE);
    var readers = new Consumers(1, null, null, false);
    return new Job(
        Job.Protocol.KAFKA,
        workload,
        new ClientSettings(30_000, 10_000, 45, List.of(), null, readers),
        List.of(),
        topics.brokers(),
        List.of(),
        topics.targets(workload, 0, 1),
        RandomGenerator.getDefault().nextLong(),
        Math.ceilDiv(rate, 25_000));
  }

  private static String figures(String name, Result result, Instant from, Moved moved) {
    var all = new Slice();
    double worstMillis = 0;
    List<Slice> seconds = result.slices(_ -> true);
    long last = Math.min(seconds.size() - 1, Duration.between(from, moved.to).toSeconds());
    for (int i = (int) Duration.between(from, moved.from).toSeconds(); i <= last; i++) {
      all.add(seconds.get(i));
      worstMillis = Math.max(worstMillis, seconds.get(i).ackMillis(0.99));
    }
    long rate = moved.bytes / 1000 / Math.max(1, Duration.between(moved.from, moved.to).toMillis());
    return (moved.bytes == 0 ? "" : "%s_mb_per_s=%d ".formatted(name, rate))
        + "%1$s_p99_ms=%2$s %1$s_worst_second_p99_ms=%3$s %1$s_rss_mb=%4$d"
            .formatted(
                name,
                Numbers.plain(all.ackMillis(0.99)),
                Numbers.plain(worstMillis),
                result.cost().nodePeakRssBytes() >> 20);
  }

  private Moved replay(List<Target> streams, Instant end)
      throws InterruptedException, ExecutionException {
    var node = streams.getFirst().leader().broker();
    List<Target> led =
        streams.stream().filter(each -> each.leader().broker().equals(node)).toList();
    var readers = new ArrayList<Callable<Long>>();
    for (int i = 0; i < plan.consumers; i++) {
      List<Target> share =
          IntStream.iterate(i % led.size(), n -> n < led.size(), n -> n + plan.consumers)
              .mapToObj(led::get)
              .toList();
      readers.add(() -> readAgainAndAgain(share, end));
    }
    Instant from = Instant.now();
    long bytes = 0;
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Long> reader : threads.invokeAll(readers)) {
        bytes += reader.get();
      }
    }
    return new Moved(bytes, from, end);
  }

  /**
   * Returns the bytes of the messages. The client checks their checksums, and this their offsets.
   */
  private long readAgainAndAgain(List<Target> streams, Instant end) throws IOException {
    var ends = new HashMap<TopicPartition, Long>();
    streams.forEach(each -> ends.put(new TopicPartition(each.topic(), 0), each.startOffset()));
    var nextOffsets = new HashMap<TopicPartition, Long>();
    var decoder = new ByteBufferDeserializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.bootstrapServers());
    long bytes = 0;
    try (var consumer = new KafkaConsumer<>(settings, decoder, decoder)) {
      consumer.assign(ends.keySet());
      ends.keySet().forEach(partition -> consumer.seek(partition, 0));
      while (Instant.now().isBefore(end)) {
        var records = consumer.poll(Duration.ofMillis(100));
        for (TopicPartition partition : records.partitions()) {
          long next = nextOffsets.getOrDefault(partition, 0L);
          for (var record : records.records(partition)) {
            if (record.offset() != next++) {
              throw new IOException(
                  "the replay of %s skipped to %d".formatted(partition, record.offset()));
            }
            bytes += record.serializedValueSize();
          }
          if (next >= ends.getOrDefault(partition, 0L)) {
            next = 0;
            consumer.seek(partition, 0);
          }
          nextOffsets.put(partition, next);
        }
      }
    }
    return bytes;
  }

  /**
   * From when the node listens until its segments are as large as they were. It counts the
   * messages' own bytes, however the segments are packed.
   */
  private Moved refill(List<Target> streams, Instant end) throws IOException, InterruptedException {
    LocalNode node = cluster.node(3);
    long hadBytes = segmentBytes(node);
    long messages = streams.stream().mapToLong(Target::startOffset).sum();
    double unpacked = (double) messages * plan.sizes.meanBytes() / (double) hadBytes;
    node.stop();
    node.wipe();
    node.start();
    if (plan.delayMillis > 0) {
      node.awaitReady();
      new ApiClient(node.httpUri("/")).delayPackets(node.id(), plan.delayMillis);
    }
    Instant from = Instant.now();
    long firstBytes = segmentBytes(node);
    while (segmentBytes(node) < hadBytes && Instant.now().isBefore(end)) {
      Thread.sleep(100);
    }
    return new Moved(
        (long) (unpacked * (double) (segmentBytes(node) - firstBytes)), from, Instant.now());
  }

  private static long segmentBytes(LocalNode node) throws IOException {
    try (var files = Files.list(node.dataDirectory())) {
      return files
          .filter(file -> file.toString().endsWith(".segment"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
