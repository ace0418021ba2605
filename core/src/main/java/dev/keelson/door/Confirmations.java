package dev.keelson.door;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The one rule for stale metadata: <i>a final refusal needs confirmed metadata, and otherwise the
 * answer is "try again"</i>.
 *
 * <p>A node's metadata may lag by any amount, and the node cannot tell. So before it says that a
 * stream does not exist, that a list is whole, that a password is wrong, or that a right or a limit
 * forbids something, the controller must confirm its metadata in a round that began after the
 * request was read. What the metadata allows needs no confirmation, so serving needs no controller.
 *
 * <p>Any loop may call. A callback runs on the caller's loop, perhaps inside the call.
 */
public final class Confirmations {
  /** Time enough for the controller's nodes to elect another. */
  private static final long PATIENCE_NANOS = Nanos.seconds(2);

  /** A round usually ends within this time, so a request looks for it often until then. */
  private static final long USUAL_ROUND_NANOS = Nanos.millis(30);

  private static final long SHORT_GAP_NANOS = Nanos.millis(1);
  private static final long LONG_GAP_NANOS = Nanos.millis(20);

  private final Loop control;
  private final Cluster cluster;
  private final boolean waitsOncePerOutage;

  /** The last confirmation that did not come in time. */
  private volatile BooleanSupplier isOutageOver = () -> true;

  Confirmations(Loop control, Cluster cluster, boolean waitsOncePerOutage) {
    this.control = control;
    this.cluster = cluster;
    this.waitsOncePerOutage = waitsOncePerOutage;
  }

  /** Tells whether a refusal is final: the metadata is confirmed, and {@code stillRefuses}. */
  public void ofRefusal(BooleanSupplier stillRefuses, Consumer<Boolean> isFinal) {
    await(isConfirmed -> isFinal.accept(isConfirmed && stillRefuses.getAsBoolean()));
  }

  /** Tells whether the metadata is confirmed. If so, what is looked up from then on is final. */
  public void await(Consumer<Boolean> isConfirmed) {
    awaitUnless(() -> false, isConfirmed);
  }

  /** As {@link #await}, but ends as soon as what the request looks for {@code hasArrived}. */
  public void awaitUnless(BooleanSupplier hasArrived, Consumer<Boolean> isConfirmed) {
    BooleanSupplier answered = cluster.confirmMetadata();
    // A node that has been removed still gets answers, but grants no rights.
    BooleanSupplier round =
        () -> answered.getAsBoolean() && cluster.metadata().node(cluster.self()) != null;
    if (waitsOncePerOutage && !(cluster.isSyncedWithController() && isOutageOver.getAsBoolean())) {
      isConfirmed.accept(round.getAsBoolean());
    } else {
      look(control.nanos(), round, hasArrived, isConfirmed);
    }
  }

  private void look(
      long askedNanos,
      BooleanSupplier round,
      BooleanSupplier hasArrived,
      Consumer<Boolean> isConfirmed) {
    long waitedNanos = control.nanos() - askedNanos;
    if (round.getAsBoolean() || hasArrived.getAsBoolean()) {
      isConfirmed.accept(round.getAsBoolean());
    } else if (waitedNanos >= PATIENCE_NANOS) {
      isOutageOver = round;
      isConfirmed.accept(false);
    } else {
      long gapNanos = waitedNanos < USUAL_ROUND_NANOS ? SHORT_GAP_NANOS : LONG_GAP_NANOS;
      Loop here = control.loops().current();
      here.schedule(gapNanos, () -> look(askedNanos, round, hasArrived, isConfirmed));
    }
  }
}
