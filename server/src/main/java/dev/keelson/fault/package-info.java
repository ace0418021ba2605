/**
 * Owns the faults that a node started with {@code --faults} inflicts on itself, to rehearse with.
 * They are set on the control loop.
 */
@NullMarked
package dev.keelson.fault;

import org.jspecify.annotations.NullMarked;
