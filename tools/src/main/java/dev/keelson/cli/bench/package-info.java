/**
 * The {@code keelson bench} commands, which turn options into a job for {@code dev.keelson.bench}
 * and print its result. Runs on the main thread.
 */
@NullMarked
package dev.keelson.cli.bench;

import org.jspecify.annotations.NullMarked;
