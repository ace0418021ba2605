package dev.keelson.sim.transactions;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.Transaction;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.MutableBoolean;
import org.apache.kafka.common.protocol.Errors;

/**
 * One instance of an exactly-once application. It reads its counter from its group's offset. Each
 * transaction writes some messages, and the next count to a compacted table and to that offset. It
 * stops once it is fenced.
 */
final class SimTransactor {
  private static final long REQUEST_TIMEOUT_NANOS = millis(1_200);

  private final TransactionWorkload workload;
  private final Simulation simulation;
  private final Dice dice;
  private final String id;
  private final boolean hasKip890;
  private final Map<Long, Integer> sequences = new HashMap<>();
  private TransactionNodes.Connection connection;
  private Holder holder;
  private long step;

  SimTransactor(TransactionWorkload workload, String id) {
    this.workload = workload;
    this.id = id;
    simulation = workload.simulation;
    dice = new Dice(simulation.scheduler.newRandom());
    hasKip890 = dice.chance(0.5);
    holder = new Holder(id, -1, (short) -1);
    connection = workload.nodes.connect(dice.pick(simulation.nodes()));
  }

  void start() {
    var init = new TransactionRequest.Init(holder, "", (int) dice.scaled(300, 10_000));
    insist(
        (via, done) -> via.ask(init, done),
        reply -> {
          adopt(reply.current());
          workload.checker.onNewHolder(holder);
          insist(
              (via, done) ->
                  via.fetchOffset(
                      id,
                      TransactionWorkload.LEDGER,
                      offset ->
                          done.accept(
                              offset
                                  .map(SimTransactor::carrying)
                                  .orElse(TransactionReply.NOT_HERE))),
              fetched -> {
                step = Math.max(0, fetched.current().serial());
                begin();
              });
        });
  }

  private static TransactionReply carrying(long offset) {
    return new TransactionReply(Errors.NONE, new Transaction(0, offset), List.of());
  }

  private void adopt(Transaction next) {
    if (!next.isOf(holder.producerId(), holder.epoch())) {
      holder = new Holder(id, next.producerId(), next.epoch());
      sequences.clear();
    }
  }

  private void begin() {
    if (workload.isStopped()) {
      workload.onEnded(id);
      return;
    }
    TransactionChecker.Attempt attempt = workload.checker.begin(id, step + 1);
    var parts = new ArrayDeque<Consumer<Runnable>>();
    for (int left = dice.between(1, 4); left > 0; left--) {
      parts.add(then -> write(dice.pick(workload.ledger), attempt.newMessage(), then));
    }
    parts.add(then -> write(workload.table, SimBatches.keyed(id) + attempt.step, then));
    parts.add(then -> commitOffset(attempt.step, then));
    if (dice.chance(0.02)) {
      parts.add(then -> giveUpWrite(dice.pick(workload.ledger), attempt.newMessage(), then));
      run(parts, () -> end(attempt, false));
    } else {
      run(parts, () -> end(attempt, dice.chance(0.7)));
    }
  }

  /** A proxy delivers the batch after the abort, and its number is used again. */
  private void giveUpWrite(long partitionId, String text, Runnable done) {
    int sequence = sequences.getOrDefault(partitionId, 0);
    Holder writer = holder;
    addIfOld(
        Participants.ofPartitions(List.of(partitionId)),
        () -> {
          TransactionNodes.Connection given = connection;
          reconnect();
          simulation.after(
              dice.scaled(millis(1), millis(100)),
              () -> given.publish(writer, hasKip890, partitionId, sequence, text, _ -> {}));
          done.run();
        });
  }

  private void reconnect() {
    connection.close();
    connection = workload.nodes.connect(dice.pick(simulation.nodes()));
  }

  private void run(Queue<Consumer<Runnable>> parts, Runnable done) {
    long pauseNanos =
        dice.chance(0.005) ? dice.scaled(millis(100), seconds(3)) : dice.scaled(1, millis(3));
    simulation.after(
        pauseNanos, parts.isEmpty() ? done : () -> parts.remove().accept(() -> run(parts, done)));
  }

  private void write(long partitionId, String text, Runnable done) {
    int sequence = sequences.merge(partitionId, 1, Integer::sum) - 1;
    Holder writer = holder;
    addIfOld(
        Participants.ofPartitions(List.of(partitionId)),
        () -> {
          boolean wasFenced = workload.checker.isFenced(writer);
          insist(
              (via, reply) ->
                  via.publish(
                      writer,
                      hasKip890,
                      partitionId,
                      sequence,
                      text,
                      answer -> reply.accept(workload.asPlanted(answer))),
              _ -> {
                if (wasFenced) {
                  throw Invariant.FENCED_WRITES_NOTHING.broken(writer + " wrote " + text);
                }
                workload.onWritten(writer, partitionId);
                done.run();
              });
        });
  }

  private void commitOffset(long offset, Runnable done) {
    Holder writer = holder;
    long sent = workload.asPlanted(offset);
    addIfOld(
        Participants.ofGroup(id),
        () ->
            insist(
                (via, reply) ->
                    via.commitOffset(writer, hasKip890, TransactionWorkload.LEDGER, sent, reply),
                _ -> done.run()));
  }

  private void addIfOld(Participants more, Runnable then) {
    Holder adder = holder;
    if (hasKip890) {
      then.run();
    } else {
      insist(
          (via, reply) ->
              via.ask(new TransactionRequest.Join(adder, more, via.nextOrigin()), reply),
          _ -> then.run());
    }
  }

  private void end(TransactionChecker.Attempt attempt, boolean commits) {
    attempt.asksToCommit = commits;
    Holder ender = holder;
    insist(
        (via, reply) ->
            via.ask(
                new TransactionRequest.End(
                    ender, attempt.asksToCommit, hasKip890, via.nextOrigin()),
                reply),
        reply -> {
          simulation.trace.add(
              "",
              () ->
                  "%s of %s ends, and commits: %b"
                      .formatted(attempt.name, ender, attempt.asksToCommit));
          attempt.isCommitted = attempt.asksToCommit;
          step += attempt.isCommitted ? 1 : 0;
          adopt(reply.current());
          begin();
        });
  }

  /**
   * Repeats a request until it has a final answer. Now and then one arrives long after it was given
   * up.
   */
  private void insist(
      BiConsumer<TransactionNodes.Connection, Consumer<TransactionReply>> request,
      Consumer<TransactionReply> done) {
    var isOver = new MutableBoolean();
    Consumer<TransactionReply> once =
        reply -> {
          if (!isOver.get()) {
            isOver.set(true);
            onReply(reply, () -> insist(request, done), done);
          }
        };
    TransactionNodes.Connection via = connection;
    simulation.after(
        dice.chance(0.004) ? REQUEST_TIMEOUT_NANOS + dice.scaled(millis(5), seconds(2)) : 0,
        () -> request.accept(via, once));
    simulation.after(REQUEST_TIMEOUT_NANOS, () -> once.accept(TransactionReply.NOT_HERE));
  }

  private void onReply(TransactionReply reply, Runnable again, Consumer<TransactionReply> done) {
    if (reply.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION && simulation.hidesStreams) {
      simulation.after(millis(10), again); // As Kafka's clients do.
      return;
    }
    switch (reply.error()) {
      case NONE -> done.accept(reply);
      case CONCURRENT_TRANSACTIONS, COORDINATOR_LOAD_IN_PROGRESS -> {
        // A replaced producer whose commit is forgotten is never told its outcome, and times out.
        boolean givesUp = workload.checker.isFenced(holder) && dice.chance(0.01);
        simulation.after(millis(10), givesUp ? () -> workload.onEnded(id) : again);
      }
      case NOT_COORDINATOR -> {
        reconnect();
        simulation.after(millis(10), again);
      }
      case PRODUCER_FENCED, INVALID_PRODUCER_EPOCH, UNKNOWN_PRODUCER_ID -> workload.onEnded(id);
      default ->
          throw new AssertionError(holder + " keeps to the protocol, but got " + reply.error());
    }
  }
}
