/**
 * Moves the program into memory before a node starts, so that running new code never waits for a
 * stalled disk. Runs first, on the main thread and on threads that end after start-up, and uses no
 * library but the JDK.
 */
@NullMarked
package dev.keelson.boot;

import org.jspecify.annotations.NullMarked;
