/**
 * Time and scheduling as the rest of the code sees them. A node has one loop, which owns all of its
 * state; the simulator supplies another.
 */
@NullMarked
package dev.keelson.loop;

import org.jspecify.annotations.NullMarked;
