/**
 * Clients that publish with keys and read by key, and the model against which they check what they
 * are told.
 */
@NullMarked
package dev.keelson.sim.keys;

import org.jspecify.annotations.NullMarked;
