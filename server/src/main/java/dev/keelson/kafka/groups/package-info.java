/**
 * Kafka's APIs for consumer groups, a class for each. They authorize a request and give errors the
 * shape that it needs; {@link dev.keelson.group.Groups} does the rest. Runs on the control loop.
 */
@NullMarked
package dev.keelson.kafka.groups;

import org.jspecify.annotations.NullMarked;
