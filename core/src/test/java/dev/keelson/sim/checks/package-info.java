/**
 * The record of everything that nodes wrote and clients were told, and the invariants that are
 * checked against that record. It runs on the simulation's one thread.
 */
@NullMarked
package dev.keelson.sim.checks;

import org.jspecify.annotations.NullMarked;
