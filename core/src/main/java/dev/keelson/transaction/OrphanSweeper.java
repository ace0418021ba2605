package dev.keelson.transaction;

import dev.keelson.cluster.metadata.Placement;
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
 * stays open for a while is put to its coordinator. What may have committed is left to an operator.
 * The answers also renew the leases by which a partition knows its stable offset. It runs on the
 * control loop.
 */
final class OrphanSweeper {

  private static final long SWEEP_NANOS = Nanos.millis(500);

  /**
   * An inquiry is repeated after twice as many sweeps each time, up to this many: well within a
   * lease.
   */
  private static final int MAX_SWEEPS_BETWEEN_INQUIRIES = 16;

  /** Most partitions never have a transaction, so they take turns at being looked at. */
  private static final int UNWATCHED_PER_SWEEP = 1_000;

  /**
   * While readers are held back, so many of a partition's oldest transactions are asked about
   * early. The others are asked about only often enough to keep their leases, since any may soon be
   * oldest.
   */
  private static final int INQUIRIES_PER_PARTITION = 32;

  private final Loop loop;
  private final Markers markers;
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
      BiConsumer<TransactionRequest.Inquire, Consumer<TransactionReply>> coordinators) {
    this.loop = loop;
    this.markers = markers;
    this.coordinators = coordinators;
    markers.partitions().onLeadership(this::onLeadership);
    loop.schedule(SWEEP_NANOS, this::sweep);
  }

  /**
   * A new leader cannot tell for how long its transactions have been open, so it asks about them at
   * once.
   */
  private void onLeadership(LeaderHandle leadership) {
    unwatched.add(leadership);
    if (!leadership.reader().isStableOffsetKnown()) {
      leadership.openTransactions(all -> all.forEach(open -> inquire(leadership, open, _ -> {})));
    }
  }

  private void sweep() {
    seenBefore = seen;
    seen = new HashMap<>();
    markers
        .groups()
        .forEachOpenTransaction((group, transaction) -> lookAtGroup(group, transaction));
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
    } else if (stableOffset < endOffset) {
      // At the start, retention may be moving the stable offset along.
      boolean standsStill =
          Objects.equals(heldAt.put(leadership, stableOffset), stableOffset)
              || stableOffset == leadership.startOffset();
      leadership.openTransactions(all -> inquireIfDue(leadership, all, standsStill));
    }
  }

  private void inquireIfDue(
      LeaderHandle leadership, List<Transaction.Open> all, boolean standsStill) {
    boolean lacksEnd = !leadership.reader().isStableOffsetKnown();
    for (int place = 0; place < all.size(); place++) {
      Transaction.Open open = all.get(place);
      int sweeps = countSweep(inquiryOf(leadership, open));
      if (isDue(sweeps, standsStill && place < INQUIRIES_PER_PARTITION)) {
        inquire(leadership, open, reply -> endIfOpen(leadership, open, reply));
      } else if (lacksEnd && (place == 0 || sweeps == 0)) {
        inquire(leadership, open, _ -> {});
      }
    }
  }

  private static TransactionRequest.Inquire inquiryOf(
      LeaderHandle leadership, Transaction.Open open) {
    return new TransactionRequest.Inquire(
        open.transaction(), Participants.ofPartitions(List.of(leadership.partitionId())));
  }

  /** Returns in how many sweeps before this one the transaction has been seen. */
  private int countSweep(TransactionRequest.Inquire inquiry) {
    int sweeps = seenBefore.getOrDefault(inquiry, 0);
    seen.put(inquiry, sweeps + 1);
    return sweeps;
  }

  private static boolean isDue(int sweeps, boolean isEarly) {
    return sweeps > 0
        && ((isEarly && Integer.bitCount(sweeps) == 1)
            || sweeps % MAX_SWEEPS_BETWEEN_INQUIRIES == 0);
  }

  private void inquire(
      LeaderHandle leadership, Transaction.Open open, Consumer<TransactionReply> ifUnknown) {
    long askedNanos = loop.nanos();
    coordinators.accept(
        inquiryOf(leadership, open),
        reply -> {
          if (reply.error() == Errors.INVALID_TXN_STATE) {
            ifUnknown.accept(reply);
          } else if (reply.error() == Errors.NONE && reply.current().equals(open.transaction())) {
            leadership.reader().onUndecided(open, askedNanos);
          }
        });
  }

  /**
   * If the transaction has committed meanwhile, its marker came first, and an abort ends nothing.
   */
  private void lookAtGroup(String group, Transaction transaction) {
    var inquiry = new TransactionRequest.Inquire(transaction, Participants.ofGroup(group));
    if (!isDue(countSweep(inquiry), true)) {
      return;
    }
    coordinators.accept(
        inquiry,
        reply -> {
          if (reply.error() == Errors.INVALID_TXN_STATE && reply.namesTransaction()) {
            markers
                .groups()
                .forEachOpenTransaction(
                    (name, open) -> {
                      if (name.equals(group) && open.equals(transaction)) {
                        leaveToOperator(inquiry);
                      }
                    });
          } else if (reply.error() == Errors.INVALID_TXN_STATE) {
            var abort = new Decision(transaction, false, loop.wallMillis(), inquiry.asker());
            markers.tryGroup(abort, group, _ -> {});
          }
        });
  }

  /**
   * Looks again before it ends the transaction, since its marker may have come while the
   * coordinator was being asked.
   */
  private void endIfOpen(LeaderHandle leadership, Transaction.Open open, TransactionReply unknown) {
    Runnable abort =
        () -> {
          if (unknown.namesTransaction() || mayHaveLostMarker(leadership.partitionId(), open)) {
            leaveToOperator(inquiryOf(leadership, open));
          } else {
            mark(leadership.partitionId(), open, false);
          }
        };
    leadership.readIndex(
        leads ->
            leadership.openTransactions(
                all -> {
                  if (leads && all.contains(open)) {
                    end(leadership.partitionId(), open, abort);
                  }
                }));
  }

  private boolean mayHaveLostMarker(long partitionId, Transaction.Open open) {
    Placement placement = markers.cluster().metadata().placement(partitionId);
    return placement != null
        && placement.recovery().isOfRecovery()
        && open.firstOffset() < placement.recovery().resumeOffset();
  }

  private void leaveToOperator(TransactionRequest.Inquire inquiry) {
    coordinators.accept(
        new TransactionRequest.Inquire(inquiry.transaction(), inquiry.asker(), true), _ -> {});
  }

  private void mark(long partitionId, Transaction.Open open, boolean commits) {
    Participants own = Participants.ofPartitions(List.of(partitionId));
    markers.tryPartition(
        new Decision(open.transaction(), commits, loop.wallMillis(), own), partitionId, _ -> {});
  }

  /**
   * A transaction that was restored with its stream may have committed while release 0.5.0 had that
   * deleted.
   */
  private void end(long partitionId, Transaction.Open open, Runnable abort) {
    Placement placement = markers.cluster().metadata().placement(partitionId);
    if (placement != null
        && placement.recovery().mayHaveHadSeed()
        && open.firstOffset() < placement.recovery().resumeOffset()) {
      markers
          .cluster()
          .backup()
          .findCommit(
              partitionId,
              open.transaction().toHex(),
              commits -> {
                if (commits) {
                  mark(partitionId, open, true);
                } else {
                  abort.run();
                }
              });
    } else {
      abort.run();
    }
  }
}
