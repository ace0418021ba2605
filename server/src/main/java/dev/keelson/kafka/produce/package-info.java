/**
 * Produce and InitProducerId. It takes each batch through the front door, and turns the outcome
 * into an error code that the client handles safely. It owns each connection's {@code
 * ProducerSession}; duplicates are detected by the partition, not here. Produce runs on its
 * connection's shard, and InitProducerId on the control loop.
 */
@NullMarked
package dev.keelson.kafka.produce;

import org.jspecify.annotations.NullMarked;
