package dev.keelson.transaction;

import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's verdict on a batch. A batch that is admitted may be stored at once, since its
 * producer was not fenced when it came. But the coordinator may still be saving that the partition
 * has joined, and a commit without that would leave the batch out. So the batch is acknowledged
 * only {@link #whenSettled}. If the join is lost and never repeated, the {@link OrphanSweeper}
 * aborts the batch. See journal/transactions.md.
 *
 * <p>It belongs to the loop that asked.
 */
public final class Admission {
  private final TransactionReply verdict;
  private boolean isSettled;
  private boolean holds;
  private @Nullable Consumer<Boolean> waiter;

  Admission(TransactionReply verdict) {
    this.verdict = verdict;
    isSettled = !verdict.isUnsaved();
    holds = isSettled;
  }

  public TransactionReply verdict() {
    return verdict;
  }

  /**
   * Tells {@code then} whether the batch may be acknowledged. If not, its outcome must be given as
   * unknown. A later call takes the place of one that still waits.
   */
  public void whenSettled(Consumer<Boolean> then) {
    if (isSettled) {
      then.accept(holds);
    } else {
      waiter = then;
    }
  }

  /** Stops waiting for the coordinator. */
  public void giveUp() {
    settle(false);
  }

  /**
   * The join no longer matters once the transaction is over. An error would then bring a retry,
   * which is refused as fenced, and the client would take that to mean that nothing was stored.
   */
  void onVerified(TransactionReply check) {
    settle(check.error() == Errors.NONE || check.error() == Errors.PRODUCER_FENCED);
  }

  private void settle(boolean mayAcknowledge) {
    if (!isSettled) {
      isSettled = true;
      holds = mayAcknowledge;
      if (waiter != null) {
        waiter.accept(mayAcknowledge);
      }
    }
  }
}
