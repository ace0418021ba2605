/** The command for what returning nodes have brought after a recovery. */
@NullMarked
package dev.keelson.cli.merge;

import org.jspecify.annotations.NullMarked;
