/**
 * Queues over HTTP. Workers take jobs and finish them by token, on their connections' shards: see
 * {@code JobRoutes}. Operators see, set and delete queues on the control loop: see {@code
 * QueueRoutes}.
 */
@NullMarked
package dev.keelson.http.queues;

import org.jspecify.annotations.NullMarked;
