/**
 * Consumer groups and their committed offsets.
 *
 * <p>Each group belongs to one partition of an internal topic, and the leader of that partition is
 * the group's coordinator. Everything that a coordinator knows, except which members are waiting
 * and for how long, and the target that it can compute again, is a record in that partition (see
 * {@code group.state}). The next coordinator can therefore carry on from the middle of a rebalance.
 *
 * <p>A request takes this path:
 *
 * <ol>
 *   <li>{@code Groups} accepts it on any node's control loop, and puts it in an {@code Envelope}.
 *   <li>{@code CoordinatorForwarder} sends it to the coordinator, and follows the coordinator if it
 *       moves.
 *   <li>{@code GroupPartition} starts it on the partition's shard, and holds the answer until the
 *       changes are committed.
 *   <li>{@code GroupCoordinator} carries it out, on a {@code ClassicGroup}, a {@code ConsumerGroup}
 *       or the {@code OffsetManager}.
 * </ol>
 */
@NullMarked
package dev.keelson.group;

import org.jspecify.annotations.NullMarked;
