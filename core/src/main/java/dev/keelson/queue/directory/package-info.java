/**
 * Joins share groups, which their coordinators have, to their queues, which the partitions have:
 * opening a group's queues, describing them, moving their starts and deleting them. Kafka's door
 * and HTTP's share it. It belongs to the control loop, except where a method says otherwise.
 */
@NullMarked
package dev.keelson.queue.directory;

import org.jspecify.annotations.NullMarked;
