/** The command that makes an installation's ahead-of-time cache. Runs on the main thread. */
@NullMarked
package dev.keelson.cli.train;

import org.jspecify.annotations.NullMarked;
