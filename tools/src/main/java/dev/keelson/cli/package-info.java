/**
 * The {@code keelson} command line: {@code Keelson} is its root, and there is a class for each
 * command. The {@code server} command is in {@code dev.keelson.command}. Runs on the main thread.
 */
@NullMarked
package dev.keelson.cli;

import org.jspecify.annotations.NullMarked;
