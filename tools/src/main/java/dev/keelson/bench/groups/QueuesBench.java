package dev.keelson.bench.groups;

import dev.keelson.bench.result.LatencyHistogram;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Has Kafka's share consumers work through a stream while it is published to, on any broker that
 * has share groups. Each worker waits for its acknowledgments to be saved before it takes more.
 * Every job is accounted for.
 */
public final class QueuesBench {
  private static final int MAX_JOBS = 100_000_000;
  private static final int JOB_BYTES = 200;

  /** At full speed the publisher keeps this many jobs waiting, for each worker and poll. */
  private static final int POLLS_AHEAD = 20;

  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(90);

  /**
   * What to run.
   *
   * @param batch the most jobs in a poll, and about how many are in a record batch
   * @param rate jobs a second, or 0 for as many as the workers take
   */
  public record Plan(
      int workers,
      int partitions,
      int replicas,
      int batch,
      int rate,
      Duration warmUp,
      Duration duration) {}

  private final String servers;
  private final Plan plan;
  private final String name = "jobs-" + System.currentTimeMillis();

  /** A bit for each job whose acceptance has been answered. */
  private final AtomicIntegerArray acceptedBits = new AtomicIntegerArray(MAX_JOBS / Integer.SIZE);

  private final AtomicLong accepted = new AtomicLong();
  private final LongAdder deliveredAfterAcceptance = new LongAdder();
  private final LongAdder redelivered = new LongAdder();
  private final LongAdder failedAcknowledgments = new LongAdder();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final LatencyHistogram latencies = new LatencyHistogram();
  private volatile int published;
  private volatile boolean isMeasuring;
  private volatile boolean isPublishing = true;
  private volatile boolean isWorking = true;

  public QueuesBench(String servers, Plan plan) {
    this.servers = servers;
    this.plan = plan;
  }

  /**
   * Returns whether every job was done, and none came again afterwards.
   *
   * @param cpu gives the CPU time that the brokers have used so far
   * @param fault runs a quarter of the way through
   */
  public boolean run(Supplier<Duration> cpu, Runnable fault, Consumer<String> report)
      throws IOException, InterruptedException {
    prepare();
    List<Thread> workers = new ArrayList<>();
    for (int i = 0; i < plan.workers; i++) {
      workers.add(start(this::work));
    }
    Thread publisher = start(this::publish);
    Thread.sleep(plan.warmUp);
    long jobsBefore = accepted.get();
    Duration cpuBefore = cpu.get();
    long startNanos = System.nanoTime();
    isMeasuring = true;
    Thread.sleep(plan.duration.dividedBy(4));
    fault.run();
    Thread.sleep(plan.duration.minusNanos(System.nanoTime() - startNanos));
    isMeasuring = false;
    long jobs = accepted.get() - jobsBefore;
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = cpu.get().minus(cpuBefore).toNanos() / 1e9;
    isPublishing = false;
    publisher.join();
    long deadlineNanos = System.nanoTime() + DRAIN_LIMIT.toNanos();
    while (accepted.get() < published
        && System.nanoTime() < deadlineNanos
        && failure.get() == null) {
      Thread.sleep(100);
    }
    isWorking = false;
    for (Thread worker : workers) {
      worker.join();
    }
    if (failure.get() != null) {
      throw new IOException("a client failed: " + failure.get(), failure.get());
    }
    report.accept(
        "%.0f jobs/s%s; acknowledgments p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms"
            .formatted(
                jobs / seconds,
                cpuSeconds > 0 ? ", %.0f for a CPU-second".formatted(jobs / cpuSeconds) : "",
                latencies.quantileMillis(0.5),
                latencies.quantileMillis(0.99),
                latencies.quantileMillis(0.999)));
    report.accept(
        "%d jobs: %d with no answered acceptance, %d delivered after one, %d redelivered, %d acknowledgments failed"
            .formatted(
                published,
                published - accepted.get(),
                deliveredAfterAcceptance.sum(),
                redelivered.sum(),
                failedAcknowledgments.sum()));
    // An acknowledgment that failed may have been saved all the same.
    return deliveredAfterAcceptance.sum() == 0
        && published - accepted.get() <= failedAcknowledgments.sum();
  }

  private Thread start(Runnable client) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                client.run();
              } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
              }
            });
  }

  private void prepare() throws IOException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      var stream = new NewTopic(name, plan.partitions, (short) plan.replicas);
      admin.createTopics(List.of(stream)).all().get();
      var start = new ConfigEntry("share.auto.offset.reset", "earliest");
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.GROUP, name),
                  List.of(new AlterConfigOp(start, AlterConfigOp.OpType.SET))))
          .all()
          .get();
    } catch (ExecutionException e) {
      throw new IOException("could not make the queue: " + e.getCause(), e);
    }
  }

  private void publish() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "batch.size",
            61 + plan.batch * (JOB_BYTES + 12),
            "max.request.size",
            1 << 20);
    var random = new SplittableRandom();
    long ahead = (long) POLLS_AHEAD * plan.workers * plan.batch;
    long startNanos = System.nanoTime();
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int job = 0; isPublishing && job < MAX_JOBS; ) {
        if (plan.rate > 0
            ? job > (System.nanoTime() - startNanos) / 1e9 * plan.rate
            : job > accepted.get() + ahead) {
          LockSupport.parkNanos(200_000);
          continue;
        }
        byte[] value = new byte[JOB_BYTES];
        random.nextBytes(value);
        ByteBuffer.wrap(value).putInt(job);
        var _ =
            producer.send(
                new ProducerRecord<>(name, job / plan.batch % plan.partitions, null, value),
                (_, error) -> {
                  if (error != null) {
                    failure.compareAndSet(null, new IllegalStateException(error));
                  }
                });
        published = ++job;
      }
    }
  }

  private void work() {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", servers);
    settings.put("group.id", name);
    settings.put("max.poll.records", plan.batch);
    settings.put("enable.metrics.push", false);
    var own = new LatencyHistogram();
    try (var consumer =
        new KafkaShareConsumer<>(
            settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(name));
      while (isWorking) {
        ConsumerRecords<byte[], byte[]> jobs = consumer.poll(Duration.ofMillis(500));
        if (!jobs.isEmpty()) {
          jobs.forEach(this::onDelivered);
          long startNanos = System.nanoTime();
          Map<TopicIdPartition, Optional<KafkaException>> results = consumer.commitSync();
          if (isMeasuring) {
            own.record(System.nanoTime() - startNanos);
          }
          results.forEach(
              (partition, error) -> onAnswered(jobs.records(partition.topicPartition()), error));
        }
      }
    }
    synchronized (latencies) {
      latencies.add(own);
    }
  }

  private void onDelivered(ConsumerRecord<byte[], byte[]> job) {
    int number = ByteBuffer.wrap(job.value()).getInt();
    if ((acceptedBits.get(number / Integer.SIZE) & (1 << number)) != 0) {
      deliveredAfterAcceptance.increment();
    }
    if (job.deliveryCount().orElseThrow() > 1) {
      redelivered.increment();
    }
  }

  private void onAnswered(
      List<ConsumerRecord<byte[], byte[]>> jobs, Optional<KafkaException> error) {
    if (error.isPresent()) {
      failedAcknowledgments.add(jobs.size());
      return;
    }
    int added = 0;
    for (ConsumerRecord<byte[], byte[]> job : jobs) {
      int number = ByteBuffer.wrap(job.value()).getInt();
      int before =
          acceptedBits.getAndAccumulate(number / Integer.SIZE, 1 << number, (a, b) -> a | b);
      added += (before & (1 << number)) == 0 ? 1 : 0;
    }
    accepted.addAndGet(added);
  }
}
