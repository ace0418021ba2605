package dev.keelson.cluster;

import dev.keelson.stream.Assignment;
import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.RecoveryPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a stream's replicas are meant to be. The fields are those of {@link Assignment}. */
public record Placement(
    long stream,
    long version,
    List<Seat> seats,
    List<Seat> leaving,
    List<Long> founders,
    RecoveryPoint recovery) {

  /** For a stream that has never been recovered. */
  public Placement(
      long stream, long version, List<Seat> seats, List<Seat> leaving, List<Long> founders) {
    this(stream, version, seats, leaving, founders, RecoveryPoint.NONE);
  }

  /** The seats' nodes, the preferred leader first. */
  public List<Integer> replicas() {
    return seats.stream().map(Seat::node).toList();
  }

  public int preferredLeader() {
    return seats.getFirst().node();
  }

  /** True from the start of a move until the stream's leader says that it has settled. */
  public boolean isMoving() {
    return !leaving.isEmpty();
  }

  /** Every seat whose node keeps a replica, wanted or leaving. */
  public List<Seat> holders() {
    return isMoving() ? Stream.concat(seats.stream(), leaving.stream()).toList() : seats;
  }

  /**
   * The nodes that the stream is moving from. If one move has overtaken another, these are more
   * than its replicas, and any of them may have a vote.
   */
  public List<Integer> replicasBeforeMove() {
    return holders().stream().filter(seat -> seat.generation() < version).map(Seat::node).toList();
  }

  @Nullable Seat seatOf(int node) {
    for (Seat seat : holders()) {
      if (seat.node() == node) {
        return seat;
      }
    }
    return null;
  }

  /** A node that holds a replica keeps its seat, among the leaving if it is no longer wanted. */
  Placement movedTo(List<Integer> nodes, long newVersion) {
    var wanted = new ArrayList<Seat>();
    for (int node : nodes) {
      Seat held = seatOf(node);
      wanted.add(held == null ? new Seat(node, newVersion) : held);
    }
    var unwanted = holders().stream().filter(seat -> !wanted.contains(seat)).toList();
    return new Placement(stream, newVersion, List.copyOf(wanted), unwanted, founders, recovery);
  }

  Placement settled() {
    return new Placement(stream, version, seats, List.of(), founders, recovery);
  }

  Placement at(long newVersion) {
    return new Placement(stream, newVersion, seats, leaving, founders, recovery);
  }
}
