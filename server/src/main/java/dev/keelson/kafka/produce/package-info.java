/**
 * Produce and InitProducerId. It checks each batch, hands it to {@code Partitions}, and turns the
 * outcome into an error code that the client handles safely. It owns each connection's {@code
 * ProducerSession}; duplicates are detected by the partition, not here. A Produce request on a
 * plain-text connection runs in that connection's lane, and all else in the loop's serial code.
 */
@NullMarked
package dev.keelson.kafka.produce;

import org.jspecify.annotations.NullMarked;
