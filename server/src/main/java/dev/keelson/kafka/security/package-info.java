/**
 * Kafka's APIs for signing in (SASL with SCRAM) and for managing users and ACLs, and the authorizer
 * of a secured node. It owns each connection's {@code SaslSession}. Runs on the control loop.
 */
@NullMarked
package dev.keelson.kafka.security;

import org.jspecify.annotations.NullMarked;
