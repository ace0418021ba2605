package dev.keelson.stream;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where the controller wants a stream's replicas. The stream's own leader gets it there, one safe
 * change of membership at a time.
 *
 * @param version the metadata version at which {@code seats} last changed
 * @param seats the replicas wanted; the first is the preferred leader
 * @param leaving former seats, whose nodes keep their replicas until the move has settled
 * @param founders the stream's first voters; see {@link Seat#member}
 * @param retentionMillis how long messages are kept, or -1 for no limit
 * @param retentionBytes how much is kept, or -1 for no limit
 * @param recovery after one, {@code founders} are the first voters since then
 */
public record Assignment(
    long stream,
    long version,
    List<Seat> seats,
    List<Seat> leaving,
    List<Long> founders,
    long retentionMillis,
    long retentionBytes,
    RecoveryPoint recovery) {

  /** For a stream that has never been recovered. */
  public Assignment(
      long stream,
      long version,
      List<Seat> seats,
      List<Seat> leaving,
      List<Long> founders,
      long retentionMillis,
      long retentionBytes) {
    this(
        stream,
        version,
        seats,
        leaving,
        founders,
        retentionMillis,
        retentionBytes,
        RecoveryPoint.NONE);
  }

  Stream<Seat> seatsAndLeaving() {
    return Stream.concat(seats.stream(), leaving.stream());
  }

  /** Whether the member is what some seat, wanted or leaving, is called at that incarnation. */
  boolean holds(long member, int incarnation) {
    return isAmong(seats, member, incarnation) || isAmong(leaving, member, incarnation);
  }

  private static boolean isAmong(List<Seat> seats, long member, int incarnation) {
    for (Seat seat : seats) {
      if (seat.member(incarnation) == member) {
        return true;
      }
    }
    return false;
  }

  /**
   * A node's place among a stream's replicas.
   *
   * @param generation the metadata version at which the node was given the seat
   */
  public record Seat(int node, long generation) {
    /**
     * The name by which Raft knows the replica. A node that loses its disk, or gives up a seat and
     * is later given another, has forgotten its promises, and so must be a different member.
     */
    public long member(int incarnation) {
      return (long) node << 32 | Integer.toUnsignedLong(incarnation + (int) generation);
    }

    public static int nodeOf(long member) {
      return (int) (member >>> 32);
    }
  }
}
