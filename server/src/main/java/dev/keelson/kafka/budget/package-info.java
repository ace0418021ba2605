/**
 * The limits that all Kafka connections share. Each class owns one count and the queue of
 * connections that wait for it.
 *
 * <ul>
 *   <li>{@code RequestBudget}: bytes that have been read, until their request starts.
 *   <li>{@code RequestHeap}: the objects of a request, from its start until it is answered.
 *   <li>{@code ResponseBudget}: fetched batches and encoded responses, until the socket takes them.
 *   <li>{@code RequestThrottle}: how many requests may start in one cycle of the loop.
 * </ul>
 *
 * <p>They know a connection only as a {@code BudgetedConnection}. Lanes charge the three budgets
 * side by side. Resuming and dropping connections, and the throttle, are serial.
 */
@NullMarked
package dev.keelson.kafka.budget;

import org.jspecify.annotations.NullMarked;
