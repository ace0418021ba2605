package dev.keelson.http.network;

import dev.keelson.door.ReservationPool.Reservation;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A request's body. A body that carries messages has a reservation in the budget for bodies. Any
 * other body is short, and is charged to its connection.
 */
public final class Body {
  private static final byte[] EMPTY = new byte[0];

  private @Nullable Reservation reservation;

  /** Any loop may take this away from a body that is spare. */
  private volatile byte[] bytes = EMPTY;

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
  void growTo(int capacity, @Nullable Reservation covering) {
    reservation = covering;
    bytes = capacity == 0 ? EMPTY : Arrays.copyOf(bytes, capacity);
  }

  /** {@code covering} takes the place of the body's reservation. */
  void replace(byte[] whole, Reservation covering) {
    if (!covering.equals(reservation)) {
      releaseReservation();
    }
    reservation = covering;
    bytes = whole;
    length = whole.length;
  }

  void append(ByteBuf piece) {
    int more = piece.readableBytes();
    piece.readBytes(bytes, length, more);
    length += more;
  }

  /**
   * Marks the body as waiting, as for a partition. {@code evict} gets the memory back if that takes
   * too long and other requests need it.
   */
  public void markWaiting(Runnable evict) {
    if (reservation != null) {
      reservation.markStalled(evict);
    }
  }

  /** The client has yet to send the rest. Call this whenever more has come. */
  void markArriving(Runnable evict) {
    if (reservation != null) {
      reservation.markTransferring(this::length, evict);
      reservation.noteProgress();
    }
  }

  void end() {
    if (length < bytes.length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    reclaim();
  }

  /** The whole body. Call this only after the body has ended. */
  public byte[] bytes() {
    return bytes;
  }

  /** Keeps the body only for as long as no other request needs its memory. */
  public void keepWhileThereIsRoom() {
    if (reservation != null) {
      reservation.markSpare(() -> bytes = EMPTY);
    }
  }

  /** Undoes {@link #keepWhileThereIsRoom}. Returns false if the body has been dropped already. */
  public boolean reclaim() {
    if (reservation != null && !reservation.markInUse()) {
      drop();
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
