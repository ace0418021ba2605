/**
 * All the replicas on one node. It builds the other parts of {@code partition}, divides the
 * partitions into one shard for each of the loop's lanes, and decides which replicas get a tick.
 * {@code HostedReplicas} decides what runs in a partition's lane, and what waits for serial code.
 */
@NullMarked
package dev.keelson.partition.host;

import org.jspecify.annotations.NullMarked;
