package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.produce;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.TestKafkaListener.Wire;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node says over Kafka's protocol when it cannot know that it is up to date. */
class UnconfirmedAnswersTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final Wire client = node.connect();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void topicIsDeniedOnlyWithTheControllersWord(boolean reachesController) {
    node.cluster.reachesController = reachesController;
    Errors expected =
        reachesController ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER;

    var described =
        ask(12, metadata("new").setAllowAutoTopicCreation(false), MetadataResponseData.class);
    var produced = ask(12, produce("new", batch("a")), ProduceResponseData.class);
    var fetched = ask(12, fetch("new", 0).setMaxWaitMs(1_000), FetchResponseData.class);
    var listed = ask(7, listOffsets("new", -1), ListOffsetsResponseData.class);

    assertThat(Errors.forCode(described.topics().find("new").errorCode()))
        .isEqualTo(reachesController ? expected : Errors.LEADER_NOT_AVAILABLE);
    assertThat(errorOf(produced)).isEqualTo(expected);
    assertThat(fetched.responses().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(expected.code());
    assertThat(listed.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(expected.code());
  }

  @Test
  void endOffsetIsAuthorizedAgainAfterTheWaitForALeader() {
    long partitionId = node.cluster.addTopic("scans", 1, TopicSettings.DEFAULT).partitionId(0);
    client.send(7, listOffsets("scans", -1));
    node.runMillis(100);

    node.allowOnly();
    node.memoryPartitions.lead(partitionId, 1);
    node.runMillis(100);

    var listed = client.answer(ListOffsetsResponseData.class);
    assertThat(Errors.forCode(listed.topics().getFirst().partitions().getFirst().errorCode()))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
  }

  @Test
  void publishToATopicThatComesWithTheControllersWordIsNotDenied() {
    node.cluster.reachesController = false;
    client.send(12, produce("new", batch("a")));
    node.runMillis(500);

    node.lead("new");
    node.cluster.reachesController = true;
    node.runMillis(100);

    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
  }

  @Test
  void noListIsGivenWithoutTheControllersWord() {
    node.lead("scans");
    node.cluster.reachesController = false;
    var settingsOfScans =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName("scans");
    for (ApiMessage request :
        List.of(
            new MetadataRequestData().setTopics(null),
            new DescribeClientQuotasRequestData(),
            new DescribeConfigsRequestData().setResources(List.of(settingsOfScans)),
            new ListPartitionReassignmentsRequestData())) {
      Wire asker = node.connect();
      asker.send(request.highestSupportedVersion(), request);
      node.runMillis(3_000);

      assertThat(asker.hasAnswer()).isFalse();
      assertThat(asker.isOpen()).isFalse();
    }
  }

  @Test
  void knownTopicsNeedNoControllerAndAnUnknownOneHoldsThemUpOnlyOnce() {
    node.lead("scans");
    node.cluster.reachesController = false;
    var both = metadata("scans", "typo").setAllowAutoTopicCreation(false);

    client.send(12, metadata("scans"));
    client.answer(MetadataResponseData.class);
    ask(12, both, MetadataResponseData.class);
    client.send(12, both);

    assertThat(client.answer(MetadataResponseData.class).topics().find("scans").errorCode())
        .isZero();
  }

  @Test
  void nodeWhoseControlLoopIsStuckDoesNotSayThatNothingIsNew() {
    node.lead("scans");
    ask(12, fetch("scans", 0).setMaxWaitMs(100), FetchResponseData.class);

    node.memoryPartitions.cutOffUnannounced();
    client.send(12, fetch("scans", 0).setMaxWaitMs(100));
    node.runMillis(3_000);

    assertThat(client.hasAnswer()).isFalse();
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void partitionWithoutAMajorityHasNoLeader() {
    node.lead("scans").end();
    node.cluster.down.addAll(List.of(2, 3));

    MetadataResponsePartition partition =
        ask(12, metadata("scans"), MetadataResponseData.class)
            .topics()
            .find("scans")
            .partitions()
            .getFirst();

    assertThat(partition.leaderId()).isEqualTo(-1);
    assertThat(partition.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  /**
   * The others may only be cut off from this node, and Java asks only the nodes that are listed.
   */
  @Test
  void smallerSideOfASplitTellsAClientOfTheOther() {
    node.lead("scans").end();
    node.lead("notes");
    node.cluster.down.addAll(List.of(2, 3));

    assertThat(ask(12, metadata("scans"), MetadataResponseData.class).brokers())
        .as("the nodes that the client may ask")
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void javaProducerButNoAdminClientIsOfferedAnAbsentLeaderAndBothGetTheError(boolean isProducer) {
    node.lead("scans").end();
    node.cluster.down.addAll(List.of(2, 3));
    ask(
        3,
        new ApiVersionsRequestData()
            .setClientSoftwareName("apache-kafka-java")
            .setClientSoftwareVersion("4"),
        ApiVersionsResponseData.class);

    var answer =
        ask(
            12,
            metadata("scans").setAllowAutoTopicCreation(isProducer),
            MetadataResponseData.class);

    var partition = answer.topics().find("scans").partitions().getFirst();
    assertThat(partition.leaderId()).isIn(isProducer ? List.of(2, 3) : List.of(-1));
    assertThat(partition.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void onlyAnIdempotentProducerIsKeptFromALeaderThatRefusesClients() {
    var scans = node.lead("scans");
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 5));
    node.cluster.full.add(2);
    assertThat(leaderOfScans()).isEqualTo(2);

    ask(
        4,
        new InitProducerIdRequestData().setTransactionalId(null),
        InitProducerIdResponseData.class);
    assertThat(leaderOfScans()).isEqualTo(1);

    node.memoryPartitions.sick = true;
    assertThat(leaderOfScans()).isEqualTo(2);
    node.memoryPartitions.sick = false;
    node.cluster.full.clear();
    assertThat(leaderOfScans()).isEqualTo(2);
  }

  @Test
  void producerWithoutIdempotenceStaysWithTheNodeThatForwardsItsBatchesToAFullLeader() {
    for (String topic : List.of("scans", "notes")) {
      var partition = node.lead(topic);
      partition.end();
      node.cluster.announce(partition.partitionId(), new LeaderAndEpoch(2, 5));
    }
    node.cluster.full.add(2);

    ask(12, produce("notes", batch("a")), ProduceResponseData.class);
    assertThat(leaderOfScans()).as("for batches that go straight to the leader").isEqualTo(2);
    ask(12, produce("scans", batch("a")), ProduceResponseData.class);
    assertThat(leaderOfScans()).as("for batches that are forwarded").isEqualTo(1);
    node.runMillis(60_000);
    assertThat(leaderOfScans()).as("once the producer has moved on").isEqualTo(2);
  }

  @Test
  @KnownBug(id = "J41", failsWith = "where the client is sent")
  void clientWithNoProducerIdIsNotSentToALeaderThatRefusesClients() {
    var scans = node.lead("scans");
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 5));
    node.cluster.full.add(2);

    assertThat(leaderOfScans()).as("where the client is sent").isNotEqualTo(2);
  }

  /** A client that is given no leader goes on asking on its open connection. */
  @Test
  void librdkafkaOnTheSmallerSideOfASplitIsSentToTheOther() {
    node.lead("scans").end();
    node.cluster.down.addAll(List.of(2, 3));
    ask(
        3,
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2"),
        ApiVersionsResponseData.class);

    assertThat(leaderOfScans()).as("what a tool is shown, which asks once").isEqualTo(-1);
    keepAsking();

    assertThat(leaderOfScans()).as("where the client is sent").isIn(2, 3);
    node.runMillis(5_000);
    assertThat(leaderOfScans()).as("after a pause").isEqualTo(-1);
  }

  @Test
  @KnownBug(id = "J42", failsWith = "where the client is sent")
  void otherClientsOnTheSmallerSideOfASplitAreSentToTheOther() {
    node.lead("scans").end();
    node.cluster.down.addAll(List.of(2, 3));

    keepAsking();

    assertThat(leaderOfScans()).as("where the client is sent").isIn(2, 3);
  }

  private void keepAsking() {
    for (int asked = 0; asked < 3; asked++) {
      client.send(12, metadata("scans"));
      node.runMillis(1_000);
      client.answer(MetadataResponseData.class);
    }
  }

  private int leaderOfScans() {
    return scansPartition().leaderId();
  }

  @Test
  void replicaThatIsUpButBehindIsNotInSync() {
    node.lead("scans");
    node.cluster.behind.add(3);

    assertThat(scansPartition().isrNodes()).containsExactly(1, 2);
  }

  @Test
  void spareIsAReplicaAndIsInSyncWhileItVotes() {
    node.lead("scans");
    addSpare();
    node.cluster.down.add(4);

    assertThat(scansPartition().replicaNodes()).containsExactly(1, 2, 4);
    assertThat(scansPartition().isrNodes()).containsExactly(1, 2);

    node.cluster.votingSpares.add(3);
    assertThat(scansPartition().replicaNodes()).containsExactly(1, 2, 3);
    assertThat(scansPartition().isrNodes()).containsExactly(1, 2, 3);

    node.cluster.down.add(2);
    assertThat(scansPartition().leaderId()).isOne();
  }

  /** The slots are on nodes 1, 2 and 4, and one has lost its vote to the spare on node 3. */
  @ParameterizedTest
  @CsvSource({"1, 2, false", "2, 3, false", "4, 2, true", "4, 3, true"})
  void replicaThatASpareHasReplacedMakesNoMajority(int replaced, int down, boolean hasLeader) {
    node.lead("scans").end();
    addSpare();
    node.cluster.behind.add(replaced);
    node.cluster.votingSpares.add(3);
    node.cluster.electorates.add(Stream.of(1, 2, 3, 4).filter(id -> id != replaced).toList());
    node.cluster.down.addAll(List.of(down, 4));

    assertThat(scansPartition().errorCode() == Errors.NONE.code()).isEqualTo(hasLeader);
  }

  /** Node 1 was replaced. Leader 2 reported node 4 as behind too, and then died. */
  @Test
  void replacedReplicaMakesNoMajorityThoughADeadVoterIsBehindToo() {
    node.lead("scans").end();
    addSpare();
    node.cluster.behind.addAll(List.of(1, 4));
    node.cluster.votingSpares.add(3);
    node.cluster.electorates.add(List.of(2, 3, 4));
    node.cluster.down.addAll(List.of(2, 4));

    assertThat(scansPartition().leaderId()).as("the leader that is named").isEqualTo(-1);
  }

  @Test
  void spareMayVoteBeforeItsLeaderHasSaidSo() {
    node.lead("scans").end();
    addSpare();
    node.cluster.down.addAll(List.of(2, 4));

    assertThat(scansPartition().leaderId()).isOne();
  }

  /** The spare was made for node 4, but the leader decides whose vote it takes. */
  @ParameterizedTest
  @CsvSource({"4, 1 2 3", "2, 1 3 4", "3, 1 2 4"})
  void spareIsListedInThePlaceOfTheReplicaWhoseVoteItHas(int withoutVote, String listed) {
    node.lead("scans");
    addSpare();
    node.cluster.electorates.add(Stream.of(1, 2, 3, 4).filter(id -> id != withoutVote).toList());

    assertThat(scansPartition().replicaNodes())
        .map(String::valueOf)
        .containsExactly(listed.split(" "));
  }

  @Test
  void spareIsNotInSyncWhileTheReplicaThatItStandsForLacksTheHistory() {
    node.lead("scans");
    addSpare();
    node.cluster.behind.add(4);
    node.cluster.votingSpares.add(3);
    node.cluster.lacksACopy = true;

    assertThat(scansPartition().replicaNodes()).containsExactly(1, 2, 3);
    assertThat(scansPartition().isrNodes()).containsExactly(1, 2);
  }

  @Test
  void spareIsListedBeforeItVotes() {
    node.lead("scans");
    addSpare();
    node.cluster.behind.add(4);

    assertThat(scansPartition().replicaNodes()).containsExactly(1, 2, 3);
    assertThat(scansPartition().isrNodes()).containsExactly(1, 2);
  }

  private void addSpare() {
    Topic topic = requireNonNull(node.cluster.metadata().topic("scans"));
    Placement whole = requireNonNull(node.cluster.metadata().placement(topic.partitionId(0)));
    var spare = new Spare(new ReplicaSlot(3, 9), 4, true);
    node.cluster.apply(
        new Change.Placed(
            whole.movedTo(List.of(1, 2, 4), 8).settled().withSpares(List.of(spare), 9)));
  }

  private MetadataResponsePartition scansPartition() {
    var scans = ask(12, metadata("scans"), MetadataResponseData.class).topics().find("scans");
    return scans.partitions().getFirst();
  }

  private <T extends ApiMessage> T ask(int version, ApiMessage request, Class<T> type) {
    client.send(version, request);
    node.runMillis(3_000);
    return client.answer(type);
  }

  @Test
  void requestThatThrowsAfterItHasWaitedForItsTopicFailsAlone() {
    TestKafkaListener.Wire client = node.connect();
    client.send(12, KafkaRequests.metadata("late").setAllowAutoTopicCreation(false));
    node.runMillis(1);
    node.listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext who, ApiKeys api, int frameBytes) {
            return true;
          }

          @Override
          public boolean allows(
              ClientContext who, AclOperation what, ResourceType type, String name) {
            throw new IllegalStateException("a bug in the listener");
          }
        });

    node.lead("late");
    node.runMillis(1_000);

    assertThat(client.isOpen()).isFalse();
    assertThat(node.listener.stats().failures()).isEqualTo(1);
  }
}
