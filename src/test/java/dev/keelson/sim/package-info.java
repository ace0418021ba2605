/**
 * The deterministic simulator: the production nodes on a simulated clock, network and disk. A whole
 * cluster runs on the calling thread, and its seed decides everything that happens.
 */
@NullMarked
package dev.keelson.sim;

import org.jspecify.annotations.NullMarked;
