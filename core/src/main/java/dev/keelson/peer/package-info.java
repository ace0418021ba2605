/**
 * How nodes know and reach each other. This package holds the values that its sub-packages share,
 * and the {@link dev.keelson.peer.Network} that the server or the simulator supplies. From the
 * bottom up, the sub-packages are {@code health}, {@code transport}, {@code identity} and {@code
 * node}. All of them run on the node's loop.
 */
@NullMarked
package dev.keelson.peer;

import org.jspecify.annotations.NullMarked;
