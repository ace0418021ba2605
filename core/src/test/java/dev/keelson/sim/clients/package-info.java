/**
 * Simulated producers, consumers and an administrator. Each owns its requests in flight, and runs
 * on the simulation's one thread.
 */
@NullMarked
package dev.keelson.sim.clients;

import org.jspecify.annotations.NullMarked;
