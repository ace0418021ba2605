package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.routing.Routing;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class TopicsTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire client = node.connect();

  private static CreatableTopic topic(String name, String config, String value) {
    var topic =
        new CreatableTopic().setName(name).setNumPartitions(-1).setReplicationFactor((short) -1);
    topic.configs().add(new CreatableTopicConfig().setName(config).setValue(value));
    return topic;
  }

  @Test
  void metadataNamesALiveReplicaInPlaceOfADeadLeader() {
    MemoryPartitions.Led scans = node.lead("scans");
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 4));
    node.cluster.down.add(2);

    var response = client.ask(12, metadata("scans"), MetadataResponseData.class);

    MetadataResponsePartition partition = response.topics().find("scans").partitions().getFirst();
    assertThat(response.brokers()).extracting(MetadataResponseBroker::nodeId).containsExactly(1, 3);
    assertThat(partition.leaderId()).isEqualTo(1);
    assertThat(partition.leaderEpoch()).isEqualTo(4);
    assertThat(partition.offlineReplicas()).containsExactly(2);
  }

  @Test
  void metadataThatTheControllerHasNotCheckedDeniesNoTopic() {
    node.cluster.checked = false;
    client.send(12, metadata("recent").setAllowAutoTopicCreation(false));
    node.runMillis(300);

    assertThat(client.answer(MetadataResponseData.class).topics().find("recent").errorCode())
        .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void trialOfTwoReplicasIsToldThatItWouldGetThree() {
    var request = new CreateTopicsRequestData().setValidateOnly(true);
    request.topics().add(topic("scans", "retention.ms", "60000").setReplicationFactor((short) 2));

    client.send(7, request);
    node.runMillis(300);

    assertThat(
            client
                .answer(CreateTopicsResponseData.class)
                .topics()
                .find("scans")
                .replicationFactor())
        .isEqualTo((short) 3);
  }

  @Test
  void createsOnlyTopicsWhoseSettingsCanBeHonoured() {
    var request = new CreateTopicsRequestData();
    request.topics().add(topic("kept", "retention.ms", "60000"));
    request.topics().add(topic("safe", "min.insync.replicas", "2"));
    request.topics().add(topic("compacted", "cleanup.policy", "compact"));
    request.topics().add(topic("unclean", "unclean.leader.election.enable", "true"));
    request.topics().add(topic("none", "max.message.bytes", "0"));

    client.send(7, request);
    node.runMillis(300);
    var response = client.answer(CreateTopicsResponseData.class);

    assertThat(response.topics())
        .extracting(topic -> Errors.forCode(topic.errorCode()))
        .containsExactly(
            Errors.NONE, Errors.NONE, Errors.NONE, Errors.INVALID_CONFIG, Errors.INVALID_CONFIG);
    var created = ((Command.CreateTopics) node.cluster.commands.getFirst()).topics();
    assertThat(created.subList(0, 3))
        .extracting(Command.NewTopic::name)
        .containsExactly("kept", "safe", "compacted");
    assertThat(created.subList(3, created.size()))
        .containsExactly(Command.NewTopic.refused("unclean"), Command.NewTopic.refused("none"));
    assertThat(created.getFirst().settings().retentionMillis()).isEqualTo(60_000);
  }

  @Test
  void internalTopicIsNeitherWrittenNorDeleted() {
    node.cluster.addTopic("offsets", 1, new TopicSettings(-1, -1, 1_000, true));
    var delete = new DeleteTopicsRequestData().setTopicNames(List.of("offsets"));
    var write = KafkaRequests.produce("offsets", KafkaRequests.batch("forged"));

    client.ask(5, delete, DeleteTopicsResponseData.class);
    client.ask(12, write, ProduceResponseData.class);

    assertThat(node.cluster.commands).isEmpty();
    assertThat(node.memoryPartitions.publishes).isEmpty();
  }

  @Test
  void repeatedDeletionByIdIsPendingUntilTheNodesHaveHeard() {
    var topic = node.cluster.addTopic("scans", 1, TopicSettings.DEFAULT);
    node.cluster.apply(new Change.TopicDeleted(topic.id()));
    var byId = new DeleteTopicsRequestData.DeleteTopicState().setTopicId(Routing.idOf(topic));
    var request = new DeleteTopicsRequestData().setTopics(List.of(byId));
    Supplier<Errors> ask =
        () -> {
          client.send(6, request);
          node.runMillis(15_000);
          var answers = client.answer(DeleteTopicsResponseData.class).responses();
          return Errors.forCode(answers.iterator().next().errorCode());
        };

    assertThat(ask.get()).isEqualTo(Errors.REQUEST_TIMED_OUT);

    for (int id = 1; id <= 3; id++) {
      node.cluster.apply(new Change.Checkpointed(id, node.cluster.metadata().version()));
    }
    assertThat(ask.get()).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
  }

  @Test
  void topicThatExistsIsSaidToExistWhateverTheSettings() {
    var request = new CreateTopicsRequestData();
    request.topics().add(topic("recent", "remote.storage.enable", "true"));

    client.send(7, request);
    node.runMillis(20);
    node.lead("recent");
    node.runMillis(20);

    assertThat(client.answer(CreateTopicsResponseData.class).topics().find("recent").errorCode())
        .isEqualTo(Errors.TOPIC_ALREADY_EXISTS.code());
  }

  @Test
  void authorizedOperationsAreThoseThatTheRulesAllow() {
    node.lead("scans");
    node.allowOnly(AclOperation.DESCRIBE, AclOperation.READ);
    var request =
        metadata("scans")
            .setIncludeTopicAuthorizedOperations(true)
            .setIncludeClusterAuthorizedOperations(true);

    var response = client.ask(10, request, MetadataResponseData.class);

    assertThat(Utils.from32BitField(response.topics().find("scans").topicAuthorizedOperations()))
        .containsExactlyInAnyOrder(AclOperation.DESCRIBE.code(), AclOperation.READ.code());
    assertThat(Utils.from32BitField(response.clusterAuthorizedOperations()))
        .containsExactly(AclOperation.DESCRIBE.code());
  }

  @Test
  void nodeThatIsDownIsListedOnlyOnRequestAndAsFenced() {
    node.cluster.down.add(2);
    var request = new DescribeClusterRequestData();

    assertThat(client.ask(2, request, DescribeClusterResponseData.class).brokers().find(2))
        .isNull();
    assertThat(
            client
                .ask(2, request.setIncludeFencedBrokers(true), DescribeClusterResponseData.class)
                .brokers()
                .find(2)
                .isFenced())
        .isTrue();
  }

  @Test
  void clientThatMeantToReachAnotherNodeOrClusterIsSentBackToItsSeeds() {
    String clusterId = client.ask(12, metadata(), MetadataResponseData.class).clusterId();

    assertThat(greet(clusterId, 1)).isEqualTo(Errors.NONE);
    assertThat(greet(clusterId, 2)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
    assertThat(greet("another", 1)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
    assertThat(greet(clusterId, -1)).isEqualTo(Errors.INVALID_REQUEST);
  }

  private Errors greet(String clusterId, int nodeId) {
    var request = new ApiVersionsRequestData().setClusterId(clusterId).setNodeId(nodeId);
    return Errors.forCode(client.ask(5, request, ApiVersionsResponseData.class).errorCode());
  }
}
