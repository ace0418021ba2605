/**
 * The Kafka front door, which owns client connections.
 *
 * <ul>
 *   <li>A {@code KafkaConnection} cuts requests from its {@code RequestBuffer}, and the {@code
 *       Dispatcher} gives each, as a {@code Call}, to the class for its {@code Api}.
 *   <li>{@code RequestBudget}, {@code RequestHeap} and {@code ResponseBudget} bound what all
 *       connections hold together: before a request starts, until it is answered, and until the
 *       answer has left.
 *   <li>{@code Routing} finds a partition's partition and leader, and {@code MetadataWaiters} waits
 *       for word of either.
 * </ul>
 *
 * <p>It runs on the loop. Only {@code BatchValidator}, {@code SlowResponses} and {@code
 * ResponseWriters} give work to other threads.
 */
@NullMarked
package dev.keelson.kafka;

import org.jspecify.annotations.NullMarked;
