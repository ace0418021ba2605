/**
 * Wires a node's identity, disk health and transport together, and offers them to the layers above.
 * It owns only the timer that drives them. {@code Links} runs on the control loop, and each loop
 * has a {@code LoopLinks}, to which it sends what changes.
 */
@NullMarked
package dev.keelson.peer.node;

import org.jspecify.annotations.NullMarked;
