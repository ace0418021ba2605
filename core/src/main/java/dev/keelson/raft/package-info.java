/**
 * Consensus alone: no thread, clock, socket, file or library. The caller owns the thread, passes in
 * the time, and carries the messages.
 *
 * <p>Start with {@link dev.keelson.raft.Raft}. "Thesis" in a comment is Ongaro's <i>Consensus:
 * Bridging Theory and Practice</i>, and the numbered safety rules are in journal/safety-rules.md.
 * docs/architecture.md lists the departures from Raft.
 */
@NullMarked
package dev.keelson.raft;

import org.jspecify.annotations.NullMarked;
