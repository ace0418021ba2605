/**
 * Queues, as their doors see them: workers take a stream's messages as jobs, and acknowledge each.
 * Start at {@link dev.keelson.queue.Queues}. All here is immutable, and any loop may use it.
 */
@NullMarked
package dev.keelson.queue;

import org.jspecify.annotations.NullMarked;
