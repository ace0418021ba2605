package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spaces out each user's heavy requests, so that they take about a tenth of the node's time at
 * most. {@link RequestThrottle} cannot do that: it ends a cycle after a heavy request, but the next
 * cycle may start another. The user's short requests, and other users, never wait here. It belongs
 * to the control loop.
 */
public final class HeavyRequests {
  /** A request no longer than this cannot be heavy. */
  private static final int SHORT_BYTES = 1 << 10;

  /** About ten times what a byte of weight costs to decode, act on and answer. */
  private static final long NANOS_PER_WEIGHT_BYTE = 50;

  /** A user may be this far in debt without waiting, as when its clients all start together. */
  private static final long CREDIT_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final Map<String, Debt> debtsByUser = new HashMap<>();

  public HeavyRequests(Loop loop) {
    this.loop = loop;
  }

  /** Whether a request of this length may be decoded. If not, the connection will be resumed. */
  public boolean mayStart(String user, int frameBytes, BudgetedConnection connection) {
    Debt debt = frameBytes <= SHORT_BYTES ? null : debtsByUser.get(user);
    if (debt == null || debt.paidAtNanos - CREDIT_NANOS <= loop.nanos()) {
      return true;
    }
    debt.waiting.add(connection);
    debt.alarm.ringBy(debt.paidAtNanos - CREDIT_NANOS);
    return false;
  }

  /** Charges for what has been decoded, whether or not the request then started. */
  public void charge(String user, long weightBytes) {
    if (weightBytes > RequestThrottle.CYCLE_BYTES) {
      debtsByUser.values().removeIf(debt -> debt.paidAtNanos <= loop.nanos());
      Debt debt = debtsByUser.computeIfAbsent(user, _ -> new Debt());
      debt.paidAtNanos += NANOS_PER_WEIGHT_BYTE * (weightBytes - RequestThrottle.CYCLE_BYTES);
    }
  }

  private final class Debt {
    final Set<BudgetedConnection> waiting = new LinkedHashSet<>();
    final Alarm alarm = new Alarm(loop, this::resumeWaiting);
    long paidAtNanos = loop.nanos();

    /** Those that must wait again keep their order. */
    private void resumeWaiting() {
      var due = List.copyOf(waiting);
      waiting.clear();
      due.forEach(BudgetedConnection::resume);
    }
  }
}
