/**
 * The Kafka listener. {@link dev.keelson.kafka.KafkaListener} wires the packages below together and
 * owns the set of client connections. From the bottom up:
 *
 * <ul>
 *   <li>{@code budget} bounds the memory and the loop's time that all connections take together.
 *   <li>{@code network} turns a socket's bytes into calls, and sends their responses in order.
 *   <li>{@code routing} finds the partition that a request names, and its leader.
 *   <li>{@code produce}, {@code fetch}, {@code admin}, {@code groups} and {@code security} have one
 *       class for each of Kafka's APIs.
 * </ul>
 *
 * <p>To add an API, implement {@code Api} and register it in {@code KafkaListener}.
 *
 * <p>Produce, Fetch and the writing of answers run on each connection's shard. Every other API runs
 * on the control loop. {@code BatchValidator} and {@code SlowResponses} give work to other threads.
 */
@NullMarked
package dev.keelson.kafka;

import org.jspecify.annotations.NullMarked;
