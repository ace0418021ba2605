/**
 * The faults of a random run, and the record of which are in force. It runs on the simulation's one
 * thread.
 */
@NullMarked
package dev.keelson.sim.faults;

import org.jspecify.annotations.NullMarked;
