package dev.keelson.transaction;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.TransactionalId.Decision;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Aborts what no marker would ever end. A batch or an offset that its coordinator has admitted may
 * be saved only after its transaction has ended, and a recovery may lose a decision. So whatever
 * stays open for a while is put to its coordinator. It runs on the control loop.
 */
final class OrphanSweeper {

  private static final long SWEEP_NANOS = Nanos.millis(500);

  /** An inquiry is repeated after twice as many sweeps each time, up to this many. */
  private static final int MAX_SWEEPS_BETWEEN_INQUIRIES = 32;

  /** Most partitions never have a transaction, so they take turns at being looked at. */
  private static final int UNWATCHED_PER_SWEEP = 1_000;

  /** The later ones hold nobody back yet. */
  private static final int INQUIRIES_PER_PARTITION = 32;

  private final Loop loop;
  private final Markers markers;
  private final Consumer<String> onDoubt;
  private final BiConsumer<TransactionRequest.Inquire, Consumer<TransactionReply>> coordinators;

  private final Queue<LeaderHandle> unwatched = new ArrayDeque<>();

  /**
   * The partitions led here that have been seen held back, and the last offset at which each was.
   */
  private final Map<LeaderHandle, Long> heldAt = new LinkedHashMap<>();

  /** In how many sweeps in a row each has been seen: as of the last sweep, and of this one. */
  private Map<TransactionRequest.Inquire, Integer> seenBefore = new HashMap<>();

  private Map<TransactionRequest.Inquire, Integer> seen = new HashMap<>();

  OrphanSweeper(
      Loop loop,
      Markers markers,
      BiConsumer<TransactionRequest.Inquire, Consumer<TransactionReply>> coordinators,
      Consumer<String> onDoubt) {
    this.onDoubt = onDoubt;
    this.loop = loop;
    this.markers = markers;
    this.coordinators = coordinators;
    markers.partitions().onLeadership(unwatched::add);
    loop.schedule(SWEEP_NANOS, this::sweep);
  }

  private void sweep() {
    seenBefore = seen;
    seen = new HashMap<>();
    markers
        .groups()
        .forEachOpenTransaction(
            (group, transaction) -> see(transaction, Participants.ofGroup(group), 0));
    List.copyOf(heldAt.keySet()).forEach(this::look);
    for (int left = Math.min(unwatched.size(), UNWATCHED_PER_SWEEP); left > 0; left--) {
      LeaderHandle leadership = unwatched.remove();
      look(leadership);
      if (!leadership.isOver() && !heldAt.containsKey(leadership)) {
        unwatched.add(leadership);
      }
    }
    loop.schedule(SWEEP_NANOS, this::sweep);
  }

  private void look(LeaderHandle leadership) {
    long endOffset = leadership.endOffset();
    long stableOffset = leadership.reader().stableOffset();
    if (leadership.isOver()) {
      heldAt.remove(leadership);
    } else if (stableOffset < endOffset
        && (Objects.equals(heldAt.put(leadership, stableOffset), stableOffset)
            || stableOffset == leadership.startOffset())) {
      // At the start, retention may be moving the stable offset along.
      Participants asker = Participants.ofPartitions(List.of(leadership.partitionId()));
      leadership.openTransactions(
          open ->
              open.stream()
                  .limit(INQUIRIES_PER_PARTITION)
                  .forEach(each -> see(each.transaction(), asker, 1)));
    }
  }

  private void see(Transaction transaction, Participants asker, int earlierSweeps) {
    var inquiry = new TransactionRequest.Inquire(transaction, asker);
    int sweeps = seenBefore.getOrDefault(inquiry, earlierSweeps);
    seen.put(inquiry, sweeps + 1);
    if (sweeps > 0
        && (Integer.bitCount(sweeps) == 1 || sweeps % MAX_SWEEPS_BETWEEN_INQUIRIES == 0)) {
      coordinators.accept(
          inquiry,
          reply -> {
            if (reply.error() == Errors.INVALID_TXN_STATE) {
              abort(transaction, asker);
            }
          });
    }
  }

  /**
   * If the transaction has committed meanwhile, its marker came first, and this one ends nothing.
   */
  private void abort(Transaction transaction, Participants asker) {
    var decision = new Decision(transaction, false, loop.wallMillis(), asker);
    asker.groups().forEach(group -> markers.tryGroup(decision, group, _ -> {}));
    for (long partitionId : asker.partitions()) {
      LeaderHandle leadership = markers.partitions().leadership(partitionId);
      if (leadership != null) {
        leadership.openTransactions(
            open ->
                open.stream()
                    .filter(each -> each.transaction().equals(transaction))
                    .forEach(each -> end(partitionId, each)));
      }
    }
  }

  /** A transaction that was restored with its stream may have committed while that was deleted. */
  private void end(long partitionId, Transaction.Open open) {
    Consumer<Boolean> mark =
        commits -> {
          if (!commits) {
            warnIfRecovered(partitionId, open);
          }
          Participants own = Participants.ofPartitions(List.of(partitionId));
          markers.tryPartition(
              new Decision(open.transaction(), commits, loop.wallMillis(), own),
              partitionId,
              _ -> {});
        };
    Placement placement = markers.cluster().metadata().placement(partitionId);
    if (placement != null
        && placement.recovery().mayHaveHadSeed()
        && open.firstOffset() < placement.recovery().resumeOffset()) {
      markers.cluster().backup().findCommit(partitionId, open.transaction().toHex(), mark);
    } else {
      mark.accept(false);
    }
  }

  private void warnIfRecovered(long partitionId, Transaction.Open open) {
    Metadata metadata = markers.cluster().metadata();
    Placement placement = metadata.placement(partitionId);
    Topic topic = metadata.topicOf(partitionId);
    if (placement != null
        && topic != null
        && open.firstOffset() < placement.recovery().resumeOffset()) {
      onDoubt.accept(
          "a transaction of producer %d was aborted from offset %d of %s-%d"
              .formatted(
                  open.transaction().producerId(),
                  open.firstOffset(),
                  topic.name(),
                  topic.partitionIds().indexOf(partitionId)));
    }
  }
}
