package dev.keelson.cluster;

import static dev.keelson.partition.ReplicaManager.CONTROLLER_PARTITION;

import dev.keelson.cluster.metadata.ChangeFormat;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;

/**
 * The change of placement that recovers one partition.
 *
 * @param expectedSlots the partition's slots when the plan was made. Every recovery changes them,
 *     so an order cannot be carried out twice, or after another operator's order.
 * @param nodes that get the new slots
 * @param initialVoters the member ids of the first voters, with generation 0 as a placeholder: the
 *     survivor alone or, for the controller, all of {@code nodes} that answered
 * @param point where the recovered log starts. {@link #placementAt} fills in its versions.
 */
public record RecoveryOrder(
    long partitionId,
    List<ReplicaSlot> expectedSlots,
    List<Integer> nodes,
    List<Long> initialVoters,
    RecoveryPoint point) {

  /**
   * The recovered placement, as committed at {@code version}. Logs from before {@code
   * previousVersion} will be set aside whole.
   *
   * <p>The nodes that lose their places get leaving slots, as in any move. So one that returns
   * keeps its copy until the new replicas all vote. The controller has no use for old logs.
   */
  public Placement placementAt(long version, long previousVersion) {
    return new Placement(
        partitionId,
        version,
        nodes.stream().map(node -> new ReplicaSlot(node, version)).toList(),
        expectedSlots.stream()
            .filter(slot -> partitionId != CONTROLLER_PARTITION && !nodes.contains(slot.node()))
            .map(slot -> new ReplicaSlot(slot.node(), version))
            .toList(),
        initialVoters.stream()
            .map(
                voter ->
                    new ReplicaSlot(ReplicaSlot.nodeOf(voter), version).member(voter.intValue()))
            .toList(),
        point.at(
            version,
            previousVersion,
            expectedSlots.stream().map(ReplicaSlot::generation).distinct().toList()));
  }

  public void write(Encoder out) {
    ChangeFormat.writeSlots(out.number(partitionId), expectedSlots);
    out.list(nodes, node -> out.number(node)).list(initialVoters, out::bits);
    ChangeFormat.write(out, point);
    out.end();
  }

  public static RecoveryOrder read(Decoder in) {
    var order =
        new RecoveryOrder(
            in.number(),
            ChangeFormat.readSlots(in),
            in.list(in::integer),
            in.list(in::bits),
            ChangeFormat.readRecoveryPoint(in));
    in.end();
    Decoder.require(!order.nodes.isEmpty(), "a partition has no replica slots");
    return order;
  }
}
