/**
 * Runs queues. At a door's node, a {@code JobPoll} finds the partitions that have jobs, and {@code
 * QueueCalls} carries requests to their leaders. There a {@code LedQueue} decides, and writes what
 * it decided to the partition's log.
 *
 * <p>A leader's classes belong to the partition's shard. A group's polls on one node all belong to
 * one shard, which the group's name chooses.
 */
@NullMarked
package dev.keelson.queue.host;

import org.jspecify.annotations.NullMarked;
