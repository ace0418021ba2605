package dev.keelson.kafka.network;

import dev.keelson.loop.Nanos;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Keeps one connection's late batches or offsets out of a later transaction. In the older protocol
 * they do not name theirs, and a kernel goes on sending for a socket that its client has closed. So
 * a connection that has been quiet across an abort is refused until it repeats a refused write,
 * which only a living client does.
 */
public final class LateWrites {
  /** A client waits longer than this before it gives a connection up. */
  private static final long FRESH_NANOS = Nanos.millis(500);

  private static final int MAX_REFUSED = 64;

  private final SequencedSet<Long> refused = new LinkedHashSet<>();
  private long admittedSerial = -1;
  private long admittedAtNanos;

  public LateWrites(long openedAtNanos) {
    admittedAtNanos = openedAtNanos;
  }

  /**
   * Whether a request may join the transaction with this serial.
   *
   * @param abortedBelow the serial that follows the producer's last abort, or 0
   * @param writes a hash for each of the request's writes, which a retry has too
   */
  public boolean admit(long serial, long abortedBelow, List<Long> writes, long nowNanos) {
    boolean isInDoubt =
        abortedBelow > Math.max(0, admittedSerial) && nowNanos - admittedAtNanos >= FRESH_NANOS;
    if (isInDoubt && writes.stream().noneMatch(refused::contains)) {
      for (long write : writes) {
        refused.add(write);
        if (refused.size() > MAX_REFUSED) {
          refused.removeFirst();
        }
      }
      return false;
    }
    refused.clear();
    admittedSerial = serial;
    admittedAtNanos = nowNanos;
    return true;
  }
}
