/**
 * The limits that all Kafka connections share. Each class owns one count and the queue of
 * connections that wait for it.
 *
 * <ul>
 *   <li>{@code RequestBudget}: bytes that have been read, until their request starts.
 *   <li>{@code RequestHeap}: the objects of a request, from its start until it is answered.
 *   <li>{@code ResponseBudget}: fetched batches and encoded responses, until the socket takes them.
 *   <li>{@code RequestThrottle}: how many requests may start in one cycle of a loop.
 * </ul>
 *
 * <p>They know a connection only as a {@code BudgetedConnection}. Any loop charges the three
 * budgets, whose queues belong to the control loop. Each loop has its own throttle.
 */
@NullMarked
package dev.keelson.kafka.budget;

import org.jspecify.annotations.NullMarked;
