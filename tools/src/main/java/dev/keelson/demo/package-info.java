/**
 * A minute that shows what Keelson is for: a local cluster under load, one disk slowed to seconds,
 * and nothing happening to its clients. It is a benchmark with a script and a display. It runs on
 * the main thread, with one more that polls the nodes.
 */
@NullMarked
package dev.keelson.demo;

import org.jspecify.annotations.NullMarked;
