/** Links between nodes: identity, heartbeats, credit and batching. Runs on the loop. */
@NullMarked
package dev.keelson.peer;

import org.jspecify.annotations.NullMarked;
