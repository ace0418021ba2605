package dev.keelson.group.state;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out each user's requests whose work follows what has been saved. Such a request is a few
 * bytes long, so the listener cannot charge for it. State of an ordinary size costs nothing here.
 */
public final class StatePacer {
  /** What is done with the state. Each rate is several times the worst real cost. */
  public enum Work {
    COPY(50),
    SAVE(50),
    PARSE(200);

    private final long nanosPerByte;

    Work(long nanosPerByte) {
      this.nanosPerByte = nanosPerByte;
    }
  }

  public static final long TOO_LONG = Long.MAX_VALUE;

  private static final long MAX_WAIT_NANOS = Nanos.seconds(2);
  private static final long FREE_BYTES = 16 << 10;

  /** A user may be this far in debt with no effect. */
  private static final long CREDIT_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Map<String, Long> paidAtNanosByUser = new HashMap<>();

  public StatePacer(Loop loop) {
    this.loop = loop;
  }

  /** Charges for work on this much state, or returns false if the client must try again later. */
  public boolean tryStart(String user, Work work, long bytes) {
    boolean mayStart = mayStart(user, bytes);
    if (mayStart) {
      charge(user, work, bytes);
    }
    return mayStart;
  }

  public boolean mayStart(String user, long bytes) {
    return waitNanos(user, bytes) == 0;
  }

  /**
   * Charges for work that can wait, and returns for how long it must. {@link #TOO_LONG} is free.
   */
  public long reserve(String user, Work work, long bytes) {
    long waitNanos = waitNanos(user, bytes);
    if (waitNanos > MAX_WAIT_NANOS) {
      return TOO_LONG;
    }
    charge(user, work, bytes);
    return waitNanos;
  }

  private long waitNanos(String user, long bytes) {
    Long paidAtNanos = bytes <= FREE_BYTES ? null : paidAtNanosByUser.get(user);
    return paidAtNanos == null ? 0 : Math.max(0, paidAtNanos - CREDIT_NANOS - loop.nanos());
  }

  public void charge(String user, Work work, long bytes) {
    if (bytes > FREE_BYTES) {
      long nowNanos = loop.nanos();
      paidAtNanosByUser.values().removeIf(paidAtNanos -> paidAtNanos <= nowNanos);
      long costNanos = (bytes - FREE_BYTES) * work.nanosPerByte;
      paidAtNanosByUser.put(user, paidAtNanosByUser.getOrDefault(user, nowNanos) + costNanos);
    }
  }
}
