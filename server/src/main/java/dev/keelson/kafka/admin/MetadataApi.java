package dev.keelson.kafka.admin;

import dev.keelson.access.Identity;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.kafka.routing.AbsentReplicas;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.ProducerConnections;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.Steering;
import dev.keelson.kafka.routing.TopicRefusals;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Tells a client of the live nodes, and of who leads what. It also creates topics on first use. */
public final class MetadataApi implements Api<MetadataRequestData> {
  private static final int FIRST_VERSION_WITH_NULL_NAMES = 12;

  /** A topic in the response, and the partitions that are to be added to it. */
  private record Listed(MetadataResponseTopic described, List<Long> partitionIds) {}

  private final Cluster cluster;
  private final Routing routing;
  private final ProducerConnections producers;
  private final MetadataWaiters metadataWaiters;
  private final AutoTopicCreator creator;
  private final SlowResponses answers;

  public MetadataApi(
      Cluster cluster,
      Routing routing,
      ProducerConnections producers,
      MetadataWaiters metadataWaiters,
      AutoTopicCreator creator,
      SlowResponses answers) {
    this.cluster = cluster;
    this.routing = routing;
    this.producers = producers;
    this.metadataWaiters = metadataWaiters;
    this.creator = creator;
    this.answers = answers;
  }

  @Override
  public Signature<MetadataRequestData> signature() {
    return new Signature<>(ApiKeys.METADATA, 0, 13, MetadataRequestData::new);
  }

  @Override
  public void handle(Call call, MetadataRequestData request) {
    if (asksForAll(call, request)) {
      metadataWaiters.requireConfirmation(call, () -> listAll(call, request));
      return;
    }
    Set<TopicKey> wanted = new LinkedHashSet<>();
    for (var topic : request.topics()) {
      boolean byId = !topic.topicId().equals(Uuid.ZERO_UUID);
      wanted.add(new TopicKey(byId ? null : topic.name(), topic.topicId()));
    }
    Set<String> creatable = request.allowAutoTopicCreation() ? creatableAmong(wanted) : Set.of();
    creator.create(
        call,
        creatable.stream()
            .filter(name -> mayDescribe(call, name) && TopicRefusals.mayCreate(call, name))
            .toList());
    var steering = Steering.of(call, request.allowAutoTopicCreation(), producers);
    // The wait is short. A client that hears nothing about its other topics cannot follow leaders.
    metadataWaiters.awaitTopics(
        call,
        () -> wanted.stream().allMatch(topic -> isVisible(call, topic)),
        () ->
            metadataWaiters.awaitLeaders(
                call,
                askedAtNanos -> hasSettledLeaders(wanted, askedAtNanos),
                () -> listWanted(call, request, wanted, creatable, steering)));
  }

  private void listWanted(
      Call call,
      MetadataRequestData request,
      Set<TopicKey> wanted,
      Set<String> creatable,
      Steering steering) {
    int gateway = gatewayFor(call);
    answers.answer(
        call,
        sizeOf(wanted),
        creatable.isEmpty() && call.client().clingsToRack().isEmpty()
            ? keyOf(call, request, List.of(List.copyOf(wanted), steering, gateway))
            : call,
        () ->
            plan(
                call,
                request,
                wanted,
                steering.listsAbsent(),
                topic -> describe(call, topic, creatable),
                (partitionId, partition) -> {
                  steering.amend(routing, call, partitionId, partition);
                  nameGateway(gateway, partition);
                }));
  }

  /** -1 for a client that is told of the true leaders. */
  private int gatewayFor(Call call) {
    return call.shows(Quirk.NEEDS_ONE_LEADER) ? routing.gatewayFor(call) : -1;
  }

  /**
   * A partition with no leader gets the gateway too. At any partition's error kafkajs rejects the
   * whole answer, and so could not leave a gateway that has failed.
   */
  private void nameGateway(int gateway, MetadataResponsePartition partition) {
    if (gateway >= 0) {
      partition.setLeaderId(gateway).setErrorCode(Errors.NONE.code());
      recallFromDeadFollower(gateway, partition);
    }
  }

  /**
   * kafkajs means to leave a follower that is listed as offline, but looks for the leader's ID in
   * that list. So the gateway is added, or a consumer with a rack would wait for five minutes.
   */
  private void recallFromDeadFollower(int gateway, MetadataResponsePartition partition) {
    List<Integer> offline = partition.offlineReplicas();
    if (offline.stream()
        .map(routing::node)
        .anyMatch(node -> node != null && !node.rack().isEmpty())) {
      partition.setOfflineReplicas(Stream.concat(offline.stream(), Stream.of(gateway)).toList());
    }
  }

  /** All that a response depends on, beside the cluster's state. */
  private Object keyOf(Call call, MetadataRequestData request, List<Object> question) {
    Object viewer = call.rights() instanceof Identity identity ? identity.claim() : call.rights();
    return List.of(
        call.version(),
        viewer,
        controllerFor(call),
        call.isMetadataConfirmed(),
        request.includeClusterAuthorizedOperations(),
        request.includeTopicAuthorizedOperations(),
        question);
  }

  private static boolean asksForAll(Call call, MetadataRequestData request) {
    return request.topics() == null || (call.version() == 0 && request.topics().isEmpty());
  }

  private boolean isVisible(Call call, TopicKey wanted) {
    Topic topic = routing.topic(wanted.name(), wanted.id());
    return topic != null && mayDescribe(call, topic.name());
  }

  private static boolean mayDescribe(Call call, String name) {
    return call.rights().allow(AclOperation.DESCRIBE, ResourceType.TOPIC, name);
  }

  private void listAll(Call call, MetadataRequestData request) {
    int gateway = gatewayFor(call);
    answers.answer(
        call,
        cluster.metadata().partitionCount(),
        keyOf(call, request, List.of(gateway)),
        () ->
            plan(
                call,
                request,
                cluster.metadata().topics(),
                false,
                topic -> listed(call, topic),
                (_, partition) -> nameGateway(gateway, partition)));
  }

  /** A long list is not looked through, since that is done again at each change of a leader. */
  private boolean hasSettledLeaders(Set<TopicKey> wanted, long askedAtNanos) {
    return sizeOf(wanted) > SlowResponses.ITEMS_PER_CYCLE
        || wanted.stream()
            .map(topic -> routing.topic(topic.name(), topic.id()))
            .filter(Objects::nonNull)
            .flatMapToLong(
                topic -> IntStream.range(0, topic.partitions()).mapToLong(topic::partitionId))
            .noneMatch(id -> routing.isChangingLeader(id, askedAtNanos));
  }

  private Set<String> creatableAmong(Set<TopicKey> wanted) {
    var names = new LinkedHashSet<String>();
    for (TopicKey topic : wanted) {
      String name = topic.name();
      if (name != null && routing.topic(name) == null && creator.covers(name)) {
        names.add(name);
      }
    }
    return names;
  }

  /** Counts partitions, but looks at no more topics than one cycle could answer for. */
  private long sizeOf(Set<TopicKey> wanted) {
    return wanted.stream()
        .limit(SlowResponses.ITEMS_PER_CYCLE + 1)
        .map(topic -> routing.topic(topic.name(), topic.id()))
        .mapToLong(topic -> topic == null ? 1 : topic.partitions())
        .sum();
  }

  private <T> SlowResponses.Work plan(
      Call call,
      MetadataRequestData request,
      Collection<T> topics,
      boolean listsAbsent,
      Function<T, @Nullable Listed> describer,
      BiConsumer<Long, MetadataResponsePartition> amend) {
    MetadataResponseData response = describeNodes(call);
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(DescribeClusterApi.authorizedOperations(call));
    }
    var partitions = new PartitionDescriber(cluster, routing);
    Function<T, Stream<IntSupplier>> steps =
        topic -> {
          Listed listed = describer.apply(topic);
          if (listed == null) {
            return Stream.of(() -> 1);
          }
          MetadataResponseTopic described = listed.described;
          if (request.includeTopicAuthorizedOperations()
              && described.errorCode() == Errors.NONE.code()) {
            described.setTopicAuthorizedOperations(
                call.authorizedOperations(ResourceType.TOPIC, described.name()));
          }
          IntConsumer add =
              index -> {
                Long partitionId = listed.partitionIds.get(index);
                MetadataResponsePartition partition =
                    partitions.describe(partitionId).setPartitionIndex(index);
                amend.accept(partitionId, partition);
                described.partitions().add(partition);
                if (listsAbsent) {
                  listOtherSide(response, partition);
                }
              };
          return SlowResponses.steps(
              listed.partitionIds.size(), add, () -> response.topics().add(described));
        };
    return new SlowResponses.Work(response, topics.stream().flatMap(steps).iterator());
  }

  /** The topic may have changed or gone since the answer was begun. */
  private @Nullable Listed listed(Call call, Topic earlier) {
    Topic topic = cluster.metadata().topic(earlier.id());
    return topic != null && mayDescribe(call, topic.name()) ? describe(topic) : null;
  }

  /**
   * Any node can pass a command to the controller, so each node names itself as the controller. But
   * a client that repeats no change is kept at one node, or its own earlier changes, on other
   * connections, would put the next in doubt. So is one with no handshake, whose retry is known as
   * such only by the node that refused it.
   */
  private int controllerFor(Call call) {
    return call.client().has(Quirk.CHANGES_METADATA_ONCE) || !call.client().hasAskedForVersions()
        ? routing.gatewayFor(call)
        : cluster.self();
  }

  private MetadataResponseData describeNodes(Call call) {
    var response =
        new MetadataResponseData()
            .setClusterId(routing.clusterId())
            .setControllerId(controllerFor(call));
    routing.liveNodes().forEach(node -> response.brokers().add(describe(node)));
    return response;
  }

  /** Java's clients ask only the nodes that are listed, and those may be one side of a split. */
  private void listOtherSide(MetadataResponseData response, MetadataResponsePartition partition) {
    for (int id : AbsentReplicas.possibleMajority(partition)) {
      Node node = routing.node(id);
      if (node != null && response.brokers().stream().noneMatch(each -> each.nodeId() == id)) {
        response.brokers().add(describe(node));
      }
    }
  }

  private static MetadataResponseBroker describe(Node node) {
    return new MetadataResponseBroker()
        .setNodeId(node.id())
        .setHost(node.kafka().bareHost())
        .setPort(node.kafka().port())
        .setRack(Routing.rackOf(node));
  }

  private Listed describe(Call call, TopicKey wanted, Set<String> creatable) {
    Topic topic = routing.topic(wanted.name(), wanted.id());
    String name = topic == null ? wanted.name() : topic.name();
    Errors error;
    if (name != null && !mayDescribe(call, name)) {
      error =
          call.isMetadataConfirmed()
              ? Errors.TOPIC_AUTHORIZATION_FAILED
              : Errors.LEADER_NOT_AVAILABLE;
    } else if (topic != null) {
      return describe(topic);
    } else if (name != null && !Topic.isValidName(name)) {
      error = Errors.INVALID_TOPIC_EXCEPTION;
    } else if (name != null && creatable.contains(name) && TopicRefusals.mayCreate(call, name)) {
      error = creator.errorFor(name);
    } else if (name != null && creatable.contains(name) && call.isMetadataConfirmed()) {
      error = Errors.TOPIC_AUTHORIZATION_FAILED;
    } else {
      error =
          call.isMetadataConfirmed()
              ? Routing.unknownTopic(true, wanted.id())
              : Errors.LEADER_NOT_AVAILABLE;
    }
    boolean needsName = wanted.name() == null && call.version() < FIRST_VERSION_WITH_NULL_NAMES;
    return new Listed(
        new MetadataResponseTopic()
            .setName(needsName ? "" : wanted.name())
            .setTopicId(wanted.id())
            .setErrorCode(error.code()),
        List.of());
  }

  private static Listed describe(Topic topic) {
    return new Listed(
        new MetadataResponseTopic()
            .setName(topic.name())
            .setTopicId(Routing.idOf(topic))
            .setIsInternal(topic.settings().internal()),
        topic.partitionIds());
  }
}
