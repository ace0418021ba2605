/**
 * The runtime of the coordinators of consumer groups, of transactions and of MQTT's state. A
 * coordinator is the leader of one partition of an internal topic. It holds that partition's state
 * in memory, and runs on the partition's shard.
 *
 * <ul>
 *   <li>{@code StateTopic} is the internal topic: it creates it, and finds a key's partition.
 *   <li>{@code CoordinatorHost} starts a {@code HostedCoordinator} for each partition that this
 *       node leads, and passes it the requests that arrive.
 *   <li>{@code CoordinatorRuntime} loads that coordinator's state, and holds its answers until they
 *       are saved.
 *   <li>{@code LeaderCalls} carries a request to the coordinator, wherever that is.
 *   <li>{@code StateAccount} keeps the sum of all rooms for state within the node's heap.
 * </ul>
 */
@NullMarked
package dev.keelson.coordinator;

import org.jspecify.annotations.NullMarked;
