package dev.keelson.transaction;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Requester;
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
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction's offset that its coordinator has cleared, and that is slow to reach the group. */
class LateOffsetTest {
  private static final String GROUP = "readers";

  private final Simulation cluster = Simulation.ofNodes(3);
  private final TransactionNodes nodes = new TransactionNodes(cluster, 1 << 20);
  private SimNode via = cluster.withStream("orders").node(1);
  private long producerId = 7;

  @BeforeEach
  void awaitTheGroupsCoordinator() {
    mark(0);
  }

  @Test
  void aLateRepeatDropsNoOffsetOfALaterTransaction() {
    assertThat(offer(1, 10, 2, 0)).isTrue();
    assertThat(offer(2, 20, 2, 0)).isTrue();
    offer(1, 10, 1, seconds(1));
    mark(1);
    mark(2);

    assertThat(committedOffset()).contains(20L);
  }

  @Test
  void aLateRepeatAndRepeatedMarkersAtANewCoordinatorDoNotTakeTheGroupBack() {
    assertThat(offer(1, 10, 2, 0)).isTrue();
    mark(1);
    assertThat(offer(2, 20, 2, 0)).isTrue();
    mark(2);
    SimNode coordinator = cluster.leaderOf(groups().partitionOf(GROUP));
    via = cluster.node(coordinator.id() % 3 + 1);
    coordinator.crash();
    cluster.runFor(seconds(2));

    offer(1, 10, 1, seconds(3));
    mark(1);
    mark(2);

    assertThat(committedOffset()).contains(20L);
  }

  @Test
  void aLateRepeatDropsNoLaterOffsetOfAnotherProducer() {
    assertThat(offer(1, 10, 2, 0)).isTrue();
    producerId++;
    assertThat(offer(1, 20, 3, 0)).isTrue();
    producerId--;
    offer(1, 10, 1, seconds(1));
    mark(1);
    producerId++;
    mark(1);

    assertThat(committedOffset()).contains(20L);
  }

  @Test
  void aLateRepeatDoesNotReplaceALaterOffsetOfItsOwnTransaction() {
    assertThat(offer(1, 20, 2, 0)).isTrue();
    assertThat(offer(1, 30, 2, 0)).isTrue();

    offer(1, 20, 1, seconds(1));
    mark(1);

    assertThat(committedOffset()).contains(30L);
  }

  @Test
  void aLatePlainCommitDropsNoOffsetOfALaterTransaction() {
    assertThat(offer(1, 20, 2, 0)).isTrue();

    send(TransactionRequests.asPlain(commitOf(1, 5)), 1, seconds(1));
    mark(1);

    assertThat(committedOffset()).contains(20L);
  }

  private boolean offer(int epoch, long offset, long connection, long ageNanos) {
    return send(commitOf(epoch, offset), connection, ageNanos);
  }

  private TxnOffsetCommitRequestData commitOf(int epoch, long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName("orders")
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    return new TxnOffsetCommitRequestData()
        .setGroupId(GROUP)
        .setTransactionalId(Transaction.firstOf(producerId, epoch).name())
        .setTopics(List.of(topic));
  }

  /** Returns whether the coordinator carried the request out. */
  private boolean send(ApiMessage commit, long connection, long ageNanos) {
    return answerTo(
        done ->
            groups()
                .call(
                    GROUP,
                    new Caller("", ""),
                    new Requester(
                        connection, 0, via.loop().nanos() - ageNanos, () -> true, () -> true),
                    commit,
                    TransactionRequests.VERSION,
                    GroupReply.of(_ -> done.accept(true), _ -> done.accept(false))));
  }

  private void mark(int epoch) {
    while (!answerTo(
        done ->
            groups().endTransaction(GROUP, Transaction.firstOf(producerId, epoch), true, done))) {
      cluster.runFor(millis(100));
    }
  }

  private boolean answerTo(Consumer<Consumer<Boolean>> call) {
    var answers = new ArrayList<Boolean>();
    via.<Boolean>request((_, reply) -> call.accept(reply), false, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    cluster.runFor(millis(10));
    return answers.getFirst();
  }

  private Optional<Long> committedOffset() {
    var answers = new ArrayList<Optional<Long>>();
    nodes.connect(via).fetchOffset(GROUP, "orders", answers::add);
    cluster.await("an offset", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private Groups groups() {
    return nodes.groupsOn(via);
  }
}
