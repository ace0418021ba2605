package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * For how long one reader knows that its oldest open transaction has not been acknowledged as
 * committed. A coordinator awaits a commit's markers for {@link Transaction#MARKER_WAIT_NANOS}, so
 * that is known for a while after the transaction began, and after each word from its coordinator.
 * It belongs to the partition's shard, but any loop may ask {@link #holds}.
 */
final class OpenLeases {
  /** The rest allows for clocks that run at different rates. */
  private static final long LEASE_NANOS = Transaction.MARKER_WAIT_NANOS * 3 / 4;

  private static final long SHARED_FOR_NANOS = Nanos.seconds(1);
  private static final long NONE_OPEN = Long.MAX_VALUE;

  /** For the transactions whose first offsets are in this range, ends included. */
  private record Lease(long fromOffset, long toOffset, long endNanos) {}

  private final Loop loop;
  private final Confirmer confirmer;
  private final List<Lease> leases = new ArrayList<>(0);
  private long sharedUntilNanos = Long.MIN_VALUE;
  private long firstOpenOffset = NONE_OPEN;
  private volatile long endNanos = Long.MAX_VALUE;

  OpenLeases(Loop loop, Confirmer confirmer) {
    this.loop = loop;
    this.confirmer = confirmer;
  }

  boolean holds() {
    long end = endNanos;
    return end == Long.MAX_VALUE || loop.loops().nanos() < end;
  }

  /**
   * What the reader has only now applied begins at {@code newFromOffset}. A follower may be late.
   */
  void onCommit(long firstOpen, long newFromOffset) {
    if (firstOpen != NONE_OPEN && loop.nanos() >= sharedUntilNanos) {
      sharedUntilNanos = loop.nanos() + SHARED_FOR_NANOS;
      long beganAfterNanos = confirmer.currentAsOfNanos(loop.nanos());
      add(new Lease(newFromOffset, Long.MAX_VALUE, beganAfterNanos + LEASE_NANOS));
    }
    if (firstOpen != firstOpenOffset) {
      firstOpenOffset = firstOpen;
      publish();
    }
  }

  void renew(long firstOffset, long askedNanos) {
    add(new Lease(firstOffset, firstOffset, askedNanos + LEASE_NANOS));
    publish();
  }

  private void add(Lease lease) {
    leases.removeIf(each -> each.endNanos <= loop.nanos());
    leases.add(lease);
  }

  private void publish() {
    long latest = firstOpenOffset == NONE_OPEN ? Long.MAX_VALUE : Long.MIN_VALUE;
    for (Lease each : leases) {
      if (each.fromOffset <= firstOpenOffset && firstOpenOffset <= each.toOffset) {
        latest = Math.max(latest, each.endNanos);
      }
    }
    endNanos = latest;
  }
}
