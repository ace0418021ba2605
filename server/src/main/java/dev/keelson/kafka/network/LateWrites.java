package dev.keelson.kafka.network;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps one connection's late batches or offsets out of a later transaction. In the older protocol
 * they do not name theirs, and a kernel goes on sending for a socket that its client has closed. So
 * after each abort a connection is refused until it repeats a refused write, as a living client
 * does.
 */
public final class LateWrites {
  private static final int FIRST_REMEMBERED = 64;

  private final Set<Long> refused = new HashSet<>();
  private long refusals;
  private long refusedForAbortBelow;
  private long admittedSerial;

  /**
   * Whether a request may join the transaction with this serial.
   *
   * @param abortedBelow the serial that follows the producer's last abort, or 0
   * @param writes a hash for each of the request's writes, which a retry has too
   */
  public boolean admit(long serial, long abortedBelow, List<Long> writes) {
    if (abortedBelow != refusedForAbortBelow) {
      refusedForAbortBelow = abortedBelow;
      refused.clear();
      refusals = 0;
    }
    if (abortedBelow > admittedSerial && writes.stream().noneMatch(refused::contains)) {
      writes.forEach(this::noteRefusal);
      return false;
    }
    admittedSerial = serial;
    return true;
  }

  /**
   * The first are retried first. They may all go to another node, so ever fewer of the later ones
   * are remembered too.
   */
  private void noteRefusal(long write) {
    if (++refusals <= FIRST_REMEMBERED || Long.bitCount(refusals) == 1) {
      refused.add(write);
    }
  }
}
