package dev.keelson.bench;

import static java.util.Objects.requireNonNull;

import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Workload;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** The benchmark's streams, topics of one partition each, as the stock admin client sees them. */
public final class Topics implements AutoCloseable {
  private static final int TOPICS_PER_REQUEST = 500;
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final String bootstrapServers;
  private final Admin admin;
  private final List<String> names;

  public Topics(String bootstrapServers, @Nullable ClientAccess access, String prefix, int count)
      throws IOException {
    this.bootstrapServers = bootstrapServers;
    this.names = IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
    var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrapServers));
    if (access != null) {
      settings.putAll(access.kafkaSettings());
    }
    try {
      admin = Admin.create(settings);
    } catch (KafkaException e) {
      throw failure("cannot connect", e.getCause());
    }
  }

  /** Creates the streams that do not exist, and returns how long it was until all had leaders. */
  public Duration create(int replicas, Map<String, String> settings)
      throws IOException, InterruptedException {
    brokers();
    long startNanos = System.nanoTime();
    for (int from = 0; from < names.size(); from += TOPICS_PER_REQUEST) {
      var topics =
          names.subList(from, Math.min(names.size(), from + TOPICS_PER_REQUEST)).stream()
              .map(name -> new NewTopic(name, 1, (short) replicas).configs(settings))
              .toList();
      for (KafkaFuture<Void> created : admin.createTopics(topics).values().values()) {
        try {
          created.get();
        } catch (ExecutionException e) {
          if (!(e.getCause() instanceof TopicExistsException)) {
            throw failure("cannot create the streams", e.getCause());
          }
        }
      }
    }
    // Metadata may name a leader before that node knows. An offset comes only from the leader.
    endOffsets(names);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  public List<Broker> brokers() throws IOException, InterruptedException {
    try {
      return admin.describeCluster().nodes().get().stream().map(Topics::broker).toList();
    } catch (ExecutionException e) {
      throw failure("cannot list the nodes", e.getCause());
    }
  }

  /** The streams of one shard, numbered from 0, with their leaders and their ends. */
  public List<Target> targets(Workload workload, int shard, int shards)
      throws IOException, InterruptedException {
    double[] rates = workload.ratesByStream();
    int[] producers = workload.producersByStream();
    var all = new ArrayList<Target>();
    for (TopicDescription topic : describe()) {
      int index = all.size();
      var partition = topic.partitions().getFirst();
      all.add(
          new Target(
              index,
              topic.name(),
              topic.topicId().toString(),
              partition.replicas().stream().map(Node::id).toList(),
              new KnownLeader(broker(partition.leader()), -1),
              0,
              0,
              -1,
              rates[index],
              producers[index]));
    }
    List<Target> ours = Target.shards(all, shards).get(shard);
    var ends = endOffsets(ours.stream().map(Target::topic).toList());
    var settings = settings(ours.stream().map(Topics::resource).toList());
    return ours.stream()
        .map(
            t ->
                t.withLog(
                    requireNonNull(ends.get(new TopicPartition(t.topic(), 0))).offset(),
                    keptMillis(requireNonNull(settings.get(resource(t)))),
                    keptBytes(requireNonNull(settings.get(resource(t))))))
        .toList();
  }

  private static ConfigResource resource(Target target) {
    return new ConfigResource(ConfigResource.Type.TOPIC, target.topic());
  }

  private Map<ConfigResource, Config> settings(List<ConfigResource> topics)
      throws IOException, InterruptedException {
    return retrying("cannot read the streams' settings", () -> admin.describeConfigs(topics).all());
  }

  private static long keptBytes(Config settings) {
    return Long.parseLong(settings.get(TopicConfig.RETENTION_BYTES_CONFIG).value());
  }

  private static long keptMillis(Config settings) {
    long millis = Long.parseLong(settings.get(TopicConfig.RETENTION_MS_CONFIG).value());
    return millis < 0 ? Long.MAX_VALUE : millis;
  }

  private List<TopicDescription> describe() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    // The node that is asked may not yet have heard of streams that were just created.
    for (int unknowns = 0; System.nanoTime() - deadlineNanos < 0; Thread.sleep(RETRY_PAUSE)) {
      try {
        var topics = admin.describeTopics(names).allTopicNames().get();
        if (topics.values().stream().allMatch(Topics::isLed)) {
          return names.stream().map(name -> requireNonNull(topics.get(name))).toList();
        }
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw failure("cannot describe the streams", e.getCause());
        }
        if (++unknowns == 20) {
          throw new IOException(
              "not all of the streams %s to %s exist. Add --create, or run `keelson bench create`."
                  .formatted(names.getFirst(), names.getLast()),
              e);
        }
      }
    }
    throw new IOException("some streams have no leader. Run `keelson status` to see why.");
  }

  private static boolean isLed(TopicDescription topic) {
    Node leader = topic.partitions().getFirst().leader();
    return leader != null && !leader.isEmpty();
  }

  private Map<TopicPartition, ListOffsetsResultInfo> endOffsets(List<String> topics)
      throws IOException, InterruptedException {
    var latest = new HashMap<TopicPartition, OffsetSpec>();
    topics.forEach(topic -> latest.put(new TopicPartition(topic, 0), OffsetSpec.latest()));
    return retrying("not every stream is led", () -> admin.listOffsets(latest).all());
  }

  private <T> T retrying(String trouble, Supplier<KafkaFuture<T>> call)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof RetriableException)
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure(trouble, e.getCause());
        }
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  private static Broker broker(Node node) {
    return new Broker(node.id(), node.host(), node.port());
  }

  private IOException failure(String what, @Nullable Throwable cause) {
    return new IOException(
        "%s (%s). Check the cluster at %s.".formatted(what, cause, bootstrapServers), cause);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
