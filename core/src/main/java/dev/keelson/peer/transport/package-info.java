/**
 * Owns the connections between nodes: handshakes, heartbeats, flow control, frames and calls.
 * {@link dev.keelson.peer.transport.LinkManager} opens and watches the links, and {@link
 * dev.keelson.peer.transport.PeerRpc} sends over them. The layer above decides who may have a link,
 * through {@link dev.keelson.peer.transport.HandshakePolicy}. Runs in the loop's serial code,
 * except that lanes may compose messages: see {@code PeerRpc}.
 */
@NullMarked
package dev.keelson.peer.transport;

import org.jspecify.annotations.NullMarked;
