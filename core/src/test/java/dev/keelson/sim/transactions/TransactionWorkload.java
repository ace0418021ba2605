package dev.keelson.sim.transactions;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Transactional producers that keep taking each other's IDs, and readers of what they write. */
public final class TransactionWorkload {
  /** A fault that is put between the nodes and their clients, to show that the checks find it. */
  public enum Plant {
    NONE,
    SHOWS_ABORTED,
    ABORTS_ONE_PARTITION,
    ACKNOWLEDGES_THE_FENCED,
    LOSES_AN_OFFSET
  }

  static final String LEDGER = "ledger";

  public static final String TABLE = "table";
  public static final List<String> STREAMS = List.of(LEDGER, TABLE);
  public static final List<String> IDS = List.of("a", "b", "c", "d");

  final Simulation simulation;
  final TransactionNodes nodes;
  final TransactionChecker checker;
  final List<Long> ledger;
  final long table;

  private final Plant plant;
  private final Dice dice;
  private final List<String> running = new ArrayList<>();
  private final List<Reader> readers;
  private boolean isStopped;

  public TransactionWorkload(Simulation simulation, Plant plant) {
    this(simulation, plant, null);
  }

  /** Goes on in a cluster that was restored from this one's backup. */
  public TransactionWorkload afterRestore(Simulation restored, boolean mayHaveLostCommits) {
    if (mayHaveLostCommits) {
      checker.forgetAcknowledgments();
    }
    return new TransactionWorkload(restored, plant, checker);
  }

  private TransactionWorkload(
      Simulation simulation, Plant plant, @Nullable TransactionChecker earlier) {
    checker = earlier == null ? new TransactionChecker() : earlier;
    this.simulation = simulation;
    this.plant = plant;
    dice = new Dice(simulation.scheduler.newRandom());
    nodes = new TransactionNodes(simulation, 16 << 20);
    var compacted =
        TopicSettings.DEFAULT.with(
            List.of(
                SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
                SettingEdit.set(TopicSetting.DELETE_RETENTION_MS, 500)));
    if (earlier == null) {
      simulation.withTopics(
          List.of(
              new Command.NewTopic(LEDGER, 3, 3, TopicSettings.DEFAULT),
              new Command.NewTopic(TABLE, 1, 3, compacted)));
    }
    ledger = requireNonNull(simulation.metadata().topic(LEDGER)).partitionIds();
    table = simulation.partitionOf(TABLE);
    readers = ledger.stream().map(partitionId -> new Reader(partitionId, checker::onRead)).toList();
    IDS.forEach(this::start);
    simulation.world.every(millis(900), () -> start(dice.pick(IDS)));
  }

  public long commits() {
    return checker.commits();
  }

  /** The ID's highest step that was acknowledged, or else for which a commit was asked. */
  public long lastStep(String id, boolean wasAcknowledged) {
    return checker.lastStep(id, wasAcknowledged);
  }

  /** Once the cluster is healed: waits for the producers, and checks all that can be read. */
  public void finish() {
    long before = commits();
    simulation.await("a transaction to commit", () -> commits() > before);
    isStopped = true;
    simulation.await("the producers to finish", running::isEmpty);
    simulation.runFor(seconds(4)); // For the late requests.
    var all = new ArrayList<String>();
    for (Reader live : readers) {
      List<String> again = new Reader(live.partitionId, _ -> {}).finish();
      if (!live.finish().equals(again)) {
        throw Invariant.TRANSACTIONS_ARE_WHOLE.broken(
            "two readers of s" + live.partitionId + " differ");
      }
      all.addAll(again);
    }
    List<String> rows = new Reader(table, _ -> {}).finish();
    checker
        .checkAll(all)
        .forEach(
            (id, step) -> {
              String row =
                  rows.reversed().stream()
                      .filter(each -> each.startsWith(SimBatches.keyed(id)))
                      .findFirst()
                      .orElse("no row");
              long offset = stableOffsetOf(id);
              if (offset != step || !row.equals(SimBatches.keyed(id) + step)) {
                throw Invariant.STEPS_COMMIT_ONCE.broken(
                    "%s is at step %d, but has the offset %d and %s"
                        .formatted(id, step, offset, row));
              }
            });
  }

  /** After {@link #finish}. */
  public void runLongTransactions() {
    new LongTransactions(simulation, nodes).run();
  }

  private long stableOffsetOf(String id) {
    for (int tries = 0; tries < 300; tries++) {
      var answers = new ArrayList<Optional<Long>>();
      nodes.connect(dice.pick(simulation.nodes())).fetchOffset(id, LEDGER, answers::add);
      simulation.await("an offset", () -> !answers.isEmpty());
      if (answers.getFirst().isPresent()) {
        return answers.getFirst().orElseThrow();
      }
      simulation.runFor(millis(100));
    }
    throw Invariant.CONVERGENCE.broken("the offset of " + id + " stays unstable");
  }

  boolean isStopped() {
    return isStopped;
  }

  private void start(String id) {
    if (!isStopped && Collections.frequency(running, id) < 3) {
      running.add(id);
      new SimTransactor(this, id).start();
    }
  }

  void onEnded(String id) {
    running.remove(id);
    if (!running.contains(id)) {
      start(id);
    }
  }

  TransactionReply asPlanted(TransactionReply ofPublish) {
    return plant == Plant.ACKNOWLEDGES_THE_FENCED && ofPublish.error() == Errors.PRODUCER_FENCED
        ? TransactionReply.of(Errors.NONE)
        : ofPublish;
  }

  long asPlanted(long offset) {
    return plant == Plant.LOSES_AN_OFFSET && dice.chance(0.3) ? offset - 1 : offset;
  }

  void onWritten(Holder writer, long partitionId) {
    if (plant == Plant.ABORTS_ONE_PARTITION && partitionId != table && dice.chance(0.1)) {
      var transaction = Transaction.firstOf(writer.producerId(), writer.epoch());
      ByteBuffer marker = TransactionalBatches.marker(transaction, false, 0);
      simulation
          .entranceTo(partitionId)
          .<Outcome>request(
              (core, reply) ->
                  core.partitions().publish(partitionId, transaction.serial(), marker, reply),
              new Outcome.Unknown(),
              _ -> {});
    }
  }

  private final class Reader {
    private final long partitionId;
    private final Consumer<String> check;
    private final List<String> texts = new ArrayList<>();
    private long offset;
    private boolean isDone;

    Reader(long partitionId, Consumer<String> check) {
      this.partitionId = partitionId;
      this.check = check;
      simulation.after(0, this::read);
    }

    List<String> finish() {
      if (!simulation.runUntil(
          () -> offset >= simulation.history.of(partitionId).answers.endOffset(), seconds(180))) {
        long open =
            requireNonNull(simulation.leaderOf(partitionId).leadership(partitionId))
                .reader()
                .stableOffset();
        throw Invariant.CONVERGENCE.broken(
            "a reader of s%d stays at %d, and the stable offset at %d"
                .formatted(partitionId, offset, open));
      }
      isDone = true;
      return texts;
    }

    private void read() {
      Isolation isolation = plant == Plant.SHOWS_ABORTED ? Isolation.STORED : Isolation.MESSAGES;
      dice.pick(simulation.nodes())
          .<ReadResult>request(
              (core, reply) ->
                  core.partitions()
                      .read(
                          partitionId,
                          offset,
                          4_000,
                          millis(200),
                          isolation,
                          found -> reply.accept(SimBatches.copyOf(found))),
              new ReadResult.Unavailable(),
              this::take);
    }

    private void take(ReadResult result) {
      if (result instanceof ReadResult.Batches found) {
        for (ByteBuffer batch : found.batches()) {
          SimBatches.texts(batch).forEach(check.andThen(texts::add));
          offset = RecordBatches.offsetAfter(batch);
        }
      }
      if (!isDone) {
        simulation.after(millis(10), this::read);
      }
    }
  }
}
