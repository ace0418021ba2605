package dev.keelson.cluster;

import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;

/**
 * The client behind a request. A client that has given a request up may go on to make others, and
 * the old request must not be carried out over them. So whoever passes a request on first notes how
 * far its target has got, and then asks whether the client still waits. Whatever the client does
 * after giving up then shows as a later change to the target. It belongs to the control loop.
 *
 * <p>A client may also give up and leave its connection open, and a request may be long on its way.
 * So a request is <i>in doubt</i> if another connection has changed its target since the earliest
 * moment at which it can have been sent. It gets an error that only a living client retries.
 *
 * @param id the same only for requests that cannot overtake each other, as those of one connection
 * @param version of this node's metadata when the request was authorized
 * @param arrivedNanos when the request reached this machine, which may be long before it was read
 * @param earliestNanos the request was not sent before: its connection's previous answer, or
 *     opening
 * @param isConditional whether the client named {@code version}, and wants the change only if its
 *     target has had none since
 * @param asksOnce whether the client would not repeat a change that is refused. Less is then in
 *     doubt.
 * @param isWaiting whether the client is still connected, as the operating system knows just now
 * @param isAllowed whether this node's present metadata would authorize the request
 */
public record Requester(
    long id,
    long version,
    long arrivedNanos,
    long earliestNanos,
    boolean isConditional,
    boolean asksOnce,
    BooleanSupplier isWaiting,
    BooleanSupplier isAllowed) {
  /** For what no client waits for. Such a request is carried out whatever has changed. */
  public static final Requester NONE = new Requester(0, 0, 0, () -> true, () -> true);

  private static final long RECENT_NANOS = Nanos.seconds(1);

  /** For a request that is taken to have been sent just as it arrived. */
  public Requester(
      long id,
      long version,
      long arrivedNanos,
      BooleanSupplier isWaiting,
      BooleanSupplier isAllowed) {
    this(id, version, arrivedNanos, arrivedNanos, false, false, isWaiting, isAllowed);
  }

  public Requester askingOnce() {
    return new Requester(
        id, version, arrivedNanos, earliestNanos, isConditional, true, isWaiting, isAllowed);
  }

  public Requester sentSince(long nanos) {
    return new Requester(
        id,
        version,
        arrivedNanos,
        Math.min(nanos, arrivedNanos),
        false,
        asksOnce,
        isWaiting,
        isAllowed);
  }

  /** The request must have been authorized at {@code seenVersion} or later. */
  public Requester onlyIfUnchangedSince(long seenVersion) {
    return new Requester(
        id, seenVersion, arrivedNanos, earliestNanos, true, asksOnce, isWaiting, isAllowed);
  }

  /** Whether the request may have been on its way for long enough to be given up. */
  public boolean mayBeOld(long nowNanos) {
    return ageNanos(nowNanos) >= RECENT_NANOS;
  }

  /** How long ago the request was sent, at most. */
  public long ageNanos(long nowNanos) {
    return equals(NONE) ? 0 : nowNanos - earliestNanos;
  }

  /**
   * Whether the node may repeat the request when its target has changed. An older request is
   * refused, and left to its client to repeat, since the end of a connection can go unnoticed.
   */
  public boolean isRecent(long nowNanos) {
    return equals(NONE) || nowNanos - arrivedNanos < RECENT_NANOS;
  }
}
