package dev.keelson.transaction;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The writes that one connection has been told to repeat since its producer's last abort. A client
 * that has given the connection up never repeats them. Any loop may call.
 */
final class RefusedWrites {
  private static final int FIRST_REMEMBERED = 64;

  /** It never changes, so that no loop need wait for another. */
  private record Refusals(long abortedBelow, long count, Set<Long> remembered) {
    Refusals since(long abort) {
      return abort == abortedBelow ? this : new Refusals(abort, 0, Set.of());
    }

    boolean hasAnyOf(List<Long> writes) {
      return writes.stream().anyMatch(remembered::contains);
    }

    /**
     * The first are retried first. They may all go to another node, so ever fewer of the later ones
     * are remembered too.
     */
    Refusals unlessRepeated(List<Long> writes) {
      if (hasAnyOf(writes)) {
        return this;
      }
      var more = new HashSet<>(remembered);
      long total = count;
      for (long write : writes) {
        if (++total <= FIRST_REMEMBERED || Long.bitCount(total) == 1) {
          more.add(write);
        }
      }
      return new Refusals(abortedBelow, total, more);
    }
  }

  private final AtomicReference<Refusals> refusals =
      new AtomicReference<>(new Refusals(0, 0, Set.of()));

  /**
   * Whether one of the writes has been refused since that abort. If not, they now count as refused.
   */
  boolean isRepeated(long abortedBelow, List<Long> writes) {
    Refusals before = refusals.getAndUpdate(now -> now.since(abortedBelow).unlessRepeated(writes));
    return before.since(abortedBelow).hasAnyOf(writes);
  }
}
