package dev.keelson.transaction;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Extent;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.SimExtents;
import dev.keelson.partition.state.RecentAborts;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.transactions.TransactionNodes;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions that overlap, and each outlast the lease with which they begin. */
class LongTransactionsTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final TransactionNodes nodes = new TransactionNodes(cluster, 64 << 20);
  private final long orders = cluster.withStream("orders").partitionOf("orders");
  private final TransactionNodes.Connection via = nodes.connect(cluster.node(1));

  @ParameterizedTest
  @CsvSource({"45, 400", "500, 40"})
  void thePartitionAlwaysKnowsItsEnd(int producers, long gapMillis) {
    cluster.isolation = Isolation.STORED;
    var open = new ArrayDeque<Holder>();
    for (int turn = 0; turn < 3 * producers; turn++) {
      open.add(beginTransaction("p" + turn));
      if (open.size() > producers) {
        ask(new TransactionRequest.End(open.remove(), true, true, Origin.NONE));
      }
      assertThat(SimExtents.of(orders, cluster.node(1)).map(Extent::stableOffset))
          .as("in turn %d", turn)
          .hasValueSatisfying(stable -> assertThat(stable).isPresent());
      cluster.runFor(millis(gapMillis));
    }
  }

  private Holder beginTransaction(String id) {
    TransactionReply begun =
        ask(new TransactionRequest.Init(new Holder(id, -1, (short) -1), "", 600_000));
    var holder = new Holder(id, begun.current().producerId(), begun.current().epoch());
    TransactionReply written = await(done -> via.publish(holder, true, orders, 0, id, done));
    assertThat(written.error()).isEqualTo(Errors.NONE);
    return holder;
  }

  private TransactionReply ask(TransactionRequest request) {
    TransactionReply reply = await(done -> via.ask(request, done));
    assertThat(reply.error()).isEqualTo(Errors.NONE);
    return reply;
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    var answers = new ArrayList<T>();
    call.accept(answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  @Test
  void aReplayReadsTheLogOnlyAFewTimesThoughManyAbortsHaveFollowed() {
    cluster.isolation = Isolation.STORED;
    var overlapping = new ArrayList<Holder>();
    for (int i = 0; i < 20; i++) {
      overlapping.add(beginTransaction("long " + i));
      publishNoise(1);
    }
    for (Holder holder : overlapping) {
      publishNoise(2);
      ask(new TransactionRequest.End(holder, true, true, Origin.NONE));
    }
    for (int i = 0; i <= RecentAborts.REMEMBERED; i++) {
      ask(new TransactionRequest.End(beginTransaction("brief"), false, true, Origin.NONE));
    }
    cluster.runFor(seconds(10));
    SimNode leader = cluster.leaderOf(orders);
    long beforeBytes = leader.disk().readBytes();

    for (long offset = 0; offset < 100; ) {
      long from = offset;
      ReadResult page =
          await(
              done ->
                  leader.<ReadResult>request(
                      (core, reply) ->
                          core.partitions()
                              .read(orders, from, 1, 0, it -> reply.accept(SimBatches.copyOf(it))),
                      new ReadResult.Unavailable(),
                      done));
      offset = RecordBatches.offsetAfter(((ReadResult.Batches) page).batches().getLast());
    }

    assertThat(leader.disk().readBytes() - beforeBytes)
        .as("the bytes read for one replay")
        .isLessThan(5 * requireNonNull(leader.log(orders)).diskBytes());
  }

  private void publishNoise(int count) {
    for (int i = 0; i < count; i++) {
      cluster.await("a message", cluster.publish("orders", SimBatches.noise(50_000))::isSaved);
    }
  }
}
