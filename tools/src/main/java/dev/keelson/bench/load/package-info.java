/**
 * One process of the load generator: producers and consumers that speak the Kafka protocol. Start
 * at {@code Load}. Each client belongs to one {@code ClientLoop}, an event-loop thread that shares
 * nothing with the others; the main thread collects the measurements from each loop in turn.
 */
@NullMarked
package dev.keelson.bench.load;

import org.jspecify.annotations.NullMarked;
