/** Draws results as SVG files that need nothing outside themselves. */
@NullMarked
package dev.keelson.bench.plot;

import org.jspecify.annotations.NullMarked;
