/**
 * The simulated network: hosts, TCP connections, delays and cuts. It runs on the simulation's one
 * thread.
 */
@NullMarked
package dev.keelson.sim.network;

import org.jspecify.annotations.NullMarked;
