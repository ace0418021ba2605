/** The command line: a class for each command. Runs on the main thread. */
@NullMarked
package dev.keelson.cli;

import org.jspecify.annotations.NullMarked;
