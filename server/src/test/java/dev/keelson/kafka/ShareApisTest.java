package dev.keelson.kafka;

import static dev.keelson.kafka.ShareRequests.ACCEPT;
import static dev.keelson.kafka.ShareRequests.GROUP;
import static dev.keelson.kafka.ShareRequests.REJECT;
import static dev.keelson.kafka.ShareRequests.RELEASE;
import static dev.keelson.kafka.ShareRequests.acknowledge;
import static dev.keelson.kafka.ShareRequests.beat;
import static dev.keelson.kafka.ShareRequests.fetch;
import static dev.keelson.kafka.ShareRequests.fetchAndAcknowledge;
import static dev.keelson.kafka.ShareRequests.join;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.Groups;
import dev.keelson.group.SimGroups;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.queue.Queues;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData.PartitionData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Share groups through Kafka's requests, on simulated nodes. */
class ShareApisTest implements KafkaAuthorizer {
  private final Map<SimNode, KafkaListener> listeners = new HashMap<>();
  private final Map<SimNode, Queues> hosts = new HashMap<>();
  private final Set<String> forbidden = new HashSet<>();
  private Simulation cluster = serve(Simulation.ofNodes(3).withStream("jobs"));

  @Override
  public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
    return true;
  }

  @Override
  public boolean allows(ClientContext client, AclOperation what, ResourceType type, String name) {
    return !forbidden.contains(name);
  }

  @Test
  void everyPartitionHasTwoReadersAndEveryMemberAPartition() {
    grow(5);
    Client client = new Client(cluster.node(1));
    List<Integer> epochs = new ArrayList<>();
    for (int members = 1; members <= 13; members++) {
      epochs.add(client.heartbeat(join("m" + epochs.size(), "jobs", "missing")).memberEpoch());
      int[] readers = new int[5];
      for (int i = 0; i < members; i++) {
        List<Integer> own = partitionsIn(client.heartbeat(beat("m" + i, epochs.get(i))));
        assertThat(own).isNotEmpty().doesNotHaveDuplicates();
        own.forEach(partition -> readers[partition]++);
      }
      int fewest = Math.min(members, 2);
      assertThat(readers)
          .doesNotContain(fewest - 1)
          .containsOnly(members > 10 ? new int[] {2, 3} : new int[] {fewest});
    }
  }

  @Test
  void membersOutliveTheirCoordinatorAndASilentOneIsRemoved() {
    Client first = new Client(cluster.node(1));
    int epoch = first.heartbeat(join("stays", "jobs")).memberEpoch();
    int silent = first.heartbeat(join("silent", "jobs")).memberEpoch();
    assertThat(first.heartbeat(join("stays", "jobs")).memberEpoch()).isEqualTo(epoch);
    var topic = requireNonNull(cluster.metadata().topic(Groups.TOPIC));
    SimNode coordinator =
        cluster.leaderOf(topic.partitionId(Math.floorMod(GROUP.hashCode(), topic.partitions())));
    coordinator.crash();
    cluster.runFor(seconds(3));

    Client client = new Client(cluster.node(coordinator.id() % 3 + 1));
    for (int i = 0; i < 5; i++) {
      assertThat(partitionsIn(client.heartbeat(beat("stays", epoch)))).containsExactly(0);
      cluster.runFor(seconds(10));
    }
    assertThat(client.heartbeat(beat("silent", silent)).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    assertThat(client.heartbeat(beat("stays", epoch + 1)).errorCode())
        .isEqualTo(Errors.FENCED_MEMBER_EPOCH.code());
  }

  @Test
  void consumersCannotUseAShareGroupsName() {
    Client client = new Client(cluster.node(1));
    client.heartbeat(join("m", "jobs"));
    client.heartbeat(beat("m", -1));

    var consumer = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP).setMemberId("c");
    consumer.setRebalanceTimeoutMs(1000).setTopicPartitions(List.of());
    assertThat(client.ask(consumer.setSubscribedTopicNames(List.of("jobs"))).errorCounts())
        .containsOnlyKeys(Errors.GROUP_ID_NOT_FOUND);
  }

  @Test
  void sessionsGoByTheirEpochs() {
    Client client = worker(cluster.leaderOf("jobs"));
    assertThat(client.errorOf(fetch("m", 5, id()))).isEqualTo(Errors.INVALID_SHARE_SESSION_EPOCH);
    assertThat(client.errorOf(fetch("other", 1, id()))).isEqualTo(Errors.SHARE_SESSION_NOT_FOUND);
    assertThat(client.errorOf(acknowledge("m", 0, id(), 0, 0, ACCEPT)))
        .isEqualTo(Errors.INVALID_SHARE_SESSION_EPOCH);
    assertThat(client.errorOf(fetchAndAcknowledge("m", 0, id(), 0, 0, ACCEPT)))
        .isEqualTo(Errors.INVALID_REQUEST);
    assertThat(client.errorOf(fetch("m", 1, id()).setIsRenewAck(true)))
        .isEqualTo(Errors.INVALID_REQUEST);
    assertThat(client.errorOf(fetch("m", 1, id()))).isEqualTo(Errors.NONE);
    assertThat(client.errorOf(fetch("m", -1, id()))).isEqualTo(Errors.NONE);
    assertThat(client.errorOf(fetch("m", 2, id()))).isEqualTo(Errors.SHARE_SESSION_NOT_FOUND);
  }

  @Test
  void theFirstVersionsWorkAndMalformedAcknowledgmentsChangeNothing() {
    Client client = worker(cluster.leaderOf("jobs"));
    client.version = 1;
    publish(3);
    assertThat(client.take()).containsExactly("0#1", "1#1", "2#1");

    assertThat(client.finish(0, 2, ACCEPT, ACCEPT)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(client.finish(2, 0, ACCEPT)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(client.finish(0, 0, (byte) 5)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(client.finish(0, 3, ACCEPT)).isEqualTo(Errors.INVALID_RECORD_STATE);
    assertThat(client.finish(0, 2, ACCEPT, RELEASE, REJECT)).isEqualTo(Errors.NONE);
    assertThat(client.take()).containsExactly("1#2");
  }

  @Test
  void aDisconnectionReleasesJobsAndCountsAsADelivery() {
    Client client = worker(cluster.leaderOf("jobs"));
    publish(1);
    assertThat(client.take()).containsExactly("0#1");
    client.hangUp();

    assertThat(new Client(cluster.leaderOf("jobs")).take()).containsExactly("0#2");
  }

  @Test
  void aWorkerThatHangsUpWhileItWaitsUsesNoDelivery() {
    Client client = worker(cluster.leaderOf("jobs"));
    SimKafka.send(client.node, client.channel, (short) 2, fetch("m", 1, id()).setMaxWaitMs(9_000));
    cluster.runFor(millis(100));
    client.hangUp();
    publish(1);

    assertThat(new Client(cluster.leaderOf("jobs")).take()).containsExactly("0#1");
  }

  /** What the door keeps shows in when it sends the client to the new leader. */
  @Test
  void aSessionKeepsNoNoteOfRenewalsOfJobsThatItWasNeverGiven() {
    SimNode old = cluster.leaderOf("jobs");
    Client client = worker(old);
    publish(1);
    client.take();
    assertThat(client.finish(0, 0, ACCEPT)).isEqualTo(Errors.NONE);
    handOffFrom(old);

    assertThat(client.finish(7, 7, ShareRequests.RENEW)).isEqualTo(Errors.INVALID_RECORD_STATE);

    assertThat(client.fetched(fetch("m", client.epoch++, id())))
        .extracting(PartitionData::errorCode)
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  /** Kafka 4.4.0 ends the new session. */
  @Test
  void theEndOfAnOldConnectionLeavesTheMembersNewSessionAlone() {
    Client old = worker(cluster.leaderOf("jobs"));
    Client current = worker(cluster.leaderOf("jobs"));
    publish(1);
    assertThat(current.take()).containsExactly("0#1");
    old.hangUp();

    assertThat(current.finish(0, 0, ACCEPT)).isEqualTo(Errors.NONE);
  }

  /** In Kafka 4.4.0 a late initialization can erase progress. */
  @Test
  void openingAStreamAgainForAnAddedPartitionKeepsProgressAndSkipsNothing() {
    Client client = worker(cluster.leaderOf("jobs"));
    publish(2);
    client.take();
    assertThat(client.finish(0, 1, ACCEPT, RELEASE)).isEqualTo(Errors.NONE);
    grow(2);
    publishTo(1, 1);

    Client added = new Client(cluster.leaderOf(partitionId(1)));
    assertThat(jobsIn(added.fetched(fetch("m", 0, id(), 1).setMaxWaitMs(5_000))))
        .containsExactly("0#1");
    assertThat(client.take()).containsExactly("1#2");
  }

  /** In Kafka 4.4.0 a session's later partitions can starve. */
  @Test
  void aBusyPartitionStarvesNoOtherOfTheSession() {
    cluster = serve(Simulation.ofNodes(1).withStream("jobs", 1));
    grow(3);
    Client client = new Client(cluster.node(1));
    client.fetched(fetch("m", client.epoch++, id(), 0, 1, 2));
    for (int partition = 0; partition < 3; partition++) {
      publishTo(partition, 5);
    }

    List<Integer> served = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      client
          .fetched(fetch("m", client.epoch++, id()).setMaxRecords(1))
          .forEach(partition -> served.add(partition.partitionIndex()));
    }
    assertThat(served).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void afterAHandOffAClientIsSentOnOnlyWhenItHoldsNothing() {
    SimNode old = cluster.leaderOf("jobs");
    Client client = worker(old);
    publish(2);
    assertThat(client.take()).hasSize(2);
    SimNode successor = handOffFrom(old);
    publish(1);

    assertThat(client.finish(0, 0, ACCEPT)).isEqualTo(Errors.NONE);
    assertThat(client.fetched(fetch("m", client.epoch++, id()))).isEmpty();
    PartitionData last =
        client.fetched(fetchAndAcknowledge("m", client.epoch++, id(), 1, 1, ACCEPT)).getFirst();
    assertThat(last.acknowledgeErrorCode()).isZero();
    assertThat(last.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(last.currentLeader().leaderId()).isEqualTo(successor.id());
    assertThat(new Client(successor).take()).containsExactly("2#1");
  }

  @Test
  void jobsWhoseAcknowledgmentsAClientDropsAtAHandOffComeAgainAtOnceAndUncounted() {
    SimNode old = cluster.leaderOf("jobs");
    Client client = worker(old);
    publish(1);
    assertThat(client.take()).containsExactly("0#1");
    SimNode successor = handOffFrom(old);

    var forgotten = new ShareFetchRequestData.ForgottenTopic().setTopicId(id());
    client.fetched(
        fetch("m", client.epoch++, id())
            .setForgottenTopicsData(List.of(forgotten.setPartitions(List.of(0)))));
    assertThat(new Client(successor).take()).containsExactly("0#1");
  }

  /** A client names a partition once. Kafka 4.4.0's can stick if leadership then comes back. */
  @Test
  void aSessionKeepsAPartitionThatWasLedElsewhere() {
    SimNode old = cluster.leaderOf("jobs");
    Client client = worker(old);
    handOffFrom(old);
    assertThat(client.take()).isEmpty();
    old.disk().thaw();
    assertThat(cluster.runUntil(() -> old.leadership(partitionId(0)) != null, seconds(120)))
        .isTrue();
    publish(1);

    assertThat(client.take()).containsExactly("0#1");
  }

  @Test
  void aClientThatIgnoresAHintIsNextRefusedWithoutOne() {
    SimNode leader = cluster.leaderOf("jobs");
    Client client = new Client(cluster.followersOf("jobs").getFirst());

    PartitionData first = client.fetched(fetch("m", 0, id(), 0)).getFirst();
    long againNanos = cluster.nanos();
    PartitionData second = client.fetched(fetch("m", 1, id())).getFirst();

    assertThat(first.currentLeader().leaderId()).isEqualTo(leader.id());
    assertThat(second.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(second.currentLeader().leaderId()).isEqualTo(-1);
    assertThat(cluster.nanos() - againNanos).isGreaterThanOrEqualTo(millis(100));
  }

  /** Partition 0 is on nodes 1, 4 and 5, and partition 1 on 1, 2 and 3. */
  private SimNode leadTwoPartitionsOfFiveNodes() {
    var placed = List.of(List.of(1, 4, 5), List.of(1, 2, 3));
    cluster =
        serve(
            Simulation.ofNodes(5)
                .withTopics(
                    List.of(new Command.NewTopic("jobs", 2, 3, TopicSettings.DEFAULT, placed))));
    SimNode door = cluster.node(1);
    cluster.await(
        "the preferred leaders",
        () -> door.leadership(partitionId(0)) != null && door.leadership(partitionId(1)) != null);
    return door;
  }

  @Test
  void aGroupThatBeginsWhileAPartitionHasNoMajorityGetsNoOldJobsAndSkipsNoNewOne() {
    SimNode door = leadTwoPartitionsOfFiveNodes();
    publishTo(0, 2);
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.runFor(seconds(10));
    assertThat(new Client(door).fetched(fetch("m", 0, id(), 1))).isEmpty();
    cluster.runFor(seconds(60));

    cluster.node(4).start();
    cluster.runFor(seconds(10));
    publishDated(0, 1_000);

    assertThat(new Client(cluster.leaderOf(partitionId(0))).take()).containsExactly("2#1");
  }

  @Test
  void aGroupThatBeginsByAgeWhileAPartitionHasNoMajorityGetsOnlyItsYoungJobs() {
    SimNode door = leadTwoPartitionsOfFiveNodes();
    var byAge = Map.of(QueueSetting.SHARE_AUTO_OFFSET_RESET.key(), "by_duration:PT1H");
    cluster.submit(new Command.AlterQueueSettings(GROUP, byAge, List.of()));
    publishDated(0, 1_000);
    publishDated(0, door.loop().wallMillis());
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.runFor(seconds(10));
    assertThat(new Client(door).fetched(fetch("m", 0, id(), 1))).isEmpty();
    cluster.runFor(seconds(60));

    cluster.node(4).start();
    cluster.runFor(seconds(10));

    assertThat(new Client(cluster.leaderOf(partitionId(0))).take()).containsExactly("1#1");
  }

  @Test
  @KnownBug(id = "QE10", failsWith = "the jobs from before the group")
  void aGroupSkipsNoJobThoughARecoveryHasLostItsStart() {
    publish(1);
    cluster.runFor(seconds(2));
    SimNode survivor = cluster.node(3);
    survivor.crash();
    cluster.runFor(seconds(3));
    var earliest = Map.of(QueueSetting.SHARE_AUTO_OFFSET_RESET.key(), "earliest");
    cluster.submit(new Command.AlterQueueSettings(GROUP, earliest, List.of()));
    List<SimNode> lost = List.of(cluster.node(1), cluster.node(2));
    lost.forEach(SimNode::crash);
    lost.forEach(SimNode::wipe);
    survivor.start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recoverWithoutResuming(survivor, Scope.ALL);
    lost.forEach(SimNode::start);
    operator.awaitWhole();

    Client client = new Client(cluster.leaderOf("jobs"));
    assertThat(client.take()).as("the jobs from before the group").containsExactly("0#1");
  }

  @Test
  void jobsDoNotWaitBehindTheSameFetchsStalledAcknowledgment() {
    Client client = new Client(leadTwoPartitionsOfFiveNodes());
    client.fetched(fetch("m", client.epoch++, id(), 0, 1));
    publishTo(0, 1);
    assertThat(client.take()).containsExactly("0#1");
    publishTo(1, 1);
    cluster.node(4).disk().freeze();
    cluster.node(5).disk().freeze();

    SimKafka.send(
        client.node,
        client.channel,
        (short) 2,
        fetchAndAcknowledge("m", client.epoch++, id(), 0, 0, ACCEPT));
    cluster.runFor(millis(500));

    assertThat(jobsIn(new Client(client.node).fetched(fetch("m", 0, id(), 1))))
        .containsExactly("0#1");
  }

  @Test
  void nowAndThenJavaIsToldOfNoDeadNodeThoughAPartitionsMajorityMayBeThere() {
    leadTwoPartitionsOfFiveNodes();
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.runFor(seconds(20));
    Client client = new Client(cluster.node(2));
    client.ask(
        new ApiVersionsRequestData()
            .setClientSoftwareName("apache-kafka-java")
            .setClientSoftwareVersion("4.4.0"));
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("jobs")));

    List<Integer> listed = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      listed.add(((MetadataResponseData) client.ask(request).data()).brokers().size());
      cluster.runFor(millis(2_500));
    }

    assertThat(listed).containsExactly(5, 5, 3, 5);
  }

  @Test
  void aStreamThatIsMadeAgainIsAnotherQueue() {
    Client client = worker(cluster.leaderOf("jobs"));
    publish(1);
    client.take();
    Uuid oldId = id();
    cluster.submit(new Command.DeleteTopics(List.of(requireNonNull(Routing.idIn(oldId)))));
    cluster.forgetName("jobs");
    cluster.runFor(seconds(2));
    cluster.withStream("jobs");

    assertThat(client.ask(acknowledge("m", client.epoch++, oldId, 0, 0, ACCEPT)).errorCounts())
        .containsKey(Errors.UNKNOWN_TOPIC_ID);
    Client fresh = worker(cluster.leaderOf("jobs"));
    publish(1);
    assertThat(fresh.take()).singleElement().asString().endsWith("#1");
  }

  @Test
  void rightsAreNeededOnTheGroupAndTheStreamAndAreCheckedAfterAWait() {
    Client client = worker(cluster.leaderOf("jobs"));
    forbidden.add(GROUP);
    assertThat(client.errorOf(fetch("m", 1, id()))).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(client.errorOf(join("m", "jobs"))).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    forbidden.clear();

    cluster.after(millis(100), () -> forbidden.add("jobs"));
    cluster.after(millis(200), () -> cluster.publish("jobs", "secret"));
    assertThat(client.take()).isEmpty();
    assertThat(client.fetched(fetch("m", client.epoch++, id())).getFirst().errorCode())
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    assertThat(client.errorOf(join("m", "jobs"))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    forbidden.clear();
    assertThat(client.take()).containsExactly("0#1");
  }

  @Test
  void noFetchThatWaitsGetsAnythingOnceItsStreamHasAForbiddenName() {
    cluster =
        serve(
            Simulation.setup(3)
                .archive(bucket -> bucket.graceNanos = seconds(600))
                .start()
                .withStream("jobs"));
    forbidden.add("payroll");
    UUID id = requireNonNull(Routing.idIn(id()));
    Client worker = worker(cluster.leaderOf("jobs"));
    Client consumer = new Client(worker.node);
    var wanted =
        new FetchRequestData.FetchTopic()
            .setTopic("jobs")
            .setPartitions(
                List.of(new FetchRequestData.FetchPartition().setPartitionMaxBytes(1_000)));
    SimKafka.send(worker.node, worker.channel, (short) 2, fetch("m", 1, id()).setMaxWaitMs(30_000));
    SimKafka.send(
        worker.node,
        consumer.channel,
        (short) 11,
        new FetchRequestData().setTopics(List.of(wanted)).setMinBytes(1).setMaxWaitMs(30_000));
    cluster.runFor(seconds(1));

    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(millis(200));
    long hiddenAt = requireNonNull(cluster.metadata().topicEvenIfHidden(id)).hiddenAt();
    cluster.submit(new Command.RestoreHidden(id, hiddenAt, "payroll"));
    cluster.runFor(seconds(1));
    cluster.await("a message", cluster.publish("payroll", "salary")::isSaved);
    cluster.runFor(seconds(35));

    for (Client client : List.of(worker, consumer)) {
      ByteBuf answer = client.channel.readOutbound();
      String text = answer.toString(ISO_8859_1);
      answer.release();
      assertThat(text).doesNotContain("salary");
    }
  }

  @Test
  void aResetThatMayBeOlderThanAnotherIsRefusedUntilItIsRepeated() {
    publish(3);
    Client late = new Client(cluster.leaderOf("jobs"));
    cluster.runFor(seconds(5));
    assertThat(new Client(cluster.node(1)).errorOf(ShareRequests.reset("jobs", 2)))
        .isEqualTo(Errors.NONE);
    cluster.runFor(seconds(5));

    assertThat(late.errorOf(ShareRequests.reset("jobs", 0)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(late.errorOf(ShareRequests.reset("jobs", 1))).isEqualTo(Errors.NONE);
    assertThat(late.take()).containsExactly("1#1", "2#1");
  }

  /**
   * The queue is deleted behind its coordinator's back, as if a restore or a recovery had lacked
   * it.
   */
  @Test
  void aQueueThatIsLostAfterAResetOpensWhereTheResetSaid() {
    publish(3);
    SimNode leader = cluster.leaderOf("jobs");
    assertThat(new Client(leader).errorOf(ShareRequests.reset("jobs", 1))).isEqualTo(Errors.NONE);
    Queues queues = requireNonNull(hosts.get(leader));
    leader.loop().execute(() -> queues.delete(GROUP, partitionId(0), _ -> {}));
    cluster.runFor(seconds(1));

    assertThat(new Client(leader).take()).containsExactly("1#1", "2#1");
  }

  /** Like HTTP's workers, this one is no member, so the coordinator hears nothing of it. */
  @Test
  void aResetThatMayBeOlderThanAWorkersProgressIsRefusedUntilItIsRepeated() {
    Client client = worker(cluster.leaderOf("jobs"));
    publish(2);
    cluster.runFor(seconds(5));
    Client late = new Client(cluster.node(1));
    cluster.runFor(seconds(5));
    client.take();
    assertThat(client.finish(0, 1, ACCEPT)).isEqualTo(Errors.NONE);
    cluster.runFor(seconds(5));

    assertThat(late.errorOf(ShareRequests.reset("jobs", 0)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.take()).isEmpty();
    assertThat(late.errorOf(ShareRequests.reset("jobs", 1))).isEqualTo(Errors.NONE);
    assertThat(client.take()).containsExactly("1#1");
  }

  @Test
  @KnownBug(id = "K11", failsWith = "the jobs of the partition that was down")
  void aPartitionWhoseReplicasAreAllDownWhileItsGroupBeginsGivesNoOldJobs() {
    cluster = serve(Simulation.ofNodes(3).withStream("jobs", 1));
    grow(3);
    SimNode door = cluster.leaderOf("jobs");
    SimNode absent = cluster.leaderOf(partitionId(1));
    assertThat(absent).isNotEqualTo(door);
    Client client = new Client(door);
    publishTo(1, 2);
    cluster.runFor(seconds(200)); // The nodes' clocks differ.
    absent.crash();
    cluster.runFor(seconds(3));
    client.fetched(fetch("m", client.epoch++, id(), 0));
    publish(1);
    assertThat(client.take()).containsExactly("0#1");

    cluster.runFor(seconds(200));
    absent.start();
    publishTo(1, 1);
    assertThat(jobsIn(new Client(absent).fetched(fetch("m", 0, id(), 1).setMaxWaitMs(5_000))))
        .contains("2#1")
        .as("the jobs of the partition that was down")
        .hasSize(1);
  }

  @Test
  void aGroupThatBeginsDuringAnElectionGetsNoOldJobs() {
    grow(3);
    SimNode door = cluster.leaderOf("jobs");
    SimNode absent = cluster.leaderOf(partitionId(1));
    assertThat(absent).isNotEqualTo(door);
    publishTo(1, 2);
    Client client = new Client(door);
    absent.crash();
    assertThat(client.take()).isEmpty();
    publishDated(1, 1_000);

    Client other = new Client(cluster.leaderOf(partitionId(1)));
    assertThat(jobsIn(other.fetched(fetch("m", 0, id(), 1)))).containsExactly("2#1");
  }

  @Test
  void aPartitionThatOpensLateBeginsWhereItEndedThenWhateverItsTimestamps() {
    cluster = serve(Simulation.ofNodes(1).withStream("jobs", 1));
    grow(2);
    publish(2);
    Client client = new Client(cluster.node(1));
    for (int i = 0; i < 100; i++) {
      assertThat(client.errorOf(ShareRequests.reset("jobs", 0).setGroupId("crowd" + i)))
          .isEqualTo(Errors.NONE);
    }
    client.fetched(fetch("m", client.epoch++, id(), 1)); // Partition 0 has no room for the queue.
    cluster.runFor(seconds(60));
    publishDated(0, 1_000);
    assertThat(client.errorOf(new DeleteGroupsRequestData().setGroupsNames(List.of("crowd0"))))
        .isEqualTo(Errors.NONE);

    assertThat(new Client(cluster.node(1)).take()).containsExactly("2#1");
  }

  @Test
  void aPartitionThatWasDownWhenItsGroupBeganSkipsNothingThoughLeadersChange() {
    cluster = serve(Simulation.ofNodes(3).withStream("jobs", 1));
    grow(3);
    SimNode door = cluster.leaderOf("jobs");
    SimNode absent = cluster.leaderOf(partitionId(1));
    absent.crash();
    cluster.runFor(seconds(3));
    worker(door);
    cluster.runFor(seconds(60));
    absent.start();
    cluster.runFor(seconds(5));
    publishDated(1, 1_000);
    absent.crash();
    absent.start();
    cluster.runFor(seconds(5));

    assertThat(jobsIn(new Client(absent).fetched(fetch("m", 0, id(), 1).setMaxWaitMs(5_000))))
        .containsExactly("0#1");
  }

  /** Neither the group nor a new one at its place would get them. */
  @Test
  void aDeletionThatFailsHalfWayBringsNoAcceptedJobBack() {
    cluster = serve(Simulation.ofNodes(3).withStream("jobs", 1));
    grow(2);
    SimNode door = cluster.leaderOf("jobs");
    SimNode stuck = cluster.leaderOf(partitionId(1));
    Client client = worker(door);
    cluster.runFor(seconds(5));
    publish(2);
    assertThat(client.take()).hasSize(2);
    assertThat(client.finish(0, 1, ACCEPT)).isEqualTo(Errors.NONE);
    cluster.runFor(seconds(5));
    var log = requireNonNull(stuck.log(partitionId(1)));
    long trialIndex = log.commitIndex() + 1;
    cluster.when(() -> log.commitIndex() >= trialIndex, stuck.disk()::freeze);

    assertThat(
            new Client(door).errorOf(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP))))
        .isEqualTo(Errors.REQUEST_TIMED_OUT);
    stuck.disk().thaw();
    cluster.runFor(seconds(5));

    assertThat(client.take()).isEmpty();
    publish(1);
    assertThat(client.take()).containsExactly("2#1");
  }

  /** The leader of the first partition opens an added one within a second. */
  @ParameterizedTest
  @ValueSource(
      ints = {
        0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1000, 1100, 1200, 1300, 1400, 1500, 1600
      })
  void anAddedPartitionsLateOpeningLeavesNoQueueOfADeletedGroup(int stallAtMillis) {
    SimNode added = deleteTheGroupDuringAnOpening(stallAtMillis);
    cluster.network().heal();
    cluster.runFor(seconds(15));

    assertThat(hasQueueInAddedPartition(added)).isFalse();
  }

  @Test
  @KnownBug(id = "QE14", failsWith = "the deleted group has a queue")
  void thatOpeningLeavesNoQueueThoughItsPartitionElectsALeaderBeforeTheUndoing() {
    SimNode added = awaitAnOpeningAfterTheDeletion();
    cluster.leaderOf("jobs").host().stallDataTo(added.host());
    cluster.runFor(millis(50));
    added.restart();
    cluster.network().heal();
    cluster.runFor(seconds(60));

    assertThat(hasQueueInAddedPartition(cluster.leaderOf(partitionId(1))))
        .as("the deleted group has a queue")
        .isFalse();
  }

  /** Tries moments for the stall until one catches the opening on its way. */
  private SimNode awaitAnOpeningAfterTheDeletion() {
    for (int stallAtMillis = 0; stallAtMillis <= 1_600; stallAtMillis += 100) {
      SimNode added = deleteTheGroupDuringAnOpening(stallAtMillis);
      cluster.network().heal();
      if (cluster.runUntil(() -> hasQueueInAddedPartition(added), seconds(1))) {
        return added;
      }
    }
    throw new AssertionError("no opening was late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1200, 1400, 1600})
  void aLateUndoingOfThatOpeningSparesTheQueueOfANewGroup(int stallAtMillis) {
    SimNode added = deleteTheGroupDuringAnOpening(stallAtMillis);
    SimNode keeper = cluster.leaderOf("jobs");
    cluster.network().heal();
    cluster.runUntil(() -> hasQueueInAddedPartition(added), seconds(1));
    keeper.host().stallDataTo(added.host());
    cluster.runFor(millis(50));
    var client = new Client(added);
    assertThat(client.fetched(fetch("m", 0, id(), 1).setMaxWaitMs(0))).isNotNull();
    publishTo(1, 1);
    assertThat(jobsIn(client.fetched(fetch("m", 1, id(), 1)))).containsExactly("0#1");
    var accept = acknowledge("m", 2, id(), 0, 0, ACCEPT);
    accept.topics().iterator().next().partitions().iterator().next().setPartitionIndex(1);
    assertThat(client.errorOf(accept)).isEqualTo(Errors.NONE);
    publishTo(1, 1);
    cluster.network().heal();
    cluster.runFor(seconds(15));

    assertThat(jobsIn(client.fetched(fetch("m", 3, id(), 1)))).containsExactly("1#1");
  }

  private boolean hasQueueInAddedPartition(SimNode node) {
    var replica = ((ReplicaHost) node.core().partitions()).replica(partitionId(1));
    return !requireNonNull(replica).state().queues().copyWindows(0).isEmpty();
  }

  /** Returns the added partition's leader, to which the first one's link is still stalled. */
  private SimNode deleteTheGroupDuringAnOpening(int stallAtMillis) {
    cluster = serve(Simulation.ofNodes(3).withStream("jobs", 1));
    SimNode keeper = cluster.leaderOf("jobs");
    worker(keeper);
    cluster.runFor(seconds(5));
    keeper.host().setLagNanos(millis(60));
    cluster.submit(new Command.AddPartitions(requireNonNull(Routing.idIn(id())), 2));
    cluster.runFor(millis(stallAtMillis));
    SimNode added = cluster.leaderOf(partitionId(1));
    SimNode door =
        cluster.nodes().stream()
            .filter(node -> !node.equals(keeper) && !node.equals(added))
            .findFirst()
            .orElseThrow();
    keeper.host().stallDataTo(added.host());
    cluster.runFor(millis(130));
    keeper.host().setLagNanos(0);

    assertThat(
            new Client(door).errorOf(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP))))
        .isEqualTo(Errors.NONE);
    return added;
  }

  @Test
  void aWorkerIsToldThatItsJobsCannotBeRead() {
    var brief =
        TopicSettings.DEFAULT.with(List.of(SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, 100)));
    cluster =
        serve(
            Simulation.setup(3)
                .archive(true)
                .start()
                .withTopics(List.of(new Command.NewTopic("jobs", 1, 3, brief))));
    worker(cluster.leaderOf("jobs"));
    publish(1);
    cluster.runFor(seconds(20));
    cluster.bucket().failures = 1;
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady().runFor(seconds(10));

    var answer =
        new Client(cluster.leaderOf("jobs")).fetched(fetch("m", 0, id(), 0).setMaxWaitMs(5_000));

    assertThat(answer)
        .singleElement()
        .satisfies(each -> assertThat(each.errorMessage()).contains("cannot be read now"));
  }

  @Test
  void aDebtOfBytesReadHoldsBackJobsAndNoAcknowledgment() {
    Client client = worker(cluster.leaderOf("jobs"));
    cluster.submit(
        new Command.AlterQuotas(
            Quota.DEFAULT_USER, Map.of(Quota.CONSUMER_BYTE_RATE, 1000.0), List.of()));
    cluster.await("a message", cluster.publish("jobs", "x".repeat(20_000))::isSaved);
    cluster.runFor(seconds(1));

    assertThat(client.take()).containsExactly("0#1");
    long takenNanos = cluster.nanos();
    publish(1);

    AbstractResponse accepted = client.ask(acknowledge("m", client.epoch++, id(), 0, 0, ACCEPT));
    assertThat(accepted.errorCounts()).containsOnlyKeys(Errors.NONE);
    assertThat(accepted.throttleTimeMs()).isZero();
    assertThat(cluster.nanos() - takenNanos).isLessThan(seconds(1));

    Client other = new Client(client.node);
    while (cluster.nanos() - takenNanos < seconds(18)) {
      assertThat(client.take()).isEmpty();
      assertThat(other.take()).isEmpty();
    }
    cluster.runFor(seconds(2));
    assertThat(client.take()).containsExactly("1#1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void underRandomReadQuotasEachJobComesJustOnce(long seed) {
    var dice = new Dice(new SplittableRandom(seed));
    var shortLock = Map.of(QueueSetting.SHARE_RECORD_LOCK_DURATION_MS.key(), "1000");
    cluster.submit(new Command.AlterQueueSettings(GROUP, shortLock, List.of()));
    List<Client> workers =
        Stream.generate(() -> worker(cluster.leaderOf("jobs"))).limit(3).toList();
    var published = new ArrayList<String>();
    var taken = new ArrayList<String>();

    for (int step = 0; step < 2_000 && taken.size() < 40; step++) {
      if (step % 20 == 0) {
        var rate = Map.of(Quota.CONSUMER_BYTE_RATE, (double) dice.between(2_000, 20_000));
        cluster.submit(new Command.AlterQuotas(Quota.DEFAULT_USER, rate, List.of()));
      }
      for (int i = dice.below(4); i > 0 && published.size() < 40; i--) {
        cluster.await(
            "a job", cluster.publish("jobs", "x".repeat(dice.between(1, 12_000)))::isSaved);
        published.add(published.size() + "#1");
      }
      Client worker = dice.pick(workers);
      for (var part : worker.fetched(fetch("m", worker.epoch++, id()))) {
        taken.addAll(jobsIn(List.of(part)));
        for (var range : part.acquiredRecords()) {
          assertThat(worker.finish(range.firstOffset(), range.lastOffset(), ACCEPT))
              .isEqualTo(Errors.NONE);
        }
      }
    }

    assertThat(taken).hasSize(40).containsExactlyInAnyOrderElementsOf(published);
  }

  private Simulation serve(Simulation nodes) {
    nodes.onEachProcess(
        node -> {
          KafkaListener listener = SimKafka.listenerOn(node);
          hosts.put(
              node,
              SimKafka.serveGroups(
                  listener, node, node.loop(), SimGroups.on(node, MemoryAccount.unlimited())));
          listener.authorizeWith(this);
          listeners.put(node, listener);
        });
    return nodes;
  }

  private SimNode handOffFrom(SimNode old) {
    old.disk().freeze();
    cluster.runFor(seconds(8));
    assertThat(cluster.leaderOf("jobs")).isNotEqualTo(old);
    return cluster.leaderOf("jobs");
  }

  private Uuid id() {
    return Routing.idOf(requireNonNull(cluster.metadata().topic("jobs")));
  }

  private long partitionId(int number) {
    return requireNonNull(cluster.metadata().topic("jobs")).partitionId(number);
  }

  private void grow(int total) {
    cluster.submit(new Command.AddPartitions(requireNonNull(Routing.idIn(id())), total));
    cluster.runFor(seconds(1));
  }

  private void publish(int count) {
    publishTo(0, count);
  }

  private void publishTo(int partition, int count) {
    var producer = cluster.producer(partitionId(partition));
    for (int i = 0; i < count; i++) {
      producer.send("job");
      cluster.await("a message", () -> producer.unsaved() == 0);
    }
  }

  private void publishDated(int partition, long timeMillis) {
    var publish = new Publish(cluster, partitionId(partition), null, 1);
    publish.timeMillis = timeMillis;
    publish.send(cluster.leaderOf(partitionId(partition)), List.of(new byte[3]));
    cluster.await("a message", publish::isSaved);
  }

  /** One whose session is open, and whose group's queue begins here. */
  private Client worker(SimNode node) {
    var client = new Client(node);
    assertThat(client.take()).isEmpty();
    return client;
  }

  private static List<Integer> partitionsIn(ShareGroupHeartbeatResponseData response) {
    assertThat(response.errorCode()).isZero();
    return response.assignment().topicPartitions().stream()
        .flatMap(topic -> topic.partitions().stream())
        .toList();
  }

  /** Each as OFFSET#DELIVERY. */
  private static List<String> jobsIn(List<PartitionData> partitions) {
    return partitions.stream()
        .flatMap(partition -> partition.acquiredRecords().stream())
        .flatMap(
            range ->
                LongStream.rangeClosed(range.firstOffset(), range.lastOffset())
                    .mapToObj(offset -> offset + "#" + range.deliveryCount()))
        .toList();
  }

  /** A connection of the member "m". */
  private final class Client {
    final SimNode node;
    final EmbeddedChannel channel = new EmbeddedChannel();
    int epoch;
    int version = Short.MAX_VALUE;

    Client(SimNode node) {
      this.node = node;
      node.loop().execute(() -> requireNonNull(listeners.get(node)).serve(channel));
      SimKafka.ask(node, channel, (short) 3, new FindCoordinatorRequestData().setKey(GROUP));
    }

    AbstractResponse ask(ApiMessage request) {
      return SimKafka.ask(
          node, channel, (short) Math.min(version, request.highestSupportedVersion()), request);
    }

    Errors errorOf(ApiMessage request) {
      return ask(request).errorCounts().keySet().stream()
          .filter(error -> error != Errors.NONE)
          .findAny()
          .orElse(Errors.NONE);
    }

    ShareGroupHeartbeatResponseData heartbeat(ShareGroupHeartbeatRequestData request) {
      return (ShareGroupHeartbeatResponseData) ask(request).data();
    }

    List<PartitionData> fetched(ShareFetchRequestData request) {
      var response = (ShareFetchResponseData) ask(request).data();
      assertThat(response.errorCode()).isZero();
      return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
    }

    List<String> take() {
      return jobsIn(fetched(epoch == 0 ? fetch("m", epoch++, id(), 0) : fetch("m", epoch++, id())));
    }

    Errors finish(long first, long last, Byte... types) {
      return errorOf(acknowledge("m", epoch++, id(), first, last, types));
    }

    void hangUp() {
      node.loop().execute(channel::finishAndReleaseAll);
      cluster.runFor(millis(100));
    }
  }
}
