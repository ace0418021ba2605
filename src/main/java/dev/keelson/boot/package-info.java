/**
 * Moves the program into memory before a node starts. Runs first, on the main thread, and uses only
 * the JDK.
 */
@NullMarked
package dev.keelson.boot;

import org.jspecify.annotations.NullMarked;
