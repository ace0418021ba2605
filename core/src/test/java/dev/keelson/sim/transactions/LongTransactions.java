package dev.keelson.sim.transactions;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.Extent;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that overlap, and each outlast the lease with which they begin, in a healthy cluster
 * whose links have unequal delays. A reader at each node must go on getting messages, and the end.
 */
final class LongTransactions {
  private static final long EVERY_NANOS = millis(400);
  private static final long BEGIN_FOR_NANOS = seconds(30);

  /** Far more than a commit, a marker and a read take over these links. */
  private static final long PROGRESS_WITHIN_NANOS = seconds(5);

  private final Simulation simulation;
  private final TransactionNodes nodes;
  private final Dice dice;
  private final long partitionId;
  private final long openNanos;

  LongTransactions(Simulation simulation, TransactionNodes nodes) {
    this.simulation = simulation;
    this.nodes = nodes;
    dice = new Dice(simulation.scheduler.newRandom());
    partitionId = simulation.withStream("slow").partitionOf("slow");
    openNanos = dice.scaled(seconds(16), seconds(25));
  }

  void run() {
    simulation.nodes().forEach(node -> node.host().setLagNanos(dice.scaled(1, millis(15))));
    long firstCommitNanos = simulation.nanos() + openNanos;
    List<Reader> readers =
        simulation.nodes().stream().map(node -> new Reader(node, firstCommitNanos)).toList();
    for (long at = 0; at < openNanos + BEGIN_FOR_NANOS; at += EVERY_NANOS) {
      if (at < BEGIN_FOR_NANOS) {
        transact("slow-" + at);
      }
      simulation.runFor(EVERY_NANOS);
      readers.forEach(Reader::check);
    }
    readers.forEach(reader -> reader.isDone = true);
    simulation.nodes().forEach(node -> node.host().setLagNanos(0));
  }

  private void transact(String id) {
    TransactionNodes.Connection via = nodes.connect(dice.pick(simulation.nodes()));
    var init = new TransactionRequest.Init(new Holder(id, -1, (short) -1), "", 600_000);
    insist(
        done -> via.ask(init, done),
        begun -> {
          var holder = new Holder(id, begun.current().producerId(), begun.current().epoch());
          var commit = new TransactionRequest.End(holder, true, true, Origin.NONE);
          insist(
              done -> via.publish(holder, true, partitionId, 0, id, done),
              _ ->
                  simulation.after(
                      openNanos, () -> insist(done -> via.ask(commit, done), _ -> {})));
        });
  }

  private void insist(
      Consumer<Consumer<TransactionReply>> request, Consumer<TransactionReply> done) {
    request.accept(
        reply -> {
          if (reply.error() == Errors.NONE) {
            done.accept(reply);
          } else {
            simulation.after(millis(50), () -> insist(request, done));
          }
        });
  }

  /** Asks for the end and reads, by turns. */
  private final class Reader {
    private final SimNode node;
    private long offset;
    private long hadEndNanos = simulation.nanos();
    private long hadMessageNanos;
    private boolean isDone;

    Reader(SimNode node, long firstCommitNanos) {
      this.node = node;
      hadMessageNanos = firstCommitNanos;
      simulation.after(0, this::findEnd);
    }

    void check() {
      if (simulation.nanos() - Math.min(hadEndNanos, hadMessageNanos) > PROGRESS_WITHIN_NANOS) {
        throw Invariant.PROGRESS.broken(
            "beside long transactions, a reader of s%d through %s gets no %s"
                .formatted(partitionId, node, hadEndNanos < hadMessageNanos ? "end" : "messages"));
      }
    }

    private void findEnd() {
      node.<Boolean>request(
          (core, reply) ->
              core.partitions().findExtent(partitionId, it -> reply.accept(hasEnd(it))),
          false,
          isKnown -> {
            hadEndNanos = isKnown ? simulation.nanos() : hadEndNanos;
            read();
          });
    }

    private static boolean hasEnd(@Nullable Extent extent) {
      return extent != null && extent.stableOffset().isPresent();
    }

    private void read() {
      node.<ReadResult>request(
          (core, reply) ->
              core.partitions()
                  .read(partitionId, offset, 64_000, 0, it -> reply.accept(SimBatches.copyOf(it))),
          new ReadResult.Unavailable(),
          result -> {
            if (result instanceof ReadResult.Batches found && !found.batches().isEmpty()) {
              offset = RecordBatches.offsetAfter(found.batches().getLast());
              hadMessageNanos = simulation.nanos();
            }
            if (!isDone) {
              simulation.after(millis(200), this::findEnd);
            }
          });
    }
  }
}
