package dev.keelson.group;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out each user's requests whose work follows what has been saved. Such a request is a few
 * bytes long, so the listener cannot charge for it. State of an ordinary size costs nothing here.
 */
final class StatePacer {
  /** What is done with the state. Each rate is several times the worst real cost. */
  enum Work {
    COPY(10),
    SAVE(50),
    PARSE(200);

    private final long nanosPerByte;

    Work(long nanosPerByte) {
      this.nanosPerByte = nanosPerByte;
    }
  }

  private static final long FREE_BYTES = 16 << 10;

  /** A user may be this far in debt without being refused. */
  private static final long CREDIT_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Map<String, Long> paidAtNanosByUser = new HashMap<>();

  StatePacer(Loop loop) {
    this.loop = loop;
  }

  /** Charges for work on this much state, or returns false if the client must try again later. */
  boolean tryStart(String user, Work work, long bytes) {
    boolean mayStart = mayStart(user, bytes);
    if (mayStart) {
      charge(user, work, bytes);
    }
    return mayStart;
  }

  boolean mayStart(String user, long bytes) {
    Long paidAtNanos = paidAtNanosByUser.get(user);
    return bytes <= FREE_BYTES || paidAtNanos == null || paidAtNanos - loop.nanos() <= CREDIT_NANOS;
  }

  void charge(String user, Work work, long bytes) {
    if (bytes > FREE_BYTES) {
      long nowNanos = loop.nanos();
      paidAtNanosByUser.values().removeIf(paidAtNanos -> paidAtNanos <= nowNanos);
      long costNanos = (bytes - FREE_BYTES) * work.nanosPerByte;
      paidAtNanosByUser.put(user, paidAtNanosByUser.getOrDefault(user, nowNanos) + costNanos);
    }
  }
}
