package dev.keelson.partition;

import java.util.List;

/**
 * The partitions led on a node that keep their publishers waiting. The controller's is in neither
 * count, but the disks that it waits for are named.
 *
 * @param slowed those that have no majority without a slow disk
 * @param stuck those that have had entries to save for five seconds and have come no nearer, and
 *     those that wait for voters after a recovery
 * @param slowNodes whose disks they depend on, in order
 * @param needRecovery the replicas here, leading or not, that know a majority of their voters to
 *     have come back with another disk
 */
public record WaitingPartitions(int slowed, int stuck, List<Integer> slowNodes, int needRecovery) {}
