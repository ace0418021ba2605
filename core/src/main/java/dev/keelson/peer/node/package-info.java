/**
 * Wires a node's identity, disk health and transport together, and offers them to the layers above.
 * It owns only the timer that drives them. Runs on the node's loop.
 */
@NullMarked
package dev.keelson.peer.node;

import org.jspecify.annotations.NullMarked;
