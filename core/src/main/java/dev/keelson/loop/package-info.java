/**
 * Time and scheduling as the rest of the code sees them. A node has one loop, which owns all of its
 * state; the simulator supplies another. {@code Lanes} lets a loop use several cores:
 * docs/architecture.md has the rules. Where a package says only that it runs on the loop, its state
 * is changed by serial code alone.
 */
@NullMarked
package dev.keelson.loop;

import org.jspecify.annotations.NullMarked;
