/** Other people's Kafka clients and tools, unchanged, against real node processes. */
@NullMarked
package dev.keelson.clients;

import org.jspecify.annotations.NullMarked;
