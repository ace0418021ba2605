/**
 * An SLF4J provider that never makes its caller wait. Any thread may log: its line is queued, or
 * dropped if the queue is full, and the thread {@code keelson-log} writes the queue to standard
 * error.
 */
@NullMarked
package dev.keelson.logging;

import org.jspecify.annotations.NullMarked;
