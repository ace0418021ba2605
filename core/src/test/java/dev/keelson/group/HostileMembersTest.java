package dev.keelson.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.coordinator.StateClock;
import dev.keelson.group.packed.PartitionSet;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.ConsumerState;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.Subscription;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.record.ChangeLog;
import dev.keelson.sim.SimNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Members whose subscriptions, which are opaque bytes to the listener, are meant to do harm. */
@Tag("long")
class HostileMembersTest {
  private static final String TOO_LONG = "\ufffd".repeat(11_000);

  private final GroupCluster rig = new GroupCluster();

  @Test
  void namesThatAreNotUtf8DoNotKeepTheGroupFromBeingDescribed() {
    new ScriptedMember(rig, "first").join();
    byte[] name = new byte[11_000];
    Arrays.fill(name, (byte) 0xff);
    var bytes = ByteBuffer.allocate(30_000).putShort((short) 3);
    bytes
        .putInt(2)
        .putShort((short) name.length)
        .put(name)
        .putShort((short) 5)
        .put("scans".getBytes(UTF_8));
    bytes.putInt(-1).putInt(0).putInt(-1).putShort((short) name.length).put(name);

    assertThat(join(bytes.array()).errorCode()).isZero();

    assertThat(rig.describe().members()).hasSize(2);
    assertThat(describeInFull().members())
        .hasSize(2)
        .allMatch(member -> member.subscribedTopicNames().equals(List.of("scans")));
  }

  @Test
  void clusterThatHasSavedAMemberWithOverlongNamesStartsAndDescribesIt() {
    saveAndRestart(new Subscription(List.of(TOO_LONG, "scans"), "", "", TOO_LONG));

    assertThat(rig.describe().members()).hasSize(1);
    assertThat(describeInFull().members().getFirst().subscribedTopicNames())
        .containsExactly("scans");
  }

  @Test
  void answerThatCannotBeEncodedFailsOnlyItsRequest() {
    saveAndRestart(new Subscription(List.of("scans"), TOO_LONG, "", ""));

    assertThat(describeInFull().errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(rig.cluster.nodes()).allMatch(SimNode::isRunning);
    assertThat(rig.describe().members()).hasSize(1);
  }

  @Test
  void shortRequestsCannotHaveALongSubscriptionParsedAgainAndAgain() {
    var bytes = ByteBuffer.allocate(1_000_000).putShort((short) 0).putInt(333_000);
    IntStream.range(0, 333_000).forEach(_ -> bytes.putShort((short) 1).put((byte) 't'));
    JoinGroupResponseData joined = join(bytes.putInt(-1).array());
    var leader = rig.consumer();
    leader.memberId = joined.memberId();
    leader.generation = joined.generationId();
    assertThat(rig.await(leader.sync())).isEqualTo(Errors.NONE);
    var mallory = new ScriptedMember(rig, "mallory");
    mallory.user = "mallory";
    var delete = new OffsetDeleteRequestData().setGroupId(GroupCluster.GROUP);

    List<Errors> joins = Stream.generate(mallory::join).limit(20).toList();
    var deletion =
        rig.call(
            rig.coordinator(),
            "mallory",
            delete,
            0,
            error -> new OffsetDeleteResponseData().setErrorCode(error.code()));

    assertThat(joins)
        .filteredOn(error -> error != Errors.COORDINATOR_LOAD_IN_PROGRESS)
        .hasSizeBetween(1, 2);
    assertThat(rig.await(deletion).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(rig.describe().members()).as("for another user").hasSize(1);
    rig.cluster.runFor(Nanos.seconds(1));
    assertThat(mallory.join()).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
  }

  @Test
  void userWhoFillsTheRoomLeavesSomeForOthersHoweverOftenTheCoordinatorChanges() {
    List<String> groups =
        IntStream.range(0, 8_000)
            .mapToObj(i -> "own-" + i)
            .filter(name -> rig.groupsOn(rig.coordinator()).partitionOf(name) == rig.partitionId)
            .toList();
    int next = 0;
    for (int metadataChars : new int[] {4_096, 256, 0}) {
      while (commit("greedy", groups.get(next), metadataChars) == Errors.NONE) {
        next++;
      }
    }
    restartAll();
    rig.describe();

    assertThat(commit("greedy", groups.get(++next), 4_096))
        .isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(commit("dispatch", GroupCluster.GROUP, 4_096)).isEqualTo(Errors.NONE);
    assertThat(rig.groupsOn(rig.coordinator()).fullness()).isBetween(0.75, 0.85);
  }

  private Errors commit(String user, String group, int metadataChars) {
    var position =
        new OffsetCommitRequestData.OffsetCommitRequestPartition()
            .setCommittedMetadata("m".repeat(metadataChars));
    var request = new OffsetCommitRequestData().setGroupId(group).setGenerationIdOrMemberEpoch(-1);
    request
        .topics()
        .add(
            new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName("scans")
                .setPartitions(List.of(position)));
    var answer = new CompletableFuture<OffsetCommitResponseData>();
    GroupReply<OffsetCommitResponseData> reply =
        GroupReply.to(
            answer::complete,
            error -> {
              throw new AssertionError(error);
            });
    SimNode via = rig.coordinator();
    via.loop()
        .execute(
            () ->
                rig.groupsOn(via).call(group, new Caller("", "", user), request, (short) 7, reply));
    return Errors.forCode(
        rig.await(answer).topics().getFirst().partitions().getFirst().errorCode());
  }

  private static JoinGroupRequestData joining(byte[] subscription) {
    var request =
        new JoinGroupRequestData().setGroupId(GroupCluster.GROUP).setProtocolType("consumer");
    request.setSessionTimeoutMs(600_000).setRebalanceTimeoutMs(30_000);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(subscription));
    return request;
  }

  private JoinGroupResponseData join(byte[] subscription) {
    return rig.await(
        rig.call(
            rig.coordinator(),
            joining(subscription),
            2,
            error -> new JoinGroupResponseData().setErrorCode(error.code())));
  }

  private DescribedGroup describeInFull() {
    var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GroupCluster.GROUP));
    var answer =
        rig.call(
            rig.coordinator(),
            request,
            1,
            error ->
                new ConsumerGroupDescribeResponseData()
                    .setGroups(List.of(new DescribedGroup().setErrorCode(error.code()))));
    return rig.await(answer).groups().getFirst();
  }

  /** Writes a member behind the coordinator's back, as an earlier release would have saved it. */
  private void saveAndRestart(Subscription subscription) {
    var state =
        new ConsumerState(subscription, 1, 1, false, PartitionSet.EMPTY, PartitionSet.EMPTY);
    var member =
        new Membership(
            "old",
            null,
            new Caller("", ""),
            600_000,
            30_000,
            List.of(),
            ClassicGroup.NO_BYTES,
            state);
    SimNode node = rig.coordinator();
    var saved = new CompletableFuture<Boolean>();
    node.loop()
        .execute(
            () -> {
              var log =
                  new GroupStateLog(
                      node.loop(),
                      new StateClock(new ServiceClock(node.loop(), 0)),
                      new ChangeLog(
                          node.loop(), requireNonNull(node.leadership(rig.partitionId)), 1),
                      1 << 20);
              log.put(GroupRecordKey.membership(GroupCluster.GROUP, member.slot()), member);
              log.put(
                  GroupRecordKey.summary(GroupCluster.GROUP),
                  Summary.ofConsumers(Phase.STABLE, 1, "uniform", 0));
              log.whenSaved(() -> saved.complete(true));
            });
    rig.await(saved);
    restartAll();
  }

  private void restartAll() {
    rig.cluster.nodes().forEach(SimNode::restart);
    rig.cluster.awaitReady().runFor(Nanos.seconds(5));
  }

  @Test
  void shortHeartbeatsCannotHaveALongSubscriptionSavedAgainAndAgain() {
    var mallory = new ScriptedMember(rig, "mallory");
    List<String> topics = IntStream.range(0, 4_000).mapToObj(i -> "t".repeat(240) + i).toList();
    assertThat(mallory.send(mallory.joining().setSubscribedTopicNames(topics)))
        .isEqualTo(Errors.NONE);
    long startNanos = rig.cluster.nanos();

    int saves = 0;
    for (int millis = 40_000; rig.cluster.nanos() - startNanos < Nanos.seconds(1); millis++) {
      saves += mallory.send(mallory.plain().setRebalanceTimeoutMs(millis)) == Errors.NONE ? 1 : 0;
    }

    assertThat(saves).as("of a megabyte each").isBetween(10, 30);
  }

  @Test
  void descriptionsOfALargeGroupAreSpacedOut() {
    var mallory = new ScriptedMember(rig, "mallory");
    List<String> topics = IntStream.range(0, 10_000).mapToObj(i -> "t" + i).toList();
    mallory.send(mallory.joining().setSubscribedTopicNames(topics));
    long startNanos = rig.cluster.nanos();

    IntStream.range(0, 40).forEach(_ -> assertThat(rig.describe().members()).hasSize(1));

    assertThat(rig.cluster.nanos() - startNanos).isBetween(Nanos.millis(500), Nanos.seconds(2));
  }

  @Test
  void copiesOfALongAssignmentAreSpacedOut() {
    assertThat(longAnswersInASecond(syncOfALongAssignment(), 3)).isBetween(10L, 30L);
  }

  @Test
  void syncThatFindsNoRoomGetsAnErrorThatConsumersSurvive() {
    SyncGroupRequestData sync = syncOfALongAssignment();
    Function<Errors, SyncGroupResponseData> failure =
        error -> new SyncGroupResponseData().setErrorCode(error.code());

    var answers =
        Stream.generate(() -> rig.call(rig.coordinator(), sync, 3, failure)).limit(100).toList();

    assertThat(answers.stream().map(answer -> Errors.forCode(rig.await(answer).errorCode())))
        .containsOnly(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
  }

  private SyncGroupRequestData syncOfALongAssignment() {
    JoinGroupResponseData joined = join(new byte[1]);
    var sync = new SyncGroupRequestData().setGroupId(GroupCluster.GROUP);
    sync.setMemberId(joined.memberId()).setGenerationId(joined.generationId());
    var share = new SyncGroupRequestAssignment().setMemberId(joined.memberId());
    ask(sync.duplicate().setAssignments(List.of(share.setAssignment(new byte[1_000_000]))), 3);
    return sync;
  }

  @Test
  void copiesOfAllSubscriptionsForALeaderThatReturnsAreSpacedOut() {
    var leader = joining(new byte[1]).setGroupInstanceId("leader");
    var joined = rig.call(rig.coordinator(), leader, 5, _ -> new JoinGroupResponseData());
    ask(joining(new byte[1_000_000]), 2);
    var sync = new SyncGroupRequestData().setGroupId(GroupCluster.GROUP);
    ask(
        sync.setMemberId(joined.join().memberId()).setGenerationId(joined.join().generationId()),
        3);

    assertThat(longAnswersInASecond(leader, 9)).isBetween(10L, 30L);
  }

  @Test
  void copiesOfTheOffsetsThatARequestNamesAreSpacedOut() {
    rig.cluster.withTopics(List.of(new NewTopic("wide", 60, 1, TopicSettings.DEFAULT)));
    List<Integer> numbers = IntStream.range(0, 60).boxed().toList();
    var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName("wide");
    for (int number : numbers) {
      var position = new OffsetCommitRequestData.OffsetCommitRequestPartition();
      topic
          .partitions()
          .add(position.setPartitionIndex(number).setCommittedMetadata("m".repeat(4_096)));
    }
    var commit = new OffsetCommitRequestData().setGroupId(GroupCluster.GROUP);
    ask(commit.setTopics(List.of(topic)), 7);
    var wanted = new OffsetFetchRequestTopic().setName("wide").setPartitionIndexes(numbers);
    var fetch = new OffsetFetchRequestData().setGroupId(GroupCluster.GROUP);

    assertThat(longAnswersInASecond(fetch.setTopics(List.of(wanted)), 7)).isBetween(20L, 60L);
  }

  private long longAnswersInASecond(ApiMessage request, int version) {
    long endNanos = rig.cluster.nanos() + Nanos.seconds(1);
    long answers = 0;
    while (rig.cluster.nanos() < endNanos) {
      int bytes = ask(request, version).size(new ObjectSerializationCache(), (short) version);
      answers += bytes > 200_000 ? 1 : 0;
    }
    return answers;
  }

  /** A refusal gives an empty response. */
  private ApiMessage ask(ApiMessage request, int version) {
    return rig.await(
        rig.call(
            rig.coordinator(),
            request,
            version,
            _ -> ApiMessageType.fromApiKey(request.apiKey()).newResponse()));
  }
}
