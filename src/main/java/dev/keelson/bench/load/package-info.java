/**
 * One process of the load generator: producers and consumers that speak the Kafka protocol, and the
 * check of what they are told. Each client belongs to one {@code ClientLoop}, an event loop that
 * shares nothing with the others; the main thread collects from the lanes in turn.
 */
@NullMarked
package dev.keelson.bench.load;

import org.jspecify.annotations.NullMarked;
