/**
 * Consensus alone: no thread, clock, socket, file or library. The caller owns the thread, passes in
 * the time, and carries the messages.
 */
@NullMarked
package dev.keelson.raft;

import org.jspecify.annotations.NullMarked;
