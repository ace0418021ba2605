/**
 * Owns each client's connection and its requests in flight. A {@code KafkaConnection} cuts requests
 * from its {@code RequestBuffer}. The {@code Dispatcher} decodes each and gives it, with a {@code
 * Call} through which to respond, to its {@code Api}. At the end of the loop's cycle the {@code
 * ResponseFlusher} has each connection send its responses, in the order of the requests.
 *
 * <p>Runs on the loop, except that {@code ResponseWriters} and {@code SlowResponses} let other
 * threads write and encode responses.
 */
@NullMarked
package dev.keelson.kafka.network;

import org.jspecify.annotations.NullMarked;
