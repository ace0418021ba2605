package dev.keelson.cluster;

import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;

/**
 * The client behind a request. A client that has given a request up may go on to make others, and
 * the old request must not be carried out over them. So whoever passes a request on first notes how
 * far its target has got, and then asks whether the client still waits. Whatever the client does
 * after giving up then shows as a later change to the target. It belongs to the control loop.
 *
 * @param id the same only for requests that cannot overtake each other, as those of one connection
 * @param version of this node's metadata when the request was authorized
 * @param arrivedNanos when the request reached this machine, which may be long before it was read
 * @param isWaiting whether the client is still connected, as the operating system knows just now
 * @param isAllowed whether this node's present metadata would authorize the request
 */
public record Requester(
    long id,
    long version,
    long arrivedNanos,
    BooleanSupplier isWaiting,
    BooleanSupplier isAllowed) {
  /** For what no client waits for. Such a request is carried out whatever has changed. */
  public static final Requester NONE = new Requester(0, 0, 0, () -> true, () -> true);

  private static final long RECENT_NANOS = Nanos.seconds(1);

  /**
   * Whether the node may repeat the request when its target has changed. An older request is
   * refused, and left to its client to repeat, since the end of a connection can go unnoticed.
   */
  public boolean isRecent(long nowNanos) {
    return equals(NONE) || nowNanos - arrivedNanos < RECENT_NANOS;
  }
}
