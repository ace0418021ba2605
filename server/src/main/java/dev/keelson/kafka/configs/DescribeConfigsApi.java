package dev.keelson.kafka.configs;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** Shows the settings of topics, share groups and this node. Other resources have none. */
public final class DescribeConfigsApi implements Api<DescribeConfigsRequestData> {
  /** Describing a topic is about as much work as listing this many partitions. */
  private static final int ITEMS_PER_RESOURCE = 10;

  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;
  private final SlowResponses answers;
  private final BrokerSettings settings;

  public DescribeConfigsApi(
      Cluster cluster,
      MetadataWaiters metadataWaiters,
      SlowResponses answers,
      BrokerSettings settings) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
    this.answers = answers;
    this.settings = settings;
  }

  @Override
  public Signature<DescribeConfigsRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_CONFIGS, 1, 4, DescribeConfigsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeConfigsRequestData request) {
    long items = (long) ITEMS_PER_RESOURCE * request.resources().size();
    Runnable answer = () -> answers.answer(call, items, () -> plan(call, request));
    if (request.resources().stream().anyMatch(asked -> isTopic(asked) || isGroup(asked))) {
      // Tools write back what they have read, so a stale answer would undo the last change.
      metadataWaiters.requireConfirmation(call, answer);
    } else {
      answer.run();
    }
  }

  private static boolean isTopic(DescribeConfigsResource asked) {
    return asked.resourceType() == ConfigResource.Type.TOPIC.id();
  }

  private static boolean isGroup(DescribeConfigsResource asked) {
    return asked.resourceType() == ConfigResource.Type.GROUP.id();
  }

  private SlowResponses.Work plan(Call call, DescribeConfigsRequestData request) {
    var response = new DescribeConfigsResponseData();
    Set<String> seen = new HashSet<>();
    var shared = new SharedResults(request.includeSynonyms());
    Function<DescribeConfigsResource, IntSupplier> step =
        asked ->
            () -> {
              var answer =
                  new DescribeConfigsResult()
                      .setResourceType(asked.resourceType())
                      .setResourceName(asked.resourceName())
                      .setErrorMessage(null);
              response.results().add(answer);
              Refusal refusal = check(call, asked);
              if (refusal == null && !seen.add(asked.resourceType() + " " + asked.resourceName())) {
                refusal = TopicRefusals.NAMED_TWICE;
              }
              if (refusal == null) {
                answer.setConfigs(shared.of(configsOf(asked), asked.configurationKeys()));
              } else {
                answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
              }
              return ITEMS_PER_RESOURCE;
            };
    return new SlowResponses.Work(response, request.resources().stream().map(step).iterator());
  }

  private @Nullable Refusal check(Call call, DescribeConfigsResource asked) {
    String name = asked.resourceName();
    Refusal refusal =
        ConfigAccess.refusal(call, AclOperation.DESCRIBE_CONFIGS, asked.resourceType(), name);
    if (refusal != null) {
      return refusal;
    } else if (isTopic(asked) && cluster.metadata().topic(name) == null) {
      return TopicRefusals.onMissing(call, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    return isNode(asked) && !name.equals(Integer.toString(cluster.self()))
        ? new Refusal(
            Errors.INVALID_REQUEST,
            "This is node " + cluster.self() + ". Ask each node for its own settings.")
        : null;
  }

  /**
   * The empty name stands for the defaults that have been set for all brokers, of which there are
   * none.
   */
  private static boolean isNode(DescribeConfigsResource asked) {
    return asked.resourceType() == ConfigResource.Type.BROKER.id()
        && !asked.resourceName().isEmpty();
  }

  private List<ShownConfig> configsOf(DescribeConfigsResource asked) {
    if (isNode(asked)) {
      return ShownConfig.ofNode(
          cluster.self(),
          settings,
          Placer.defaultReplicas(cluster.metadata()),
          StreamDefaults.in(cluster.metadata()));
    } else if (isGroup(asked)) {
      return ShownConfig.ofGroup(QueueSettings.givenFor(cluster.metadata(), asked.resourceName()));
    } else if (!isTopic(asked)) {
      return List.of();
    }
    Topic topic = requireNonNull(cluster.metadata().topic(asked.resourceName()));
    Placement first = requireNonNull(cluster.metadata().placement(topic.partitionId(0)));
    // MirrorMaker gives these to a copy, which would delete by a setting that is paused here.
    return ShownConfig.ofTopic(
        PausedCleanup.settingsToShow(topic, cluster.metadata()), first.slots().size());
  }

  /** Most settings are the same for most topics, so a response holds each of them only once. */
  private static final class SharedResults {
    private final Map<ShownConfig, DescribeConfigsResourceResult> results = new HashMap<>();
    private final boolean withSynonyms;

    SharedResults(boolean withSynonyms) {
      this.withSynonyms = withSynonyms;
    }

    List<DescribeConfigsResourceResult> of(List<ShownConfig> configs, @Nullable List<String> keys) {
      Set<String> wanted = keys == null ? Set.of() : new HashSet<>(keys);
      return configs.stream()
          .filter(config -> wanted.isEmpty() || wanted.contains(config.name()))
          .map(config -> results.computeIfAbsent(config, this::show))
          .toList();
    }

    private DescribeConfigsResourceResult show(ShownConfig config) {
      var shown =
          new DescribeConfigsResourceResult()
              .setName(config.name())
              .setValue(config.value())
              .setReadOnly(config.readOnly())
              .setConfigSource(config.source().id())
              .setConfigType(config.type().id())
              .setDocumentation(null);
      if (withSynonyms && config.source() != ConfigSource.DEFAULT_CONFIG) {
        shown.synonyms().add(synonym(config, config.value(), config.source()));
        shown.synonyms().add(synonym(config, config.defaultValue(), ConfigSource.DEFAULT_CONFIG));
      }
      return shown;
    }

    private static DescribeConfigsSynonym synonym(
        ShownConfig config, String value, ConfigSource source) {
      return new DescribeConfigsSynonym()
          .setName(config.name())
          .setValue(value)
          .setSource(source.id());
    }
  }
}
