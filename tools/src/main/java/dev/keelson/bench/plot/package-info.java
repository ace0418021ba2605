/**
 * Draws results as SVG files that need nothing outside themselves. Keeps no state, and runs on the
 * caller's thread.
 */
@NullMarked
package dev.keelson.bench.plot;

import org.jspecify.annotations.NullMarked;
