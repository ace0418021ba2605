package dev.keelson.bench;

import static java.util.Objects.requireNonNull;

import dev.keelson.bench.result.Numbers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times publishes to one partition while all its replicas compact it. The partition is first given
 * two values for each key, with compaction off. A steady load then runs before compaction is turned
 * on and until it is over. At the end the partition is read, and every key is checked.
 */
public final class CompactionBench {
  private static final String TOPIC = "bench-table";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final int VALUES_PER_KEY = 2;

  /** The steady load writes these few keys, which are negative so as not to be among the others. */
  private static final int LIVE_KEYS = 1_000;

  private static final int WARMUP_SECONDS = 10;
  private static final int BASELINE_SECONDS = 10;
  private static final int PATIENCE_SECONDS = 3_600;

  /** What is to be compacted, and how many publishes a second are timed meanwhile. */
  public record Plan(int keys, int valueBytes, int rate) {}

  private final String bootstrapServers;
  private final Plan plan;
  private final Consumer<String> say;
  private final AtomicLong failures = new AtomicLong();

  public CompactionBench(String bootstrapServers, Plan plan, Consumer<String> say) {
    this.bootstrapServers = bootstrapServers;
    this.plan = plan;
    this.say = say;
  }

  /** Returns the figures as {@code name=value}. Throws if a publish failed or a key is wrong. */
  public String run() throws IOException, InterruptedException {
    try (Admin admin = Admin.create(settings(Map.of()))) {
      var eager = Map.of("min.cleanable.dirty.ratio", "0.01", "segment.ms", "10000");
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3).configs(eager))).all().get();
      fill();
      long filledBytes = largestReplicaBytes(admin);

      say.accept("Timing publishes, with compaction off for the first 20 s...");
      long startNanos = System.nanoTime();
      var load =
          new SteadyLoad(
              producer(Map.of("linger.ms", 0)),
              plan.rate,
              random -> record(-1L - random.nextInt(LIVE_KEYS), 0, random));
      Thread.sleep(Duration.ofSeconds(WARMUP_SECONDS + BASELINE_SECONDS));
      turnCompactionOn(admin);
      awaitCompaction(admin, filledBytes, startNanos);
      long endSecond = secondsSince(startNanos);
      failures.addAndGet(load.stop());

      long staleValues = check();
      if (failures.get() > 0) {
        throw new IOException(failures.get() + " publishes failed");
      }
      int from = WARMUP_SECONDS + BASELINE_SECONDS;
      return "keys=%d filled_mb=%d compacted_mb=%d stale_values=%d compaction_s=%d %s %s"
          .formatted(
              plan.keys,
              filledBytes >> 20,
              largestReplicaBytes(admin) >> 20,
              staleValues,
              endSecond - from,
              load.figures("before", WARMUP_SECONDS, from),
              load.figures("during", from, endSecond));
    } catch (ExecutionException e) {
      throw new IOException("the cluster refused a request: " + e.getCause(), e);
    }
  }

  private void fill() {
    say.accept("Writing %s keys twice...".formatted(Numbers.count(plan.keys)));
    var random = new SplittableRandom(1);
    try (var producer = producer(Map.of("batch.size", 64 << 10))) {
      for (int version = 1; version <= VALUES_PER_KEY; version++) {
        for (int key = 0; key < plan.keys; key++) {
          producer.send(
              record(key, version, random),
              (_, error) -> failures.addAndGet(error == null ? 0 : 1));
        }
      }
    }
  }

  private ProducerRecord<byte[], byte[]> record(long key, int version, SplittableRandom random) {
    byte[] value = new byte[plan.valueBytes];
    random.nextBytes(value);
    value[0] = (byte) version;
    return new ProducerRecord<>(TOPIC, ByteBuffer.allocate(Long.BYTES).putLong(key).array(), value);
  }

  private static void turnCompactionOn(Admin admin)
      throws ExecutionException, InterruptedException {
    var compact = new ConfigEntry("cleanup.policy", "compact");
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
                List.of(new AlterConfigOp(compact, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  /** It is over when no replica has more than its half, a little slack, and the newest segments. */
  private void awaitCompaction(Admin admin, long filledBytes, long startNanos)
      throws IOException, ExecutionException, InterruptedException {
    long liveBytes = 30L * plan.rate * (plan.valueBytes + 128);
    long targetBytes = filledBytes / VALUES_PER_KEY + filledBytes / 100 + liveBytes;
    for (long bytes; (bytes = largestReplicaBytes(admin)) > targetBytes; ) {
      if (secondsSince(startNanos) > PATIENCE_SECONDS) {
        throw new IOException("compaction has not finished in an hour");
      }
      say.accept(
          "%4d s: the largest replica has %d MB".formatted(secondsSince(startNanos), bytes >> 20));
      Thread.sleep(Duration.ofSeconds(2));
    }
  }

  private static long secondsSince(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  private static long largestReplicaBytes(Admin admin)
      throws ExecutionException, InterruptedException {
    var nodes = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
    return admin.describeLogDirs(nodes).allDescriptions().get().values().stream()
        .flatMap(folders -> folders.values().stream())
        .filter(folder -> folder.replicaInfos().containsKey(PARTITION))
        .mapToLong(folder -> requireNonNull(folder.replicaInfos().get(PARTITION)).size())
        .max()
        .orElse(0);
  }

  /** Returns how many first values are left. */
  private long check() throws IOException {
    say.accept("Checking every key...");
    var latest = new BitSet(plan.keys);
    long staleValues = 0;
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings(Map.of()), bytes, bytes)) {
      consumer.assign(List.of(PARTITION));
      consumer.seekToBeginning(List.of(PARTITION));
      long endOffset = requireNonNull(consumer.endOffsets(List.of(PARTITION)).get(PARTITION));
      while (consumer.position(PARTITION) < endOffset) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          long key = ByteBuffer.wrap(record.key()).getLong();
          if (key >= 0) {
            latest.set((int) key, record.value()[0] == VALUES_PER_KEY);
            staleValues += record.value()[0] == VALUES_PER_KEY ? 0 : 1;
          }
        }
      }
    }
    if (latest.cardinality() != plan.keys) {
      throw new IOException("key " + latest.nextClearBit(0) + " lacks its latest value");
    }
    return staleValues;
  }

  private KafkaProducer<byte[], byte[]> producer(Map<String, Object> more) {
    var bytes = new ByteArraySerializer();
    return new KafkaProducer<>(settings(more), bytes, bytes);
  }

  private Map<String, Object> settings(Map<String, Object> more) {
    var all = new HashMap<>(more);
    all.put("bootstrap.servers", bootstrapServers);
    return all;
  }
}
