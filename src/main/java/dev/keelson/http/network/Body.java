package dev.keelson.http.network;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A request's body. One that carries messages has a reservation in the budget for bodies. Any other
 * is short, and is charged to its connection.
 */
public final class Body {
  private static final byte[] EMPTY = new byte[0];

  private HttpBudget.@Nullable Reservation reservation;
  private byte[] bytes = EMPTY;
  private int length;
  private boolean dropped;

  int length() {
    return length;
  }

  int capacity() {
    return bytes.length;
  }

  int unreservedBytes() {
    return reservation == null ? bytes.length : 0;
  }

  /** {@code covering} replaces any earlier reservation, which must have been released. */
  void growTo(int capacity, HttpBudget.@Nullable Reservation covering) {
    reservation = covering;
    bytes = capacity == 0 ? EMPTY : Arrays.copyOf(bytes, capacity);
  }

  void append(ByteBuf piece) {
    int more = piece.readableBytes();
    piece.readBytes(bytes, length, more);
    length += more;
  }

  /** Says that the rest has yet to come, and how to get the memory back if others need it. */
  void awaitClient(Runnable evict) {
    if (reservation != null) {
      reservation.markStalled(evict);
    }
  }

  void end() {
    if (length < bytes.length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    reclaim();
  }

  /** All of a body that has ended. */
  public byte[] bytes() {
    return bytes;
  }

  /** Keeps the body only for as long as no other request needs its memory. */
  public void keepWhileThereIsRoom() {
    if (reservation != null) {
      reservation.markSpare(this::drop);
    }
  }

  /** Keeps the body until it is dropped. False if that has happened already. */
  public boolean reclaim() {
    if (reservation != null) {
      reservation.markInUse();
    }
    return !dropped;
  }

  public void drop() {
    dropped = true;
    bytes = EMPTY;
    releaseReservation();
  }

  void releaseReservation() {
    if (reservation != null) {
      reservation.release();
    }
  }
}
