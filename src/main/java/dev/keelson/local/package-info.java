/**
 * Clusters of real node processes on this machine, for trying things out and for tests. Its calls
 * block.
 */
@NullMarked
package dev.keelson.local;

import org.jspecify.annotations.NullMarked;
