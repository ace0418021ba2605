/**
 * How a node's {@code --memory} is divided. {@code Memory} gives each budget its fixed share, and
 * any thread may read it. {@code MemoryDivision} owns the part that moves, which is how much heap
 * the node's state leaves for clients to borrow, and runs on the control loop.
 */
@NullMarked
package dev.keelson.node.memory;

import org.jspecify.annotations.NullMarked;
