/**
 * Computes a consumer-protocol group's target assignment, with the assignors from Kafka's own
 * coordinator library. {@code TargetAssignor} reads the metadata on the control loop, and does the
 * work on a background thread, from immutable inputs.
 */
@NullMarked
package dev.keelson.group.assignor;

import org.jspecify.annotations.NullMarked;
