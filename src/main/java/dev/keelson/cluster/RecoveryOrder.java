package dev.keelson.cluster;

import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.RecoveryPoint;
import java.util.List;

/**
 * The change of placement that recovers one partition.
 *
 * @param holders the placement's when the plan was made. Every recovery changes them, so an order
 *     cannot be carried out twice, or after a rival.
 * @param nodes that get the new seats
 * @param founders the first voters from then on, named as in generation 0: the survivor alone or,
 *     for the controller, all of {@code nodes} that answered
 * @param point with no versions yet
 */
public record RecoveryOrder(
    long stream,
    List<Seat> holders,
    List<Integer> nodes,
    List<Long> founders,
    RecoveryPoint point) {

  /** Logs from before {@code previousVersion} will be deleted, whatever they hold. */
  Placement placementAt(long version, long previousVersion) {
    return new Placement(
        stream,
        version,
        nodes.stream().map(node -> new Seat(node, version)).toList(),
        List.of(),
        founders.stream()
            .map(founder -> new Seat(Seat.nodeOf(founder), version).member(founder.intValue()))
            .toList(),
        point.at(version, previousVersion));
  }

  void write(Encoder out) {
    ChangeFormat.writeSeats(out.number(stream), holders);
    out.list(nodes, node -> out.number(node)).list(founders, out::bits);
    ChangeFormat.write(out, point);
  }

  static RecoveryOrder read(Decoder in) {
    var order =
        new RecoveryOrder(
            in.number(),
            ChangeFormat.readSeats(in),
            in.list(in::integer),
            in.list(in::bits),
            ChangeFormat.readRecoveryPoint(in));
    Decoder.require(!order.nodes.isEmpty(), "a stream has no seats");
    return order;
  }
}
