/**
 * The Kafka front door: it owns client connections, and has a class for each API. Everything runs
 * on the node's loop, except the unpacking of large batches.
 */
@NullMarked
package dev.keelson.kafka;

import org.jspecify.annotations.NullMarked;
