package dev.keelson.transaction;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The writes that one connection has been told to repeat since its producer's last abort. A client
 * that has given the connection up never repeats them. Any loop may call.
 */
final class RefusedWrites {
  private static final int FIRST_REMEMBERED = 64;

  private final Set<Long> refused = new HashSet<>();
  private long refusals;
  private long refusedForAbortBelow;

  /**
   * Whether one of the writes has been refused since that abort. If not, they now count as refused.
   */
  synchronized boolean isRepeated(long abortedBelow, List<Long> writes) {
    if (abortedBelow != refusedForAbortBelow) {
      refusedForAbortBelow = abortedBelow;
      refused.clear();
      refusals = 0;
    }
    if (writes.stream().anyMatch(refused::contains)) {
      return true;
    }
    writes.forEach(this::note);
    return false;
  }

  /**
   * The first are retried first. They may all go to another node, so ever fewer of the later ones
   * are remembered too.
   */
  private void note(long write) {
    if (++refusals <= FIRST_REMEMBERED || Long.bitCount(refusals) == 1) {
      refused.add(write);
    }
  }
}
