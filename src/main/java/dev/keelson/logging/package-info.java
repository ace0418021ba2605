/**
 * An SLF4J provider that never makes its caller wait: lines are queued, or dropped, and one thread
 * of its own writes them to standard error.
 */
@NullMarked
package dev.keelson.logging;

import org.jspecify.annotations.NullMarked;
