/** Kafka's calls for signing in and for managing users and access rules. Runs on the loop. */
@NullMarked
package dev.keelson.kafka.security;

import org.jspecify.annotations.NullMarked;
