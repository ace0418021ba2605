package dev.keelson.partition;

import java.util.List;
import java.util.stream.Stream;

/**
 * The partitions led on a node that keep their publishers waiting. The controller's partition is in
 * neither count, but the slow disks that it waits for are in {@code slowNodes}.
 *
 * @param slowed those that have no majority without a slow disk
 * @param stuck those that have had entries to save for five seconds and have come no nearer to a
 *     commit, and those that wait for voters after a recovery
 * @param slowNodes the nodes whose slow disks these partitions depend on, in ascending order
 * @param needRecovery the replicas here, leading or not, that know a majority of their voters to
 *     have come back with another disk
 * @param awaiting the replicas here that cannot vote, after a restart or a pause, until they have
 *     heard {@code awaitedNodes}
 * @param awaitedNodes in ascending order
 */
public record WaitingPartitions(
    int slowed,
    int stuck,
    List<Integer> slowNodes,
    int needRecovery,
    int awaiting,
    List<Integer> awaitedNodes) {
  public static final WaitingPartitions NONE =
      new WaitingPartitions(0, 0, List.of(), 0, 0, List.of());

  WaitingPartitions plus(WaitingPartitions other) {
    return new WaitingPartitions(
        slowed + other.slowed,
        stuck + other.stuck,
        union(slowNodes, other.slowNodes),
        needRecovery + other.needRecovery,
        awaiting + other.awaiting,
        union(awaitedNodes, other.awaitedNodes));
  }

  private static List<Integer> union(List<Integer> some, List<Integer> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }
}
