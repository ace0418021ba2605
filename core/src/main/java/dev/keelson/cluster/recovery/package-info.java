/**
 * Unclean recovery, at an operator's request, of partitions that have lost their majority. It
 * stores nothing of its own, and runs on the control loop.
 *
 * <p>{@code RecoveryCoordinator} collects {@code NodeLogs} from every node, {@code RecoveryPlanner}
 * chooses the log that survives for each partition, and the controller commits the new placements.
 * If the controller itself has no majority, {@code ControllerRecovery} restores it first. That
 * begins a new history, and {@code HistoryKeeper} decides what a node does when it meets one.
 */
@NullMarked
package dev.keelson.cluster.recovery;

import org.jspecify.annotations.NullMarked;
