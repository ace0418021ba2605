/**
 * Owns each client's connection and its requests in flight. A {@code KafkaConnection} cuts requests
 * from its {@code RequestBuffer}. The {@code Dispatcher} decodes each and gives it, with a {@code
 * Call} through which to respond, to its {@code Api}. As the thread's turn ends, each connection's
 * {@code Pipeline} sends its responses, in the order of the requests.
 *
 * <p>A connection belongs to a shard: see {@code KafkaConnection}. {@code SlowResponses} lets other
 * threads encode responses.
 */
@NullMarked
package dev.keelson.kafka.network;

import org.jspecify.annotations.NullMarked;
