/**
 * Consumer groups and their committed offsets. Runs on the loop.
 *
 * <p>Each group belongs to one partition of an internal topic, and whoever leads that partition is
 * its {@link dev.keelson.group.GroupCoordinator}. Everything that a coordinator knows, except who
 * is waiting and for how long, is a {@link dev.keelson.group.GroupRecord} in that partition, so its
 * successor can carry on from the middle of a rebalance. Any node takes any group's requests, and
 * its {@link dev.keelson.group.CoordinatorForwarder} follows the coordinator from node to node on
 * the client's behalf.
 */
@NullMarked
package dev.keelson.group;

import org.jspecify.annotations.NullMarked;
