/**
 * Owns the connections between nodes: handshakes, heartbeats, flow control, frames and calls.
 * {@link dev.keelson.peer.transport.LinkManager} opens and watches the links, and {@link
 * dev.keelson.peer.transport.PeerRpc} sends over them. The layer above decides who may have a link,
 * through {@link dev.keelson.peer.transport.HandshakePolicy}. Links belong to the control loop.
 * Every loop has a {@code PeerRpc} of its own, and they share each link's {@code DataConnection}.
 */
@NullMarked
package dev.keelson.peer.transport;

import org.jspecify.annotations.NullMarked;
