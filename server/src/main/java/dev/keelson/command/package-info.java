/**
 * The {@code server} command, and the rules that every command follows: where settings come from,
 * how failures are shown, and the exit statuses. Runs on the main thread.
 */
@NullMarked
package dev.keelson.command;

import org.jspecify.annotations.NullMarked;
