/**
 * ShareFetch and ShareAcknowledge, with which Kafka's share consumers take jobs and finish them.
 * Start at {@code ShareFetchApi}. A session and its requests belong to their connection's shard.
 */
@NullMarked
package dev.keelson.kafka.share;

import org.jspecify.annotations.NullMarked;
