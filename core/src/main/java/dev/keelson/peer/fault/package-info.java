/**
 * Owns the network faults that an operator can rehearse with: a cut, a delay and the loss of
 * packets. They are used only by a node that was started with {@code --faults}, and by the
 * simulator. Runs on the control loop, though any loop may send.
 */
@NullMarked
package dev.keelson.peer.fault;

import org.jspecify.annotations.NullMarked;
