/**
 * Time, scheduling and threads as the rest of the code sees them. A node has a control loop and
 * some shard loops. Each owns its state, and reaches the others only by message. The server runs
 * them on threads, and the simulator in an order that its seed picks. See docs/architecture.md.
 */
@NullMarked
package dev.keelson.loop;

import org.jspecify.annotations.NullMarked;
