package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.door.FrontDoor;
import dev.keelson.kafka.KafkaListener;
import dev.keelson.kafka.SimKafka;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group APIs as bytes, through the Kafka listener of the coordinator's node. */
@Tag("long")
class GroupApisTest {
  private final GroupCluster rig = new GroupCluster();
  private final SimNode node = rig.coordinator();
  private final Set<String> forbidden = new HashSet<>();
  private final Map<ApiKeys, ApiVersion> advertised = new EnumMap<>(ApiKeys.class);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  /** Each API is used at the version that it advertises nearest to this. */
  private int version;

  GroupApisTest() {
    var core = node.core();
    var listener =
        new KafkaListener(
            node.loop(),
            core.partitions(),
            core.cluster(),
            new FrontDoor(
                node.loop(), core.partitions(), core.cluster(), Runnable::run, Runnable::run),
            BrokerSettings.DEFAULT,
            new DataFolder(
                "/data",
                0,
                () -> 0,
                done -> core.replicaManager().describeReplicas(all -> done.accept(all.replicas()))),
            48 << 20,
            MemoryAccount.unlimited(),
            MemoryAccount.unlimited(),
            Runnable::run,
            List.of());
    SimKafka.serveGroups(listener, node, node.loop(), rig.groupsOn(node));
    listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
            return true;
          }

          @Override
          public boolean allows(
              ClientContext client, AclOperation operation, ResourceType type, String name) {
            return type != ResourceType.CLUSTER && !forbidden.contains(name);
          }
        });
    listener.serve(channel);
    ApiVersionsResponseData apis = ask(new ApiVersionsRequestData());
    apis.apiKeys().forEach(api -> advertised.put(ApiKeys.forId(api.apiKey()), api));
  }

  @Test
  void listIsRefusedWhileSomeGroupsMayBeLeftOutByEveryNode() {
    version = 5;
    SimNode controller = rig.cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    rig.cluster.runFor(Nanos.seconds(2));
    assertThat(listError()).isEqualTo(Errors.NONE);

    rig.otherNodes().stream()
        .filter(other -> other != controller)
        .findFirst()
        .orElseThrow()
        .crash();
    rig.cluster.runFor(Nanos.millis(100));
    assertThat(listError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    rig.cluster.runFor(Nanos.seconds(2));
    assertThat(listError()).isEqualTo(Errors.NONE);
  }

  /**
   * The others may have answered before they took over, and Java's client asks only this one again.
   */
  @Test
  void nodeThatHasJustLostItsGroupsStillListsThemForJava() {
    version = 5;
    commit("", -1);
    var hello = new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java");
    ApiVersionsResponseData _ = ask(hello.setClientSoftwareVersion("4"));

    node.disk().freeze();
    rig.cluster.runFor(Nanos.seconds(1));
    commit("", -1);
    rig.cluster.runFor(Nanos.seconds(4));

    assertThat(rig.coordinator()).isNotSameAs(node);
    assertThat(listError()).isEqualTo(Errors.NONE);
    assertThat(list()).containsExactly(GROUP);
  }

  /** The other member is static, which old versions have no way to say. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void groupLivesAndDiesInEveryVersion(int nearestVersion) {
    version = nearestVersion;
    assertThat(findCoordinator()).isEqualTo(rig.coordinator().id());
    ScriptedConsumer other = rig.consumer();
    other.instance = "other";
    String me = version >= 4 ? join("").memberId() : "";
    var _ = other.join();
    JoinGroupResponseData joined = join(me);
    me = joined.memberId();
    int generation = joined.generationId();
    rig.cluster.runFor(millis(10));
    var _ = other.sync();
    SyncGroupResponseData synced =
        ask(
            new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(me)
                .setGenerationId(generation));
    HeartbeatResponseData beat =
        ask(
            new HeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(me)
                .setGenerationId(generation));
    assertThat(List.of(joined.errorCode(), synced.errorCode(), beat.errorCode()))
        .containsOnly((short) 0);

    assertThat(commit(me, generation)).isEqualTo(Errors.NONE);
    assertThat(fetch().committedOffset()).isEqualTo(7);
    assertThat(fetch().metadata()).isEqualTo("halfway");
    assertThat(describe().members()).hasSize(2);
    assertThat(list()).containsExactly(GROUP);
    assertThat(deleteGroup()).isEqualTo(Errors.NON_EMPTY_GROUP);

    leave(me);
    rig.await(other.leave());
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    assertThat(fetch().committedOffset()).isEqualTo(-1);
    assertThat(deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(list()).isEmpty();
    assertThat(Errors.forCode(describe().errorCode()))
        .isEqualTo(version < 6 ? Errors.NONE : Errors.GROUP_ID_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 10})
  void forbiddenTopicsAndGroupsAreNeitherShownNorChanged(int nearestVersion) {
    version = nearestVersion;
    commit("", -1);

    forbidden.add(TOPIC);
    assertThat(commit("", -1)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(deleteOffset()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(fetch().committedOffset()).isEqualTo(-1);

    forbidden.remove(TOPIC);
    forbidden.add(GROUP);
    assertThat(findCoordinator()).isEqualTo(-1);
    assertThat(Errors.forCode(join("").errorCode())).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(commit("", -1)).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(fetch().committedOffset()).isEqualTo(-1);
    assertThat(describe().groupState()).isEmpty();
    assertThat(deleteGroup()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(list()).isEmpty();

    forbidden.clear();
    assertThat(fetch().committedOffset()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void consumerProtocolInEveryVersion(int nearestVersion) {
    version = nearestVersion;
    assertThat(describeConsumers().errorCode()).isEqualTo(Errors.GROUP_ID_NOT_FOUND.code());

    ConsumerGroupHeartbeatResponseData joined = ask(joining());

    assertThat(joined.assignment().topicPartitions().getFirst().partitions()).hasSize(4);
    assertThat(commit(joined.memberId(), joined.memberEpoch()))
        .isEqualTo(version == 0 ? Errors.UNSUPPORTED_VERSION : Errors.NONE);
    var member = describeConsumers().members().getFirst();
    assertThat(member.memberId()).isEqualTo(joined.memberId()).isNotEmpty();
    assertThat(member.assignment().topicPartitions().getFirst().topicName()).isEqualTo(TOPIC);
    assertThat(describeConsumers().authorizedOperations()).isPositive();
    assertThat(describe().members()).as("as an older tool asks").hasSize(1);
    assertThat(deleteOffset()).isEqualTo(Errors.GROUP_SUBSCRIBED_TO_TOPIC);
    assertThat(deleteGroup()).isEqualTo(Errors.NON_EMPTY_GROUP);

    forbidden.add(TOPIC);
    assertThat(refusalOf(joining())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(describeConsumers().toString()).doesNotContain(TOPIC);

    leave(joined.memberId());
    assertThat(describeConsumers().groupState()).isEqualTo("Empty");
    assertThat(deleteGroup()).isEqualTo(Errors.NONE);
  }

  /** librdkafka draws an ID for each consumer, also for one that never joins. */
  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "apache-kafka-java"})
  void idOnACommitWithNoEpochMeansAFormerMemberOnlyForJava(String software) {
    version = 10;
    var hello = new ApiVersionsRequestData().setClientSoftwareName(software);
    ApiVersionsResponseData _ = ask(hello.setClientSoftwareVersion("4"));
    ConsumerGroupHeartbeatResponseData joined = ask(joining());
    leave(joined.memberId());

    assertThat(commit("bob", -1))
        .isEqualTo(software.equals("librdkafka") ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void instanceIdOnLibrdkafkasCommitWithNoEpochMeansNoFormerMember() {
    version = 10;
    var hello = new ApiVersionsRequestData().setClientSoftwareName("librdkafka");
    ApiVersionsResponseData _ = ask(hello.setClientSoftwareVersion("2"));
    ConsumerGroupHeartbeatResponseData joined = ask(joining());
    leave(joined.memberId());

    assertThat(commit("bob", "scanner-7", -1)).isEqualTo(Errors.NONE);
  }

  /** After NOT_COORDINATOR it would keep its partitions, and never read them. */
  @ParameterizedTest
  @ValueSource(ints = {7, 9})
  void librdkafkaIsToldToFetchOffsetsAgainWhileThereIsNoCoordinator(int version) {
    this.version = version;
    assertThat(fetchErrorWithNoCoordinator("librdkafka"))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"confluent-kafka-python", "karafka"})
  void wrappersOfLibrdkafkaAreToldToFetchOffsetsAgainWhileThereIsNoCoordinator(String software) {
    version = 7;
    assertThat(fetchErrorWithNoCoordinator(software))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "kafka-python"})
  void othersAreToldToLookForAnother(String software) {
    version = 7;
    assertThat(fetchErrorWithNoCoordinator(software)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  private Errors fetchErrorWithNoCoordinator(String software) {
    var hello = new ApiVersionsRequestData().setClientSoftwareName(software);
    ApiVersionsResponseData _ = ask(hello.setClientSoftwareVersion("2"));
    commit("", -1);
    // A node that led nothing would close the connection.
    var here = List.of(List.of(node.id()));
    rig.cluster.withTopics(List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, here)));
    rig.otherNodes().forEach(SimNode::crash);
    rig.cluster.runFor(Nanos.seconds(2));
    return Errors.forCode(
        version >= 8 ? fetchGroups(null, GROUP).getFirst().errorCode() : fetch().errorCode());
  }

  @Test
  void deletionThatMeetsAChangeOfCoordinatorIsNotToldThatThereWasNoGroup() {
    for (int change = 0; change < 20; change++) {
      SimNode coordinator = rig.coordinator();
      coordinator.disk().freeze();
      for (int i = 0; i < 500 && rig.cluster.currentLeaderOf(partition()) == coordinator; i++) {
        if (commit("", -1) == Errors.NONE) {
          assertThat(deleteGroup())
              .as("the deletion of a group that existed")
              .isNotEqualTo(Errors.GROUP_ID_NOT_FOUND);
        }
      }
      coordinator.disk().thaw();
      rig.cluster.runFor(Nanos.seconds(30));
    }
  }

  @Test
  void deletionsAreRecordedBeforeTheyAreMade() {
    commit("", -1);

    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    assertThat(started()).containsExactly("OffsetDelete dispatch scans");
    assertThat(deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(started()).containsExactly("OffsetDelete dispatch scans", "DeleteGroups dispatch");
  }

  @Test
  void deletionThatIsDeniedIsNotRecordedAsStarted() {
    forbidden.add(GROUP);

    assertThat(deleteGroup()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(started()).isEmpty();
  }

  /** What the controller has saved. */
  private List<String> started() {
    return node.core().cluster().audit().newest(100).stream()
        .flatMap(
            record ->
                record.items().stream()
                    .filter(item -> item.result() == AuditRecord.Result.STARTED)
                    .map(item -> String.join(" ", record.action(), item.target(), item.details())))
        .map(String::strip)
        .toList();
  }

  private long partition() {
    return rig.groupsOn(node).partitionOf(GROUP);
  }

  @Test
  void heartbeatThatMakesNoSenseIsRefusedAndLeavesNoGroup() {
    version = 1;

    assertThat(refusalOf(joining().setMemberId(""))).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(refusalOf(joining().setMemberEpoch(-3))).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(refusalOf(joining().setTopicPartitions(null))).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(refusalOf(joining().setMemberEpoch(5))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(refusalOf(joining().setServerAssignor("x"))).isEqualTo(Errors.UNSUPPORTED_ASSIGNOR);
    assertThat(refusalOf(joining().setSubscribedTopicRegex("(")))
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
    assertThat(list()).isEmpty();
  }

  @Test
  void oneRequestFetchesTheOffsetsOfSeveralGroupsByTopicId() {
    version = 10;
    commit("", -1);
    forbidden.add("payroll");

    List<OffsetFetchResponseGroup> groups = fetchGroups(null, GROUP, "payroll", "idle");
    var unknown = new OffsetFetchRequestTopics().setTopicId(new Uuid(7, 7));

    assertThat(groups.get(0).topics().getFirst().topicId()).isEqualTo(rig.topicId(TOPIC));
    assertThat(groups.get(1).errorCode()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());
    assertThat(groups.get(2).topics()).isEmpty();
    assertThat(fetchGroups(List.of(unknown), GROUP).toString())
        .contains("errorCode=" + Errors.UNKNOWN_TOPIC_ID.code());
  }

  private int findCoordinator() {
    var request = new FindCoordinatorRequestData();
    FindCoordinatorResponseData found =
        ask(version < 4 ? request.setKey(GROUP) : request.setCoordinatorKeys(List.of(GROUP)));
    return version < 4 ? found.nodeId() : found.coordinators().getFirst().nodeId();
  }

  private JoinGroupResponseData join(String member) {
    var request = new JoinGroupRequestData().setGroupId(GROUP).setMemberId(member);
    request.setProtocolType("consumer").setSessionTimeoutMs(10_000).setRebalanceTimeoutMs(10_000);
    request.protocols().add(new JoinGroupRequestProtocol().setName("range"));
    return ask(request);
  }

  private void leave(String member) {
    var request = new LeaveGroupRequestData().setGroupId(GROUP);
    var identity = new MemberIdentity().setMemberId(member);
    ask(version < 3 ? request.setMemberId(member) : request.setMembers(List.of(identity)));
  }

  private Errors commit(String member, int generation) {
    return commit(member, null, generation);
  }

  private Errors commit(String member, @Nullable String instance, int generation) {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(7);
    var topic = new OffsetCommitRequestTopic().setName(TOPIC).setTopicId(rig.topicId(TOPIC));
    topic.partitions().add(partition.setCommittedLeaderEpoch(1).setCommittedMetadata("halfway"));
    var request = new OffsetCommitRequestData().setGroupId(GROUP).setMemberId(member);
    request.setGroupInstanceId(instance);
    OffsetCommitResponseData response =
        ask(request.setGenerationIdOrMemberEpoch(generation).setTopics(List.of(topic)));
    if (version >= 10) {
      assertThat(response.topics().getFirst().topicId()).isEqualTo(rig.topicId(TOPIC));
    }
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private OffsetFetchResponsePartition fetch() {
    if (version >= 8) {
      var topic = new OffsetFetchRequestTopics().setName(TOPIC).setTopicId(rig.topicId(TOPIC));
      OffsetFetchResponseGroup group = fetchGroups(List.of(topic), GROUP).getFirst();
      if (group.errorCode() != Errors.NONE.code()) {
        assertThat(group.topics()).isEmpty();
        return new OffsetFetchResponsePartition().setCommittedOffset(-1);
      }
      var found = group.topics().getFirst().partitions().getFirst();
      return new OffsetFetchResponsePartition()
          .setCommittedOffset(found.committedOffset())
          .setMetadata(found.metadata());
    }
    var topic = new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
    OffsetFetchResponseData response =
        ask(new OffsetFetchRequestData().setGroupId(GROUP).setTopics(List.of(topic)));
    return response.topics().getFirst().partitions().getFirst();
  }

  private List<OffsetFetchResponseGroup> fetchGroups(
      @Nullable List<OffsetFetchRequestTopics> topics, String... groups) {
    if (topics != null) {
      topics.forEach(topic -> topic.setPartitionIndexes(List.of(0)));
    }
    var request = new OffsetFetchRequestData();
    for (String group : groups) {
      request.groups().add(new OffsetFetchRequestGroup().setGroupId(group).setTopics(topics));
    }
    OffsetFetchResponseData response = ask(request);
    return response.groups();
  }

  private ConsumerGroupHeartbeatRequestData joining() {
    var request = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP);
    request.setMemberId(version == 0 ? "" : "ada").setRebalanceTimeoutMs(10_000);
    return request.setSubscribedTopicNames(List.of(TOPIC)).setTopicPartitions(List.of());
  }

  private Errors refusalOf(ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupHeartbeatResponseData response = ask(request);
    return Errors.forCode(response.errorCode());
  }

  private ConsumerGroupDescribeResponseData.DescribedGroup describeConsumers() {
    var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP));
    ConsumerGroupDescribeResponseData response = ask(request.setIncludeAuthorizedOperations(true));
    return response.groups().getFirst();
  }

  private Errors deleteOffset() {
    var request = new OffsetDeleteRequestData().setGroupId(GROUP);
    var topic = new OffsetDeleteRequestTopic().setName(TOPIC);
    request.topics().add(topic.setPartitions(List.of(new OffsetDeleteRequestPartition())));
    OffsetDeleteResponseData response = ask(request);
    return Errors.forCode(response.topics().find(TOPIC).partitions().find(0).errorCode());
  }

  private DescribedGroup describe() {
    DescribeGroupsResponseData response =
        ask(new DescribeGroupsRequestData().setGroups(List.of(GROUP)));
    return response.groups().getFirst();
  }

  private Errors deleteGroup() {
    DeleteGroupsResponseData response =
        ask(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)));
    return Errors.forCode(response.results().find(GROUP).errorCode());
  }

  private Errors listError() {
    ListGroupsResponseData response = ask(new ListGroupsRequestData());
    return Errors.forCode(response.errorCode());
  }

  private List<String> list() {
    ListGroupsResponseData response = ask(new ListGroupsRequestData());
    return response.groups().stream().map(ListedGroup::groupId).toList();
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private <R extends ApiMessage> R ask(ApiMessage request) {
    ApiKeys key = ApiKeys.forId(request.apiKey());
    ApiVersion range = advertised.getOrDefault(key, new ApiVersion());
    short used = (short) Math.clamp(version, range.minVersion(), range.maxVersion());
    var header = new RequestHeader(key, used, "test", 1);
    ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, used);
    node.loop()
        .execute(
            () ->
                channel.writeInbound(
                    Unpooled.buffer().writeInt(body.remaining()).writeBytes(body)));
    rig.cluster.await("an answer to " + key, () -> !channel.outboundMessages().isEmpty());
    ByteBuf frame = channel.readOutbound();
    var response =
        AbstractResponse.parseResponse(frame.skipBytes(Integer.BYTES).nioBuffer(), header);
    frame.release();
    return (R) response.data();
  }
}
