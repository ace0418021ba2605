/**
 * Clusters of real node processes on this machine, for trying things out and for tests. It owns the
 * processes, their ports and their folders. Its calls block the caller's thread.
 */
@NullMarked
package dev.keelson.local;

import org.jspecify.annotations.NullMarked;
