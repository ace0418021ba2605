package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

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

  /** For the transactions that begin at the offset or later. */
  private record Lease(long fromOffset, long endNanos) {}

  private final Loop loop;
  private final Confirmer confirmer;
  private final List<Lease> leases = new ArrayList<>(0);

  /** When each coordinator's word runs out, by its transaction's first offset. */
  private final NavigableMap<Long, Long> renewed = new TreeMap<>();

  private long sharedUntilNanos = Long.MIN_VALUE;
  private long tidyAtNanos = Long.MIN_VALUE;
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
      leases.removeIf(each -> each.endNanos <= loop.nanos());
      leases.add(new Lease(newFromOffset, beganAfterNanos + LEASE_NANOS));
    }
    if (firstOpen != firstOpenOffset) {
      firstOpenOffset = firstOpen;
      publish();
    }
  }

  void renew(long firstOffset, long askedNanos) {
    if (loop.nanos() >= tidyAtNanos) {
      tidyAtNanos = loop.nanos() + LEASE_NANOS;
      renewed.values().removeIf(end -> end <= loop.nanos());
    }
    renewed.merge(firstOffset, askedNanos + LEASE_NANOS, Math::max);
    publish();
  }

  private void publish() {
    long latest =
        firstOpenOffset == NONE_OPEN
            ? Long.MAX_VALUE
            : renewed.getOrDefault(firstOpenOffset, Long.MIN_VALUE);
    if (!renewed.isEmpty()) {
      renewed.headMap(firstOpenOffset).clear();
    }
    for (Lease each : leases) {
      if (each.fromOffset <= firstOpenOffset) {
        latest = Math.max(latest, each.endNanos);
      }
    }
    endNanos = latest;
  }
}
