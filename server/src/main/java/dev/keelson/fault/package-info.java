/**
 * Owns the faults that a node started with {@code --faults} inflicts on itself, to rehearse with.
 * They are set on the node's loop.
 */
@NullMarked
package dev.keelson.fault;

import org.jspecify.annotations.NullMarked;
