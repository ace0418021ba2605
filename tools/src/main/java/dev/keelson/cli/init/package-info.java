/** The command that founds a cluster. Runs on the main thread. */
@NullMarked
package dev.keelson.cli.init;

import org.jspecify.annotations.NullMarked;
