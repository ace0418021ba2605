package dev.keelson.kafka.admin;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.configs.ShownConfig;
import dev.keelson.kafka.configs.TopicConfigs;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Creates topics, all of one request with one command to the controller. */
public final class CreateTopicsApi implements Api<CreateTopicsRequestData> {
  private static final int UNSET = -1;

  /** Few, because a client can choose settings whose hash codes collide. */
  private static final int MAX_SHARED_SHAPES = 16;

  private static final Refusal SIZE_AND_ASSIGNMENTS =
      new Refusal(
          Errors.INVALID_REQUEST,
          "Give either the replicas of each partition, or the numbers of partitions and replicas.");
  private static final Refusal MISNUMBERED =
      new Refusal(
          Errors.INVALID_REPLICA_ASSIGNMENT, "Number the partitions from 0, without a gap.");

  /** One topic of a request. If {@code refusal} is set, the controller is not asked. */
  private record Wanted(NewTopic topic, @Nullable Refusal refusal) {}

  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;
  private final BrokerSettings settings;

  public CreateTopicsApi(
      Cluster cluster, MetadataWaiters metadataWaiters, BrokerSettings settings) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
    this.settings = settings;
  }

  @Override
  public Signature<CreateTopicsRequestData> signature() {
    return new Signature<>(ApiKeys.CREATE_TOPICS, 2, 7, CreateTopicsRequestData::new);
  }

  @Override
  public void handle(Call call, CreateTopicsRequestData request) {
    call.holdLaterRequests();
    int defaultReplicas = Placer.defaultReplicas(cluster.metadata());
    var wanted = new LinkedHashMap<String, Wanted>();
    for (CreatableTopic asked : request.topics()) {
      wanted.merge(
          asked.name(),
          read(asked, defaultReplicas),
          (first, _) -> new Wanted(first.topic(), TopicRefusals.NAMED_TWICE));
    }
    // Programs create their topics at every start, and carry on if told that they exist. So that
    // answer comes before any other, and is worth waiting for if this node's metadata is behind.
    List<String> refused =
        wanted.keySet().stream()
            .filter(name -> requireNonNull(wanted.get(name)).refusal() != null)
            .toList();
    metadataWaiters.awaitTopics(
        call,
        () -> refused.stream().allMatch(this::exists),
        () -> create(call, wanted.values(), request.validateOnly()));
  }

  private boolean exists(String name) {
    return cluster.metadata().topic(name) != null;
  }

  private Wanted read(CreatableTopic asked, int defaultReplicas) {
    var configs = new TopicConfigs();
    asked.configs().forEach(config -> configs.set(config.name(), config.value()));
    var placedOn = new ArrayList<List<Integer>>();
    while (asked.assignments().find(placedOn.size()) != null) {
      placedOn.add(asked.assignments().find(placedOn.size()).brokerIds());
    }
    int partitions =
        asked.numPartitions() == UNSET ? settings.defaultPartitions() : asked.numPartitions();
    var topic =
        new NewTopic(
            asked.name(),
            placedOn.isEmpty() ? partitions : placedOn.size(),
            placedOn.isEmpty() ? asked.replicationFactor() : placedOn.getFirst().size(),
            TopicSettings.DEFAULT.with(configs.edits()),
            placedOn);
    if (placedOn.size() != asked.assignments().size()) {
      return new Wanted(topic, MISNUMBERED);
    } else if (!placedOn.isEmpty()
        && (asked.numPartitions() != UNSET || asked.replicationFactor() != UNSET)) {
      return new Wanted(topic, SIZE_AND_ASSIGNMENTS);
    }
    return new Wanted(
        topic,
        configs.refusal(
            TopicSettings.DEFAULT,
            topic.replicas() > 0 ? topic.replicas() : defaultReplicas,
            cluster.metadata()));
  }

  private void create(Call call, Collection<Wanted> wanted, boolean validateOnly) {
    var response = new CreateTopicsResponseData();
    List<NewTopic> topics = new ArrayList<>();
    List<CreatableTopicResult> answers = new ArrayList<>();
    for (Wanted one : wanted) {
      var answer = new CreatableTopicResult().setName(one.topic().name()).setErrorMessage(null);
      response.topics().add(answer);
      Refusal refusal = check(call, one);
      if (refusal == null) {
        topics.add(one.topic());
        answers.add(answer);
      } else {
        refuse(answer, refusal);
        if (refusal.equals(one.refusal()) && !validateOnly) {
          topics.add(NewTopic.refused(one.topic().name()));
          answers.add(answer);
        }
      }
    }
    if (topics.isEmpty()) {
      call.reply(response);
      return;
    }
    cluster.submit(
        call.actor(),
        call.requester(),
        new Command.CreateTopics(topics, validateOnly),
        result -> {
          int defaultReplicas = Placer.defaultReplicas(cluster.metadata());
          var configs = new HashMap<Shape, List<CreatableTopicConfigs>>();
          for (int item = 0; item < answers.size(); item++) {
            Refusal refusal = TopicRefusals.onItem(result, item);
            if (answers.get(item).errorCode() != Errors.NONE.code()
                && (refusal == null || refusal.error() == Errors.INVALID_PARTITIONS)) {
              continue; // The controller has noted the refusal, whose reason is only known here.
            }
            if (refusal == null) {
              describe(call, answers.get(item), topics.get(item), defaultReplicas, configs);
            } else if (refusal.equals(TopicRefusals.of(Verdict.INVALID_SETTINGS))) {
              String why = topics.get(item).whyInvalid(defaultReplicas, cluster.metadata());
              refuse(answers.get(item), new Refusal(refusal.error(), why));
            } else {
              refuse(answers.get(item), refusal);
            }
          }
          call.reply(response);
        });
  }

  private @Nullable Refusal check(Call call, Wanted wanted) {
    String name = wanted.topic().name();
    if (!TopicRefusals.mayCreate(call, name)) {
      return Refusal.of(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    Refusal refusal = TopicRefusals.onName(name);
    if (refusal != null) {
      return refusal;
    }
    return wanted.refusal() != null && exists(name)
        ? TopicRefusals.of(Verdict.ALREADY_EXISTS)
        : wanted.refusal();
  }

  private static void refuse(CreatableTopicResult answer, Refusal refusal) {
    answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
  }

  /** Topics of the same shape share one list of settings in a response. */
  private record Shape(TopicSettings settings, int replicas) {
    List<CreatableTopicConfigs> configs() {
      return ShownConfig.ofTopic(settings, replicas).stream()
          .map(
              config ->
                  new CreatableTopicConfigs()
                      .setName(config.name())
                      .setValue(config.value())
                      .setConfigSource(config.source().id()))
          .toList();
    }
  }

  private void describe(
      Call call,
      CreatableTopicResult answer,
      NewTopic asked,
      int defaultReplicas,
      Map<Shape, List<CreatableTopicConfigs>> configs) {
    Topic topic = cluster.metadata().topic(asked.name());
    int replicas = asked.replicasGiven(defaultReplicas);
    if (topic != null) {
      answer.setTopicId(Routing.idOf(topic));
      replicas = topic.fewestReplicas(cluster.metadata()::placement);
    }
    answer.setNumPartitions(asked.partitions()).setReplicationFactor((short) replicas);
    if (call.may(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, asked.name())) {
      if (configs.size() > MAX_SHARED_SHAPES) {
        configs.clear();
      }
      TopicSettings given =
          topic == null
              ? StreamDefaults.beneath(asked.settings(), cluster.metadata())
              : topic.settings();
      answer.setConfigs(configs.computeIfAbsent(new Shape(given, replicas), Shape::configs));
    } else {
      answer.setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
  }
}
