/**
 * The Kafka front door, which owns client connections.
 *
 * <ul>
 *   <li>A {@code Connection} cuts requests from its {@code Inbox}, and the {@code Dispatcher} gives
 *       each, as a {@code Call}, to the class for its {@code Api}.
 *   <li>{@code Inflow}, {@code RequestHeap} and {@code Outflow} bound what all connections hold
 *       together: before a request starts, until it is answered, and until the answer has left.
 *   <li>{@code Routing} finds a partition's stream and leader, and {@code News} waits for word of
 *       either.
 * </ul>
 *
 * <p>It runs on the loop. Only {@code Unpacker}, {@code LongAnswers} and {@code Couriers} give work
 * to other threads.
 */
@NullMarked
package dev.keelson.kafka;

import org.jspecify.annotations.NullMarked;
