/**
 * How nodes know and reach each other. This package holds the values that its sub-packages share,
 * and the {@link dev.keelson.peer.Network} that the server or the simulator supplies. From the
 * bottom up, the sub-packages are {@code health}, {@code transport}, {@code identity} and {@code
 * node}. They run on the control loop, but every loop sends and receives its own messages.
 */
@NullMarked
package dev.keelson.peer;

import org.jspecify.annotations.NullMarked;
