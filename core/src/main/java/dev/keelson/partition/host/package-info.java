/**
 * All the replicas on one node. It builds the other parts of {@code partition}, divides the
 * partitions into shards, and decides which replicas get a tick. It runs on the node's loop.
 */
@NullMarked
package dev.keelson.partition.host;

import org.jspecify.annotations.NullMarked;
