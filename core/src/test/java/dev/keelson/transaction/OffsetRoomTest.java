package dev.keelson.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.Caller;
import dev.keelson.partition.Transaction;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.transactions.TransactionNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;
import org.junit.jupiter.api.Test;

/** The room that a group's offsets take until their transaction ends. */
class OffsetRoomTest {
  private static final String GROUP = "billing";

  private final Simulation cluster = Simulation.ofNodes(3);
  private final TransactionNodes nodes = new TransactionNodes(cluster, 1 << 20, 256 << 10);
  private final SimNode via =
      cluster
          .withTopics(List.of(new Command.NewTopic("wide", 200, 1, TopicSettings.DEFAULT)))
          .node(1);

  @Test
  void aKnownOffsetCommitsInATransactionWhileTheRoomIsFull() {
    commitPlainly(GROUP, 2);
    long refused =
        IntStream.range(0, 2_000)
            .filter(i -> commitPlainly("other" + i, 1).contains(Errors.INVALID_COMMIT_OFFSET_SIZE))
            .count();
    assertThat(refused).isGreaterThan(500);

    assertThat(commitInTransaction(7, 2)).containsOnly(Errors.NONE);
    assertThat(commitInTransaction(7, 3))
        .as("a new one")
        .contains(Errors.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(IntStream.range(8, 100).mapToObj(producer -> commitInTransaction(producer, 2)))
        .as("the reserve has an end")
        .anyMatch(errors -> errors.contains(Errors.INVALID_COMMIT_OFFSET_SIZE));
  }

  @Test
  void asManyOffsetsCommitInATransactionAsOutsideOne() {
    assertThat(commitPlainly(GROUP, 200)).containsOnly(Errors.NONE);

    assertThat(commitInTransaction(7, 200)).as("in a transaction").containsOnly(Errors.NONE);
  }

  private Set<Errors> commitPlainly(String group, int partitions) {
    var request = TransactionRequests.asPlain(offsets(group, partitions));
    return new OffsetCommitResponse((OffsetCommitResponseData) ask(group, request, (short) 9))
        .errorCounts()
        .keySet();
  }

  private Set<Errors> commitInTransaction(long producerId, int partitions) {
    var request =
        offsets(GROUP, partitions).setTransactionalId(Transaction.firstOf(producerId, 0).name());
    return new TxnOffsetCommitResponse(
            (TxnOffsetCommitResponseData) ask(GROUP, request, TransactionRequests.VERSION))
        .errorCounts()
        .keySet();
  }

  private static TxnOffsetCommitRequestData offsets(String group, int partitions) {
    var topic = new TxnOffsetCommitRequestTopic().setName("wide");
    for (int i = 0; i < partitions; i++) {
      topic.partitions().add(new TxnOffsetCommitRequestPartition().setPartitionIndex(i));
    }
    return new TxnOffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic));
  }

  private ApiMessage ask(String group, ApiMessage request, short version) {
    var answers = new ArrayList<ApiMessage>();
    Groups groups = nodes.groupsOn(via);
    GroupReply<ApiMessage> reply =
        GroupReply.of(
            answers::add,
            error -> {
              throw new AssertionError(error);
            });
    Runnable call =
        () ->
            groups.call(
                group,
                new Caller("", ""),
                new Requester(1, 0, via.loop().nanos(), () -> true, () -> true),
                request,
                version,
                reply);
    via.loop().execute(() -> groups.prepare(call));
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
