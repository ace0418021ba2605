/**
 * Decides which nodes hold each partition's replicas. It does no I/O, reads no clock, and runs on
 * the controller's control loop. Its only lasting state is the layouts that {@code Placer}, the
 * entry point, caches.
 *
 * <p>{@code CopysetDesign} divides the nodes into overlapping groups, called copysets. {@code
 * Layout} puts each new partition on one of them, and {@code Rebalance} plans moves for existing
 * partitions. All three put the rule in {@code Racks} first. {@code Capacity} then keeps each node
 * within its limit on replicas. {@code NameEnds} gives the offset at which a new partition begins.
 */
@NullMarked
package dev.keelson.cluster.placement;

import org.jspecify.annotations.NullMarked;
