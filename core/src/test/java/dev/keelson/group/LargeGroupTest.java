package dev.keelson.group;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.GroupRoom;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that take several {@link Pieces}. */
@Tag("long")
class LargeGroupTest {
  private static final int PARTITIONS = Pieces.ITEMS + 100;
  private static final List<String> TOPICS = List.of("east", "west");

  private final GroupCluster rig = new GroupCluster();

  @Test
  void largeCommitIsFetchedWholeAfterCompactionsAndAPowerCut() {
    createTopics();
    for (long base = 1; base <= 30; base++) {
      assertThat(commit(base * 1_000_000, Requester.NONE))
          .hasSize(2 * PARTITIONS)
          .containsOnly(Errors.NONE);
    }
    assertThat(requireNonNull(rig.coordinator().leadership(rig.partitionId)).startOffset())
        .isPositive();

    cutAllPower();

    List<Long> expected =
        LongStream.range(0, 2 * PARTITIONS).map(n -> 30_000_000 + n * n).boxed().toList();
    assertThat(fetch(null)).isEqualTo(expected);
    assertThat(fetch(List.of("east", "west", "east"))).isEqualTo(expected);
  }

  @Test
  void commitThatIsCutShortSaysExactlyWhichOffsetsAreSaved() {
    createTopics();
    Groups coordinator = rig.groupsOn(rig.coordinator());
    long nowNanos = rig.otherNodes().getFirst().loop().nanos();
    var leavesEarly =
        new Requester(7, 0, nowNanos, () -> coordinator.stateBytes() == 0, () -> true);

    List<Errors> errors = commit(0, leavesEarly);

    assertThat(errors.subList(0, Pieces.ITEMS)).containsOnly(Errors.NONE);
    assertThat(errors.subList(Pieces.ITEMS, 2 * PARTITIONS)).containsOnly(Errors.NOT_COORDINATOR);
    assertThat(fetch(null)).hasSize(Pieces.ITEMS);
  }

  @Test
  void deletedGroupStaysGoneAfterAPowerCut() {
    createTopics();
    commit(0, Requester.NONE);
    var delete = new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP));
    var deleted =
        rig.await(rig.call(rig.coordinator(), delete, 2, _ -> new DeleteGroupsResponseData()));
    assertThat(deleted.results()).hasSize(1);

    cutAllPower();

    assertThat(fetch(null)).isEmpty();
    assertThat(rig.groupsOn(rig.coordinator()).stateBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {Pieces.ITEMS, 2 * Pieces.ITEMS + 1})
  void longListHasEachGroupOnce(int count) {
    SimNode via = rig.otherNodes().getFirst();
    Groups groups = rig.groupsOn(via);
    List<String> names =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "g" + n)
            .filter(name -> groups.partitionOf(name) == rig.partitionId)
            .limit(count)
            .sorted()
            .toList();
    var committed = new ArrayList<ApiMessage>();
    for (String name : names) {
      var topic =
          new OffsetCommitRequestTopic()
              .setName(GroupCluster.TOPIC)
              .setPartitions(List.of(new OffsetCommitRequestPartition()));
      var commit = new OffsetCommitRequestData().setGroupId(name).setTopics(List.of(topic));
      GroupReply<ApiMessage> reply =
          GroupReply.to(committed::add, error -> fail("refused with " + error));
      via.loop().execute(() -> groups.call(name, new Caller("", ""), commit, (short) 8, reply));
    }
    rig.cluster.await("the commits", () -> committed.size() == count);

    var listed = new CompletableFuture<ListGroupsResponseData>();
    via.loop()
        .execute(
            () ->
                groups.list(
                    rig.partitionId,
                    (short) 5,
                    GroupReply.to(listed::complete, error -> fail("refused with " + error))));

    assertThat(rig.await(listed).groups().stream().map(ListedGroup::groupId).toList())
        .isEqualTo(names);
  }

  @Test
  void roomGrowsWhenAPartitionMovesToNodesOfItsOwn() {
    var cluster = Simulation.setup(6).start();
    var settings = new TopicSettings(-1, -1, Partitions.MAX_BATCH_BYTES, true);
    cluster.withTopics(
        List.of(
            new NewTopic(Topic.GROUPS, 8, 3, settings, Collections.nCopies(8, List.of(1, 2, 3)))));
    long partitionId = requireNonNull(cluster.metadata().topic(Topic.GROUPS)).partitionId(0);
    LongSupplier room =
        () -> GroupRoom.of(partitionId, cluster.metadata(), 800 << 20).partitionBytes();
    assertThat(room.getAsLong()).isEqualTo(100 << 20);

    cluster.submit(
        cluster.node(1),
        new Command.Reassign(List.of(new Command.Reassignment(partitionId, List.of(4, 5, 6)))));

    cluster.await("more room", () -> room.getAsLong() == 400 << 20);
  }

  @Test
  void nodeWithFarTooLittleMemorySaysThatGroupsWaitAndLosesNoOffset() {

    createTopics();
    commit(0, Requester.NONE);
    for (int n = 0; n < 20; n++) {
      rig.await(rig.consumer().commit(n % GroupCluster.PARTITIONS, n, "x".repeat(4000)));
    }
    rig.stateBytes = 1000;
    cutAllPower();
    rig.cluster.await(
        "the wait",
        () -> rig.cluster.nodes().stream().anyMatch(node -> rig.groupsOn(node).waitsForMemory()));

    rig.stateBytes = GroupCluster.STATE_BYTES;
    cutAllPower();

    assertThat(fetch(null)).hasSize(2 * PARTITIONS + GroupCluster.PARTITIONS);
  }

  @Test
  void tenNodesGetTenPartitions() {
    var ten = new GroupCluster(Simulation.ofNodes(10));

    assertThat(ten.groupsOn(ten.coordinator()).partitionIds()).hasSize(10);
  }

  private void createTopics() {
    rig.cluster.withTopics(
        TOPICS.stream()
            .map(name -> new NewTopic(name, PARTITIONS, 1, TopicSettings.DEFAULT))
            .toList());
  }

  private void cutAllPower() {
    rig.cluster.nodes().forEach(SimNode::cutPower);
    rig.cluster.nodes().forEach(SimNode::start);
    rig.findCoordinator();
  }

  /** The nth partition gets the offset {@code base} + n². */
  private List<Errors> commit(long base, Requester requester) {
    var request = new OffsetCommitRequestData().setGroupId(GroupCluster.GROUP);
    long n = 0;
    for (String name : TOPICS) {
      var topic = new OffsetCommitRequestTopic().setName(name);
      for (int partition = 0; partition < PARTITIONS; partition++, n++) {
        topic
            .partitions()
            .add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(partition)
                    .setCommittedOffset(base + n * n));
      }
      request.topics().add(topic);
    }
    var answer =
        rig.call(
            rig.otherNodes().getFirst(),
            "",
            requester,
            request,
            8,
            error -> OffsetCommitRequest.getErrorResponse(request, error));
    return rig.await(answer).topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }

  private List<Long> fetch(@Nullable List<String> topics) {
    List<Integer> all = IntStream.range(0, PARTITIONS).boxed().toList();
    var request = new OffsetFetchRequestData().setGroupId(GroupCluster.GROUP);
    request.setTopics(
        topics == null
            ? null
            : topics.stream()
                .map(name -> new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(all))
                .toList());
    OffsetFetchResponseData answer =
        rig.await(
            rig.call(
                rig.otherNodes().getFirst(), request, 7, error -> fail("refused with " + error)));
    assertThat(answer.topics()).map(OffsetFetchResponseTopic::name).doesNotHaveDuplicates();
    return answer.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(OffsetFetchResponsePartition::committedOffset)
        .toList();
  }
}
