/** Workers that take jobs from simulated nodes, and the checks of what queues promise. */
@NullMarked
package dev.keelson.sim.queues;

import org.jspecify.annotations.NullMarked;
